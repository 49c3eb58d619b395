package serial

import (
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/platform/fair"
)

const (
	// Each miss must be made up for by usualPenalty predictions that fit. So at most about one in usualPenalty of a shape's calls is void on the short path.
	usualPenalty = 2048
	// A new shape begins with one part in newShapeShare of that, and none owes for more than mostMisses.
	newShapeShare = 16
	mostMisses    = 16

	// Dearer calls are always predicted, which keeps them from outrunning the finisher.
	mostShortGas  = fair.GasBudget / 3
	mostShortCost = fair.SlowRun / 6

	// A shape is forgotten once it has not been used for shapeLife.
	shapeLife  = 10 * time.Second
	mostShapes = 1 << 14
)

// A shape is a kind of call: those whose gateways' runs began at the same function, ran code of the same length, read and wrote in the same
// pattern, took about as much gas, and all succeeded or all failed.
// A run in the lane fits if it stays within the claims of its gateway's run, and otherwise misses.
//
// A shape is steady if its runs have lately all fitted. Its calls then need no prediction. See short.go.
type shape struct {
	owed     int           // predictions that must fit before it is steady
	cost     time.Duration // of its runs, on average
	usedAt   time.Duration
	isSteady bool // it is in shapes.steady
}

type shapes struct {
	byID    map[uint64]*shape
	steady  sync.Map // has the IDs as its keys, for Decode
	penalty int
	sweptAt time.Duration
}

// shapeOf returns the ID of an offer's shape, or 0 if the offer must be predicted in any case.
func shapeOf(o *Offer, known *cache.Cache) uint64 {
	run := &o.Run
	isRetry := o.Replaces != 0 || o.Exact || o.Insists
	isLarge := o.Heavy || run.Gas > mostShortGas || entry.ClaimedLogs(run.Logs) > limits.OrdinaryLogs || len(o.Keys) > keptUses
	if isRetry || isLarge || o.Delegations != "" || run.Gas == 0 || len(run.Inputs) != len(o.Keys) {
		return 0
	}
	var selector [8]byte
	copy(selector[:4], o.Tx.Data)
	if !run.Succeeded {
		selector[7] = 1
	}
	id := entry.Mix(known.Seed, binary.LittleEndian.Uint64(selector[:])|uint64(bits.Len64(run.Gas))<<48)
	id = entry.Mix(id, uint64(run.Logs))
	for i := range o.Keys {
		c := &o.Keys[i]
		word := uint64(c.Kind)
		switch {
		case c.Kind == entry.Code && c.Write: // later calls have to find the new code in the map
			return 0
		case c.Kind == entry.Code && entry.IsCodeHash(c.Value):
			code, ok := known.Codes.Get(c.Value)
			if !ok { // a prediction fetches it
				return 0
			}
			word = uint64(len(code)) << 8 // and not its hash, which follows its immutables
		case c.Write:
			word = ^word
		}
		id = entry.Mix(id, word)
	}
	return id | 1
}

// A fit says how a job's first run compares with its gateway's.
type fit uint8

const (
	notCompared fit = iota
	fits
	misses
	fitsLater // in a later second. See seconds
)

// fitOf says whether the job would have been void on the short path, had its inputs been those of a run.
func (j *job) fitOf(p *prediction) fit {
	switch {
	case j.shape == 0 || j.wasPredicted || !j.suitsNumber(&p.Env) || p.Lacks.Hash != (common.Hash{}):
	case !j.suitsTime(&p.Env):
		if j.Run.Succeeded == (p.Result.Err == nil) && j.claimsCover(p) {
			return fitsLater
		}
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
	s := all.byID[j.shape]
	switch {
	case p.fit == notCompared, p.fit == fitsLater, s == nil && len(all.byID) >= mostShapes:
		return
	case s == nil:
		s = &shape{owed: all.penalty / newShapeShare, cost: j.cost}
		all.byID[j.shape] = s
	}
	s.usedAt = l.clock.Now()
	s.noteCost(j.cost)
	switch {
	case p.fit == fits:
		all.settle(j.shape, s, -1)
		return
	case p.missedOnLoose && s.isSteady: // the map's loose values may be older than the gateway's. Voids will tell
		return
	}
	all.settle(j.shape, s, all.penalty)
	if !j.Run.Succeeded { // see leastShare
		return
	}
	for _, contract := range p.steeredBy {
		l.steering.charge(contract, l.steering.penalty/lesserShare)
	}
}

func (s *shape) noteCost(cost time.Duration) { s.cost += (cost - s.cost) / 32 }

// noteVoid takes the shape of an attempt that was void on the short path.
func (all *shapes) noteVoid(id uint64) {
	if s := all.byID[id]; s != nil {
		all.settle(id, s, all.penalty)
	}
}

// settle changes what a shape owes.
func (all *shapes) settle(id uint64, s *shape, more int) {
	s.owed = min(max(s.owed+more, 0), mostMisses*all.penalty)
	isSteady := s.owed == 0 && s.cost <= mostShortCost
	switch {
	case isSteady && !s.isSteady:
		all.steady.Store(id, nil)
	case !isSteady && s.isSteady:
		all.steady.Delete(id)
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
		if isOld && s.isSteady {
			all.steady.Delete(id)
		}
		return isOld
	})
}
