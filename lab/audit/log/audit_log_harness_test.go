//go:build slow

// Package log_test has tests of the log that run whole networks of real processes, and look at them as a client does.
//
// They build weft, or take it from $AUDIT_BINARY. If $AUDIT_KEEP_LOGS names a folder, the nodes' logs are copied there.
package log_test

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/node"
)

// The counter adds one to its slot 0, and emits the sum.
var (
	logCounter     = common.HexToAddress("0x00000000000000000000000000000000000c0de1")
	logCounterCode = common.FromHex("6000546001018060005560005260206000a000")
)

type logNet struct {
	*devnet.Network
	t           *testing.T
	dir, binary string
}

func logStart(t *testing.T, config devnet.Config) *logNet {
	t.Helper()
	n := &logNet{t: t, dir: t.TempDir(), binary: os.Getenv("AUDIT_BINARY")}
	var err error
	if n.binary == "" {
		n.binary, err = devnet.Build(t.Context(), t.TempDir())
		n.must(err)
	}
	config.Dir, config.Binary = n.dir, n.binary
	config.Genesis = map[common.Address]cluster.Account{logCounter: {Nonce: 1, Code: logCounterCode}}
	config.OnCrash = func(p launch.Process) { t.Errorf("%s crashed:\n%s", p.Name, p.LogTail(12)) }
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	n.Network, err = devnet.Start(ctx, config)
	n.must(err)
	t.Cleanup(func() {
		if t.Failed() {
			n.describe()
		}
		if keep := os.Getenv("AUDIT_KEEP_LOGS"); keep != "" {
			_ = os.CopyFS(filepath.Join(keep, t.Name(), fmt.Sprint(time.Now().Unix())), os.DirFS(filepath.Join(n.dir, "logs")))
		}
		_, _ = n.Do(context.Background(), launch.Kill, launch.All)
		n.Stop()
	})
	return n
}

func (n *logNet) must(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

func (n *logNet) do(action launch.Action, names ...string) []launch.Process {
	n.t.Helper()
	processes, err := n.Do(context.Background(), action, strings.Join(names, ","))
	n.must(err)
	return processes
}

// weft runs an operator's command on this network.
func (n *logNet) weft(args ...string) {
	n.t.Helper()
	ctx, cancel := context.WithTimeout(n.t.Context(), time.Minute)
	defer cancel()
	if output, err := exec.CommandContext(ctx, n.binary, append(args, "--dir", n.dir)...).CombinedOutput(); err != nil {
		n.t.Fatalf("weft %v: %v\n%s", args, err, output)
	}
}

// roles returns the leader and the other sequencers.
func (n *logNet) roles() (leader string, followers []string) {
	n.t.Helper()
	leader, err := n.Leader(n.t.Context())
	n.must(err)
	for _, p := range n.do(launch.Status, "role:sequencer") {
		if p.Name != leader {
			followers = append(followers, p.Name)
		}
	}
	return leader, followers
}

// heads asks each sequencer for the end of the log. Only the leader may answer.
func (n *logNet) heads() map[string]entry.Position {
	n.t.Helper()
	operator, err := node.Dial(n.ClusterFile)
	n.must(err)
	defer operator.Close()
	heads := map[string]entry.Position{}
	for _, m := range operator.WithRole(cluster.Sequencer) {
		ctx, cancel := context.WithTimeout(n.t.Context(), 2*time.Second)
		if head, err := protocol.Latest.Call(ctx, m.Peer, &protocol.None{}); err == nil {
			heads[m.Name] = head.Position
		}
		cancel()
	}
	return heads
}

// readyz returns nothing if the node is ready.
func (n *logNet) readyz(p launch.Process) string {
	if p.State != launch.Running {
		return string(p.State)
	}
	response, err := (&http.Client{Timeout: 2 * time.Second}).Get("http://" + p.Ops + "/readyz")
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
		return strings.TrimSpace(string(body))
	}
	return ""
}

// ready waits for /readyz, and reports whether it came.
func (n *logNet) ready(name string, within time.Duration) bool {
	p := n.do(launch.Status, name)[0]
	for deadline := time.Now().Add(within); n.readyz(p) != ""; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

func (n *logNet) describe() {
	for _, p := range n.do(launch.Status, launch.All) {
		why := n.readyz(p)
		if why == "" {
			why = "ready"
		}
		n.t.Logf("  %-12s %.200s", p.Name, why)
	}
}

// copyDisk returns a copy of a running node's folder, as a snapshot of its volume would.
func (n *logNet) copyDisk(names ...string) (copies map[string]string) {
	n.t.Helper()
	copies = map[string]string{}
	for _, p := range n.do(launch.Pause, names...) {
		time.Sleep(20 * time.Millisecond)
		copies[p.Name] = filepath.Join(n.t.TempDir(), p.Name)
		n.must(os.CopyFS(copies[p.Name], os.DirFS(p.Dir)))
	}
	n.do(launch.Resume, names...)
	return copies
}

// rollBack kills the nodes, and gives them those copies. It does not start them.
func (n *logNet) rollBack(copies map[string]string) {
	n.t.Helper()
	var names []string
	for name := range copies {
		names = append(names, name)
	}
	for _, p := range n.do(launch.Wipe, names...) {
		n.must(os.CopyFS(p.Dir, os.DirFS(copies[p.Name])))
	}
}

func (n *logNet) call(gateway int, within time.Duration, result any, method string, params ...any) error {
	body, _ := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": method, "params": append([]any{}, params...)})
	response, err := (&http.Client{Timeout: within}).Post(n.URLs()[gateway], "application/json", bytes.NewReader(body))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var reply struct {
		Result json.RawMessage
		Error  *struct{ Message string }
	}
	if err := json.NewDecoder(response.Body).Decode(&reply); err != nil {
		return err
	}
	if reply.Error != nil {
		return errors.New(reply.Error.Message)
	}
	return json.Unmarshal(reply.Result, result)
}

type logReceipt struct {
	TransactionHash  common.Hash
	BlockNumber      hexutil.Uint64
	TransactionIndex hexutil.Uint64
	Status           hexutil.Uint64
	ContractAddress  *common.Address
	Logs             []struct{ Data hexutil.Bytes }
}

// count is what the counter emitted.
func (r *logReceipt) count() uint64 {
	if len(r.Logs) == 0 {
		return 0
	}
	return new(big.Int).SetBytes(r.Logs[0].Data).Uint64()
}

func (r *logReceipt) String() string {
	if r == nil {
		return "null"
	}
	return fmt.Sprintf("{block %d, index %d, status %d, count %d}", r.BlockNumber, r.TransactionIndex, r.Status, r.count())
}

func logSign(key *ecdsa.PrivateKey, nonce uint64, to *common.Address, data []byte) *types.Transaction {
	return types.MustSignNewTx(key, types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)), &types.DynamicFeeTx{
		ChainID: big.NewInt(cluster.DevChainID), Nonce: nonce, To: to, Data: data, Gas: 200_000 + 40*uint64(len(data)), GasFeeCap: big.NewInt(1e9),
	})
}

// logBump is a call of the counter by one of the dev accounts.
func logBump(account int, nonce uint64) *types.Transaction {
	return logSign(cluster.DevKeys()[account], nonce, &logCounter, nil)
}

func (n *logNet) send(gateway int, within time.Duration, tx *types.Transaction) (receipt *logReceipt, err error) {
	raw, _ := tx.MarshalBinary()
	err = n.call(gateway, within, &receipt, "eth_sendRawTransactionSync", hexutil.Bytes(raw))
	return receipt, err
}

// sendUntil sends the same bytes until they have a receipt, or the time is up.
func (n *logNet) sendUntil(gateway int, within time.Duration, tx *types.Transaction) (*logReceipt, error) {
	for deadline := time.Now().Add(within); ; time.Sleep(100 * time.Millisecond) {
		receipt, err := n.send(gateway, max(time.Until(deadline), time.Second), tx)
		if err == nil || time.Now().After(deadline) {
			return receipt, err
		}
	}
}

func (n *logNet) mustSend(tx *types.Transaction) *logReceipt {
	n.t.Helper()
	receipt, err := n.sendUntil(0, 30*time.Second, tx)
	n.must(err)
	if receipt.Status != 1 {
		n.t.Fatalf("the transaction failed: %v", receipt)
	}
	return receipt
}

func (n *logNet) receipt(gateway int, hash common.Hash) (receipt *logReceipt, err error) {
	err = n.call(gateway, 8*time.Second, &receipt, "eth_getTransactionReceipt", hash)
	return receipt, err
}

// counted reads the counter at "latest".
func (n *logNet) counted(gateway int) (uint64, error) {
	var word common.Hash
	err := n.call(gateway, 8*time.Second, &word, "eth_getStorageAt", logCounter, "0x0", "latest")
	return word.Big().Uint64(), err
}

func (n *logNet) number(gateway int, method string, params ...any) (uint64, error) {
	var number hexutil.Uint64
	err := n.call(gateway, 8*time.Second, &number, method, params...)
	return uint64(number), err
}
