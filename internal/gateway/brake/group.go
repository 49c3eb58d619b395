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
// Only of a group that is about as busy as that allows, or lags, is each replica asked. That goes on for closelyFor.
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
// It goes by the middle replica, and by the faster of two. One slow machine then holds nothing back, since the others serve the group.
// Nor can one fast machine hide that the group has no replica to spare.
type Group struct {
	Brakes [Kinds]Brake

	newest   entry.Position // of the entries that were sent
	gas      uint64         // that was sent since the last question
	askedAt  time.Duration
	replicas []replica // AnyReplica, and then each by its number
	// isClose means that the last question went to each replica, and that only their answers count.
	isClose    bool
	closeUntil time.Duration
	sorted     []progress // memory for middle
}

// A replica is what one has last said.
type replica struct {
	isAsked          bool
	askedAt, heardAt time.Duration
	progress         [Kinds]progress
}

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
	for kind := range Kinds {
		b := &g.Brakes[kind]
		if p, isKnown := g.middle(now, kind); isKnown {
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
	g.replicas = append(g.replicas, make([]replica, max(replicas+1-len(g.replicas), 0))...)
	for i := range replicas + 1 {
		r := &g.replicas[i]
		if g.isClose != (i > 0) {
			continue
		}
		if g.isClose != wasClose { // it has had no chance to answer
			r.heardAt = now
		}
		if !r.isAsked {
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

func (g *Group) middle(now time.Duration, kind Kind) (_ progress, isKnown bool) {
	g.sorted = g.sorted[:0]
	for i := range g.replicas {
		if r := &g.replicas[i]; g.isClose == (i > 0) && now-r.heardAt <= silentAfter {
			g.sorted = append(g.sorted, r.progress[kind])
		}
	}
	if len(g.sorted) == 0 {
		return progress{}, false
	}
	slices.SortFunc(g.sorted, func(a, b progress) int {
		return cmp.Or(cmp.Compare(a.reached, b.reached), cmp.Compare(a.askedAt, b.askedAt))
	})
	return g.sorted[len(g.sorted)/2], true
}
