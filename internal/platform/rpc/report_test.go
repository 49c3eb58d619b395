package rpc_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/detector"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/rpc/rpctest"
)

type observer struct {
	dials, reports atomic.Int64
	last           atomic.Pointer[detector.Report]
}

func (o *observer) Dialing() { o.dials.Add(1) }

func (o *observer) Heard(report detector.Report) {
	o.reports.Add(1)
	o.last.Store(&report)
}

func (f *fixture) observedPeer() (*rpc.Peer, *observer) {
	p, o := rpctest.Peer("host", f.addr, f.Config("gateway", cluster.Gateway)), new(observer)
	p.Observer = o
	f.t.Cleanup(p.Close)
	return p, o
}

func TestEveryReplyFollowsAReport(t *testing.T) {
	if clocktest.Run(t, TestEveryReplyFollowsAReport) {
		return
	}
	f := start(t)
	p, o := f.observedPeer()
	for i, call := range []func(){
		func() { _, _ = echo.Call(t.Context(), p, new(blob("hello"))) },
		func() { _, _ = echo.Call(t.Context(), p, new(blob("pruned"))) },
		func() { _, _ = echo.Call(t.Context(), p, new(blob("huge"))) },
		func() { _, _ = unserved.Call(t.Context(), p, new(blob)) },
		func() {
			_, _ = rpc.Wait(t.Context(), func(done func(*blob, error)) { p.Ping(func(err error) { done(nil, err) }) })
		},
	} {
		want := detector.Report{Position: entry.Position(1<<40 + i), Waited: time.Duration(i) * time.Millisecond}
		f.server.SetReporter(func() detector.Report { return want })
		if call(); o.last.Load() == nil || *o.last.Load() != want {
			t.Errorf("call %d: the report is %+v, want %+v", i, o.last.Load(), want)
		}
	}
	if o.dials.Load() != 1 {
		t.Errorf("it has dialed %d times", o.dials.Load())
	}
}

func TestRepliesThatShareAWriteShareAReport(t *testing.T) {
	if clocktest.Run(t, TestRepliesThatShareAWriteShareAReport) {
		return
	}
	const calls = 100
	f := start(t)
	var waiting []func(*blob, error)
	unserved.HandleInline(f.server, func(_ context.Context, b *blob, reply func(*blob, error)) {
		if waiting = append(waiting, reply); len(waiting) == calls {
			for _, reply := range waiting {
				reply(b, nil)
			}
			waiting = nil
		}
	})
	p, o := f.observedPeer()
	for range 20 { // one is enough, and a busy machine may split many
		before, answers := o.reports.Load(), make(chan error, calls)
		for range calls {
			unserved.Go(p, new(blob), func(_ *blob, err error) { answers <- err })
		}
		for range calls {
			if err := <-answers; err != nil {
				t.Fatal(err)
			}
		}
		if o.reports.Load()-before < calls/10 {
			return
		}
	}
	t.Errorf("there were %d reports", o.reports.Load())
}
