//go:build slow

// Package known_test has reproducers, on real processes, of limits that the documents admit.
//
// They build weft and weft-lab, or take them from $AUDIT_BINARY and $AUDIT_LAB_BINARY.
package known_test

import (
	"bufio"
	"context"
	"crypto/ecdsa"
	"encoding/json"
	"fmt"
	"io"
	"math/big"
	"net"
	"net/http"
	"os"
	"os/exec"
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
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/fault"
)

const knownGroups = 2

// A knownNetwork has two groups of one host, two gateways or more, and a proxy on every link between nodes.
type knownNetwork struct {
	*testing.T
	*devnet.Network
	dir      string
	gateways []*rpc.Client

	mu      sync.Mutex
	changed *sync.Cond
	names   map[string]string // by address
	isCut   func(from, to string) bool
}

func knownStart(t *testing.T, config devnet.Config) *knownNetwork {
	n := &knownNetwork{T: t, names: map[string]string{}}
	n.changed = sync.NewCond(&n.mu)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	n.must(err)
	t.Cleanup(func() { listener.Close(); n.cut(nil) })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go n.proxy(conn)
		}
	}()

	if config.Binary = os.Getenv("AUDIT_LAB_BINARY"); config.Binary == "" {
		config.Binary, err = devnet.BuildLab(t.Context(), t.TempDir())
		n.must(err)
	}
	config.Dir, config.Env = t.TempDir(), append(config.Env, fault.Variable+"="+listener.Addr().String())
	n.dir = config.Dir
	config.Shape = cluster.Shape{Groups: knownGroups, Replicas: 1, Gateways: max(config.Shape.Gateways, 2), Lanes: config.Shape.Lanes}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	n.Network, err = devnet.Start(ctx, config)
	n.must(err)
	t.Cleanup(n.Stop)
	n.mu.Lock()
	for _, node := range n.File.Nodes {
		n.names[node.Addr] = node.Name
	}
	n.mu.Unlock()
	for _, url := range n.URLs() {
		client, err := rpc.Dial(url)
		n.must(err)
		t.Cleanup(client.Close)
		n.gateways = append(n.gateways, client)
	}
	return n
}

// cut holds up all bytes on the links for which isCut is true, as lost packets do. nil mends them.
func (n *knownNetwork) cut(isCut func(from, to string) bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.isCut = isCut
	n.changed.Broadcast()
}

func (n *knownNetwork) proxy(conn net.Conn) {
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
	awaitLink := func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		for n.isCut != nil && (n.isCut(caller, n.names[target]) || n.isCut(n.names[target], caller)) {
			n.changed.Wait()
		}
	}
	awaitLink()
	callee, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	pass := func(from io.Reader, to net.Conn) {
		defer to.Close()
		for buffer := make([]byte, 32<<10); ; {
			size, err := from.Read(buffer)
			if awaitLink(); err != nil {
				return
			}
			if _, err := to.Write(buffer[:size]); err != nil {
				return
			}
		}
	}
	go pass(callee, conn)
	pass(reader, callee)
}

func (n *knownNetwork) must(err error) {
	n.Helper()
	if err != nil {
		n.Fatal(err)
	}
}

func (n *knownNetwork) do(action launch.Action, target string) {
	n.Helper()
	_, err := n.Do(n.Context(), action, target)
	n.must(err)
}

func (n *knownNetwork) try(gateway int, method string, params ...any) (gjson.Result, error) {
	ctx, cancel := context.WithTimeout(n.Context(), 90*time.Second)
	defer cancel()
	var result json.RawMessage
	err := n.gateways[gateway].CallContext(ctx, &result, method, params...)
	return gjson.ParseBytes(result), err
}

func (n *knownNetwork) call(gateway int, method string, params ...any) gjson.Result {
	n.Helper()
	result, err := n.try(gateway, method, params...)
	if err != nil {
		n.Fatalf("%s at gateway %d: %v", method, gateway, err)
	}
	return result
}

// dialFrom returns a client of a gateway whose address is 127.0.0.host.
func (n *knownNetwork) dialFrom(host byte, gateway int) *rpc.Client {
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, host)}}
	client, err := rpc.DialOptions(n.Context(), n.URLs()[gateway], rpc.WithHTTPClient(&http.Client{Transport: &http.Transport{DialContext: dialer.DialContext}}))
	n.must(err)
	n.Cleanup(client.Close)
	return client
}

func knownKey() *ecdsa.PrivateKey {
	key, _ := crypto.GenerateKey()
	return key
}

func knownSign(key *ecdsa.PrivateKey, nonce uint64, to *common.Address, data []byte) hexutil.Bytes {
	tx := &types.LegacyTx{Nonce: nonce, To: to, Gas: 16_000_000, Data: data}
	raw, _ := types.MustSignNewTx(key, types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)), tx).MarshalBinary()
	return raw
}

// knownAddressIn returns an address of a group. The same name always gives the same one.
func knownAddressIn(g entry.Group, name string) common.Address {
	for i := 0; ; i++ {
		if address := common.BytesToAddress(crypto.Keccak256(fmt.Append(nil, name, i))); placement.ByHash(address, knownGroups) == g {
			return address
		}
	}
}

// weft runs an operator's command on the network. weft is built for that, or taken from $AUDIT_BINARY.
func (n *knownNetwork) weft(args ...string) string {
	n.Helper()
	binary := os.Getenv("AUDIT_BINARY")
	if binary == "" {
		var err error
		binary, err = devnet.Build(n.Context(), n.TempDir())
		n.must(err)
	}
	output, err := exec.CommandContext(n.Context(), binary, append(args, "--dir", n.dir)...).CombinedOutput()
	if err != nil {
		n.Fatalf("weft %v: %v\n%s", args, err, output)
	}
	return string(output)
}
