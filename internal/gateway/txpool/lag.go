package txpool

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/fair"
	"weft.dev/weft/internal/platform/step"
	"weft.dev/weft/internal/platform/window"
)

// Hosts repeat every run, and their lag must hold new work back. Witnesses do that only for busy keys: a host vouches for a quiet key
// however many entries it has yet to run, and an account's first transaction needs no word from that account's group.
//
// So each client has a window at each group, of the time that its runs took here. An entry
// is in flight from its outcome until the group has got past it. Hosts let light entries pass heavy entries, so each kind has its own.
var hostsQueue = &window.Resource{Target: lagTarget, First: float64(2 * backlogAge), Least: float64(fair.SlowRun / 2)}

// lagTarget bounds the wait for a witness of a busy key. A group that keeps up is asked once in twice that time how far it has got.
const lagTarget = 200 * time.Millisecond

// The log may take deliveryWithin more to reach a busy group's runner, and that runner's word to reach the host that is asked.
// Less work would hardly shorten that, so a window that went by it would shrink without end.
const deliveryWithin = 3 * lagTarget

// A group that has been sent less than slightWork since it was last asked is asked only after slightFor. Each question wakes a quiet host.
const (
	slightWork = lagTarget / 50
	slightFor  = 6 * lagTarget
)

// A group that has done nothing for stillAfter is down. A swamped host may take seconds for one heavy run, so that can't be short.
const stillAfter = 2800 * time.Millisecond

type lags struct {
	groups []*busyGroup // by number
	busy   []*busyGroup // those that have entries in flight
	// mayBeShut is false only if all windows at groups are open. It spares most jobs a search for their groups.
	mayBeShut bool
}

type busyGroup struct {
	id               entry.Group
	askedAt          time.Duration
	sent             time.Duration // the work since then
	isAsking, isBusy bool
	isPressed        bool // it was behind when last asked, or a window is half full. It is then asked at each tick
	light, heavy     inFlight
}

// inFlight has the entries of one kind that a group has not been seen to run.
type inFlight struct {
	entries step.FIFO[sentWork]
	reached entry.Position // by the group
	movedAt time.Duration  // when that last grew or a run ended, or when the first entry came after the group had run all
	isStill bool           // the group has done nothing for stillAfter since. It is down, and holds nothing up (P5)

	waited, measuredAt time.Duration // the last sample of the entries' wait. An outage or an idle time ends it
	// isLasting means that the wait does not fall. One that does is left from an outage, and to hold back what comes now would not shorten it.
	isLasting bool
}

type sentWork struct {
	window   *gate
	work     int
	position entry.Position
	at       time.Duration
}

func (j *job) keyAt(id entry.Group) windowKey {
	key := windowKey{hostsQueue, j.client.id, 2 * uint64(id)}
	if j.nature.heavy {
		key.id++
	}
	return key
}

// sendToGroups takes the place of a job's outcome.
func (p *Pool) sendToGroups(j *job, place *entry.Place) {
	for _, id := range place.Groups {
		if !slices.Contains(j.nature.passed, id) {
			p.putInFlight(j, p.windowOf(j.keyAt(id)), place.Position)
		}
	}
}

// grantTurn lets a job pass a group's window. Its position is not known yet, so the log's end stands for that.
func (p *Pool) grantTurn(j *job, w *gate) {
	j.nature.passed = append(j.nature.passed, entry.Group(w.key.id/2))
	p.putInFlight(j, w, p.log.Head.Position)
}

func (p *Pool) putInFlight(j *job, w *gate, position entry.Position) {
	all, id, now := &p.lags, entry.Group(w.key.id/2), p.clock.Now()
	for int(id) >= len(all.groups) {
		all.groups = append(all.groups, &busyGroup{id: entry.Group(len(all.groups))})
	}
	g := all.groups[id]
	if !g.isBusy {
		g.isBusy, g.askedAt, all.busy = true, now, append(all.busy, g)
	}
	f := &g.light
	if w.key.id%2 == 1 {
		f = &g.heavy
	}
	if f.entries.Len() == 0 && !f.isStill {
		f.movedAt = now
	}
	if f.entries.Len() == 0 && now-f.measuredAt > stillAfter {
		f.isLasting, f.waited = false, 0
	}
	work := int(max(j.nature.cost, 1))
	f.entries.Push(sentWork{w, work, position, now})
	g.sent += time.Duration(work)
	if w.Take(work); w.IsHalfFull() {
		g.isPressed, all.mayBeShut = true, true
	}
}

// watchLags is called at each tick.
func (p *Pool) watchLags() {
	all, now := &p.lags, p.clock.Now()
	all.mayBeShut = false
	for _, g := range all.busy {
		for _, f := range [...]*inFlight{&g.light, &g.heavy} {
			if f.entries.Len() > 0 && now-f.movedAt > stillAfter {
				f.isStill, f.isLasting, f.waited = true, false, 0
				p.land(f, entry.Forever, func(e *sentWork) { e.window.Reopen() })
			}
		}
		every := 2 * lagTarget
		if g.sent < slightWork {
			every = slightFor
		}
		if !g.isAsking && (g.isPressed || now-g.askedAt >= every) {
			p.askProgress(g)
		}
		g.isBusy, all.mayBeShut = g.light.entries.Len()+g.heavy.entries.Len() > 0 || g.light.isStill || g.heavy.isStill, all.mayBeShut || g.isPressed
	}
	all.busy = slices.DeleteFunc(all.busy, func(g *busyGroup) bool { return !g.isBusy })
}

func (p *Pool) askProgress(g *busyGroup) {
	before, head := g.askedAt, p.log.Head.Position
	g.askedAt, g.isAsking, g.sent = p.clock.Now(), true, 0
	p.world.Progress(g.id, func(reply *protocol.ProgressReply, err error) {
		if g.isAsking = false; err == nil {
			g.isPressed = false
			g.light.noteRun(p.clock.Now(), reply.LightAgoMs)
			g.heavy.noteRun(p.clock.Now(), reply.HeavyAgoMs)
			p.noteProgress(g, &g.light, reply.Light, head, before-allowance(reply.Light, reply.Taken, head))
			p.noteProgress(g, &g.heavy, reply.Heavy, head, before-allowance(reply.Heavy, reply.Taken, head))
		}
	})
}

// allowance returns how much of a group's lag does not count: deliveryWithin, unless most of it is a wait for the group's cores.
func allowance(begun, taken, head entry.Position) time.Duration {
	if taken != 0 && begun <= taken && taken < head && taken-begun < head-taken {
		return deliveryWithin
	}
	return 0
}

// noteRun keeps a group that is at work from passing for down between two jumps of its progress.
func (f *inFlight) noteRun(now time.Duration, agoMs int64) {
	if agoMs > 0 {
		f.movedAt = max(f.movedAt, now-time.Duration(agoMs)*time.Millisecond)
	}
}

// noteProgress takes how far a group has got. It had not got to the entries in flight when it was asked before.
func (p *Pool) noteProgress(g *busyGroup, f *inFlight, reached, head entry.Position, askedBefore time.Duration) {
	now := p.clock.Now()
	if reached > f.reached {
		f.reached, f.movedAt, f.isStill = min(reached, head), now, false
	}
	newest := time.Duration(-1)
	p.land(f, reached, func(e *sentWork) {
		w, waited := e.window, max(askedBefore-e.at, 0)
		if newest = waited; waited < lagTarget {
			w.Adjust(e.work, waited, now-e.at)
		} else if f.isLasting {
			if w.landedAt != now {
				w.landedAt, w.usedThen = now, w.Used()
			}
			fitting := float64(w.usedThen) * min(2*lagTarget.Seconds()/waited.Seconds(), 1) // a first window may be far too wide
			w.AdjustWithin(fitting, e.work, waited, now-e.at)
		}
	})
	if since := now - f.measuredAt; newest >= 0 && since >= lagTarget/2 {
		f.isLasting = f.waited >= lagTarget && newest >= f.waited-since/4
		f.waited, f.measuredAt = newest, now
	}
	isPressing := func(e sentWork) bool { return g.askedAt-e.at > lagTarget/2 || e.window.IsHalfFull() }
	if slices.ContainsFunc(f.entries.All(), isPressing) {
		g.isPressed, p.lags.mayBeShut = true, true
	}
}

// land takes the entries up to a position out of flight, but none that this puts in flight.
func (p *Pool) land(f *inFlight, upTo entry.Position, resize func(*sentWork)) {
	for n := f.entries.Len(); n > 0 && f.entries.Peek().position <= upTo; n-- {
		resize(&f.entries.All()[0])
		e := f.entries.Pop()
		p.release(e.window, e.work, p.grantTurn)
	}
}

// awaitHosts has a job that is ready to be sent wait, and reports true, if its window is shut at a group that would run it.
func (p *Pool) awaitHosts(j *job) bool {
	if !p.lags.mayBeShut || j.exposure == saved {
		return false
	}
	for _, id := range p.participants(j.prepared.Run) {
		if w := p.windows[j.keyAt(id)]; w != nil && !w.isOpen() && !slices.Contains(j.nature.passed, id) {
			j.nature.lagging = id
			p.counts.Brakes++
			p.enqueue(j, awaitingHosts, &w.waiting, 0)
			return true
		}
	}
	return false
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
