package lanestage

import (
	"context"
	"runtime"
	"runtime/pprof"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"

	"weft.dev/weft/internal/attempt/agreement"
	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/attempt/finish"
	"weft.dev/weft/internal/attempt/remote"
	"weft.dev/weft/internal/attempt/rerun"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/lane"
	"weft.dev/weft/internal/lane/division"
	"weft.dev/weft/internal/lane/serial"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/detector"
	"weft.dev/weft/internal/platform/loop"
	"weft.dev/weft/internal/platform/process"
	"weft.dev/weft/internal/platform/workers"
	"weft.dev/weft/lab/workload"
)

const (
	// Gateways keep so many offers in the lane's queue or on their way to it, and send so many at a time.
	credit       = 1024
	perRequest   = 16
	gatewayCores = 8
	// One gateway or another has fetched a new witness of a busy key after witnessLife.
	witnessLife = 50 * time.Millisecond
)

// An operation is a transaction of the whole load, and so is the unit of the loops' and the process's time. The process's includes the stand-ins.
func BenchmarkLane(b *testing.B) {
	large := workload.Config{Workload: "peak", Senders: 1_000_000, Contracts: 60_000}
	b.Run("peak", func(b *testing.B) { measure(b, large, "") })
	b.Run("one-pool", func(b *testing.B) {
		measure(b, workload.Config{Workload: "peak", Senders: 100_000, Contracts: 1000}, "pool")
	})
	for _, name := range []string{"entry-point", "market", "one-market", "two-markets", "order-books", "nft-drops", "dynamic", "busy-sender", "full-bundles", "cold-drops", "makers"} {
		b.Run(name, func(b *testing.B) { measure(b, workload.Config{Workload: name, Senders: 100_000, Contracts: 1000}, "") })
	}
}

var useLanesMemory = sync.OnceFunc(func() { process.PaceCollector(cluster.Lane) })

func measure(b *testing.B, config workload.Config, part string) {
	if b.N == 1 { // package testing tries that first, and a setup takes seconds
		return
	}
	ctx, stop := context.WithCancel(b.Context())
	defer stop()
	l := draw(b, config, part, b.N)
	useLanesMemory()
	s := start(ctx, l)
	runtime.GC()
	b.ResetTimer()
	cpu := workers.CPUTime()
	s.offerAll(ctx)
	b.StopTimer()

	each := func(d time.Duration, unit string) { b.ReportMetric(float64(d.Microseconds())/float64(b.N), unit) }
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "tx/s")
	each(workers.CPUTime()-cpu, "cpu-µs")
	each(time.Duration(s.gateways.busy.Load()), "gateways-µs")
	each(s.finishing.Busy(), "finisher-µs")
	each(s.log.Busy(), "log-µs")
	var busiestLoop, allLoops, busiestWorker time.Duration
	var c serial.Counts
	for _, p := range s.loops {
		busiestLoop, allLoops = max(busiestLoop, p.Busy()), allLoops+p.Busy()
		for i := range p.workers {
			busiestWorker = max(busiestWorker, p.workers.Busy(i))
		}
		p.Await(func() { c.Add(p.lane.Counts) })
	}
	each(busiestLoop, "loop-µs")
	each(allLoops, "loops-µs")
	each(busiestWorker, "worker-µs")
	share := func(n uint64, unit string) { b.ReportMetric(100*float64(n)/float64(len(s.log.offers)), unit) }
	b.ReportMetric(100*float64(len(s.log.offers))/float64(b.N), "%offered")
	share(c.Runs, "%on-loop")
	share(c.RunsAhead-c.Stood, "%wasted")
	share(c.Reruns, "%reruns")
	share(c.Steady, "%steady")
	share(c.Voids, "%void")
}

// A stage is a lane node.
type stage struct {
	log       *log
	loops     []*predictor
	node      *serial.Node
	finishing finishing
	finisher  *finish.Finisher

	gateways   *gateways
	credit     chan struct{}
	unfinished sync.WaitGroup
}

// A predictor is one of its serial loops, and that loop's serial.World.
type predictor struct {
	hosts
	*stage
	lane    *serial.Lane
	workers lane.Workers
	sifting *loop.Loop
	lapAt   time.Duration
}

// run starts a loop, with a label for profiles.
func run(ctx context.Context, name string, l *loop.Loop, flush func() time.Duration) {
	go pprof.Do(ctx, pprof.Labels("part", name), func(context.Context) { l.Run(ctx, flush) })
}

func start(ctx context.Context, l *load) *stage {
	c := cache.New(tagSeed, lru.NewSizeConstrainedCache[common.Hash, []byte](1<<30))
	for hash, code := range l.first.code {
		c.Codes.Add(hash, code)
	}
	s, updating := &stage{credit: make(chan struct{}, credit)}, loop.New()
	s.log = newLog(l, func(page []byte) {
		updating.Post(func() {
			c.Hear(page)
			for _, p := range s.loops {
				p.hear(page)
			}
		})
	})
	s.gateways = newGateways(s.log, c.Codes)
	s.finishing = finishing{loop.New(), s.log, &sync.Pool{New: func() any { return execute.New(chainID) }}, c.Codes}
	var lanes []*serial.Lane
	for i := range lane.Loops() {
		p := &predictor{hosts: hosts{loop.New(), s.log}, stage: s, sifting: loop.New()}
		pprof.Do(ctx, pprof.Labels("part", "workers"), func(context.Context) { p.workers = lane.StartWorkers(ctx, p.Loop, i) })
		p.lane = serial.New(serial.Config{Name: named.Node, ChainID: chainID, Cache: c, Workers: p.workers}, &p.Clock, p)
		s.loops, lanes = append(s.loops, p), append(lanes, p.lane)
	}
	s.node = serial.Join(lanes)
	member := division.NewMember(division.Config{Name: named.Node, Loops: len(lanes), Tally: &s.node.Tally}, &s.finishing.Clock, s)
	s.finisher = finish.New(finish.Config{ChainID: chainID, Codes: c.Codes}, &s.finishing.Clock, s.finishing)

	idle := func() time.Duration { return loop.Now() + time.Hour }
	run(ctx, "updates", updating, idle)
	run(ctx, "log", s.log.Loop, idle)
	for _, p := range s.loops {
		run(ctx, "loop", p.Loop, p.lane.Flush)
		run(ctx, "updates", p.sifting, idle)
	}
	run(ctx, "finisher", s.finishing.Loop, func() time.Duration {
		if events := s.finisher.Events(); len(events) > 0 {
			for i, own := range s.node.Split(events) {
				if p := s.loops[i]; len(own) > 0 {
					p.Post(func() { p.lane.Handle(own) })
				}
			}
		}
		return min(member.Flush(named, s.finisher.Log().Division), s.finisher.Flush())
	})
	return s
}

func (s *stage) Loops() []protocol.LoopReport { return s.node.Loops() }

func (s *stage) HasForerunners() bool { return s.finisher.HasForerunners() }

func (s *stage) Lost() detector.Loss { return 0 }

func (s *stage) Propose(d *protocol.Division) { s.finisher.Propose(d) }

func (s *stage) Send(string, *protocol.Census) { panic("this benchmark has one lane") }

// route is a gateway's, but keeps all of a request's offers while one's family is moving.
func (s *stage) route(offered *protocol.Offered, data []byte) {
	for ; ; time.Sleep(time.Millisecond) {
		d := s.log.division.Load()
		if share := d.ShareOf(protocol.FamilyOf(data), named); !share.IsMoving {
			offered.Loop, offered.Division = share.Seat.Loop, d.Version
			return
		}
	}
}

// offerAll returns once every offer has its outcome.
func (s *stage) offerAll(ctx context.Context) {
	s.unfinished.Add(len(s.log.offers))
	requests := make(chan []offer, credit/perRequest)
	for range gatewayCores {
		go pprof.Do(ctx, pprof.Labels("part", "offers"), func(context.Context) {
			for request := range requests {
				s.offer(request)
			}
		})
	}
	for request := range slices.Chunk(s.log.offers, perRequest) {
		for range request {
			s.credit <- struct{}{}
		}
		requests <- request
	}
	close(requests)
	s.unfinished.Wait()
}

func (s *stage) offer(request []offer) {
	decoded := make([][]*serial.Offer, len(s.loops))
	for i, offered := range s.gateways.prepare(request) {
		s.route(&offered, request[i].message.Data)
		o, loop, err := s.node.Decode(&offered)
		if err != nil {
			panic(err)
		}
		decoded[loop] = append(decoded[loop], o)
	}
	for i, p := range s.loops {
		if len(decoded[i]) > 0 {
			p.Post(func() { p.lane.Take("gateway", decoded[i]) })
		}
	}
}

func (s *predictor) hear(page []byte) {
	if s.lane.HasKeys() {
		s.sifting.Post(func() {
			updates := s.lane.Sift(page)
			s.Post(func() { s.lane.Hear(updates) })
		})
	}
}

func (s *predictor) Report(_ string, report *protocol.ReportRequest) {
	s.unfinished.Add(-len(report.Finished))
	s.Later(func() {
		for range len(report.Taken) + len(report.Returned) {
			select {
			case <-s.credit:
			default: // an offer that was repeated has none
			}
		}
		for _, returned := range report.Returned {
			o := s.stage.log.offers[returned.Ticket]
			o.Replaces, o.Heavy, o.Insists, o.outside = returned.Replaces, returned.Reason == protocol.OverBudget, true, nil
			go s.offer([]offer{o})
		}
	})
}

func (s *predictor) Submit(attempts []*finish.Attempt) {
	s.finishing.Post(func() {
		for _, a := range attempts {
			s.finisher.Submit(a)
		}
	})
}

func (s *predictor) Reserve([]entry.Key) {}

func (s *predictor) Recall([]entry.Key) {}

func (s *predictor) Lap(uint64) time.Duration {
	before := s.lapAt
	s.lapAt = loop.Now()
	return s.lapAt - before
}

func (s *predictor) Aside(work func() uint64, done func(time.Duration)) {
	go func() {
		began := loop.Now()
		work()
		took := loop.Now() - began
		s.hosts.Post(func() { done(took) })
	}()
}

// finishing is the finisher's loop and finish.World.
type finishing struct {
	*loop.Loop
	log       *log
	executors *sync.Pool
	codes     cache.Codes
}

func (f finishing) Submit(request *protocol.SubmitRequest, done func(*protocol.SubmitReply, bool, error)) {
	f.log.Post(func() {
		reply := f.log.apply(request)
		time.AfterFunc(orderingTakes, func() { f.Post(func() { done(reply, false, nil) }) })
	})
}

func (f finishing) Execute(w *finish.Worker) { remote.Drive(w, f.executors, f.Loop) }

func (f finishing) Outputs(request *protocol.OutputsRequest, done func(*protocol.OutputsReply, error)) {
	f.log.Post(func() {
		reply := new(protocol.OutputsReply)
		for i := range request.Sources {
			reply.Outputs = append(reply.Outputs, f.log.output(&request.Sources[i]))
		}
		f.Post(func() { done(reply, nil) })
	})
}

var roster = agreement.NewRoster("lane", []cluster.Node{{Name: "lane", Role: cluster.Lane}, {Name: "gateway", Role: cluster.Gateway}}, nil)

func (finishing) Roster() *agreement.Roster { return roster }

// Rerun takes cores that would be another machine's.
func (f finishing) Rerun(_ string, request *protocol.RerunRequest, done func(*protocol.RerunReply, error)) {
	go pprof.Do(context.Background(), pprof.Labels("part", "second runs"), func(context.Context) {
		x := f.executors.Get().(*execute.Executor)
		defer f.executors.Put(x)
		reply, _, err := rerun.Answer(x, f.codes, request)
		time.AfterFunc(orderingTakes, func() { f.Post(func() { done(reply, err) }) })
	})
}

func (finishing) Runs(string, *protocol.RunsRequest, func(*protocol.RunsReply, error)) {
	panic("this benchmark has no forerunner")
}

func (finishing) TellStandoff(agreement.Standoff) { panic("two runs differ") }

func (finishing) Object(*protocol.Objection) { panic("two runs differ") }

func (finishing) Outcome(*entry.Place, func(*entry.Outcome, error)) {
	panic("an entry needs hosts, which this benchmark does not have")
}

func (finishing) Entries(*protocol.EntriesRequest, func(*protocol.EntriesReply, error)) {
	panic("an entry needs a relay, which this benchmark does not have")
}

func (finishing) Code(protocol.CodeRef, func(error)) { panic("only a borrowed entry needs code") }
