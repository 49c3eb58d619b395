//go:build slow

// Package security tests what one untrusted client can do to a network that was made by "weft init" with its
// defaults, and started with "weft up". Each test starts its own, on addresses of 127.0.0.0/8.
//
// AUDIT_BINARY names the binary under test. Without it, cmd/weft is built.
package security

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"encoding/json"
	"fmt"
	"io"
	"math/big"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/gorilla/websocket"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/launch"
)

const (
	secChainID     = 70001
	secAttackerIP  = "127.0.0.66"
	secBystanderIP = "127.0.0.2"
)

var secBuild struct {
	sync.Once
	dir, path string
	err       error
}

func TestMain(m *testing.M) {
	code := m.Run()
	if secBuild.dir != "" {
		os.RemoveAll(secBuild.dir)
	}
	os.Exit(code)
}

func secBinary(t *testing.T) string {
	if path := os.Getenv("AUDIT_BINARY"); path != "" {
		return path
	}
	b := &secBuild
	b.Do(func() {
		if b.dir, b.err = os.MkdirTemp("", "weft-binary"); b.err != nil {
			return
		}
		b.path = filepath.Join(b.dir, "weft")
		if out, err := exec.Command("go", "build", "-o", b.path, "weft.dev/weft/cmd/weft").CombinedOutput(); err != nil {
			b.err = fmt.Errorf("%v: %s", err, out)
		}
	})
	if b.err != nil {
		t.Fatal(b.err)
	}
	return b.path
}

// A secNetwork has five machines, each with a "weft up" of its own.
type secNetwork struct {
	t         *testing.T
	dir, path string // path is the operator's cluster file
	file      *cluster.File
	launchers map[string]*launch.Control // by machine
}

// secStart gives "weft init" only a chain ID, ports, and these flags.
func secStart(t *testing.T, flags ...string) *secNetwork {
	n := &secNetwork{t: t, dir: t.TempDir(), launchers: map[string]*launch.Control{}}
	var machines []string
	subnet := fmt.Sprintf("127.%d.%d.", 100+rand.IntN(100), rand.IntN(250))
	for i := range 5 {
		machines = append(machines, subnet+strconv.Itoa(i+1))
	}
	list, out := filepath.Join(n.dir, "machines.txt"), filepath.Join(n.dir, "weft-cluster")
	if err := os.WriteFile(list, []byte(strings.Join(machines, "\n")), 0o600); err != nil {
		t.Fatal(err)
	}
	args := append([]string{"init", list, "--out", out, "--chain-id", strconv.Itoa(secChainID), "--base-port", "28100", "--port", "28545"}, flags...)
	if text, err := exec.Command(secBinary(t), args...).CombinedOutput(); err != nil {
		t.Fatalf("weft init: %v: %s", err, text)
	}
	n.path = filepath.Join(out, "cluster.json")
	var err error
	if n.file, err = cluster.Load(n.path); err != nil {
		t.Fatal(err)
	}
	for _, machine := range machines {
		up := exec.Command(secBinary(t), "up", "--cluster", filepath.Join(out, "machines", machine, "cluster.json"), "--machine", machine, "--dir", filepath.Join(n.dir, machine))
		up.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGINT}
		if err := up.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() {
			if c := n.launchers[machine]; c != nil {
				_, _ = c.Do(context.Background(), launch.Kill, "all")
			}
			_ = up.Process.Signal(os.Interrupt)
			_ = up.Wait()
		})
	}
	for _, node := range n.file.Nodes {
		n.awaitReady(node)
	}
	for _, machine := range machines {
		if n.launchers[machine], err = launch.Attach(filepath.Join(n.dir, machine)); err != nil {
			t.Fatal(err)
		}
	}
	return n
}

func (n *secNetwork) awaitReady(node cluster.Node) {
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		if reply, err := http.Get("http://" + node.Ops + "/readyz"); err == nil {
			if reply.Body.Close(); reply.StatusCode == http.StatusOK {
				return
			}
		}
		if time.Since(began) > time.Minute {
			n.t.Fatalf("%s does not become ready", node.Name)
		}
	}
}

// weft runs one of the operator's commands, and returns its standard output.
func (n *secNetwork) weft(args ...string) string {
	n.t.Helper()
	var stderr bytes.Buffer
	command := exec.Command(secBinary(n.t), append(args, "--cluster", n.path)...)
	command.Stderr = &stderr
	out, err := command.Output()
	if err != nil && args[0] != "status" {
		n.t.Fatalf("weft %v: %v: %s", args, err, stderr.Bytes())
	}
	return strings.TrimSpace(string(out))
}

func (n *secNetwork) gateway(i int) cluster.Node { return n.file.WithRole(cluster.Gateway)[i] }

func (n *secNetwork) do(action launch.Action, node cluster.Node) launch.Process {
	processes, err := n.launchers[node.Machine()].Do(context.Background(), action, node.Name)
	if err != nil {
		n.t.Fatal(err)
	}
	return processes[0]
}

var secResident = regexp.MustCompile(`VmRSS:\s*(\d+) kB`)

func secResidentMiB(pid int) int {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if found := secResident.FindSubmatch(status); found != nil {
		kiB, _ := strconv.Atoi(string(found[1]))
		return kiB >> 10
	}
	return 0
}

// A secClient calls one gateway from one IP address.
type secClient struct {
	url    string
	dialer *net.Dialer
	http   *http.Client
}

func (n *secNetwork) client(gateway int, ip, key string) *secClient {
	c := &secClient{url: "http://" + n.gateway(gateway).RPC + "/", dialer: &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(ip)}}}
	if key != "" {
		c.url += "?key=" + key
	}
	c.http = &http.Client{Transport: &http.Transport{DialContext: c.dialer.DialContext, MaxIdleConnsPerHost: 256}}
	n.t.Cleanup(c.http.CloseIdleConnections)
	return c
}

func (c *secClient) socket() (*websocket.Conn, error) {
	conn, _, err := (&websocket.Dialer{NetDialContext: c.dialer.DialContext}).Dial("ws"+strings.TrimPrefix(c.url, "http"), nil)
	return conn, err
}

func (c *secClient) post(ctx context.Context, body []byte) ([]byte, error) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, c.url, bytes.NewReader(body))
	reply, err := c.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	return io.ReadAll(reply.Body)
}

func secRequest(method string, params ...any) []byte {
	body, _ := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": method, "params": append([]any{}, params...)})
	return body
}

func (c *secClient) call(ctx context.Context, result any, method string, params ...any) error {
	text, err := c.post(ctx, secRequest(method, params...))
	if err != nil {
		return err
	}
	var reply struct {
		Result json.RawMessage
		Error  *struct {
			Code    int
			Message string
		}
	}
	if err := json.Unmarshal(text, &reply); err != nil {
		return fmt.Errorf("%w: %.200s", err, text)
	}
	if reply.Error != nil {
		return fmt.Errorf("error %d: %s", reply.Error.Code, reply.Error.Message)
	}
	if result == nil {
		return nil
	}
	return json.Unmarshal(reply.Result, result)
}

type secReceipt struct {
	Status, GasUsed hexutil.Uint64
	ContractAddress *common.Address
	TransactionHash common.Hash
}

// send waits for up to five minutes, or until the context ends.
func (c *secClient) send(ctx context.Context, raw hexutil.Bytes) (receipt secReceipt, err error) {
	err = c.call(ctx, &receipt, "eth_sendRawTransactionSync", raw, 300_000)
	return receipt, err
}

// deploy needs a key. The new contract has this code.
func (c *secClient) deploy(t *testing.T, code []byte) common.Address {
	t.Helper()
	receipt, err := c.send(t.Context(), secSign(secNewKey(), 0, nil, 3_000_000, secCreation(code)))
	if err != nil || receipt.Status != 1 {
		t.Fatalf("deploying: %v, %+v", err, receipt)
	}
	return *receipt.ContractAddress
}

func secCreation(code []byte) []byte {
	return secAssemble(len(code), vm.DUP1, secTo("code"), 0, vm.CODECOPY, 0, vm.RETURN, secMark("code"), code)
}

func secNewKey() *ecdsa.PrivateKey {
	key, _ := crypto.GenerateKey()
	return key
}

func secAddress(key *ecdsa.PrivateKey) common.Address { return crypto.PubkeyToAddress(key.PublicKey) }

func secSign(key *ecdsa.PrivateKey, nonce uint64, to *common.Address, gas uint64, data []byte) hexutil.Bytes {
	chain := big.NewInt(secChainID)
	raw, _ := types.MustSignNewTx(key, types.NewLondonSigner(chain), &types.DynamicFeeTx{ChainID: chain, Nonce: nonce, To: to, Gas: gas, Data: data}).MarshalBinary()
	return raw
}

// secPlainCall is the smallest transaction: that of a new wallet, to an empty account.
func secPlainCall() hexutil.Bytes { return secSign(secNewKey(), 0, &common.Address{0xee}, 21_000, nil) }

type (
	secLabel string // a JUMPDEST
	secMark  string // a place, without an opcode
	secTo    string // pushes the offset of either
)

// secAssemble takes opcodes, labels, raw bytes, and numbers, which it pushes.
func secAssemble(parts ...any) (code []byte) {
	places, uses := map[string]int{}, map[int]string{}
	for _, part := range parts {
		switch p := part.(type) {
		case vm.OpCode:
			code = append(code, byte(p))
		case int:
			value := big.NewInt(int64(p)).Bytes()
			code = append(append(code, byte(vm.PUSH0)+byte(len(value))), value...)
		case []byte:
			code = append(code, p...)
		case secLabel:
			places[string(p)], code = len(code), append(code, byte(vm.JUMPDEST))
		case secMark:
			places[string(p)] = len(code)
		case secTo:
			uses[len(code)+1], code = string(p), append(code, byte(vm.PUSH2), 0, 0)
		default:
			panic(fmt.Sprintf("can't assemble a %T", part))
		}
	}
	for at, name := range uses {
		code[at], code[at+1] = byte(places[name]>>8), byte(places[name])
	}
	return code
}

// A secWatch sends a bystander's transactions at a steady pace, and times them.
type secWatch struct {
	mu            sync.Mutex
	open          map[int]time.Time
	longest       time.Duration
	served, fails int
	lastErr       error
}

func secWatchSends(t *testing.T, c *secClient, every time.Duration, next func() hexutil.Bytes) *secWatch {
	w := &secWatch{open: map[int]time.Time{}}
	go func() {
		for i, ticks := 0, time.Tick(every); t.Context().Err() == nil; i++ {
			<-ticks
			go func() {
				raw, began := next(), time.Now()
				w.mu.Lock()
				w.open[i] = began
				w.mu.Unlock()
				_, err := c.send(t.Context(), raw)
				w.mu.Lock()
				defer w.mu.Unlock()
				delete(w.open, i)
				if w.longest = max(w.longest, time.Since(began)); err == nil {
					w.served++
				} else {
					w.fails, w.lastErr = w.fails+1, err
				}
			}()
		}
	}()
	return w
}

// take returns the longest wait since the last call, counting those that go on, and describes that time.
func (w *secWatch) take() (longest time.Duration, words string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	longest = w.longest
	for _, began := range w.open {
		longest = max(longest, time.Since(began))
	}
	words = fmt.Sprintf("%d receipts, %d errors, %d still waiting, longest wait %v", w.served, w.fails, len(w.open), longest.Round(time.Millisecond))
	if w.lastErr != nil {
		words += fmt.Sprintf(" (%v)", w.lastErr)
	}
	w.longest, w.served, w.fails, w.lastErr = 0, 0, 0, nil
	return longest, words
}
