package txpool

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/gateway/brake"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/fair"
)

// releaseEvery gathers the jobs that a high rate lets go, so that each does not take a step of its own.
const releaseEvery = 2 * time.Millisecond

// lags has jobs wait for the brakes of the groups that would have to repeat them. Clients share each brake's rate equally.
type lags struct {
	groups []*watchedGroup // by number
	busy   []*watchedGroup // those that need ticks
	braked []*watchedGroup // those that had a brake on at the last tick. No job waits for any other
}

type watchedGroup struct {
	brake.Group
	id      entry.Group
	isBusy  bool
	waiting [brake.Kinds]fair.Queue[*job]
}

func (j *job) kind() brake.Kind {
	if j.nature.heavy {
		return brake.Heavy
	}
	return brake.Light
}

// sendToGroups takes a job's outcome.
func (p *Pool) sendToGroups(j *job, place *entry.Place, gas uint64) {
	all := &p.lags
	for _, id := range place.Groups {
		for int(id) >= len(all.groups) {
			all.groups = append(all.groups, &watchedGroup{id: entry.Group(len(all.groups))})
		}
		g := all.groups[id]
		// Its run may be gone by now. This errs only for a call that reaches the group through another, and then towards holding work back.
		isIncidental := j.tx.Nonce == 0 && p.world.GroupOf(j.tx.From) == id && (j.tx.To == nil || p.world.GroupOf(*j.tx.To) != id)
		if g.Sent(p.clock.Now(), j.kind(), brake.Work{Client: j.client.id, Gas: gas, IsIncidental: isIncidental}, place.Position); !g.isBusy {
			g.isBusy, all.busy = true, append(all.busy, g)
		}
	}
}

// watchLags is called at each tick.
func (p *Pool) watchLags() {
	all := &p.lags
	all.braked = all.braked[:0]
	for _, g := range all.busy {
		g.Tick(p.clock.Now(), p.world.Replicas(g.id), func(replica int) { p.askProgress(g, replica) })
		p.releaseFrom(g)
		if g.isBusy = g.IsBusy(); g.Brakes[brake.Light].IsOn() || g.Brakes[brake.Heavy].IsOn() {
			all.braked = append(all.braked, g)
		}
	}
	all.busy = slices.DeleteFunc(all.busy, func(g *watchedGroup) bool { return !g.isBusy })
}

func (p *Pool) askProgress(g *watchedGroup, replica int) {
	p.world.Progress(g.id, replica, func(reply *protocol.ProgressReply, err error) {
		if err != nil {
			reply = nil
		}
		g.Hear(p.clock.Now(), replica, reply)
	})
}

// releaseBraked lets go the jobs whose turn has come.
func (p *Pool) releaseBraked() {
	for _, g := range p.lags.braked {
		p.releaseFrom(g)
	}
}

func (p *Pool) releaseFrom(g *watchedGroup) {
	for kind := range brake.Kinds {
		for q := &g.waiting[kind]; q.Len() > 0 && g.Brakes[kind].Take(p.clock.Now(), q.Peek().nature.gas); {
			j := dequeue(q)
			j.nature.passed = append(j.nature.passed, g.id)
			p.wake(j)
		}
	}
}

// nextRelease returns when releaseBraked is next due, if that is before a time.
func (p *Pool) nextRelease(due time.Duration) time.Duration {
	for _, g := range p.lags.braked {
		for kind := range brake.Kinds {
			if g.waiting[kind].Len() > 0 {
				due = min(due, max(g.Brakes[kind].OpensAt(), p.clock.Now()+releaseEvery))
			}
		}
	}
	return due
}

// awaitHosts has a job that is ready to be sent wait, and reports true, if a group that would repeat it can't take it yet.
func (p *Pool) awaitHosts(j *job) bool {
	if len(p.lags.braked) == 0 || j.exposure == saved {
		return false
	}
	j.nature.gas = j.prepared.Run.Result.GasUsed
	for _, id := range p.participants(j.prepared.Run) {
		if int(id) >= len(p.lags.groups) || slices.Contains(j.nature.passed, id) {
			continue
		}
		g := p.lags.groups[id]
		b, q := &g.Brakes[j.kind()], &g.waiting[j.kind()]
		if !b.IsOn() {
			continue
		}
		work := brake.Work{Client: j.client.id, Gas: j.nature.gas, IsIncidental: p.isIncidentalTo(id, j)}
		if !b.Holds(work) {
			continue
		}
		if !p.passesAtOnce(j, b, q) {
			j.nature.lagging = id
			p.counts.Brakes++
			p.enqueue(j, awaitingHosts, q, flowAtBrake(work))
			return true
		}
		j.nature.passed = append(j.nature.passed, id)
	}
	return false
}

// flowAtBrake keeps work that does not touch a group from waiting behind its client's work that does (P5).
func flowAtBrake(w brake.Work) uint64 {
	if w.IsIncidental {
		return 1
	}
	return 0
}

// isIncidentalTo reports whether a job is its sender's first, and uses nothing else of a group than that account.
func (p *Pool) isIncidentalTo(id entry.Group, j *job) bool {
	accesses := j.prepared.Run.Result.Accesses
	for i := range accesses {
		if address := accesses[i].Key.Address; address != j.tx.From && p.world.GroupOf(address) == id {
			return false
		}
	}
	return j.tx.Nonce == 0
}

// passesAtOnce spares a job the wait, and so a second run, if it would be next anyway. It would if its client is not ahead of any other.
func (p *Pool) passesAtOnce(j *job, b *brake.Brake, q *fair.Queue[*job]) bool {
	if q.Len() == 0 && b.Take(p.clock.Now(), j.nature.gas) {
		return true
	}
	if _, hasHadItsShare := q.TimeOf(j.client.id); hasHadItsShare || !b.Borrow(p.clock.Now(), j.nature.gas) {
		return false
	}
	q.Charge(j.client.id, int64(j.nature.cost))
	return true
}

// participants returns the groups that will repeat a run. If it neither writes nor logs, that may be the group of any of its keys.
func (p *Pool) participants(r *predict.Run) (groups []entry.Group) {
	add := func(address common.Address) {
		if id := p.world.GroupOf(address); !slices.Contains(groups, id) {
			groups = append(groups, id)
		}
	}
	accesses := r.Result.Accesses
	for i := range accesses {
		if predict.Writes(&accesses[i]) {
			add(accesses[i].Key.Address)
		}
	}
	for i := range r.Extra {
		add(r.Extra[i].Address)
	}
	if groups == nil {
		for i := range accesses {
			add(accesses[i].Key.Address)
		}
	}
	return groups
}
