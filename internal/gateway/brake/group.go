package brake

import (
	"cmp"
	"slices"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A Kind is a kind of entry. Hosts let light ones pass heavy ones, so each has its own lag and its own Brake.
type Kind int

const (
	Light Kind = iota
	Heavy
	Kinds
)

// AnyReplica stands for the group's healthiest, which is probably awake anyway.
const AnyReplica = -1

// Each question wakes a host. So a group is asked after each askAfterGas, but no sooner than after busyEvery, and no later than after quietEvery.
// A group that is about as busy as that allows, or lags, is watched closely for closelyFor: its fastest replica is asked, and each if that one lags or is silent.
const (
	askAfterGas  = 2_000_000
	pressedEvery = 50 * time.Millisecond
	busyEvery    = 100 * time.Millisecond
	quietEvery   = 1200 * time.Millisecond
	closelyFor   = time.Second
	// A group that has under negligibleGas to run after quietEvery is not asked at all. That much from each sender slows no host.
	negligibleGas = 500_000
)

// A replica that has said nothing for silentAfter does not count. One that is swamped may take most of that to answer.
const silentAfter = 2 * time.Second

// A Group follows one group's progress, and has the brakes that go by it. The zero value is ready for use.
//
// It goes by the fastest replica, since that serves the group. So a slow replica holds back no more than a dead one.
// It catches up by copying results, with bounded memory, and the fastest takes over its share of the runs, which then shows in that one's lag.
type Group struct {
	Brakes [Kinds]Brake

	newest   entry.Position // of the entries that were sent
	gas      uint64         // that was sent since the last question
	askedAt  time.Duration
	replicas []replica // AnyReplica, and then each by its number
	// isClose means that the last question went to replicas by their numbers, and that only such answers count.
	isClose    bool
	closeUntil time.Duration
}

// A replica is what one has last said.
type replica struct {
	isAsked          bool
	askedAt, heardAt time.Duration
	progress         [Kinds]progress
}

// isSilent reports whether its last question is open or has failed. A nil replica is silent.
func (r *replica) isSilent() bool { return r == nil || r.isAsked || r.heardAt < r.askedAt }

type progress struct {
	reached  entry.Position // it had begun the entries up to here, but for those that lack an input
	askedAt  time.Duration  // no earlier than this
	ranAt    time.Duration  // when a run last ended, or 0
	lacksLog bool           // no entry that it had was waiting for a core
}

// IsBusy reports whether Tick has anything to do.
func (g *Group) IsBusy() bool { return g.Brakes[Light].isBusy() || g.Brakes[Heavy].isBusy() }

// Sent takes an entry that the group has to repeat, once its outcome is known.
func (g *Group) Sent(now time.Duration, kind Kind, w Work, position entry.Position) {
	if !g.IsBusy() && now-g.askedAt > quietEvery {
		g.askedAt, g.gas = now, 0
	}
	w.Gas = max(w.Gas, 1)
	g.Brakes[kind].add(sent{w, position, now})
	g.newest, g.gas = max(g.newest, position), g.gas+w.Gas
}

// Tick acts on the answers so far, and calls ask for each replica whose progress is wanted. Each such question must end in Hear.
func (g *Group) Tick(now time.Duration, replicas int, ask func(replica int)) {
	isPressed, hasWork := false, false
	var fastest [Kinds]*replica
	for kind := range Kinds {
		b := &g.Brakes[kind]
		if fastest[kind] = g.fastest(now, kind); fastest[kind] != nil {
			p := fastest[kind].progress[kind]
			b.hear(now, p)
			isPressed = isPressed || b.isPressed(p.askedAt)
		}
		hasWork = hasWork || b.entries.Len() > 0
		b.tick(now)
	}
	since := now - g.askedAt
	isBusy := g.gas >= askAfterGas && since >= busyEvery
	if isDue := isBusy || isPressed && since >= pressedEvery || since >= quietEvery; !isDue || !hasWork {
		return
	}
	if !g.isClose && !isPressed && g.isNegligible() {
		g.askedAt, g.gas, g.Brakes = now, 0, [Kinds]Brake{}
		return
	}
	if isPressed || isBusy && since < 2*busyEvery {
		g.closeUntil = now + closelyFor
	}
	wasClose := g.isClose
	g.askedAt, g.gas, g.isClose = now, 0, now < g.closeUntil
	hasChanged := g.isClose != wasClose || len(g.replicas) <= replicas
	asksEach := isPressed || hasChanged || slices.ContainsFunc(fastest[:], (*replica).isSilent)
	g.replicas = append(g.replicas, make([]replica, max(replicas+1-len(g.replicas), 0))...)
	for i := range replicas + 1 {
		r := &g.replicas[i]
		if g.isClose != (i > 0) {
			continue
		}
		if g.isClose != wasClose { // it has had no chance to answer
			r.heardAt = now
		}
		if !r.isAsked && (asksEach || slices.Contains(fastest[:], r)) {
			r.isAsked, r.askedAt = true, now
			ask(i - 1)
		}
	}
}

func (g *Group) isNegligible() bool {
	light, heavy := &g.Brakes[Light], &g.Brakes[Heavy]
	return !light.IsOn() && !heavy.IsOn() && light.gas+heavy.gas < negligibleGas && g.gas < negligibleGas
}

// Hear takes a replica's answer, or nil if the question has failed.
func (g *Group) Hear(now time.Duration, number int, reply *protocol.ProgressReply) {
	r := &g.replicas[number+1]
	if r.isAsked = false; reply == nil {
		return
	}
	of := func(begun entry.Position, agoMs int64) progress {
		p := progress{reached: min(begun, g.newest), askedAt: r.askedAt, lacksLog: begun >= reply.Taken}
		if number != AnyReplica { // a quiet group takes the log in batches, which is no lag
			p.reached = min(p.reached, reply.Taken)
		}
		if agoMs > 0 {
			p.ranAt = now - time.Duration(agoMs)*time.Millisecond
		}
		return p
	}
	r.progress = [Kinds]progress{of(reply.Light, reply.LightAgoMs), of(reply.Heavy, reply.HeavyAgoMs)}
	r.heardAt = now
}

// fastest returns nil if no replica's answer counts.
func (g *Group) fastest(now time.Duration, kind Kind) (best *replica) {
	for i := range g.replicas {
		r := &g.replicas[i]
		counts := g.isClose == (i > 0) && now-r.heardAt <= silentAfter
		if counts && (best == nil || r.progress[kind].compare(best.progress[kind]) > 0) {
			best = r
		}
	}
	return best
}

func (p progress) compare(other progress) int {
	return cmp.Or(cmp.Compare(p.reached, other.reached), cmp.Compare(p.askedAt, other.askedAt))
}
