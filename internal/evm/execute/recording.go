package execute

import (
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
)

// A Recording predicts what an entry writes, in a small part of the time of a run. It never gives an outcome.
type Recording struct {
	recording *evm.Recording
	verdict   entry.Verdict
	changes   []entry.Change
	places    []place // for each access of the recorded run
	unused    []place // of the keys that it may write, and that run did not use
}

// A place says where a key is among the entry's claims, and among its changes or else -1.
type place struct{ claim, change int32 }

// Record runs an entry on inputs of which those that vary are only guesses.
// It returns nil if that run is void, or can't be recorded: see evm.Machine.Record.
func (x *Executor) Record(t *entry.Work, msg *evm.Message, library Library, varies []bool) *Recording {
	e, s := t.Entry, &x.state
	s.reset(t, library)
	env := evm.EnvOf(&e.Place)
	if env.Budget = e.GasClaim; env.Budget == 0 {
		env.Budget = evm.NoLimit
	}
	recording, r := x.machine.Record(env, msg, s, func(k *entry.Key) bool {
		i, _ := s.find(k)
		return varies[i]
	})
	if recording == nil {
		return nil
	}
	after, ok := s.withinClaims(r)
	if !ok {
		return nil
	}
	rec := &Recording{recording: recording, verdict: entry.Committed, changes: t.Changes(after, false), places: make([]place, len(r.Accesses))}
	if r.Err != nil {
		rec.verdict = entry.Reverted
	}
	changeOf, writes := make([]int32, len(e.Claims)), int32(0)
	for i := range e.Claims {
		if changeOf[i] = -1; e.Claims[i].Write {
			changeOf[i] = writes
			writes++
		}
	}
	for i := range r.Accesses {
		claim, _ := s.find(&r.Accesses[i].Key)
		rec.places[i] = place{int32(claim), changeOf[claim]}
		changeOf[claim] = -1
	}
	for claim, change := range changeOf {
		if change >= 0 {
			rec.unused = append(rec.unused, place{int32(claim), change})
		}
	}
	x.machine.Recycle(r)
	return rec
}

// Replay returns the verdict and the Changes that a run of the entry on these inputs would have, and uses up the recording.
// Inputs that were not to vary must be as they were recorded. The verdict is 0 if only a run can tell.
func (x *Executor) Replay(rec *Recording, inputs []common.Hash) (entry.Verdict, []entry.Change) {
	isVoid := false
	read := func(access int) *common.Hash {
		at := rec.places[access]
		if at.change >= 0 {
			rec.changes[at.change].Before = inputs[at.claim]
		}
		return &inputs[at.claim]
	}
	write := func(access int, value common.Hash) {
		if at := rec.places[access]; at.change >= 0 {
			rec.changes[at.change].After = value
		} else if value != inputs[at.claim] {
			isVoid = true
		}
	}
	for _, at := range rec.unused {
		c := &rec.changes[at.change]
		c.Before, c.After = inputs[at.claim], inputs[at.claim]
	}
	if !x.machine.Replay(rec.recording, read, write) || isVoid {
		return 0, nil
	}
	return rec.verdict, rec.changes
}
