package sequencer

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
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

// A stand-in for each follower gives the time of its probe, and answers the leader's probe or does not.
func TestALeaderYieldsOnlyToOneThatIsFarQuicker(t *testing.T) {
	if clocktest.Run(t, TestALeaderYieldsOnlyToOneThatIsFarQuicker) {
		return
	}
	for _, test := range []struct {
		name           string
		theirs         time.Duration // 0 if they decline
		echoes, yields bool
	}{
		{"its own probe is lost", time.Millisecond, false, true},
		{"its own probe is slow, and so are theirs", 400 * time.Millisecond, true, false},
		{"they decline", 0, false, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			c := nodetest.New(t, cluster.Shape{Sequencers: 3})
			for _, name := range []string{"sequencer-1", "sequencer-2"} {
				c.Start(name, func(ctx context.Context, env *node.Env) error {
					protocol.TimeLinks.Handle(env.Server, func(context.Context, *protocol.None) (*protocol.TimeLinksReply, error) {
						if test.theirs == 0 {
							return nil, rpc.Errorf(rpc.NotReady, "declined")
						}
						return &protocol.TimeLinksReply{Micros: test.theirs.Microseconds()}, nil
					})
					protocol.Echo.HandleInline(env.Server, func(_ context.Context, _ *protocol.EchoRequest, reply func(*protocol.None, error)) {
						if test.echoes {
							time.AfterFunc(slowEcho+slowEcho/2, func() { reply(&protocol.None{}, nil) })
						}
					})
					env.SetReady()
					<-ctx.Done()
					return nil
				})
			}
			network := c.Dial("sequencer-0")
			others := network.Others(network.WithRole(cluster.Sequencer))
			for _, m := range others {
				for { // until it serves
					if _, err := protocol.TimeLinks.Call(t.Context(), m.Peer, &protocol.None{}); err == nil || strings.Contains(err.Error(), "declined") {
						break
					}
					time.Sleep(10 * time.Millisecond)
				}
			}
			view := linkView{others: others, heirs: others, needed: 1}
			if view.echoesPromptly(t.Context()) {
				t.Error("the echoes count as prompt")
			}
			if heir, _ := view.compare(t.Context()); (heir != nil) != test.yields {
				t.Errorf("the heir is %v", heir)
			}
		})
	}
}
