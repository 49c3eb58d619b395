//go:build slow

// Package reads_test checks what clients read from networks of real processes. Each test starts its own.
//
// The nodes are weft-lab's, so that links can be cut. It is built here, unless $AUDIT_LAB_BINARY names one.
package reads_test

import (
	"bufio"
	"context"
	"crypto/ecdsa"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/sequencer/mover"
	"weft.dev/weft/lab/fault"
)

type object = map[string]any

var (
	buildDir string
	binary   = sync.OnceValues(func() (string, error) {
		if given := os.Getenv("AUDIT_LAB_BINARY"); given != "" {
			return given, nil
		}
		return devnet.BuildLab(context.Background(), buildDir)
	})
)

func TestMain(m *testing.M) {
	var err error
	if buildDir, err = os.MkdirTemp("", "weft-audit-reads"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(buildDir)
	m.Run()
}

// emitter is a contract that emits one event, whose only topic is the first word of its input.
var (
	emitter     = common.HexToAddress("0xe000000000000000000000000000000000000001")
	emitterCode = common.FromHex("5f355f5fa100") // PUSH0 CALLDATALOAD PUSH0 PUSH0 LOG1 STOP
)

var smallest = cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}

// A testNet is a running network.
type testNet struct {
	*devnet.Network
	t     *testing.T
	board *board // nil unless its links can be cut
}

func start(t *testing.T, config devnet.Config, cuttable bool) *testNet {
	t.Helper()
	n := &testNet{t: t}
	var err error
	if config.Binary, err = binary(); err != nil {
		t.Fatal(err)
	}
	if config.Dir == "" {
		config.Dir = t.TempDir()
	}
	if config.Genesis == nil {
		config.Genesis = map[common.Address]cluster.Account{}
	}
	config.Genesis[emitter] = cluster.Account{Nonce: 1, Code: emitterCode}
	if cuttable {
		n.board = newBoard(t)
		config.Env = append(config.Env, fault.Variable+"="+n.board.listener.Addr().String())
	}
	if n.Network, err = devnet.Launch(config); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(n.Stop)
	if cuttable {
		n.board.introduce(n.File.Nodes)
	}
	n.awaitReady(launch.All)
	return n
}

func (n *testNet) must(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal("setting up: ", err)
	}
}

func (n *testNet) awaitReady(target string) {
	n.t.Helper()
	ctx, cancel := context.WithTimeout(n.t.Context(), 90*time.Second)
	defer cancel()
	n.must(n.WaitReady(ctx, target))
}

func (n *testNet) do(action launch.Action, target string) []launch.Process {
	n.t.Helper()
	processes, err := n.Do(n.t.Context(), action, target)
	n.must(err)
	return processes
}

func (n *testNet) names(role cluster.Role) (names []string) {
	for _, member := range n.File.WithRole(role) {
		names = append(names, member.Name)
	}
	return names
}

func (n *testNet) operator() *peers.Network {
	operator, err := node.Dial(n.ClusterFile)
	n.must(err)
	n.t.Cleanup(operator.Close)
	return operator
}

// move does what "weft move" does.
func (n *testNet) move(operator *peers.Network, address common.Address, to entry.Group) {
	n.t.Helper()
	ctx, cancel := context.WithTimeout(n.t.Context(), time.Minute)
	defer cancel()
	request := &protocol.MoveRequest{Range: entry.Range{First: address, Last: address}, To: to}
	n.must(mover.Request(ctx, operator, request))
	for ; ; time.Sleep(20 * time.Millisecond) {
		move, err := mover.Find(ctx, operator, request.Range)
		if n.must(err); move == nil {
			return
		}
	}
}

func (n *testNet) pid(name string) int { return n.do(launch.Status, name)[0].PID }

// peakMiB returns the most memory that a process has had, or 0 if it is gone.
func peakMiB(pid int) int {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, rest, found := strings.Cut(string(status), "VmHWM:")
	if !found {
		return 0
	}
	kib, _ := strconv.Atoi(strings.Fields(rest)[0])
	return kib >> 10
}

// A client talks to one gateway.
type client struct {
	*rpc.Client
	t *testing.T
}

func (n *testNet) client(gateway int) *client {
	c, err := rpc.Dial(n.URLs()[gateway])
	n.must(err)
	n.t.Cleanup(c.Close)
	return &client{c, n.t}
}

func (c *client) try(method string, params ...any) (gjson.Result, error) {
	var result json.RawMessage
	err := c.CallContext(c.t.Context(), &result, method, params...)
	return gjson.ParseBytes(result), err
}

func (c *client) call(method string, params ...any) gjson.Result {
	c.t.Helper()
	result, err := c.try(method, params...)
	if err != nil {
		c.t.Fatalf("setting up: %s: %v", method, err)
	}
	return result
}

func codeOf(err error) int {
	if coded, ok := errors.AsType[rpc.Error](err); ok {
		return coded.ErrorCode()
	}
	return 0
}

type account struct {
	key     *ecdsa.PrivateKey
	address common.Address
	nonce   uint64
}

func newAccount() *account {
	key, _ := crypto.GenerateKey()
	return &account{key: key, address: crypto.PubkeyToAddress(key.PublicKey)}
}

func (a *account) sign(to *common.Address, data []byte) hexutil.Bytes {
	tx := &types.DynamicFeeTx{ChainID: big.NewInt(cluster.DevChainID), Nonce: a.nonce, To: to, Data: data, Gas: 1_000_000}
	a.nonce++
	raw, _ := types.MustSignNewTx(a.key, types.LatestSignerForChainID(tx.ChainID), tx).MarshalBinary()
	return raw
}

// emit has the emitter emit an event with a number, and returns the receipt.
func (c *client) emit(from *account, number int) gjson.Result {
	c.t.Helper()
	return c.call("eth_sendRawTransactionSync", from.sign(&emitter, common.BigToHash(big.NewInt(int64(number))).Bytes()))
}

// numbersOf returns the numbers of some of the emitter's events.
func numbersOf(events gjson.Result) (numbers []int) {
	for _, e := range events.Array() {
		numbers = append(numbers, int(quantity(e.Get("topics.0"))))
	}
	return numbers
}

func quantity(r gjson.Result) uint64 { return common.HexToHash(r.Str).Big().Uint64() }

// A board is a switchboard, as in package chaos: a cut holds up the bytes of one direction until it is mended.
type board struct {
	listener net.Listener

	mu      sync.Mutex
	changed *sync.Cond
	names   map[string]string // by address
	cuts    map[[2]string]int
	closed  bool
}

func newBoard(t *testing.T) *board {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	b := &board{listener: listener, names: map[string]string{}, cuts: map[[2]string]int{}}
	b.changed = sync.NewCond(&b.mu)
	t.Cleanup(func() {
		listener.Close()
		b.change(func() { b.closed = true })
	})
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go b.serve(conn)
		}
	}()
	return b
}

func (b *board) change(f func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	f()
	b.changed.Broadcast()
}

func (b *board) introduce(nodes []cluster.Node) {
	b.change(func() {
		for _, n := range nodes {
			b.names[n.Addr] = n.Name
		}
	})
}

// cut holds up what some nodes send to others.
func (b *board) cut(from, to []string) (mend func()) {
	add := func(n int) {
		b.change(func() {
			for _, x := range from {
				for _, y := range to {
					b.cuts[[2]string{x, y}] += n
				}
			}
		})
	}
	add(1)
	return sync.OnceFunc(func() { add(-1) })
}

// part cuts both ways.
func (b *board) part(x, y []string) (mend func()) {
	there, back := b.cut(x, y), b.cut(y, x)
	return func() { there(); back() }
}

func (b *board) await(holds func() bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	for !b.closed && !holds() {
		b.changed.Wait()
	}
	return !b.closed
}

func (b *board) serve(conn net.Conn) {
	defer conn.Close()
	reader := bufio.NewReader(conn)
	var caller, target string
	if _, err := fmt.Fscanln(reader, &caller, &target); err != nil {
		return
	}
	if target == fault.Control {
		_ = json.NewEncoder(conn).Encode(fault.Condition{})
		_, _ = io.Copy(io.Discard, reader)
		return
	}
	var there, back [2]string
	if !b.await(func() bool {
		there, back = [2]string{caller, b.names[target]}, [2]string{b.names[target], caller}
		return b.cuts[there] == 0 && b.cuts[back] == 0
	}) {
		return
	}
	callee, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	go b.pass(callee, conn, back)
	b.pass(reader, callee, there)
}

func (b *board) pass(from io.Reader, to net.Conn, link [2]string) {
	defer to.Close()
	for buffer := make([]byte, 32<<10); ; {
		n, err := from.Read(buffer)
		if !b.await(func() bool { return b.cuts[link] == 0 }) || err != nil {
			return
		}
		if _, err := to.Write(buffer[:n]); err != nil {
			return
		}
	}
}
