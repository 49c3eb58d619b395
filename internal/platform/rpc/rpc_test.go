package rpc_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tinylib/msgp/msgp"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/rpc/rpctest"
)

type blob []byte

func (b *blob) MarshalMsg(to []byte) ([]byte, error) { return msgp.AppendBytes(to, *b), nil }

func (b *blob) UnmarshalMsg(from []byte) (rest []byte, err error) {
	*b, rest, err = msgp.ReadBytesBytes(from, nil)
	return rest, err
}

var (
	echo     = rpc.Define[blob, blob](250, "Echo", cluster.Gateway)
	hang     = rpc.Define[blob, blob](251, "Hang", cluster.Gateway)
	unserved = rpc.Define[blob, blob](252, "Unserved", cluster.Gateway)
	garbled  = rpc.Define[msgp.Raw, blob](253, "Garbled", cluster.Gateway)
	attend   = rpc.Define[blob, blob](249, "Attend", cluster.Agent)
)

type fixture struct {
	*rpctest.Authority
	t       *testing.T
	server  *rpc.Server
	addr    string
	stop    func()
	hanging chan struct{}
}

func start(t *testing.T) *fixture {
	t.Parallel()
	return startAlone(t)
}

// startAlone is start for a test that no other may run beside.
func startAlone(t *testing.T) *fixture {
	f := &fixture{Authority: rpctest.NewAuthority(t), t: t, hanging: make(chan struct{}, 1)}
	server := new(rpc.Server)
	echo.Handle(server, func(_ context.Context, b *blob) (*blob, error) {
		switch string(*b) {
		case "pruned":
			return nil, rpc.Errorf(rpc.Pruned, "long gone")
		case "huge":
			return new(make(blob, 65<<20)), nil
		}
		return b, nil
	})
	hang.Handle(server, func(ctx context.Context, _ *blob) (*blob, error) {
		f.hanging <- struct{}{}
		<-ctx.Done()
		return nil, ctx.Err()
	})
	garbled.Handle(server, func(context.Context, *msgp.Raw) (*blob, error) { return new(blob), nil })
	f.server = server
	f.addr, f.stop = f.Serve(server, "host", cluster.Host)
	return f
}

func (f *fixture) peer(addr string) *rpc.Peer {
	p := rpctest.Peer("host", addr, f.Config("gateway", cluster.Gateway))
	f.t.Cleanup(p.Close)
	return p
}

func (f *fixture) expect(want rpc.Code, method *rpc.Method[blob, blob], p *rpc.Peer, request string) {
	f.t.Helper()
	if _, err := method.Call(f.t.Context(), p, new(blob(request))); rpc.CodeOf(err) != want {
		f.t.Errorf("got code %d (%v), want %d", rpc.CodeOf(err), err, want)
	}
}

func TestConcurrentCallsGetTheirOwnReplies(t *testing.T) {
	if clocktest.Run(t, TestConcurrentCallsGetTheirOwnReplies) {
		return
	}
	f := start(t)
	p := f.peer(f.addr)
	var calls sync.WaitGroup
	for i := range 250 {
		calls.Go(func() {
			sent := blob(bytes.Repeat([]byte{byte(i)}, i*i*5))
			if got, err := echo.Call(t.Context(), p, &sent); err != nil || !bytes.Equal(*got, sent) {
				t.Errorf("call %d got another's reply, or %v", i, err)
			}
		})
	}
	calls.Wait()
}

// Under the race detector a copy of 64 MiB can take seconds, and can't be interrupted. The garbage collector waits for it,
// and so does every goroutine that allocates. That would use up the time that another test has for its handshake.
func TestErrorsKeepTheirCodeAndTheConnection(t *testing.T) {
	if clocktest.Run(t, TestErrorsKeepTheirCodeAndTheConnection) {
		return
	}
	f := startAlone(t)
	p := f.peer(f.addr)
	f.expect(rpc.Pruned, echo, p, "pruned")
	f.expect(rpc.Invalid, echo, p, "huge")
	f.expect(rpc.Invalid, echo, p, string(make([]byte, limits.FrameBytes)))
	f.expect(rpc.NotReady, unserved, p, "")
	if _, err := garbled.Call(t.Context(), p, &msgp.Raw{0xdd, 0xff}); rpc.CodeOf(err) != rpc.Invalid {
		t.Errorf("a malformed request got %v", err)
	}
	f.expect(0, echo, p, "fine")
}

func TestOnlyTheRightNodesGetIn(t *testing.T) {
	if clocktest.Run(t, TestOnlyTheRightNodesGetIn) {
		return
	}
	f := start(t)
	stranger := rpctest.NewAuthority(t).Config("gateway", cluster.Gateway)
	stranger.InsecureSkipVerify = true
	anonymous := f.Config("gateway", cluster.Gateway)
	anonymous.Certificates = nil

	f.expect(rpc.Denied, echo, rpctest.Peer("host", f.addr, f.Config("relay", cluster.Relay)), "")
	f.expect(rpc.Unreachable, echo, rpctest.Peer("host", f.addr, stranger), "")
	f.expect(rpc.Unreachable, echo, rpctest.Peer("host", f.addr, anonymous), "")
	f.expect(rpc.Unreachable, echo, rpctest.Peer("another", f.addr, f.Config("gateway", cluster.Gateway)), "")
}

func TestOpenCallsFailWhenEitherEndGoes(t *testing.T) {
	if clocktest.Run(t, TestOpenCallsFailWhenEitherEndGoes) {
		return
	}
	f := start(t)
	first, second := f.peer(f.addr), f.peer(f.addr)
	go func() { <-f.hanging; first.Close(); <-f.hanging; f.stop() }()
	f.expect(rpc.Unreachable, hang, first, "")
	f.expect(rpc.Unreachable, echo, first, "")
	f.expect(rpc.Unreachable, hang, second, "")
}

// cuttable drops what is written while cut is set, as a partition would.
type cuttable struct {
	io.Writer
	cut *atomic.Bool
}

func (c cuttable) Write(b []byte) (int, error) {
	if c.cut.Load() {
		return len(b), nil
	}
	return c.Writer.Write(b)
}

// cuttablePeer returns a peer whose connections go through a cuttable, and their number so far.
func (f *fixture) cuttablePeer(cut *atomic.Bool) (*rpc.Peer, *atomic.Int64) {
	proxy := clocktest.Listen(f.t)
	connections := new(atomic.Int64)
	go func() {
		for near, err := proxy.Accept(); err == nil; near, err = proxy.Accept() {
			if far, err := clocktest.Sockets().Dial(f.t.Context(), f.addr); err == nil {
				connections.Add(1)
				go io.Copy(cuttable{far, cut}, near)
				go io.Copy(near, far)
			}
		}
	}()
	return f.peer(proxy.Addr().String()), connections
}

func TestNotificationsAloneNoticeAPartition(t *testing.T) {
	if clocktest.Run(t, TestNotificationsAloneNoticeAPartition) {
		return
	}
	var cut atomic.Bool
	f := start(t)
	p, connections := f.cuttablePeer(&cut)
	echo.Notify(p, new(blob))
	f.expect(0, echo, p, "before")
	cut.Store(true)
	for began := time.Now(); connections.Load() == 1; time.Sleep(time.Millisecond) {
		if echo.Notify(p, new(blob)); time.Since(began) > time.Minute {
			t.Fatal("the peer keeps a connection that is dead")
		}
	}
}

func TestPartitionIsNoticedAndHeals(t *testing.T) {
	if clocktest.Run(t, TestPartitionIsNoticedAndHeals) {
		return
	}
	var cut atomic.Bool
	f := start(t)
	p, _ := f.cuttablePeer(&cut)
	f.expect(0, echo, p, "before")
	cut.Store(true)
	f.expect(rpc.Unreachable, echo, p, "during")
	cut.Store(false)
	time.Sleep(100 * time.Millisecond) // longer than the pause before a redial
	f.expect(0, echo, p, "after")
}

func TestAConnectionApartNamesTheSameLog(t *testing.T) {
	if clocktest.Run(t, TestAConnectionApartNamesTheSameLog) {
		return
	}
	f := start(t)
	f.server.Log.Store(1)
	p := f.peer(f.addr)
	p.Log = new(atomic.Uint64)
	p.Log.Store(2)
	apart := p.Apart()
	defer apart.Close()
	f.expect(rpc.OtherLog, echo, apart, "")
}

func TestOnlyAdjacentWireVersionsTalk(t *testing.T) {
	if clocktest.Run(t, TestOnlyAdjacentWireVersionsTalk) {
		return
	}
	f := start(t)
	ours := compat.Wire.Span
	for theirs, want := range map[compat.Span]rpc.Code{
		{Oldest: ours.Newest, Newest: ours.Newest + 1}:     0,
		{Oldest: ours.Newest + 1, Newest: ours.Newest + 2}: rpc.Incompatible,
	} {
		p := f.peer(f.addr)
		p.Pretend(theirs, compat.Rules.Span)
		f.expect(want, echo, p, "")
		f.expect(want, echo, p, "") // while it waits to dial again
	}
}

// The first release's guide says to upgrade one node at a time, and that any node can go back.
func TestTheRefusalOfTheFirstReleaseSaysHowToUpgrade(t *testing.T) {
	if clocktest.Run(t, TestTheRefusalOfTheFirstReleaseSaysHowToUpgrade) {
		return
	}
	f := start(t)
	p := f.peer(f.addr)
	p.Pretend(compat.Span{Oldest: compat.Version1, Newest: compat.Version1}, compat.Rules.Span)
	if _, err := echo.Call(t.Context(), p, new(blob)); rpc.CodeOf(err) != rpc.Incompatible || !strings.Contains(err.Error(), "restart every node") ||
		!strings.Contains(err.Error(), "can still go back") { // as one does that has converted nothing
		t.Errorf("got %v", err)
	}
}

func TestACallerWithoutAHelloRunsNothing(t *testing.T) {
	if clocktest.Run(t, TestACallerWithoutAHelloRunsNothing) {
		return
	}
	f := start(t)
	config := f.Config("gateway", cluster.Gateway)
	config.ServerName = "host"
	raw, err := clocktest.Sockets().Dial(t.Context(), f.addr)
	if err != nil {
		t.Fatal(err)
	}
	conn := tls.Client(raw, config)
	if err := conn.Handshake(); err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	call := []byte{0, 0, 0, 2, 0, 0, 0, 0, 0, 0, 0, 1, 250, 0xc4, 0} // an empty Echo
	if _, err := conn.Write(call); err != nil {
		t.Fatal(err)
	}
	const greeting, header = 13 + 4, 13
	frames := make([]byte, greeting+header)
	if _, err := io.ReadFull(conn, frames); err != nil || rpc.Code(frames[len(frames)-1]) != rpc.Incompatible {
		t.Errorf("got %x, %v", frames, err)
	}
}

func TestNothingUnderNewRulesReachesAnOldCaller(t *testing.T) {
	if clocktest.Run(t, TestNothingUnderNewRulesReachesAnOldCaller) {
		return
	}
	f := start(t)
	next := compat.Rules.Newest + 1
	old, upgraded := f.peer(f.addr), f.peer(f.addr)
	upgraded.Pretend(compat.Wire.Span, compat.Span{Oldest: compat.Rules.Newest, Newest: next})
	f.expect(0, echo, old, "before")
	// The rules change while the call is open.
	unserved.Handle(f.server, func(_ context.Context, b *blob) (*blob, error) {
		f.server.RequireRules(next)
		return b, nil
	})
	f.expect(rpc.Incompatible, unserved, old, "")
	f.server.RequireRules(compat.Rules.Newest) // they never go back
	f.expect(rpc.Incompatible, echo, old, "after")
	f.expect(0, echo, upgraded, "after")
}

func TestAMachineIsHeardThoughItDoesNotKnowTheLogsRules(t *testing.T) {
	if clocktest.Run(t, TestAMachineIsHeardThoughItDoesNotKnowTheLogsRules) {
		return
	}
	f := start(t)
	attend.Handle(f.server, func(_ context.Context, b *blob) (*blob, error) { return b, nil })
	f.server.RequireRules(compat.Rules.Newest + 1)
	agent := rpctest.Peer("host", f.addr, f.Config("agent", cluster.Agent))
	defer agent.Close()
	f.expect(0, attend, agent, "")
	f.expect(rpc.Denied, echo, agent, "")
}
