//go:build slow

// These tests run real processes. They build weft-lab, or take it from $AUDIT_BINARY.
package core_test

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
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/gorilla/websocket"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/fault"
)

const coreGroups = 3

type coreNet struct {
	*devnet.Network
	t     *testing.T
	dir   string
	board *coreBoard // nil unless links can be cut
}

// coreStart starts a network of coreGroups groups. With cuts, every link runs through a proxy.
func coreStart(t *testing.T, shape cluster.Shape, genesis map[common.Address]cluster.Account, cuts bool, options ...func(*coreBoard)) *coreNet {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	binary := os.Getenv("AUDIT_BINARY")
	if binary == "" {
		var err error
		if binary, err = devnet.BuildLab(ctx, t.TempDir()); err != nil {
			t.Fatal(err)
		}
	}
	shape.Groups = coreGroups
	n := &coreNet{t: t, dir: t.TempDir()}
	config := devnet.Config{Dir: n.dir, Binary: binary, Shape: shape, Genesis: genesis, OnCrash: func(p launch.Process) {
		t.Errorf("%s crashed (%s):\n%s", p.Name, p.Exit, p.LogTail(30))
	}}
	if cuts {
		n.board = coreNewBoard(t)
		config.Env = []string{fault.Variable + "=" + n.board.listener.Addr().String()}
	}
	for _, option := range options {
		option(n.board)
	}
	var err error
	if n.Network, err = devnet.Start(ctx, config); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(n.Stop)
	if cuts {
		n.board.change(func() {
			for _, node := range n.File.Nodes {
				n.board.names[node.Addr] = node.Name
			}
		})
	}
	return n
}

func (n *coreNet) do(action launch.Action, target string) {
	n.t.Helper()
	if _, err := n.Do(n.t.Context(), action, target); err != nil {
		n.t.Fatal(err)
	}
}

func (n *coreNet) names(keep func(cluster.Node) bool) (names []string) {
	for _, node := range n.File.Nodes {
		if keep(node) {
			names = append(names, node.Name)
		}
	}
	return names
}

func (n *coreNet) role(role cluster.Role) []string {
	return n.names(func(node cluster.Node) bool { return node.Role == role })
}

func (n *coreNet) hosts(g entry.Group) []string {
	return n.names(func(node cluster.Node) bool { return node.Role == cluster.Host && node.Group == g })
}

// metrics returns those lines of a node's metrics that have one of the words.
func (n *coreNet) metrics(name string, words ...string) string {
	node, _ := n.File.Node(name)
	response, err := (&http.Client{Timeout: 3 * time.Second}).Get("http://" + node.Ops + "/metrics")
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	var lines []string
	for line := range strings.Lines(string(body)) {
		if line[0] != '#' && !strings.HasSuffix(line, " 0\n") && slices.ContainsFunc(words, func(w string) bool { return strings.Contains(line, w) }) {
			lines = append(lines, strings.TrimSpace(line))
		}
	}
	return strings.Join(lines, "; ")
}

// A coreBoard is a switchboard (see package fault) that can hold back all bytes between two nodes.
type coreBoard struct {
	listener net.Listener
	mu       sync.Mutex
	changed  *sync.Cond
	names    map[string]string
	cuts     map[[2]string]bool // by caller and callee
	closed   bool
	delays   map[string]time.Duration // each way, of the connections that a node makes. It is set before any is made
}

func coreNewBoard(t *testing.T) *coreBoard {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	b := &coreBoard{listener: listener, names: map[string]string{}, cuts: map[[2]string]bool{}}
	b.changed = sync.NewCond(&b.mu)
	t.Cleanup(func() { listener.Close(); b.change(func() { b.closed = true }) })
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

func (b *coreBoard) change(f func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	f()
	b.changed.Broadcast()
}

// block holds back, or lets through again, the connections that some nodes make to others.
func (b *coreBoard) block(callers, callees []string, blocked bool) {
	b.change(func() {
		for _, from := range callers {
			for _, to := range callees {
				b.cuts[[2]string{from, to}] = blocked
			}
		}
	})
}

// part does that for the connections that either side makes.
func (b *coreBoard) part(some, others []string, blocked bool) {
	b.block(some, others, blocked)
	b.block(others, some, blocked)
}

func (b *coreBoard) serve(conn net.Conn) {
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
	open := func() bool {
		b.mu.Lock()
		defer b.mu.Unlock()
		for !b.closed && b.cuts[[2]string{caller, b.names[target]}] {
			b.changed.Wait()
		}
		return !b.closed
	}
	if !open() {
		return
	}
	callee, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	pass := func(from io.Reader, to net.Conn) {
		type packet struct {
			due  time.Time
			data []byte
		}
		packets := make(chan packet, 1024)
		go func() {
			defer close(packets)
			for buffer := make([]byte, 32<<10); ; {
				size, err := from.Read(buffer)
				if err != nil {
					return
				}
				packets <- packet{time.Now().Add(b.delays[caller]), slices.Clone(buffer[:size])}
			}
		}()
		for p := range packets {
			if time.Sleep(time.Until(p.due)); open() {
				_, _ = to.Write(p.data) // the other direction notices
			}
		}
		open()
		to.Close()
	}
	go pass(callee, conn)
	pass(reader, callee)
}

// coreAddressIn returns an address of a group. The same name always gives the same one.
func coreAddressIn(g entry.Group, name any) common.Address {
	for i := 0; ; i++ {
		if address := common.BytesToAddress(crypto.Keccak256(fmt.Append(nil, name, "/", i))); placement.ByHash(address, coreGroups) == g {
			return address
		}
	}
}

var coreKeys atomic.Int64

// coreNewKey returns that of an account which has never sent, and has no funds. Gas is free.
func coreNewKey() *ecdsa.PrivateKey {
	key, _ := crypto.ToECDSA(crypto.Keccak256(fmt.Append(nil, "account ", coreKeys.Add(1))))
	return key
}

func coreSign(key *ecdsa.PrivateKey, nonce uint64, to common.Address, gas uint64, data []byte) string {
	fields := &types.LegacyTx{Nonce: nonce, To: &to, Value: new(big.Int), Gas: gas, Data: data}
	raw, _ := types.MustSignNewTx(key, types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)), fields).MarshalBinary()
	return hexutil.Encode(raw)
}

// coreCall returns a new account's call.
func coreCall(to common.Address, data []byte) string {
	return coreSign(coreNewKey(), 0, to, 16_000_000, data)
}

// coreMint is code that counts its calls in slot 0, and fills the slot of that number.
func coreMint() *program.Program {
	return program.New().Op(vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD, vm.DUP1, vm.PUSH0, vm.SSTORE, vm.CALLER, vm.SWAP1, vm.SSTORE)
}

// A coreSocket is a client's WebSocket, with any number of calls in flight.
type coreSocket struct {
	conn    *websocket.Conn
	writing sync.Mutex
	mu      sync.Mutex
	lastID  int
	open    map[int]func(json.RawMessage, error)
}

type coreError struct {
	Code    int
	Message string
}

func (e *coreError) Error() string { return fmt.Sprintf("error %d: %s", e.Code, e.Message) }

// dial connects to a gateway as the client with the address 127.0.0.client.
func (n *coreNet) dial(gateway, client int) *coreSocket {
	n.t.Helper()
	dialer := websocket.Dialer{NetDialContext: (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, byte(client))}}).DialContext}
	conn, _, err := dialer.Dial(strings.Replace(n.URLs()[gateway], "http", "ws", 1), nil)
	if err != nil {
		n.t.Fatal(err)
	}
	s := &coreSocket{conn: conn, open: map[int]func(json.RawMessage, error){}}
	n.t.Cleanup(func() { conn.Close() })
	go s.read()
	return s
}

func (s *coreSocket) read() {
	for {
		var reply struct {
			ID     int
			Result json.RawMessage
			Error  *coreError
		}
		err := s.conn.ReadJSON(&reply)
		s.mu.Lock()
		done, all := s.open[reply.ID], s.open
		if delete(s.open, reply.ID); err != nil {
			s.open = nil
		}
		s.mu.Unlock()
		switch {
		case err != nil:
			for _, done := range all {
				done(nil, fmt.Errorf("the connection has ended: %w", err))
			}
			return
		case done == nil:
		case reply.Error != nil:
			done(nil, reply.Error)
		default:
			done(reply.Result, nil)
		}
	}
}

func (s *coreSocket) start(done func(json.RawMessage, error), method string, params ...any) {
	s.mu.Lock()
	if s.open == nil {
		s.mu.Unlock()
		done(nil, errors.New("the connection has ended"))
		return
	}
	s.lastID++
	id := s.lastID
	s.open[id] = done
	s.mu.Unlock()
	s.writing.Lock()
	defer s.writing.Unlock()
	_ = s.conn.WriteJSON(map[string]any{"jsonrpc": "2.0", "id": id, "method": method, "params": append([]any{}, params...)})
}

func (s *coreSocket) call(within time.Duration, method string, params ...any) (json.RawMessage, error) {
	type answer struct {
		result json.RawMessage
		err    error
	}
	answered := make(chan answer, 1)
	s.start(func(result json.RawMessage, err error) { answered <- answer{result, err} }, method, params...)
	select {
	case a := <-answered:
		return a.result, a.err
	case <-time.After(within):
		return nil, fmt.Errorf("no answer within %v", within)
	}
}

// send waits for a transaction's receipt.
func (s *coreSocket) send(raw string, within time.Duration) error {
	_, err := s.call(within+time.Second, "eth_sendRawTransactionSync", raw, within.Milliseconds())
	return err
}

// A coreStream sends transactions at a steady rate, and times them.
type coreStream struct {
	stopped      atomic.Bool
	mu           sync.Mutex
	open         map[int]time.Time
	sent, failed int
	waits        []time.Duration // since the last call of take
	failure      error
}

func (s *coreSocket) stream(t *testing.T, every time.Duration, next func() string) *coreStream {
	m := &coreStream{open: map[int]time.Time{}}
	t.Cleanup(m.stop)
	go func() {
		ticker := time.NewTicker(every)
		defer ticker.Stop()
		for ; !m.stopped.Load(); <-ticker.C {
			raw := next()
			m.mu.Lock()
			m.sent++
			id := m.sent
			m.open[id] = time.Now()
			m.mu.Unlock()
			s.start(func(_ json.RawMessage, err error) {
				m.mu.Lock()
				defer m.mu.Unlock()
				m.waits = append(m.waits, time.Since(m.open[id]))
				if delete(m.open, id); err != nil {
					m.failed, m.failure = m.failed+1, err
				}
			}, "eth_sendRawTransactionSync", raw)
		}
	}()
	return m
}

func (m *coreStream) stop() { m.stopped.Store(true) }

// take returns the median and the longest of the waits since it was last called, of transactions that have been answered or not.
func (m *coreStream) take() (median, longest time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	waits := append(m.waits, 0)
	for _, since := range m.open {
		waits = append(waits, time.Since(since))
	}
	m.waits = nil
	slices.Sort(waits)
	return waits[len(waits)/2].Round(time.Millisecond), waits[len(waits)-1].Round(time.Millisecond)
}

func (m *coreStream) worst() time.Duration {
	_, longest := m.take()
	return longest
}

func (m *coreStream) String() string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return fmt.Sprintf("%d sent, %d unanswered, %d failed (%v)", m.sent, len(m.open), m.failed, m.failure)
}
