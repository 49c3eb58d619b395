//go:build slow

// Package senders has only a benchmark: what ever new senders cost a sequencer.
package senders

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/ops/membership"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/lab/testnet"
)

const (
	perRequest = 200
	inFlight   = 8
	joinRate   = 25_000 // transactions a second while the second sequencer joins
)

// BenchmarkSendersUsedOnce has a sequencer's process order one transaction of each of b.N
// senders, as fast as it can. Then another joins under load and takes its place, and is asked
// for every sender's nonce. The benchmark plays the gateway and the host, so nothing is executed, and there is no history.
//
//	go test -tags slow ./lab/senders -bench . -benchtime 100000000x -timeout 2h -v
func BenchmarkSendersUsedOnce(b *testing.B) {
	ctx, dir := b.Context(), b.TempDir()
	binary, err := devnet.Build(ctx, dir)
	must(b, err)
	n, err := devnet.Start(ctx, devnet.Config{Dir: dir, Binary: binary, Retention: time.Minute, Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}})
	must(b, err)
	defer n.Stop()
	editor, err := membership.Open(ctx, devnet.ClusterFile(dir), os.Stdout)
	must(b, err)
	defer editor.Close()
	must(b, editor.Remove(ctx, "history-0", true))
	for _, name := range []string{"gateway-0", "host-0-0"} {
		_, err := n.Do(ctx, launch.Kill, name)
		must(b, err)
	}
	l := &load{gateway: dial(b, n, dir, "gateway-0", cluster.Gateway), host: dial(b, n, dir, "host-0-0", cluster.Host)}
	go l.reportDurable(ctx)
	go func() {
		for last := int64(0); wait.For(ctx, 30*time.Second); {
			now := l.next.Load()
			fmt.Printf("%d senders, %d a second; MiB at most: %v\n", now, (now-last)/30, peakMiB(ctx, n))
			last = now
		}
	}()

	var senders int64
	for b.Loop() {
		senders++
	}
	began := time.Now()
	must(b, l.run(ctx, rate.Inf, func() bool { return l.next.Load() >= senders }))
	b.ReportMetric(float64(l.next.Load())/time.Since(began).Seconds(), "tx/s")

	var joined atomic.Bool
	var loading errgroup.Group
	loading.Go(func() error { return l.run(ctx, joinRate, joined.Load) })
	began = time.Now()
	must(b, editor.Add(ctx, []cluster.Node{{Name: "sequencer-1", Role: cluster.Sequencer}}, "", true))
	b.ReportMetric(time.Since(began).Seconds(), "s-to-join")
	joined.Store(true)
	must(b, loading.Wait())
	b.ReportMetric(peakMiB(ctx, n)["sequencer-0"], "MiB-first")
	must(b, editor.Remove(ctx, "sequencer-0", false))

	l.gateway.SetNodes(editor.File.Nodes)
	must(b, l.check(ctx))
	b.ReportMetric(peakMiB(ctx, n)["sequencer-1"], "MiB-second")
	b.ReportMetric(0, "ns/op")
}

type load struct {
	gateway, host *peers.Network
	next          atomic.Int64
	head          atomic.Uint64
}

func sender(n int64) (a common.Address, hash common.Hash) {
	hash = sha256.Sum256(binary.AppendVarint(nil, n))
	return common.BytesToAddress(hash[:]), hash
}

// attempt is as large as a token's transfer, and writes a key that is new too.
func attempt(n int64, asOf entry.Position) entry.Attempt {
	from, hash := sender(n)
	witness := entry.Witness{AsOf: asOf}
	return entry.Attempt{Hash: hash, Sender: from, Raw: slices.Repeat(hash[:], 6), Claims: entry.Claims{
		{Key: entry.Key{Address: from, Kind: entry.Nonce}, Write: true, Witness: witness},
		{Key: entry.Key{Address: common.Address{1}, Slot: hash}, Write: true, Witness: witness},
		{Key: entry.Key{Address: common.Address{1}, Slot: common.Hash{byte(n)}}, Write: true, Witness: witness},
	}}
}

// run orders and settles the transactions of new senders.
func (l *load) run(ctx context.Context, perSecond rate.Limit, done func() bool) error {
	pace := rate.NewLimiter(perSecond, perRequest)
	workers, ctx := errgroup.WithContext(ctx)
	for range inFlight {
		workers.Go(func() error {
			var settled []entry.Settlement
			for more := true; more; {
				request := &protocol.SubmitRequest{Gateway: "gateway-0", Settled: settled}
				if more = !done() && pace.WaitN(ctx, perRequest) == nil; more {
					for end, i := l.next.Add(perRequest), int64(0); i < perRequest; i++ {
						request.Submissions = append(request.Submissions, protocol.Submission{Attempt: attempt(end-i-1, entry.Position(l.head.Load()))})
					}
				}
				reply, _, err := peers.AskLeader(ctx, l.gateway, protocol.Submit, request)
				if err != nil {
					return err
				}
				l.head.Store(uint64(reply.Head.Position))
				settled = nil
				for i, a := range reply.Admissions {
					if a.Status != protocol.Placed && a.Status != protocol.Duplicate {
						return fmt.Errorf("a new sender got %+v", a)
					}
					settled = append(settled, entry.Settlement{Position: a.Place.Position, Sender: request.Submissions[i].Attempt.Sender, Verdict: entry.Committed})
				}
			}
			return nil
		})
	}
	return workers.Wait()
}

// check asks for the nonce of every sender, and of a million that never sent.
func (l *load) check(ctx context.Context) error {
	const page = 4000
	for first, used := int64(0), l.next.Load(); first < used+1_000_000; first += page {
		request := &protocol.NoncesRequest{Senders: make([]common.Address, page)}
		for i := range request.Senders {
			request.Senders[i], _ = sender(first + int64(i))
		}
		reply, _, err := peers.AskLeader(ctx, l.gateway, protocol.Nonces, request)
		if err != nil {
			return err
		}
		for i, free := range reply.Nonces {
			if n := first + int64(i); free.Free > 1 || (free.Free == 1) != (n < used) {
				return fmt.Errorf("sender %d of %d has the nonce %d", n, used, free.Free)
			}
		}
	}
	return nil
}

// reportDurable lets the relays prune their logs, as a host that keeps up would.
func (l *load) reportDurable(ctx context.Context) {
	for wait.For(ctx, time.Second) {
		head := entry.Position(l.head.Load())
		for _, relay := range l.host.Relays() {
			protocol.Follow.Go(relay.Peer, &protocol.FollowRequest{After: head, Durable: head}, func(*protocol.FollowReply, error) {})
		}
	}
}

func dial(b *testing.B, n *devnet.Network, dir, name string, role cluster.Role) *peers.Network {
	identity, err := certs.Load(certs.Beside(devnet.ClusterFile(dir)), name, role)
	must(b, err)
	network := peers.New(n.File, name, identity)
	b.Cleanup(network.Close)
	return network
}

// peakMiB returns the most memory that each running sequencer has had, as Linux counts it.
func peakMiB(ctx context.Context, n *devnet.Network) map[string]float64 {
	peaks := map[string]float64{}
	processes, _ := n.Do(ctx, launch.Status, "role:sequencer")
	for _, p := range processes {
		peaks[p.Name] = float64(testnet.PeakMiB(p.PID))
	}
	return peaks
}

func must(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}
