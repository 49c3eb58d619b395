package lane

import (
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"weft.dev/weft/internal/attempt/finish"
	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/lane/serial"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/loop"
)

func (l *Lane) status() (status serial.Status) {
	for _, p := range l.loops {
		p.Await(func() { status.Add(p.serial.Status()) })
	}
	return status
}

// families counts those that this node has, unless it is named.
func (l *Lane) families() (n int) {
	l.finishing.Await(func() { n = l.familiesIn(l.finisher.Log()) })
	return n
}

func (l *Lane) familiesIn(log *predict.Log) (n int) {
	for _, share := range log.Division.Shares {
		if share.Seat.Node == l.env.Self.Name && share.Seat.Node != log.Lane.Node {
			n++
		}
	}
	return n
}

// counts are the totals of all a lane's loops.
type counts struct {
	serial.Counts
	finisher finish.Counts
	moves    uint64
}

func (l *Lane) counts() (c counts) {
	for _, p := range l.loops {
		p.Await(func() { c.Add(p.serial.Counts) })
	}
	l.finishing.Await(func() { c.finisher, c.moves = l.finisher.Counts, l.member.Moves })
	return c
}

// A busyGauge says how much of the time a loop has worked, since it was last asked a second or more ago.
type busyGauge struct {
	mu       sync.Mutex
	at, busy time.Duration
	permille int
}

func (g *busyGauge) read(l *loop.Loop) int {
	g.mu.Lock()
	defer g.mu.Unlock()
	if now, busy := loop.Now(), l.Busy(); now-g.at >= time.Second {
		g.permille, g.at, g.busy = int(min(1000*(busy-g.busy)/(now-g.at), 1000)), now, busy
	}
	return g.permille
}

// export tells operators what the lane is doing.
func (l *Lane) export() {
	var busy [protocol.MostLoops]busyGauge
	l.env.OnHealth(func(health *protocol.HealthReply) {
		s, busiest := l.status(), 0
		for i, p := range l.loops {
			busiest = max(busiest, busy[i].read(p.Loop))
		}
		health.Lane = &protocol.LaneHealth{
			Named: s.Lane.Node == l.env.Self.Name, Term: s.Lane.Term, Families: l.families(), BusyPermille: busiest,
			Queued: s.Queued, SetAside: s.SetAside, Unfinished: s.Unfinished, QueuedMs: s.QueuedFor.Milliseconds(),
		}
	})

	l.env.MeasureLoop("lane-finisher", l.finishing.Busy)
	for n, p := range l.loops {
		name := "lane"
		if n > 0 {
			name = fmt.Sprint("lane-", n)
		}
		l.env.MeasureLoop(name, p.Busy)
		for i := range p.workers {
			l.env.MeasureLoop(fmt.Sprint(name, "-worker-", i), func() time.Duration { return p.workers.Busy(i) })
		}
	}

	total := func(name, help string, value func() float64) {
		l.env.Metrics.NewCounterFunc(prometheus.CounterOpts{Name: "weft_lane_" + name + "_total", Help: help}, value)
	}
	total("busy_seconds", "Time for which the lane's first serial loop has worked.", func() float64 { return l.loops[0].Busy().Seconds() })
	total("finisher_busy_seconds", "Time for which the loop that submits and finishes its attempts has worked.", func() float64 { return l.finishing.Busy().Seconds() })
	counter := func(name, help string, count func(counts) uint64) {
		total(name, help, func() float64 { return float64(count(l.counts())) })
	}
	counter("offers", "Transactions that gateways have sent.", func(c counts) uint64 { return c.Offers })
	counter("returned", "Transactions sent back to their gateways.", func(c counts) uint64 { return c.Returned })
	counter("evm_runs", "Runs of the EVM, before and after ordering.", func(c counts) uint64 { return c.Runs + c.RunsAhead + c.finisher.Runs })
	counter("runs_ahead", "Predictions that were made on workers.", func(c counts) uint64 { return c.RunsAhead })
	counter("runs_ahead_used", "Those of them that did not have to be repeated.", func(c counts) uint64 { return c.Stood })
	counter("steady", "Finished offers whose gateways were told that such calls may skip the lane.", func(c counts) uint64 { return c.Steady })
	counter("recalls", "Times that it called the steady writers of some keys back, for a transaction that needs those to stand still.", func(c counts) uint64 { return c.Recalls })
	counter("guesses", "Predictions that others built on before their witnesses had come.", func(c counts) uint64 { return c.Guesses })
	counter("passes", "Attempts that were sent ahead of others, which waited for witnesses.", func(c counts) uint64 { return c.Passes })
	counter("walks", "Walks over spoiled attempts, after the map turned out wrong.", func(c counts) uint64 { return c.Walks })
	counter("reruns", "Predictions that were made again in those walks.", func(c counts) uint64 { return c.Reruns })
	counter("steps_aside", "Waits outside the chain, for witnesses or code.", func(c counts) uint64 { return c.StepsAside })
	counter("holds", "Times that the lane served one transaction alone.", func(c counts) uint64 { return c.Holds })
	counter("scouts", "Runs that waited for each witness, to find the keys of a long list.", func(c counts) uint64 { return c.Scouts })
	counter("reservations", "Times that it kept the keys of one saved transaction still.", func(c counts) uint64 { return c.Reservations })
	counter("moves", "Moves of a family of calls to another lane or loop that this node has proposed.", func(c counts) uint64 { return c.moves })
	counter("turned_down", "Attempts that got no position.", func(c counts) uint64 { return c.TurnedDown })
	counter("late", "Predictions that missed their block.", func(c counts) uint64 { return c.Late })
	counter("voids", "Attempts that turned out void.", func(c counts) uint64 { return c.Voids })
	for _, m := range finish.Metrics {
		counter(m.Name, m.Help, func(c counts) uint64 { return m.Of(&c.finisher) })
	}
	counter("time_outs", "Waits for a settlement that were given up.", func(c counts) uint64 { return c.finisher.TimeOuts })
	for i, name := range serial.WaitNames {
		opts := prometheus.CounterOpts{Name: "weft_lane_waited_seconds_total", Help: "What transactions have waited for, before their attempts were sent.", ConstLabels: prometheus.Labels{"for": name}}
		l.env.Metrics.NewCounterFunc(opts, func() (seconds float64) {
			for _, p := range l.loops {
				p.Await(func() { seconds += p.serial.Waited[i].Seconds() })
			}
			return seconds
		})
	}

	gauge := func(name, help string, value func(serial.Status) int) {
		l.env.Metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "weft_lane_" + name, Help: help}, func() float64 { return float64(value(l.status())) })
	}
	gauge("named", "1 if the sequencers have named this lane, and otherwise 0.", func(s serial.Status) int {
		if s.Lane.Node == l.env.Self.Name {
			return 1
		}
		return 0
	})
	gauge("families", "Families of calls that this lane predicts in place of the named one.", func(serial.Status) int { return l.families() })
	gauge("queued", "Transactions that wait for the lane's core.", func(s serial.Status) int { return s.Queued })
	gauge("set_aside", "Transactions that wait for an earlier nonce, witnesses or code.", func(s serial.Status) int { return s.SetAside })
	gauge("unfinished", "Attempts that have no final outcome yet.", func(s serial.Status) int { return s.Unfinished })
}
