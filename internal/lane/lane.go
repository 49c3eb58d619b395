// Package lane is the role that predicts the transactions of hot keys. It has no clients, and stores nothing.
//
// What a lane does is in package serial, whose loops get a core each. This package gives the rest to other cores: decoding
// offers, the workers' runs, the signatures that contracts check, and a finish.Finisher, with its runs after ordering.
//
// Package division shares the calls among the lane nodes, and among their loops.
//
// Every gateway has a lane too, which the sequencers name while no lane node is alive.
package lane

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/attempt/finish"
	"weft.dev/weft/internal/attempt/remote"
	"weft.dev/weft/internal/lane/division"
	"weft.dev/weft/internal/lane/serial"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/codecache"
	"weft.dev/weft/internal/platform/detector"
	"weft.dev/weft/internal/platform/loop"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/platform/workers"
)

const codeCacheBytes = 256 << 20

// pagesAhead is how many pages of updates the cache may have had before the lane.
const pagesAhead = 16

// Loops returns how many serial loops a lane node has.
func Loops() int { return min(1+workers.Cores()/4, protocol.MostLoops) }

// Run is the node.Role of a lane.
func Run(ctx context.Context, env *node.Env) error {
	c := cache.New(env.TagSeed, codecache.New(codeCacheBytes))
	l := Start(ctx, env, c, nil)
	env.KeepWarm(ctx)
	go func() {
		env.SetNotReady("waiting for a leading sequencer")
		for l.status().Lane.Term == 0 && wait.For(ctx, 20*time.Millisecond) {
		}
		env.SetReady()
		env.ReadyWhileLed(ctx)
	}()
	// Sifting takes half as long as the cache does, and one core could not do both for a busy log.
	pages := make([]chan []byte, len(l.loops))
	for i, p := range l.loops {
		pages[i] = make(chan []byte, pagesAhead)
		defer close(pages[i])
		go func() {
			for page := range pages[i] {
				p.hear(page)
			}
		}()
	}
	remote.FollowUpdates(ctx, env.Network, c, func(page []byte) {
		for i, p := range l.loops {
			if p.serial.HasKeys() {
				pages[i] <- page
			}
		}
	})
	return nil
}

// A Lane is one that is running.
type Lane struct {
	env        *node.Env
	cache      *cache.Cache
	ownGateway func(*protocol.ReportRequest)

	loops     []*predictor
	node      *serial.Node
	member    *division.Member // on the finisher's loop
	finishing *remote.World
	finisher  *finish.Finisher
	position  atomic.Uint64 // the end of the log, as the finisher has last heard
	hasRole   atomic.Bool   // likewise: the sequencers have given this node work

}

// Start runs a lane until the context ends. Its caller follows the updates. Reports for the node's own gateway, if it has one, go to that function.
func Start(ctx context.Context, env *node.Env, c *cache.Cache, ownGateway func(*protocol.ReportRequest)) *Lane {
	l := &Lane{env: env, cache: c, ownGateway: ownGateway, finishing: remote.New(ctx, env, c.Codes)}
	name, chainID, loops := env.Self.Name, env.Cluster.ChainID, 1
	if env.Self.Role == cluster.Lane {
		loops = Loops()
	}
	var lanes []*serial.Lane
	for i := range loops {
		p := &predictor{World: remote.New(ctx, env, c.Codes), lane: l}
		p.workers = StartWorkers(ctx, p.Loop, i)
		p.serial = serial.New(serial.Config{Name: name, ChainID: chainID, Cache: c, Workers: p.workers}, &p.Clock, p)
		l.loops, lanes = append(l.loops, p), append(lanes, p.serial)
	}
	l.node = serial.Join(lanes)
	l.member = division.NewMember(division.Config{Name: name, Loops: loops, Tally: &l.node.Tally}, &l.finishing.Clock, dividing{l})
	config := finish.Config{Name: name, LaneOnly: env.Self.Role == cluster.Lane, ChainID: chainID, Seed: rand.Uint64(), Codes: c.Codes}
	l.finisher = finish.New(config, &l.finishing.Clock, l.finishing)

	for _, p := range l.loops {
		go p.Run(ctx, p.serial.Flush)
	}
	go l.finishing.Run(ctx, l.flushFinisher)
	protocol.Offer.HandleInline(env.Server, func(ctx context.Context, request *protocol.OfferRequest, reply func(*protocol.None, error)) {
		request.Gateway = rpc.CallerName(ctx) // the leader checks that this one is still on the list
		reply(new(protocol.None), l.Offer(request))
	})
	protocol.ReportCensus.HandleInline(env.Server, func(ctx context.Context, census *protocol.Census, reply func(*protocol.None, error)) {
		census.Lane = rpc.CallerName(ctx)
		l.finishing.Post(func() { l.member.Hear(census) })
		reply(new(protocol.None), nil)
	})
	remote.ServeReruns(env, c.Codes)
	env.MeasureSpeed(ctx, func() entry.Position { return entry.Position(l.position.Load()) }, func() detector.Sample {
		return detector.Sample{HasRole: l.hasRole.Load(), HasWork: l.finishing.HasWork() || slices.ContainsFunc(l.loops, (*predictor).hasWork)}
	})
	l.export()
	return l
}

func (l *Lane) flushFinisher() time.Duration {
	if events := l.finisher.Events(); len(events) > 0 {
		for i, own := range l.node.Split(events) {
			if p := l.loops[i]; len(own) > 0 {
				p.Post(func() { p.serial.Handle(own) })
			}
		}
		l.position.Store(uint64(l.finisher.Log().Head.Position))
	}
	log := l.finisher.Log()
	l.hasRole.Store(log.Lane.Node == l.env.Self.Name || l.familiesIn(log) > 0)
	return min(l.member.Flush(log.Lane, log.Division), l.finisher.Flush())
}

// dividing is a lane's division.World.
type dividing struct{ *Lane }

func (l dividing) Loops() []protocol.LoopReport { return l.node.Loops() }

func (l dividing) Propose(d *protocol.Division) { l.finisher.Propose(d) }

func (l dividing) HasForerunners() bool { return l.finisher.HasForerunners() }

func (l dividing) Lost() detector.Loss { return l.env.Server.Report().Lost }

func (l dividing) Send(lane string, census *protocol.Census) {
	if m := l.env.Network.Member(lane); m != nil {
		protocol.ReportCensus.Notify(m.Peer, census)
	}
}

// Hear takes a page of updates that the cache has had.
func (l *Lane) Hear(page []byte) {
	for _, p := range l.loops {
		p.hear(page)
	}
}

// Offer takes a gateway's transactions. It does not block.
func (l *Lane) Offer(request *protocol.OfferRequest) error {
	var offers [protocol.MostLoops][]*serial.Offer
	for i := range request.Offers {
		offer, loop, err := l.node.Decode(&request.Offers[i])
		if err != nil {
			return err
		}
		offers[loop] = append(offers[loop], offer)
	}
	for i, p := range l.loops {
		if len(offers[i]) > 0 {
			p.take(request.Gateway, offers[i])
		}
	}
	return nil
}

// A predictor is one of a lane's serial loops, and its serial.World.
type predictor struct {
	*remote.World
	lane    *Lane
	serial  *serial.Lane
	workers Workers
	lapAt   time.Duration
}

func (p *predictor) take(gateway string, offers []*serial.Offer) {
	p.Post(func() { p.serial.Take(gateway, offers) })
}

func (p *predictor) hear(page []byte) {
	if updates := p.serial.Sift(page); len(updates) > 0 {
		p.Post(func() { p.serial.Hear(updates) })
	}
}

func (p *predictor) hasWork() bool {
	return p.HasWork() || slices.ContainsFunc(p.workers, (*worker).hasWork)
}

func (p *predictor) Submit(attempts []*finish.Attempt) {
	p.lane.finishing.Post(func() {
		for _, a := range attempts {
			p.lane.finisher.Submit(a)
		}
	})
}

func (p *predictor) Reserve(keys []entry.Key) {
	p.lane.finishing.Post(func() { p.lane.finisher.Reserve(keys) })
}

func (p *predictor) Recall(keys []entry.Key) {
	p.lane.finishing.Post(func() { p.lane.finisher.Recall(keys) })
}

func (p *predictor) Report(gateway string, report *protocol.ReportRequest) {
	env := p.lane.env
	if gateway == env.Self.Name {
		p.lane.ownGateway(report)
	} else if m := env.Network.Member(gateway); m != nil {
		p.lane.finishing.Post(func() { protocol.ReportOffers.Notify(m.Peer, report) })
	}
}

func (p *predictor) Lap(uint64) time.Duration {
	before := p.lapAt
	p.lapAt = loop.Now()
	return p.lapAt - before
}

func (p *predictor) Aside(work func() uint64, done func(time.Duration)) {
	remote.Background(p.World, func() (time.Duration, error) {
		workers.Spare()
		defer workers.EndSpare()
		began := loop.Now()
		work()
		return loop.Now() - began, nil
	}, func(took time.Duration, _ error) { done(took) })
}
