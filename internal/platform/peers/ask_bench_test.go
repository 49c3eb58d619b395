package peers

import (
	"context"
	"fmt"
	"sync"
	"syscall"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/rpc/rpctest"
)

// BenchmarkAsk gives the CPU time and the bytes of both ends, for a call that has a write to itself and for calls that share one.
func BenchmarkAsk(b *testing.B) {
	authority, server := rpctest.NewAuthority(b), new(rpc.Server)
	protocol.Progress.HandleInline(server, func(_ context.Context, _ *protocol.None, reply func(*protocol.ProgressReply, error)) {
		reply(new(protocol.ProgressReply), nil)
	})
	addr, _ := authority.Serve(server, "host", cluster.Host)
	file := &cluster.File{Groups: 1, Nodes: []cluster.Node{{Name: "host", Role: cluster.Host, Addr: addr}}}
	n := New(file, "gateway", authority.Config("gateway", cluster.Gateway))
	defer n.Close()
	cpu := func() int64 {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a bad argument
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	for _, atOnce := range []int{1, 256} {
		b.Run(fmt.Sprint(atOnce), func(b *testing.B) {
			b.ReportAllocs()
			began, sent := cpu(), rpc.Traffic.Sent.Load()
			var open sync.WaitGroup
			for b.Loop() {
				open.Add(atOnce)
				for range atOnce {
					Go(b.Context(), n.Hosts(0), protocol.Progress, &protocol.None{}, Patience, func(*protocol.ProgressReply, error) { open.Done() })
				}
				open.Wait()
			}
			calls := float64(b.N * atOnce)
			b.ReportMetric(float64(cpu()-began)/calls, "cpu-ns/call")
			b.ReportMetric(float64(rpc.Traffic.Sent.Load()-sent)/calls, "bytes/call")
		})
	}
}
