package sim

import (
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/detector"
)

const (
	leastDelay, usualDelay = 50 * time.Microsecond, ms
	longestDelay           = 400 * ms
	// patience is how long a node may take to answer from memory before the next is asked.
	patience = 10 * ms
	// holdFor is how long a request that a host keeps open is waited for before it is sent again.
	holdFor   = 100 * ms
	pollEvery = 5 * ms
)

// The weather is what the network does to messages. Even at its best it reorders them.
type weather struct {
	loss, duplication, lateness float64
	notes                       spoilage
	wrongNotes                  float64       // how many settlements differ from their entries' outcomes
	sharesTurn                  time.Duration // unless it is 0, the replicas' shares change so often
	errors                      float64       // how many of gateways' and lanes' calls fail, though they have had their effect
	witnessDelay                time.Duration // added to each fetch from slowGroup
	slowGroup                   entry.Group
	full                        bool          // the log takes no new transactions
	crowded                     bool          // or only those whose attempts are exact
	lateCopies                  time.Duration // unless it is 0, an unanswered copy of each request with attempts reaches the leader so much later
	oneWay                      bool          // the partition stops only what goes from a lower side to a higher
}

// A spoilage is how often a settlement leaves the relays' memory before any host has asked
// for it, is held back in one reply, or comes from a gateway that was not told the inputs.
type spoilage struct{ lost, late, bare float64 }

// send runs deliver on another node, in whichever life that is by then. It returns false if the message is lost on the way.
func (n *node) send(to *node, deliver func()) bool {
	w := n.w
	if n.side < to.side || n.side > to.side && !w.weather.oneWay || w.severed[[2]*node{n, to}] > 0 || w.chance(w.weather.loss) {
		return false
	}
	copies := 1
	if !n.connects && w.chance(w.weather.duplication) {
		copies = 2
	}
	for range copies {
		delay := w.between(leastDelay, usualDelay)
		if w.chance(w.weather.lateness) {
			delay = w.between(usualDelay, longestDelay)
		} else if n.connects && w.inOrder {
			delay = max(delay, n.lastArrival[to]-w.now)
			n.lastArrival[to] = w.now + delay
		}
		w.schedule(delay, func() { to.run(deliver) })
	}
	return true
}

// A status says how a question went. Higher is better.
type status int

const (
	silent status = iota // no reply, or a node that is of no use now
	busy                 // it will have the answer: ask again
	answered
	holding // it keeps the request open, and will reply again
)

// call runs serve on another node, and waits for its reply or the time-out.
func call[T any](from, to *node, timeout time.Duration, serve func(reply func(T, status))) (value T, s status) {
	life, over := from.life, false
	from.w.wait(func(wake func()) {
		from.after(timeout, func() {
			if s != busy {
				wake()
			}
		})
		from.send(to, func() {
			serve(func(v T, got status) {
				to.send(from, func() {
					if from.life != life {
						return
					}
					from.health.table.Heard(from.w.now, from.health.row(to), detector.Report{})
					switch {
					case over:
					case got == holding:
						s = busy
						from.after(holdFor, wake)
					default:
						value, s = v, got
						wake()
					}
				})
			})
		})
	})
	over = true
	return value, s
}

// A server is a role that others ask.
type server interface{ machine() *node }

func (n *node) machine() *node { return n }

// ask tries each of the servers once, until one answers.
func ask[S server, T any](from *node, among []S, answer func(S) (T, status)) (value T, best status) {
	first := from.w.rand.IntN(len(among))
	for i := 0; i < len(among) && best != answered; i++ {
		to := among[(first+i)%len(among)]
		v, s := call(from, to.machine(), patience, func(reply func(T, status)) { reply(answer(to)) })
		value, best = v, max(best, s)
	}
	return value, best
}

// askWhileBusy goes on until one of the servers answers, or all are silent.
func askWhileBusy[S server, T any](from *node, among []S, answer func(S) (T, status)) (T, bool) {
	for {
		if value, s := ask(from, among, answer); s != busy {
			return value, s == answered
		}
		from.sleep(pollEvery)
	}
}

// askGroup is askWhileBusy in the order of a group's hosts. It seldom passes over one that is busy, so the others can stand by.
func askGroup[T any](from *node, g entry.Group, serve func(*host, func(T, status))) (value T, ok bool) {
	for ; ; from.sleep(pollEvery) {
		best := silent
		for _, h := range from.w.groups[g] {
			v, s := call(from, h.node, patience, func(reply func(T, status)) { serve(h, reply) })
			if s == answered {
				return v, true
			}
			if best = max(best, s); s == busy && !from.w.chance(0.05) {
				break
			}
		}
		if best == silent {
			return value, false
		}
	}
}

// insist goes on until one of the servers answers.
func insist[S server, T any](from *node, among []S, answer func(S) (T, status)) T {
	for {
		if value, ok := askWhileBusy(from, among, answer); ok {
			return value
		}
		from.sleep(4 * pollEvery)
	}
}
