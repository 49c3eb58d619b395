package sim

import (
	"container/heap"
	"encoding/binary"
	"iter"
	"time"

	"weft.dev/weft/internal/attempt/agreement"
	"weft.dev/weft/internal/model/notary"
)

// These end a run whose nodes answer each other without end. Sound runs need under a quarter of that.
const maxEvents, maxPendingEvents = 3_000_000, 100_000

// A clock runs events in the order of their times, and those of one time in the order of their making.
type clock struct {
	now     time.Duration
	events  events
	made    int
	running *process
}

type event struct {
	at    time.Duration
	order int
	do    func()
}

type events []*event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].order < e[j].order
}
func (e *events) Push(x any) { *e = append(*e, x.(*event)) }
func (e *events) Pop() (x any) {
	*e, x = (*e)[:len(*e)-1], (*e)[len(*e)-1]
	return x
}

func (c *clock) schedule(delay time.Duration, do func()) {
	c.made++
	heap.Push(&c.events, &event{c.now + delay, c.made, do})
}

func (w *world) runUntil(end time.Duration) {
	var stamp [8]byte
	for len(w.events) > 0 && w.events[0].at <= end {
		e := heap.Pop(&w.events).(*event)
		if w.now = e.at; w.made > maxEvents || len(w.events) > maxPendingEvents {
			failf("a storm of messages: %d events so far, %d pending", w.made, len(w.events))
		}
		binary.BigEndian.PutUint64(stamp[:], uint64(e.at))
		w.fingerprint.Write(stamp[:])
		e.do()
	}
	w.now = end
}

// A role is what a node does. Only its disk outlives halt.
type role interface {
	boot()
	halt()
}

// A node is a machine. It runs events and processes while it is up and not paused.
type node struct {
	w    *world
	name string
	role role // nil for the clients

	up, paused bool
	life       int          // crashes so far; what an earlier life arranged is void
	held       []func()     // by the pause
	book       *notary.Book // nil until this life is asked
	processes  map[*process]struct{}
	side       int           // of the partition
	skew       time.Duration // of the wall clock
	leader     int           // the index of the sequencer that it asks first
	health     health
	roster     *agreement.Roster
	rerunCodes codeMap

	// connects is set if its messages are never repeated without its knowledge, and in most seeds keep their order.
	connects    bool
	lastArrival map[*node]time.Duration
}

func (w *world) newNode(name string, r role) *node {
	n := &node{w: w, name: name, role: r, processes: map[*process]struct{}{}, lastArrival: map[*node]time.Duration{}}
	if r != nil {
		w.nodes = append(w.nodes, n)
	}
	return n
}

func (n *node) String() string { return n.name }

func (n *node) start() {
	if !n.up {
		n.up = true
		n.role.boot()
	}
}

func (n *node) crash() {
	wasUp := n.up
	n.up, n.paused, n.held, n.book = false, false, nil, nil
	n.life++
	n.health, n.rerunCodes = health{}, nil
	for p := range n.processes {
		p.kill()
	}
	clear(n.processes)
	if wasUp && n.role != nil {
		n.role.halt()
	}
}

// resume lets what was held happen in a burst, and not quite in order.
func (n *node) resume() {
	held := n.held
	n.paused, n.held = false, nil
	for _, do := range held {
		n.after(n.w.between(0, ms), do)
	}
}

func (n *node) run(do func()) {
	if n.paused {
		n.held = append(n.held, do)
	} else if n.up {
		do()
	}
}

func (n *node) after(delay time.Duration, do func()) {
	life := n.life
	n.w.schedule(delay, func() {
		if n.life == life {
			n.run(do)
		}
	})
}

// every calls do at intervals for the rest of the node's life.
func (n *node) every(interval time.Duration, do func()) {
	var tick func()
	tick = func() {
		do()
		n.after(interval, tick)
	}
	n.after(n.w.between(0, interval), tick)
}

// A process is a coroutine: code that can wait, as a dry run does, but runs only when the clock says so.
type process struct {
	resume func() (error, bool)
	yield  func(error) bool
	kill   func()
}

// killed is the panic that unwinds a process whose node has crashed.
type killed struct{}

func (n *node) spawn(body func()) {
	n.after(0, func() {
		p := new(process)
		p.resume, p.kill = iter.Pull(func(yield func(error) bool) {
			p.yield = yield
			if err := catch(body); err != nil {
				yield(err)
			}
			delete(n.processes, p)
		})
		n.processes[p] = struct{}{}
		n.w.enter(p)
	})
}

func (c *clock) enter(p *process) {
	c.running = p
	err, _ := p.resume()
	c.running = nil
	must(err)
}

// wait suspends the running process until the first of the events that start arranges calls wake.
func (c *clock) wait(start func(wake func())) {
	p, woken := c.running, false
	start(func() {
		if !woken {
			woken = true
			c.enter(p)
		}
	})
	if !p.yield(nil) {
		panic(killed{})
	}
}

// spend waits for exactly that long.
func (n *node) spend(d time.Duration) {
	n.w.wait(func(wake func()) { n.after(d, wake) })
}

// sleep waits for about that long.
func (n *node) sleep(d time.Duration) { n.spend(n.w.between(d/2, 3*d/2)) }
