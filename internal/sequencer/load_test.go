package sequencer

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
)

// BenchmarkOpenLoad offers three sequencers, on the real disk, 25,000 submissions of about
// 700 bytes a second. An operation is a millisecond of that: try -benchtime 30000x.
func BenchmarkOpenLoad(b *testing.B) {
	const perMs = 25
	c := nodetest.New(b, cluster.Shape{Sequencers: 3, Gateways: 1})
	c.StartAll(cluster.Sequencer, func(ctx context.Context, env *node.Env) error {
		env.FS, env.Dir = vfs.Default, b.TempDir()
		return Run(ctx, env)
	})
	gateway := c.Dial("gateway-0")
	if _, _, err := peers.AskLeader(b.Context(), gateway, protocol.Submit, &protocol.SubmitRequest{}); err != nil {
		b.Fatal(err)
	}
	var (
		mu      sync.Mutex
		waits   []time.Duration
		settled []entry.Settlement
		head    entry.Position
		open    sync.WaitGroup
	)
	for ms, start := 0, time.Now(); b.Loop(); ms++ {
		time.Sleep(time.Until(start.Add(time.Duration(ms) * time.Millisecond)))
		mu.Lock()
		request, asOf := &protocol.SubmitRequest{Settled: settled}, head
		settled = nil
		mu.Unlock()
		for i := range perMs {
			request.Submissions = append(request.Submissions, protocol.Submission{Attempt: swap(ms*perMs+i, asOf)})
		}
		sent := time.Now()
		open.Add(1)
		protocol.Submit.Go(gateway.Leader().Peer, request, func(reply *protocol.SubmitReply, err error) {
			defer open.Done()
			mu.Lock()
			defer mu.Unlock()
			if waits = append(waits, time.Since(sent)); err != nil || reply.Admissions[0].Status != protocol.Placed {
				b.Errorf("got %v, %v", reply, err)
				return
			}
			head = reply.Head.Position
			for i, a := range reply.Admissions {
				sent := &request.Submissions[i].Attempt
				settled = append(settled, entry.Settlement{Position: a.Place.Position, Sender: sent.Sender, Nonce: sent.Nonce, Verdict: entry.Committed})
			}
		})
	}
	open.Wait()
	slices.Sort(waits)
	for name, part := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "p99.9-ms": 0.999} {
		b.ReportMetric(waits[int(part*float64(len(waits)))].Seconds()*1000, name)
	}
}

func swap(n int, asOf entry.Position) entry.Attempt {
	const senders = 1_000_000
	a := attempt(n)
	a.Sender, a.Nonce = attempt(n%senders).Sender, uint64(n/senders)
	a.Raw = make([]byte, 250)
	rand.Read(a.Raw[:100])
	for i := range byte(6) {
		claim := entry.Claim{Write: i < 4, Witness: entry.Witness{Value: a.Hash, AsOf: asOf}}
		claim.Address[0], claim.Slot[0] = i/2, i
		if i >= 2 && i < 4 { // the sender's balances
			copy(claim.Slot[1:], a.Sender[:])
		}
		a.Claims = append(a.Claims, claim)
	}
	return *a
}
