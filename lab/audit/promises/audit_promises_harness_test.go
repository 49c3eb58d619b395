//go:build slow

// Package promises has short reproducers of what lab/promises has found. Each starts a network of real processes.
package promises

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/fault"
)

// A promNet is a network whose links can be cut.
type promNet struct {
	*devnet.Network
	t *testing.T

	mu    sync.Mutex
	names map[string]string // by address
	isCut func(a, b string) bool
}

// promStart builds a weft-lab, unless $AUDIT_BINARY names one. Only that binary takes faults.
func promStart(t *testing.T, config devnet.Config) *promNet {
	n := &promNet{t: t, names: map[string]string{}}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	n.must(err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go n.carry(conn)
		}
	}()
	config.Dir, config.Binary, config.Env = t.TempDir(), os.Getenv("AUDIT_BINARY"), []string{fault.Variable + "=" + listener.Addr().String()}
	if !strings.Contains(filepath.Base(config.Binary), "lab") {
		config.Binary, err = devnet.BuildLab(t.Context(), t.TempDir())
		n.must(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	n.Network, err = devnet.Start(ctx, config)
	n.must(err)
	t.Cleanup(func() { n.cut(nil); n.Stop() })
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, node := range n.File.Nodes {
		n.names[node.Addr] = node.Name
	}
	return n
}

func (n *promNet) must(err error) {
	if n.t.Helper(); err != nil {
		n.t.Fatal(err)
	}
}

func (n *promNet) do(action launch.Action, target string) {
	_, err := n.Do(n.t.Context(), action, target)
	n.must(err)
}

// cut holds back all bytes between the pairs of nodes that isCut is true of, in either order. nil mends that.
func (n *promNet) cut(isCut func(a, b string) bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.isCut = isCut
}

func (n *promNet) awaitLink(caller, addr string) {
	for ; ; time.Sleep(10 * time.Millisecond) {
		n.mu.Lock()
		isCut := n.isCut != nil && (n.isCut(caller, n.names[addr]) || n.isCut(n.names[addr], caller))
		n.mu.Unlock()
		if !isCut {
			return
		}
	}
}

func (n *promNet) carry(conn net.Conn) {
	defer conn.Close()
	reader := bufio.NewReader(conn)
	var caller, addr string
	if _, err := fmt.Fscanln(reader, &caller, &addr); err != nil {
		return
	}
	if addr == fault.Control {
		fmt.Fprintln(conn, "{}")
		io.Copy(io.Discard, reader)
		return
	}
	callee, err := net.Dial("tcp", addr)
	if err != nil {
		return
	}
	pass := func(from io.Reader, to net.Conn) {
		defer to.Close()
		for buffer := make([]byte, 32<<10); ; {
			size, err := from.Read(buffer)
			if n.awaitLink(caller, addr); err != nil {
				return
			}
			to.Write(buffer[:size])
		}
	}
	go pass(callee, conn)
	pass(reader, callee)
}

func (n *promNet) call(gateway int, within time.Duration, result any, method string, params ...any) error {
	ctx, cancel := context.WithTimeout(n.t.Context(), within)
	defer cancel()
	client, err := rpc.DialContext(ctx, n.URLs()[gateway])
	if err != nil {
		return err
	}
	defer client.Close()
	return client.CallContext(ctx, result, method, params...)
}

// promAddressIn returns an address in a group. Each name gives another.
func promAddressIn(name string, group, groups int) common.Address {
	for i := 0; ; i++ {
		if address := common.BytesToAddress(crypto.Keccak256(fmt.Append(nil, name, i))); int(placement.ByHash(address, groups)) == group {
			return address
		}
	}
}

// promSigned returns a call by a new account.
func promSigned(to common.Address) hexutil.Bytes {
	key, _ := crypto.GenerateKey()
	tx := types.MustSignNewTx(key, types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)), &types.DynamicFeeTx{To: &to, Gas: 500_000})
	raw, _ := tx.MarshalBinary()
	return raw
}

var (
	// promCounter adds one to slot 0, and emits an event.
	promCounter = common.FromHex("5f546001015f55" + "5f5fa0" + "00")
	// promMint adds one to slot 0, and writes its caller to the slot of that number.
	promMint = common.FromHex("5f54600101805f55" + "339055" + "00")
)

type promReceipt struct {
	TransactionHash common.Hash
	Position        hexutil.Uint64
	BlockNumber     hexutil.Uint64
}
