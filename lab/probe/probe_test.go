package probe_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/lab/probe"
)

const watched = "host-0-0"

func start(t *testing.T) (*hosttest.Rig, *probe.Probe) {
	r := hosttest.New(t, 2, 600)
	r.Run(100)
	p, err := probe.Start(t.Context(), r.Operator, watched)
	if err != nil {
		t.Fatal(err)
	}
	return r, p
}

func TestAWipedHostIsTimedAndNeverWrong(t *testing.T) {
	if clocktest.Run(t, TestAWipedHostIsTimedAndNeverWrong) {
		return
	}
	r, p := start(t)
	r.Run(100)
	r.Stop(watched)
	r.SetFS(watched, vfs.NewCrashableMem())
	r.Run(200)
	r.StartHost(watched)
	r.Ready(watched)
	r.Run(300)
	report := p.Stop(t.Context(), time.Minute)
	if err := report.Err(); err != nil || len(report.Digests) != 3 || report.Declined == 0 {
		t.Fatalf("%v: %+v", err, report)
	}
	for _, question := range []string{"read", "witness", "outcome", "digest", "logs", "code"} {
		if report.Checked[question] == 0 {
			t.Errorf("no %s was checked", question)
		}
	}
	if n := len(report.Rebuilds); n == 0 || report.Rebuilds[n-1].Snapshots == 0 || report.Rebuilds[n-1].Ready == 0 {
		t.Errorf("the rebuilds were %v", report.Rebuilds)
	}
}

func TestAHostThatStaysAwayIsAnError(t *testing.T) {
	if clocktest.Run(t, TestAHostThatStaysAwayIsAnError) {
		return
	}
	r, p := start(t)
	r.Stop(watched)
	if err := p.Stop(t.Context(), time.Second).Err(); err == nil {
		t.Error("no error")
	}
}

// lie replaces one of the host's handlers, and counts the calls.
func lie[Request, Reply any](r *hosttest.Rig, told *atomic.Int64, method *rpc.Method[Request, Reply], answer func(*Request) (*Reply, error)) {
	method.Handle(r.Env(watched).Server, func(_ context.Context, request *Request) (*Reply, error) {
		told.Add(1)
		return answer(request)
	})
}

func TestStaleAnswersAreFound(t *testing.T) {
	if clocktest.Run(t, TestStaleAnswersAreFound) {
		return
	}
	r, p := start(t)
	var reads, logs atomic.Int64
	lie(r, &reads, protocol.Read, func(request *protocol.ReadRequest) (*protocol.ReadReply, error) {
		request.At -= min(request.At, entry.Position(50))
		return protocol.Read.Call(t.Context(), r.Operator.Member("host-0-1").Peer, request)
	})
	lie(r, &logs, protocol.Logs, func(*protocol.LogsRequest) (*protocol.LogsReply, error) {
		return nil, rpc.Errorf(rpc.NotReady, "declining is no lie")
	})
	r.Until("it has been asked often", func() bool { return logs.Load() > 20 })
	report := p.Stop(t.Context(), time.Minute)
	if report.Err() == nil || report.Checked["read"] == 0 {
		t.Fatalf("%+v", report)
	}
	for _, mismatch := range report.Mismatches.First {
		if !strings.Contains(mismatch, "wrong read") {
			t.Error(mismatch)
		}
	}
}
