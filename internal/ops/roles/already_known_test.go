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
	"weft.dev/weft/lab/known"
)

// A deafGateway can be made to lose the sequencers' replies, while its requests still arrive.
type deafGateway struct {
	*rpc.Client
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
	c := rolestest.Start(t, cluster.Shape{Gateways: 2, History: 1})
	g, self := &deafGateway{t: t}, c.File.WithRole(cluster.Gateway)[0]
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

func firstSendWhoseRepliesAreLost(t *testing.T) (g *deafGateway, raw hexutil.Bytes, answer error) {
	g = startDeafGateway(t)
	raw = g.sign()
	g.goDeaf(6 * time.Second) // the other gateway adopts the attempt, and the log forgets who made it
	return g, raw, g.Call(nil, "eth_sendRawTransaction", raw)
}

func copyOfWhatHasItsPosition(t *testing.T) (g *deafGateway, raw hexutil.Bytes, answer error) {
	g = startDeafGateway(t)
	raw = g.sign()
	g.goDeaf(300 * time.Millisecond)
	if err := g.Call(nil, "eth_sendRawTransactionSync", raw, 100); err == nil {
		t.Fatal("there was a receipt without the leader's word")
	}
	return g, raw, g.Call(nil, "eth_sendRawTransaction", raw)
}

func TestAFirstSendGetsTheHashThoughTheLeadersRepliesAreLost(t *testing.T) {
	known.Bug(t, 549).FailsWith("the answer is already known")
	if clocktest.Run(t, TestAFirstSendGetsTheHashThoughTheLeadersRepliesAreLost) {
		return
	}
	if _, _, err := firstSendWhoseRepliesAreLost(t); err != nil {
		t.Errorf("the answer is %v", err)
	}
}

func TestACopyGetsTheHashWhileItsTransactionHasOnlyAPosition(t *testing.T) {
	known.Bug(t, 549).FailsWith("the answer is already known")
	if clocktest.Run(t, TestACopyGetsTheHashWhileItsTransactionHasOnlyAPosition) {
		return
	}
	if _, _, err := copyOfWhatHasItsPosition(t); err != nil {
		t.Errorf("the answer is %v", err)
	}
}

func TestWhatIsAlreadyKnownTooSoonHasItsReceiptAndRanOnce(t *testing.T) {
	if clocktest.Run(t, TestWhatIsAlreadyKnownTooSoonHasItsReceiptAndRanOnce) {
		return
	}
	for _, send := range []func(*testing.T) (*deafGateway, hexutil.Bytes, error){firstSendWhoseRepliesAreLost, copyOfWhatHasItsPosition} {
		g, raw, err := send(t)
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
