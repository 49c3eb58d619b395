package serial

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/fair"
)

const (
	// Each miss must be made up for by usualPenalty predictions that fit. So at most about one in usualPenalty of a shape's calls is void for having skipped the lane.
	usualPenalty = 2048
	// A new shape begins with one part in newShapeShare of that, and none owes for more than mostMisses.
	newShapeShare = 16
	mostMisses    = 16

	// More expensive calls are always predicted, which keeps them from outrunning those who finish them.
	mostSteadyCost = fair.SlowRun / 6

	// A shape is forgotten once it has not been used for shapeLife.
	shapeLife  = 10 * time.Second
	mostShapes = 1 << 14
)

// A shape is what the lane knows of the calls with one predict.Run.Shape.
// A run in the lane fits if it stays within the claims of its gateway's run, and otherwise misses.
//
// A shape is steady if its runs have lately all fitted. Its calls then need no prediction, and
// skip the lane unless they steer others (steering.go). Their gateways go on offering a few: see package gateway/steady.
type shape struct {
	owed     int           // predictions that must fit before it is steady
	cost     time.Duration // of its runs, on average
	usedAt   time.Duration
	isSteady bool
}

type shapes struct {
	byID    map[uint64]*shape
	steady  sync.Map // has each one's isSteady by its ID, for Decode
	penalty int
	sweptAt time.Duration
}

// judgeSteady reports whether calls like an offer may skip the lane, and credits their contracts. Any goroutine may call it.
func (l *Lane) judgeSteady(o *Offer) bool {
	isSteady := o.hasPermit()
	if own, isKnown := l.shapes.steady.Load(o.Run.Shape); isKnown {
		isSteady = own.(bool)
	}
	return isSteady && l.steering.letsPass(o.Keys, 1+int64(o.Skips.Calls))
}

// hasPermit reports whether calls like an offer have been skipping a lane, with no void. A lane that does not know their shape takes that
// as the word of the last. Otherwise it would be sent all those calls whenever it has just restarted, or taken over their family.
func (o *Offer) hasPermit() bool { return o.Skips.Calls > 0 && o.Skips.Voids == 0 }

// add returns a new shape, or nil if there is no room for it.
func (all *shapes) add(id uint64, s shape) *shape {
	if len(all.byID) >= mostShapes {
		return nil
	}
	all.byID[id] = &s
	all.steady.Store(id, s.isSteady)
	return &s
}

func (all *shapes) isSteady(id uint64) bool { return all.byID[id] != nil && all.byID[id].isSteady }

// A fit says how a job's first run compares with its gateway's.
type fit uint8

const (
	notCompared fit = iota
	fits
	misses
)

// fitOf says whether the job would have been void with its gateway's claims, had its inputs been those of a run.
func (j *job) fitOf(p *prediction) fit {
	isSameBlock := (j.Run.Block == 0 || j.Run.Block == p.Env.Block) && (j.Run.Time == 0 || j.Run.Time == p.Env.Time)
	switch {
	case j.Run.Shape == 0 || len(j.Run.Inputs) != len(j.Keys) || j.wasPredicted || !isSameBlock || p.Lacks.Hash != (common.Hash{}):
	case j.claimsCover(p):
		return fits
	default:
		return misses
	}
	return notCompared
}

// claimsCover reports whether a run stays within the claims of the gateway's run.
func (j *job) claimsCover(p *prediction) bool {
	gasClaim := predict.GasClaim(j.Run.Gas, j.Tx)
	logsFit := entry.ClaimedLogs(p.LogClaim) <= entry.ClaimedLogs(j.Run.Logs) && entry.ClaimedSize(p.LogClaim) <= entry.ClaimedSize(j.Run.Logs)
	if !p.IsWhole() || !logsFit || gasClaim != 0 && p.Gas > gasClaim || j.Admitted != nil && !j.Admitted.Covers(p.needs) {
		return false
	}
	for i, c := range p.cells {
		at := i
		if at >= len(j.cells) || j.cells[at] != c {
			at = slices.Index(j.cells, c)
		}
		if at < 0 || predict.Writes(&p.Result.Accesses[i]) && !j.Keys[at].Write {
			return false
		}
	}
	return true
}

// notePrediction takes what a job's first run has shown of its shape.
func (l *Lane) notePrediction(j *job, p *prediction) {
	if p.isRescue {
		l.chargeRescue(j, p)
	}
	all := &l.shapes
	s := all.byID[j.Run.Shape]
	if p.fit != notCompared && s == nil {
		s = all.add(j.Run.Shape, shape{owed: all.penalty / newShapeShare, cost: j.cost})
	}
	if p.fit == notCompared || s == nil {
		return
	}
	s.usedAt = l.clock.Now()
	s.noteCost(j.cost)
	switch {
	case p.fit == fits:
		all.settle(j.Run.Shape, s, -1)
		return
	case p.missedOnLoose && s.isSteady: // the map's loose values may be older than the gateway's. Voids will tell
		return
	}
	all.settle(j.Run.Shape, s, all.penalty)
	for _, contract := range p.steeredBy {
		l.steering.charge(contract, l.steering.penalty/lesserShare)
	}
}

func (s *shape) noteCost(cost time.Duration) { s.cost += (cost - s.cost) / 32 }

// noteSkips takes what an offer tells of the calls that have skipped the lane.
func (all *shapes) noteSkips(o *Offer, now time.Duration) {
	switch s := all.byID[o.Run.Shape]; {
	case s == nil && o.hasPermit():
		all.add(o.Run.Shape, shape{usedAt: now, isSteady: true})
	case s != nil && o.Skips.Voids > 0:
		all.settle(o.Run.Shape, s, int(min(o.Skips.Voids, mostMisses))*all.penalty)
	}
}

// settle changes what a shape owes.
func (all *shapes) settle(id uint64, s *shape, more int) {
	s.owed = min(max(s.owed+more, 0), mostMisses*all.penalty)
	isSteady := s.owed == 0 && s.cost <= mostSteadyCost
	if isSteady != s.isSteady {
		all.steady.Store(id, isSteady)
	}
	s.isSteady = isSteady
}

// sweepShapes forgets the shapes, and the contracts, that are no longer used.
func (l *Lane) sweepShapes() {
	all, now := &l.shapes, l.clock.Now()
	if now-all.sweptAt < shapeLife/2 {
		return
	}
	all.sweptAt = now
	l.steering.sweep()
	maps.DeleteFunc(all.byID, func(id uint64, s *shape) bool {
		isOld := now-s.usedAt > shapeLife
		if isOld {
			all.steady.Delete(id)
		}
		return isOld
	})
}
