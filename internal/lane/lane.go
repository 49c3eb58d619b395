// Package lane is the role that predicts the transactions of hot keys. It has no clients, and stores nothing.
//
// What a lane does is in package serial, whose loop gets a core to itself. This package gives the rest to other cores: decoding
// offers, the signatures that contracts check, and a finish.Finisher, with its runs after ordering.
//
// Every gateway has a lane too, which the sequencers name while no lane node is alive.
package lane

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/attempt/finish"
	"weft.dev/weft/internal/attempt/remote"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/lane/serial"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/loop"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/platform/workers"
)

const codeCacheBytes = 256 << 20

// Run is the node.Role of a lane.
func Run(ctx context.Context, env *node.Env) error {
	c := cache.New(rand.Uint64(), lru.NewSizeConstrainedCache[common.Hash, []byte](codeCacheBytes))
	l := Start(ctx, env, c, nil)
	go env.Network.KeepWarm(ctx)
	go func() {
		env.SetNotReady("waiting for a leading sequencer")
		for l.status().Lane.Term == 0 && wait.For(ctx, 20*time.Millisecond) {
		}
		env.SetReady()
		env.ReadyWhileLed(ctx)
	}()
	remote.FollowUpdates(ctx, env.Network, c, l.Hear)
	return nil
}

// A Lane is one that is running.
type Lane struct {
	env        *node.Env
	cache      *cache.Cache
	ownGateway func(*protocol.ReportRequest)

	predicting *remote.World
	serial     *serial.Lane
	finishing  *remote.World
	finisher   *finish.Finisher

	verifiers  sync.Pool // of *predict.Runner
	spareCores spareCores
}

// Start runs a lane until the context ends. Its caller follows the updates. Reports for the node's own gateway, if it has one, go to that function.
func Start(ctx context.Context, env *node.Env, c *cache.Cache, ownGateway func(*protocol.ReportRequest)) *Lane {
	l := &Lane{env: env, cache: c, ownGateway: ownGateway, predicting: remote.New(ctx, env, c.Codes), finishing: remote.New(ctx, env, c.Codes)}
	l.spareCores = newSpareCores()
	name, chainID := env.Self.Name, env.Cluster.ChainID
	l.serial = serial.New(serial.Config{ChainID: chainID, Cache: c, Cores: newCores()}, &l.predicting.Clock, &world{World: l.predicting, lane: l})
	config := finish.Config{Name: name, LaneOnly: env.Self.Role == cluster.Lane, ChainID: chainID, Seed: rand.Uint64(), Codes: c.Codes}
	l.finisher = finish.New(config, &l.finishing.Clock, l.finishing)

	go l.predicting.Run(ctx, l.serial.Flush)
	go l.finishing.Run(ctx, l.flushFinisher)
	protocol.Offer.HandleInline(env.Server, func(ctx context.Context, request *protocol.OfferRequest, reply func(*protocol.None, error)) {
		request.Gateway = rpc.CallerName(ctx) // the leader checks that this one is still on the list
		reply(new(protocol.None), l.Offer(request))
	})
	l.export()
	return l
}

func (l *Lane) flushFinisher() time.Duration {
	if events := l.finisher.Events(); len(events) > 0 {
		l.predicting.Post(func() { l.serial.Handle(events) })
	}
	return l.finisher.Flush()
}

// Hear takes a page of updates that the cache has had.
func (l *Lane) Hear(page []byte) {
	if updates := l.serial.Sift(page); len(updates) > 0 {
		l.predicting.Post(func() { l.serial.Hear(updates) })
	}
}

// Offer takes a gateway's transactions. It does not block.
func (l *Lane) Offer(request *protocol.OfferRequest) error {
	offers := make([]*serial.Offer, 0, len(request.Offers))
	for i := range request.Offers {
		offer, err := l.serial.Decode(&request.Offers[i])
		switch {
		case err != nil:
			return err
		case offer.Verifies && request.Gateway != l.env.Self.Name:
			l.verify(offer, evm.Env{Block: request.Block, Time: request.Time}, func() { l.take(request.Gateway, []*serial.Offer{offer}) })
		default:
			offers = append(offers, offer)
		}
	}
	if len(offers) > 0 {
		l.take(request.Gateway, offers)
	}
	return nil
}

func (l *Lane) take(gateway string, offers []*serial.Offer) {
	l.predicting.Post(func() { l.serial.Take(gateway, offers) })
}

// world is the serial.World of a lane.
type world struct {
	*remote.World
	lane  *Lane
	lapAt time.Duration
}

func (w *world) Submit(attempts []*finish.Attempt) {
	w.lane.finishing.Post(func() {
		for _, a := range attempts {
			w.lane.finisher.Submit(a)
		}
	})
}

func (w *world) Reserve(keys []entry.Key) {
	w.lane.finishing.Post(func() { w.lane.finisher.Reserve(keys) })
}

func (w *world) Report(gateway string, report *protocol.ReportRequest) {
	env := w.lane.env
	if gateway == env.Self.Name {
		w.lane.ownGateway(report)
	} else if m := env.Network.Member(gateway); m != nil {
		w.lane.finishing.Post(func() { protocol.ReportOffers.Go(m.Peer, report, func(*protocol.None, error) {}) })
	}
}

func (w *world) Lap(uint64) time.Duration {
	before := w.lapAt
	w.lapAt = loop.Now()
	return w.lapAt - before
}

func (w *world) Aside(work func() uint64, done func(time.Duration)) {
	remote.Background(w.World, func() (time.Duration, error) {
		workers.Spare()
		defer workers.EndSpare()
		began := loop.Now()
		work()
		return loop.Now() - began, nil
	}, func(took time.Duration, _ error) { done(took) })
}
