package sequencer

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
)

// A fillingDisk has 100 GiB, and says how much of that is free. Its writes succeed.
type fillingDisk struct {
	vfs.FS
	free atomic.Uint64
}

func (d *fillingDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.free.Load(), TotalBytes: 100 << 30, UsedBytes: 100<<30 - d.free.Load()}, nil
}

// One disk of three is nearly full, and the other two are half empty. If that sequencer were dead, the network would carry on.
func TestOneNearlyFullDiskDoesNotStopTheLog(t *testing.T) {
	if clocktest.Run(t, TestOneNearlyFullDiskDoesNotStopTheLog) {
		return
	}
	for _, victim := range []string{"a follower", "the leader"} {
		t.Run(victim, func(t *testing.T) {
			c, disks := nodetest.New(t, cluster.Shape{Sequencers: 3, Gateways: 1}), map[string]*fillingDisk{}
			for _, n := range c.File.WithRole(cluster.Sequencer) {
				disks[n.Name] = &fillingDisk{FS: vfs.NewMem()}
				disks[n.Name].free.Store(50 << 30)
				c.SetFS(n.Name, disks[n.Name])
				c.Start(n.Name, Run)
			}
			gateway := c.Dial("gateway-0")
			submit := func(n int) protocol.Status {
				ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
				defer cancel()
				request := &protocol.SubmitRequest{Gateway: "gateway-0", Submissions: []protocol.Submission{{Attempt: *attempt(n)}}}
				reply, _, err := peers.AskLeader(ctx, gateway, protocol.Submit, request)
				if err != nil {
					t.Fatal(err)
				}
				return reply.Admissions[0].Status
			}
			submit(0)
			for name, disk := range disks {
				if (name == gateway.Leader().Name) == (victim == "the leader") {
					disk.free.Store(900 << 20)
					break
				}
			}
			time.Sleep(2 * time.Second)
			for deadline := time.Now().Add(20 * time.Second); submit(1) == protocol.Full; time.Sleep(100 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatalf("%s has 900 MiB left and the other two 50 GiB, but after 20 s it still leads, and refuses every new transaction", gateway.Leader().Name)
				}
			}
		})
	}
}
