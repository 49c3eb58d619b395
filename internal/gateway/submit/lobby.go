package submit

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/evm"
)

const (
	// A line at the gate gets a lobby when it has this many, or this much work. A cold start makes shorter
	// ones, which end sooner without: a lobby slows its contract for the others' sake.
	longLine     = 4096
	longLineWork = time.Second
	// lobbyWork bounds the work that waits in one lobby, at all the gateways together.
	lobbyWork = 20 * time.Second
	// A window is how many transactions from one lobby may be in progress. It shrinks sooner than the backlog's
	// turns do: a backlog ends, and is worth some delay to the others, but an overload need not.
	leastWindow, mostWindow = 32, 512
	strainedTurn            = 20 * time.Millisecond
	// A lobby closes when nobody has had to wait in it for this long.
	lobbyLingers = 250 * time.Millisecond
	// Whoever has been inside for this long may be stuck, and gives up its place. Any sooner, and
	// a slow contract's window would let in more than it can run.
	longestStay = 5 * time.Second
	censusSize  = 128
	maxLobbies  = 16
	maxLikeness = 16 // in one lobby
)

// lobbies keeps the excess of an overloaded contract outside the pipeline, where it costs neither a
// signature nor a prediction. Those would take the cores that run the contract, and everybody else's turns.
//
// Without a prediction there are no claims, so the excess is known by its looks: by what
// the calls that need its keys have had in common. A wrong guess costs time and nothing else.
type lobbies struct {
	start     func(func())         // the go statement
	roundTrip func() time.Duration // to the sequencer
	gateways  func() int
	most      int // who may wait in all of them
	any       atomic.Bool
	opened    atomic.Int64

	mu             sync.Mutex
	open           []*lobby
	waiting, bytes int
	census         census
	window         int
	slowTurn       time.Duration
	pace           pace
}

// A lobby is a queue for those who look as if they would join one line at the gate.
type lobby struct {
	keys     []uint64 // the congested ones
	likeness []*likeness
	cost     time.Duration // of its usual call

	waiting []visitor
	inside  int
	crowded bool // someone has had to wait lately
}

// A visitor's enter is called when there is room, and calls leave when that is free again, or is taken to have after longestStay.
type visitor struct {
	bytes int // 0 if it has its room already
	enter func(leave func())
}

// of returns the lobby whose excess a call looks like, or nil.
func (ls *lobbies) of(call *evm.Message) *lobby {
	if !ls.any.Load() {
		return nil
	}
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for _, l := range ls.open {
		if slices.ContainsFunc(l.likeness, func(like *likeness) bool { return like.matches(call) }) {
			return l
		}
	}
	return nil
}

// admit queues a visitor if there is room. A lobby that has just closed still serves it.
func (ls *lobbies) admit(l *lobby, v visitor) bool {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	// One overload must not take the room that another's first few need.
	crammed := (ls.waiting >= ls.most || ls.bytes >= maxJobBytes/4) && len(l.waiting) >= min(ls.most, mostWindow)
	if v.bytes > 0 && (crammed || time.Duration(len(l.waiting)*ls.gateways())*l.cost > lobbyWork) {
		return false
	}
	ls.waiting, ls.bytes, l.waiting = ls.waiting+1, ls.bytes+v.bytes, append(l.waiting, v)
	ls.letIn(l)
	l.crowded = l.crowded || len(l.waiting) > 0
	return true
}

// letIn is called with the lock held.
func (ls *lobbies) letIn(l *lobby) {
	for ; l.inside < ls.window && len(l.waiting) > 0; l.inside++ {
		next := l.waiting[0]
		l.waiting[0], l.waiting = visitor{}, l.waiting[1:]
		ls.waiting, ls.bytes = ls.waiting-1, ls.bytes-next.bytes
		ls.start(func() {
			leave := sync.OnceFunc(func() {
				ls.mu.Lock()
				defer ls.mu.Unlock()
				if l.inside--; ls.pace.due() {
					ls.window = ls.pace.resize(ls.window, leastWindow, mostWindow)
				}
				ls.letIn(l)
			})
			overdue := time.AfterFunc(longestStay, leave)
			next.enter(func() {
				overdue.Stop()
				leave()
			})
		})
	}
}

// observe learns from a prediction. behind says that the gateway cannot predict all that comes.
func (ls *lobbies) observe(call *evm.Message, t *ticket, reverts, behind bool) {
	if !behind && !ls.any.Load() {
		return
	}
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if behind && !reverts {
		ls.openFor(ls.census.count(t.writes))
	}
	var closest *lobby
	for _, l := range ls.open {
		switch shared := t.shares(l.keys); {
		case shared == len(l.keys) && (closest == nil || shared > len(closest.keys)):
			closest = l
		case shared == 0 && !reverts: // one that reverts may have stopped short of them
			for _, like := range l.likeness {
				like.misled = like.misled || like.matches(call)
			}
		}
	}
	if closest != nil && call.To != nil {
		closest.learn(call, t.cost)
	}
}

func (l *lobby) learn(call *evm.Message, cost time.Duration) {
	if l.cost == 0 {
		l.cost = cost
	}
	l.cost += (min(cost, 2*l.cost) - l.cost) / 16 // a run that lost its core says nothing
	if !slices.ContainsFunc(l.likeness, func(like *likeness) bool { return like.widen(call) }) && len(l.likeness) < maxLikeness {
		l.likeness = append(l.likeness, newLikeness(call))
	}
}

// noteTurn counts how long the turn of a sender on time took.
func (ls *lobbies) noteTurn(took time.Duration) {
	if ls.any.Load() {
		ls.mu.Lock()
		defer ls.mu.Unlock()
		ls.pace.count(took > ls.slowTurn)
	}
}

// noteLongLine opens a lobby for a line at the gate.
func (ls *lobbies) noteLongLine(keys []uint64) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.openFor(keys)
}

// openFor is given sorted keys, with the lock held.
func (ls *lobbies) openFor(keys []uint64) {
	if len(keys) == 0 || len(ls.open) == maxLobbies || slices.ContainsFunc(ls.open, func(l *lobby) bool { return slices.Equal(l.keys, keys) }) {
		return
	}
	if len(ls.open) == 0 {
		ls.window, ls.slowTurn, ls.pace = mostWindow/4, max(strainedTurn, 4*ls.roundTrip()), pace{resizedAt: time.Now()}
	}
	l := &lobby{keys: keys}
	ls.open = append(ls.open, l)
	ls.opened.Add(1)
	ls.any.Store(true)
	ls.closeOnceQuiet(l)
}

func (ls *lobbies) closeOnceQuiet(l *lobby) {
	time.AfterFunc(lobbyLingers, func() {
		ls.mu.Lock()
		defer ls.mu.Unlock()
		if l.crowded {
			l.crowded = len(l.waiting) > 0
			ls.closeOnceQuiet(l)
			return
		}
		ls.open = slices.DeleteFunc(ls.open, func(other *lobby) bool { return other == l })
		ls.any.Store(len(ls.open) > 0)
	})
}

func (ls *lobbies) backlog() int {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	return ls.waiting
}

// A census finds the keys that nearly all of some predictions write.
type census struct {
	counted int
	writers map[uint64]int
}

// count returns those keys, sorted, each time that it has seen enough.
func (c *census) count(writes []uint64) (keys []uint64) {
	if c.counted == 0 {
		c.writers = map[uint64]int{}
	}
	for _, k := range writes {
		c.writers[k]++
	}
	if c.counted++; c.counted < censusSize {
		return nil
	}
	for k, n := range c.writers {
		if n > censusSize*4/5 {
			keys = append(keys, k)
		}
	}
	c.counted = 0
	slices.Sort(keys)
	return keys
}
