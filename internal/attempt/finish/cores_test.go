package finish_test

import (
	"context"
	"runtime"
	"runtime/pprof"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/attempt/agreement"
	"weft.dev/weft/internal/attempt/finish"
	"weft.dev/weft/internal/attempt/remote"
	"weft.dev/weft/internal/attempt/rerun"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/codecache"
	"weft.dev/weft/internal/platform/loop"
	"weft.dev/weft/internal/platform/workers"
	"weft.dev/weft/lab/workload"
)

// A stage is a finisher on real cores, with a workload's transactions as attempts without predicted inputs.
// Their claims, places and writers are worked out beforehand, by running them one by one.
type stage struct {
	finish.World // for what it never asks
	loop         *loop.Loop
	executors    sync.Pool
	machine      *evm.Machine
	values       map[entry.Key]entry.Witness // AsOf is the key's last writer
	codes        *codecache.Cache

	attempts   []*finish.Attempt
	admissions []protocol.Admission // of those that have yet to be submitted
	receipts   []uint64             // the checksums of those runs
}

// staleFor is the age of the witnesses, in positions.
const staleFor = 2000

// state is the stage as an evm.State.
type state struct{ *stage }

func (s state) Get(k entry.Key) (common.Hash, bool) { return s.values[k].Value, true }

func (s state) Code(_ common.Address, hash common.Hash) ([]byte, bool) { return s.codes.Get(hash) }

// newStage draws so many transactions of a workload or, if part is not empty, of that part of it.
func newStage(t testing.TB, config workload.Config, part string, count int) *stage {
	config.Rate, config.Duration = 100_000, time.Hour
	plan, err := workload.NewPlan(config)
	if err != nil {
		t.Fatal(err)
	}
	s := &stage{loop: loop.New(), machine: evm.NewMachine(1), codes: codecache.New(1 << 30)}
	s.executors.New = func() any { return execute.New(1) }
	s.values = map[entry.Key]entry.Witness{{Address: plan.Treasury.Address, Kind: entry.Balance}: {Value: common.BigToHash(plan.Funding)}}
	for _, tx := range slices.Concat(plan.Setup...) {
		s.add(&tx, 0)
	}
	s.attempts, s.admissions, s.receipts = nil, nil, nil
	for stream, parts := plan.Stream(), workload.Parts(config.Workload); len(s.attempts) < count; {
		if d := stream.Next(); part == "" || parts[d.Part] == part {
			s.add(&d.Tx, entry.Position(len(s.attempts)+1))
		}
	}
	s.values = nil
	return s
}

func (s *stage) add(tx *workload.Tx, at entry.Position) {
	a := &finish.Attempt{Tx: &evm.Tx{Message: evm.Message{From: tx.From.Address, To: tx.To, Nonce: tx.Nonce, Gas: tx.Gas, Data: tx.Data}}}
	if tx.Value != nil {
		a.Tx.Value.SetFromBig(tx.Value)
	}
	a.Tx.Raw, _ = types.NewTx(&types.LegacyTx{To: tx.To, Nonce: tx.Nonce, Gas: tx.Gas, Data: tx.Data, Value: tx.Value}).MarshalBinary()
	admission := protocol.Admission{Status: protocol.Placed, Place: entry.Place{Position: at, Block: 1, Time: 1, Rules: compat.Rules.Newest}}
	r := s.machine.Run(evm.EnvOf(&admission.Place), &a.Tx.Message, state{s})
	a.GasClaim, a.LogClaim = 2*r.PeakGas, uint32(len(r.Logs))
	for _, access := range r.Accesses {
		claim, writer := entry.Claim{Key: access.Key, Write: access.After != access.Before}, s.values[access.Key].AsOf
		if claim.Value = access.Before; writer != 0 && writer+staleFor > at {
			claim.Value[31] ^= 1
		} else {
			writer = 0
		}
		if a.Claims, admission.Writers = append(a.Claims, claim), append(admission.Writers, writer); claim.Write {
			s.values[access.Key] = entry.Witness{Value: access.After, AsOf: at}
		}
	}
	for _, log := range r.Logs {
		if !slices.ContainsFunc(a.Claims, func(c entry.Claim) bool { return c.Address == log.Address && (c.Write || c.Kind == entry.Logs) }) {
			a.Claims, admission.Writers = append(a.Claims, entry.Claim{Key: entry.Key{Address: log.Address, Kind: entry.Logs}}), append(admission.Writers, 0)
		}
	}
	for _, code := range r.Code {
		s.codes.Add(crypto.Keccak256Hash(code), code)
	}
	s.attempts, s.admissions = append(s.attempts, a), append(s.admissions, admission)
	s.receipts = append(s.receipts, (&entry.Outcome{Logs: r.Logs}).ReceiptChecksum()+r.GasUsed)
}

func (s *stage) Submit(request *protocol.SubmitRequest, done func(*protocol.SubmitReply, bool, error)) {
	count := len(request.Submissions)
	reply := &protocol.SubmitReply{Admissions: s.admissions[:count]}
	s.admissions = s.admissions[count:]
	s.loop.Post(func() { done(reply, false, nil) })
}

func (s *stage) Execute(w *finish.Worker) { remote.Drive(w, &s.executors, s.loop) }

var stageRoster = agreement.NewRoster("lane", []cluster.Node{{Name: "lane"}, {Name: "gateway", Role: cluster.Gateway}}, nil)

func (s *stage) Roster() *agreement.Roster { return stageRoster }

// Rerun takes cores that would be another machine's.
func (s *stage) Rerun(_ string, request *protocol.RerunRequest, done func(*protocol.RerunReply, error)) {
	workers.Go(func() {
		x := s.executors.Get().(*execute.Executor)
		defer s.executors.Put(x)
		reply, _, err := rerun.Answer(x, s.codes, request)
		s.loop.Post(func() { done(reply, err) })
	})
}

// finishAll keeps staleFor attempts open until all have ended, and returns their outcomes.
func (s *stage) finishAll(t testing.TB) ([]*entry.Outcome, finish.Counts) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	f := finish.New(finish.Config{ChainID: 1, Codes: s.codes}, &s.loop.Clock, s)
	outcomes, submitted := make([]*entry.Outcome, 0, len(s.attempts)), 0
	pprof.Do(ctx, pprof.Labels("part", "finisher"), func(context.Context) {
		s.loop.Run(ctx, func() time.Duration {
			for _, e := range f.Events() {
				if e.Kind == finish.Ended {
					outcomes = append(outcomes, e.Outcome)
				}
			}
			if len(outcomes) == len(s.attempts) {
				stop()
			}
			for ; submitted < min(len(outcomes)+staleFor, len(s.attempts)); submitted++ {
				f.Submit(s.attempts[submitted])
			}
			return f.Flush()
		})
	})
	return outcomes, f.Counts
}

func (s *stage) check(t testing.TB, outcomes []*entry.Outcome, counts finish.Counts) {
	for _, o := range outcomes {
		if (&entry.Outcome{Logs: o.Logs}).ReceiptChecksum()+o.GasUsed != s.receipts[o.Position-1] {
			t.Fatalf("position %d has another receipt than when all are run one by one", o.Position)
		}
	}
	if counts.Runs != uint64(len(outcomes)) {
		t.Errorf("%+v, for %d entries", counts, len(outcomes))
	}
}

func TestRealCoresGiveTheReceiptsOfOneCore(t *testing.T) {
	for _, name := range []string{"swaps", "hot-pool", "order-book"} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, workload.Config{Workload: name, Senders: 300, Contracts: 100}, "", 4000)
			outcomes, counts := s.finishAll(t)
			s.check(t, outcomes, counts)
			t.Logf("%+v", counts)
		})
	}
}

// BenchmarkFinisher needs the bytecode that weft bench fetch gets. Give it a count, such as -benchtime 100000x.
func BenchmarkFinisher(b *testing.B) {
	for _, load := range [][2]string{{"peak", ""}, {"peak", "pool"}, {"peak", "transfers"}, {"aave-v3", ""}, {"v3-pool", ""}} {
		b.Run(load[0]+"-"+load[1], func(b *testing.B) {
			if b.N == 1 { // package testing tries that first, and a setup takes seconds
				return
			}
			s := newStage(b, workload.Config{Workload: load[0], Senders: 50_000, Contracts: 200}, load[1], b.N)
			runtime.GC()
			b.ResetTimer()
			cpu := workers.CPUTime()
			outcomes, counts := s.finishAll(b)
			b.StopTimer()
			each := func(total float64, unit string) { b.ReportMetric(total/float64(b.N), unit) }
			each(1e6*(workers.CPUTime()-cpu).Seconds(), "cpu-µs")
			each(1e6*s.loop.Busy().Seconds(), "loop-µs")
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "tx/s")
			s.check(b, outcomes, counts)
		})
	}
}
