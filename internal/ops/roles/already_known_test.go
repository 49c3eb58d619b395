package roles_test

import (
	"errors"
	"math/big"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/roles"
	"weft.dev/weft/internal/ops/roles/rolestest"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/lab/known"
)

// A deafGateway can be made to lose the sequencers' replies, while its requests still arrive.
type deafGateway struct {
	*rpc.Client
	*nodetest.Cluster
	t      *testing.T
	isDeaf atomic.Bool
	nonce  uint64
}

type deafConn struct {
	net.Conn
	isDeaf *atomic.Bool
}

func (c deafConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if c.isDeaf.Load() {
		time.Sleep(100 * time.Millisecond) // for what it is about to send
		return 0, errors.Join(net.ErrClosed, c.Close())
	}
	return n, err
}

func startDeafGateway(t *testing.T) *deafGateway {
	c := rolestest.Start(t, cluster.Shape{Gateways: 3, History: 1})
	g, self := &deafGateway{t: t, Cluster: c}, c.File.WithRole(cluster.Gateway)[0]
	c.Stop(self.Name)
	c.WrapConns(func(conn net.Conn, addr string) net.Conn {
		if slices.ContainsFunc(c.File.WithRole(cluster.Sequencer), func(n cluster.Node) bool { return n.Addr == addr }) {
			return deafConn{conn, &g.isDeaf}
		}
		return conn
	})
	for env := c.Start(self.Name, roles.Run); env.NotReady() != ""; {
		time.Sleep(10 * time.Millisecond)
	}
	var err error
	g.Client, err = clocktest.DialRPC("ws://" + self.RPC)
	must(t, err)
	must(t, g.Call(nil, "eth_sendRawTransactionSync", g.sign()))
	return g
}

func (g *deafGateway) sign() hexutil.Bytes {
	tx := types.MustSignNewTx(cluster.DevKeys()[0], types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)),
		&types.LegacyTx{Nonce: g.nonce, To: &common.Address{1}, Gas: 21_000, Value: common.Big1})
	raw, err := tx.MarshalBinary()
	must(g.t, err)
	g.nonce++
	return raw
}

func (g *deafGateway) goDeaf(outage time.Duration) {
	g.isDeaf.Store(true)
	time.AfterFunc(outage, func() { g.isDeaf.Store(false) })
}

func (g *deafGateway) firstSendWhoseRepliesAreLost() (raw hexutil.Bytes, answer error) {
	raw = g.sign()
	g.goDeaf(6 * time.Second) // the other gateway adopts the attempt, and the log forgets who made it
	return raw, g.Call(nil, "eth_sendRawTransaction", raw)
}

func (g *deafGateway) copyOfWhatHasItsPosition() (raw hexutil.Bytes, answer error) {
	raw = g.sign()
	g.goDeaf(300 * time.Millisecond)
	if err := g.Call(nil, "eth_sendRawTransactionSync", raw, 100); err == nil {
		g.t.Fatal("there was a receipt without the leader's word")
	}
	return raw, g.Call(nil, "eth_sendRawTransaction", raw)
}

func TestAFirstSendGetsTheHashThoughTheLeadersRepliesAreLost(t *testing.T) {
	if clocktest.Run(t, TestAFirstSendGetsTheHashThoughTheLeadersRepliesAreLost) {
		return
	}
	if _, err := startDeafGateway(t).firstSendWhoseRepliesAreLost(); err != nil {
		t.Errorf("the answer is %v", err)
	}
}

func TestACopyGetsTheHashWhileItsTransactionHasOnlyAPosition(t *testing.T) {
	if clocktest.Run(t, TestACopyGetsTheHashWhileItsTransactionHasOnlyAPosition) {
		return
	}
	if _, err := startDeafGateway(t).copyOfWhatHasItsPosition(); err != nil {
		t.Errorf("the answer is %v", err)
	}
}

func TestAFirstSendGetsTheHashThoughTheLeadersRepliesAreLostAndAGatewayIsDown(t *testing.T) {
	if clocktest.Run(t, TestAFirstSendGetsTheHashThoughTheLeadersRepliesAreLostAndAGatewayIsDown) {
		return
	}
	g := startDeafGateway(t)
	g.Stop("gateway-2")
	if _, err := g.firstSendWhoseRepliesAreLost(); err != nil {
		t.Errorf("the answer is %v", err)
	}
}

// Only the stopped gateway could say that it has not given the receipt.
func TestACopyGetsTheHashWhileItsTransactionHasOnlyAPositionAndAGatewayIsDown(t *testing.T) {
	known.Bug(t, 549).FailsWith("the answer is already known")
	if clocktest.Run(t, TestACopyGetsTheHashWhileItsTransactionHasOnlyAPositionAndAGatewayIsDown) {
		return
	}
	g := startDeafGateway(t)
	g.Stop("gateway-2")
	if _, err := g.copyOfWhatHasItsPosition(); err != nil {
		t.Errorf("the answer is %v", err)
	}
}

// The first gateway takes a transaction into the log, and its client gives up. Only the second tells anybody that it has run.
func TestWhatAnotherGatewayHasGivenIsAlreadyKnownWhateverBecomesOfThatGateway(t *testing.T) {
	if clocktest.Run(t, TestWhatAnotherGatewayHasGivenIsAlreadyKnownWhateverBecomesOfThatGateway) {
		return
	}
	byHash := func(method string) func(*rpc.Client, hexutil.Bytes) error {
		return func(c *rpc.Client, raw hexutil.Bytes) error { return c.Call(nil, method, crypto.Keccak256Hash(raw)) }
	}
	bySend := func(method string) func(*rpc.Client, hexutil.Bytes) error {
		return func(c *rpc.Client, raw hexutil.Bytes) error { return c.Call(nil, method, raw) }
	}
	byBlock := func(c *rpc.Client, raw hexutil.Bytes) error {
		var tx struct{ BlockNumber string }
		must(t, c.Call(&tx, "eth_getTransactionByHash", crypto.Keccak256Hash(raw)))
		return c.Call(nil, "eth_getBlockReceipts", tx.BlockNumber)
	}
	stop := func(g *deafGateway) { g.Stop("gateway-1") }
	restart := func(g *deafGateway) {
		g.Stop("gateway-1")
		for env := g.Start("gateway-1", roles.Run); env.NotReady() != ""; {
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(5 * time.Second)
	}
	for name, c := range map[string]struct {
		give  func(*rpc.Client, hexutil.Bytes) error
		after func(*deafGateway)
	}{
		"a receipt":            {give: byHash("eth_getTransactionReceipt")},
		"a block's receipts":   {give: byBlock},
		"a hash":               {give: bySend("eth_sendRawTransaction")},
		"a synchronous answer": {give: bySend("eth_sendRawTransactionSync")},
		"and then it stops":    {byHash("eth_getTransactionReceipt"), stop},
		"and then it restarts": {byHash("eth_getTransactionReceipt"), restart},
	} {
		g := startDeafGateway(t)
		raw := g.sign()
		g.goDeaf(300 * time.Millisecond)
		if err := g.Call(nil, "eth_sendRawTransactionSync", raw, 100); err == nil {
			t.Fatal("there was a receipt without the leader's word")
		}
		time.Sleep(time.Second)
		other, err := clocktest.DialRPC("ws://" + g.File.WithRole(cluster.Gateway)[1].RPC)
		must(t, err)
		must(t, c.give(other, raw))
		if c.after != nil {
			c.after(g)
		}
		if answer, ok := errors.AsType[rpcDataError](g.Call(nil, "eth_sendRawTransaction", raw)); !ok || answer.ErrorCode() != 7 {
			t.Errorf("%s: the answer is %v", name, answer)
		}
	}
}

func TestWhatIsAlreadyKnownTooSoonHasItsReceiptAndRanOnce(t *testing.T) {
	if clocktest.Run(t, TestWhatIsAlreadyKnownTooSoonHasItsReceiptAndRanOnce) {
		return
	}
	for _, send := range []func(*deafGateway) (hexutil.Bytes, error){(*deafGateway).firstSendWhoseRepliesAreLost, (*deafGateway).copyOfWhatHasItsPosition} {
		g := startDeafGateway(t)
		g.Stop("gateway-2")
		raw, err := send(g)
		hash := crypto.Keccak256Hash(raw)
		if answer, ok := errors.AsType[rpcDataError](err); err != nil && (!ok || answer.ErrorCode() != 7 || answer.ErrorData() != hash.Hex()) {
			t.Fatalf("the answer is %v", err)
		}
		var receipt struct{ Status string }
		var paid hexutil.Uint64
		must(t, g.Call(&receipt, "eth_getTransactionReceipt", hash))
		must(t, g.Call(&paid, "eth_getBalance", common.Address{1}, "latest"))
		if receipt.Status != "0x1" || uint64(paid) != g.nonce {
			t.Errorf("its status is %q, and %d payments of %d were made", receipt.Status, paid, g.nonce)
		}
	}
}

type rpcDataError interface {
	rpc.Error
	rpc.DataError
}
