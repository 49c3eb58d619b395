//go:build slow

// Package hosts has reproducers that need real processes. They run $AUDIT_BINARY, or else build cmd/weft.
package hosts

import (
	"bytes"
	"crypto/ecdsa"
	"encoding/json"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/cluster"
)

// A hostsNet is a running "weft dev".
type hostsNet struct {
	t           *testing.T
	binary, dir string
}

func hostsStart(t *testing.T, flags ...string) *hostsNet {
	n := &hostsNet{t: t, binary: os.Getenv("AUDIT_BINARY"), dir: filepath.Join(t.TempDir(), "net")}
	if n.binary == "" {
		n.binary = filepath.Join(t.TempDir(), "weft")
		if out, err := exec.Command("go", "build", "-o", n.binary, "weft.dev/weft/cmd/weft").CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	dev := exec.Command(n.binary, append([]string{"dev", "--port", "0", "--dir", n.dir}, flags...)...)
	if err := dev.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = dev.Process.Signal(os.Interrupt)
		defer time.AfterFunc(20*time.Second, func() { _ = dev.Process.Kill() }).Stop()
		_ = dev.Wait()
	})
	if !hostsWithin(time.Minute, func() bool {
		file, err := cluster.Load(filepath.Join(n.dir, cluster.FileName))
		for i := 0; err == nil && i < len(file.Nodes); i++ {
			if n.notReady(file.Nodes[i].Name) != "" {
				return false
			}
		}
		return err == nil
	}) {
		t.Fatal("the network did not start")
	}
	return n
}

func hostsWithin(limit time.Duration, so func() bool) bool {
	for deadline := time.Now().Add(limit); !so(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

func (n *hostsNet) try(args ...string) (string, error) {
	out, err := exec.Command(n.binary, append(args, "--dir", n.dir)...).CombinedOutput()
	return string(out), err
}

func (n *hostsNet) weft(args ...string) string {
	n.t.Helper()
	out, err := n.try(args...)
	if err != nil {
		n.t.Fatalf("weft %v: %v: %s", args, err, out)
	}
	return out
}

func (n *hostsNet) node(name string) cluster.Node {
	file, err := cluster.Load(filepath.Join(n.dir, cluster.FileName))
	if err != nil {
		n.t.Fatal(err)
	}
	node, err := file.Node(name)
	if err != nil {
		n.t.Fatal(err)
	}
	return node
}

var hostsClient = &http.Client{Timeout: 15 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 256}}

func (n *hostsNet) get(name, path string) (string, int) {
	response, err := hostsClient.Get("http://" + n.node(name).Ops + path)
	if err != nil {
		return err.Error(), 0
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return string(body), response.StatusCode
}

// notReady returns nothing if the node is ready.
func (n *hostsNet) notReady(name string) string {
	if body, status := n.get(name, "/readyz"); status != http.StatusOK {
		return "not ready: " + strings.TrimSpace(body)
	}
	return ""
}

func (n *hostsNet) awaitReady(name string) {
	n.t.Helper()
	if !hostsWithin(time.Minute, func() bool { return n.notReady(name) == "" }) {
		n.t.Fatalf("%s is %s", name, n.notReady(name))
	}
}

func (n *hostsNet) metric(name, metric string) float64 {
	page, _ := n.get(name, "/metrics")
	_, line, _ := strings.Cut(page, "\n"+metric+" ")
	line, _, _ = strings.Cut(line, "\n")
	value, _ := strconv.ParseFloat(line, 64)
	return value
}

func (n *hostsNet) url(gateway int) string {
	return "http://" + n.node(fmt.Sprint("gateway-", gateway)).RPC
}

func hostsCall(url string, result any, method string, params ...any) error {
	request, _ := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": method, "params": append([]any{}, params...)})
	response, err := hostsClient.Post(url, "application/json", bytes.NewReader(request))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var reply struct {
		Result json.RawMessage
		Error  *struct {
			Code    int
			Message string
		}
	}
	if err := json.NewDecoder(response.Body).Decode(&reply); err != nil {
		return err
	}
	if reply.Error != nil {
		return fmt.Errorf("error %d: %s", reply.Error.Code, reply.Error.Message)
	}
	return json.Unmarshal(reply.Result, result)
}

type hostsReceipt struct {
	Status, GasUsed, Position hexutil.Uint64
	ContractAddress           *common.Address
	TransactionHash           common.Hash
}

func hostsSign(key *ecdsa.PrivateKey, tx *types.LegacyTx) hexutil.Bytes {
	raw, _ := types.MustSignNewTx(key, types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)), tx).MarshalBinary()
	return raw
}

// send sends a transaction from a new account, and demands that it succeeds.
func (n *hostsNet) send(to *common.Address, data []byte, gas uint64) hostsReceipt {
	n.t.Helper()
	key, _ := crypto.GenerateKey()
	var receipt hostsReceipt
	raw := hostsSign(key, &types.LegacyTx{To: to, Gas: gas, Data: data})
	if err := hostsCall(n.url(0), &receipt, "eth_sendRawTransactionSync", raw); err != nil || receipt.Status != 1 {
		n.t.Fatalf("a transaction failed: %v, %+v", err, receipt)
	}
	return receipt
}

// hostsConstructor returns the code that deploys the given one.
func hostsConstructor(code []byte) []byte {
	return append([]byte{0x61, byte(len(code) >> 8), byte(len(code)), 0x80, 0x60, 10, 0x5f, 0x39, 0x5f, 0xf3}, code...)
}

func (n *hostsNet) deploy(code []byte) common.Address {
	n.t.Helper()
	return *n.send(nil, hostsConstructor(code), 8_000_000).ContractAddress
}

// log returns what a node has logged, in all its starts.
func (n *hostsNet) log(name string) string {
	text, _ := os.ReadFile(filepath.Join(n.dir, "logs", name+".log"))
	return string(text)
}

// hostsCounter adds one to slot 0. It then calls the address in its input's first word, if any, with the rest.
var hostsCounter = common.FromHex("5f546001015f5536600c57005b365f5f375f5f6020360360205f5f355af100")

// counterIn deploys counters until one lands in the group.
func (n *hostsNet) counterIn(group int) common.Address {
	for {
		address, g := n.deploy(hostsCounter), 0
		if err := hostsCall(n.url(0), &g, "weft_groupOf", address); err != nil {
			n.t.Fatal(err)
		}
		if g == group {
			return address
		}
	}
}
