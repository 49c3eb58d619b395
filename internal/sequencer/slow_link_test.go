package sequencer

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
)

// A slowConn writes a megabyte a second.
type slowConn struct{ net.Conn }

func (c slowConn) Write(b []byte) (int, error) {
	time.Sleep(time.Duration(len(b)) * time.Microsecond)
	return c.Conn.Write(b)
}

func TestALargeRecordIsSavedOverSlowLinks(t *testing.T) {
	if clocktest.Run(t, TestALargeRecordIsSavedOverSlowLinks) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Sequencers: 3, Gateways: 1})
	c.WrapConns(func(conn net.Conn, _ string) net.Conn { return slowConn{conn} })
	c.StartAll(cluster.Sequencer, Run)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	request := &protocol.SubmitRequest{Gateway: "gateway-0", Settled: []entry.Settlement{{Inputs: incompressible(1 << 20)}}}
	if _, _, err := peers.AskLeader(ctx, c.Dial("gateway-0"), protocol.Submit, request); err != nil {
		t.Errorf("a record that takes a second on each link: %v", err)
	}
}

// A farConn takes 150 ms for each write, once its address is the far one.
type farConn struct {
	net.Conn
	addr string
	far  *atomic.Pointer[string]
}

func (c farConn) Write(b []byte) (int, error) {
	if far := c.far.Load(); far != nil && *far == c.addr {
		time.Sleep(150 * time.Millisecond)
	}
	return c.Conn.Write(b)
}

// The two followers are as near to each other and to the gateway as before.
func TestALeaderThatHasBecomeDistantHandsOver(t *testing.T) {
	if clocktest.Run(t, TestALeaderThatHasBecomeDistantHandsOver) {
		return
	}
	var far atomic.Pointer[string]
	c := nodetest.New(t, cluster.Shape{Sequencers: 3, Gateways: 1})
	c.WrapConns(func(conn net.Conn, addr string) net.Conn { return farConn{conn, addr, &far} })
	c.StartAll(cluster.Sequencer, Run)
	gateway := c.Dial("gateway-0")
	leader := func() *peers.Member {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		if _, _, err := peers.AskLeader(ctx, gateway, protocol.Submit, &protocol.SubmitRequest{Gateway: "gateway-0"}); err != nil {
			t.Fatal(err)
		}
		return gateway.Leader()
	}
	first := leader()
	far.Store(&first.Addr)
	for saved := 0; leader() == first; saved++ {
		if saved == 30 {
			t.Fatalf("%s still leads after %d records, each of which took it a third of a second or more", first.Name, saved)
		}
	}
}
