package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
)

// planSteady has many senders call the first knot at a fixed rate, on behalf of a few clients.
func (c *clients) planSteady(from, until, every time.Duration, call kind) {
	senders := make([]*sender, 200)
	for i := range senders {
		senders[i] = c.newSender(fmt.Sprint("steady-", i%5))
	}
	for i := range int((until - from) / every) {
		s := senders[i%len(senders)]
		tx := c.mix.sign(s.account, uint64(i/len(senders)), func(tx *types.LegacyTx) {
			tx.To = &c.mix.knots[0]
			call(tx)
		})
		c.at(from+time.Duration(i)*every, func() { c.send(s, tx) })
	}
}

// scripted returns a world whose seed chooses only its shape and its timing.
func scripted(seed uint64, s scenario) *world {
	w := newWorld(seed, nil)
	w.scenario, w.moves, w.quotas, w.mispredictions = s, false, false, 0
	return w
}

// A gateway with one slow core has several times as much work as it can do. Each passer-by demands its receipt within a second.
func TestNewClientIsServedByAnOverloadedGateway(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		scenario scenario
		waiting  int
	}{
		"with no room, and a group down": {outage, 2},
		"with room for all":              {healthy, 100_000},
	} {
		for seed := uint64(1); seed <= 4; seed++ {
			t.Run(fmt.Sprint(name, ", seed ", seed), func(t *testing.T) {
				t.Parallel()
				w, longestQueue := scripted(seed, c.scenario), 0
				w.shards, w.cores, w.gasTime, w.waiting = 1, 1, 100*time.Nanosecond, c.waiting
				w.script = func() {
					clients, g := &w.clients, w.gateways[0]
					clients.gateways = w.gateways[:1]
					clients.planRegulars(time.Second)
					clients.planCrowd(time.Second)
					clients.planFlood(time.Second)
					clients.planSteady(time.Second, 2500*ms, 3*ms, clients.mix.toil(10*ms, false))
					clients.planPassersBy(1500 * ms)
					for _, knot := range clients.mix.knots { // those may all happen to call the group that is down
						clients.at(2*time.Second, func() { clients.passBy(knot) })
					}
					g.every(inspectEvery, func() { longestQueue = max(longestQueue, g.status().InState["core"]) })
					w.planFaults()
				}
				report := w.run()
				if report.Err != nil {
					t.Fatal(report.Err)
				}
				if longestQueue < 100 || report.Marks["passer-by is served"] == 0 {
					t.Errorf("at most %d transactions waited for the core, and %d passers-by came", longestQueue, report.Marks["passer-by is served"])
				}
			})
		}
	}
}

// The hot contract's group pauses under a load that takes half of the lane's time. If waiting
// made a transaction dearer, as it does when it is run again and again, the backlog would stay.
func TestBacklogShrinksWhileTheLoadGoesOn(t *testing.T) {
	t.Parallel()
	const (
		every, cost       = 2 * ms, ms
		pauseAt, resumeAt = 200 * ms, 3500 * ms
		// The witnesses at hand last for the first half of the pause. The lane's spare time would clear the rest in as long again.
		goneBy = resumeAt + (resumeAt-pauseAt)*3/4
	)
	for seed := uint64(1); seed <= 4; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := scripted(seed, outage)
			w.shards, w.cores, w.gasTime, w.waiting = 1, 4, cost/stirGas, 100_000
			var atResume, atEnd int
			w.script = func() {
				w.clients.planSteady(0, goneBy+200*ms, every, w.clients.mix.stir)
				for _, h := range w.groups[w.log.placement().GroupOf(w.clients.mix.knots[0])] {
					w.schedule(pauseAt, func() { h.paused = true })
					w.schedule(resumeAt, h.resume)
				}
				w.schedule(resumeAt, func() { atResume = w.backlog() })
				w.schedule(goneBy, func() { atEnd = w.backlog() })
			}
			if err := w.run().Err; err != nil {
				t.Fatal(err)
			}
			if atResume < int(time.Second/every) || atEnd > int(100*ms/every) {
				t.Errorf("the backlog was %d transactions after the pause, and %d at %v", atResume, atEnd, goneBy)
			}
		})
	}
}

func (w *world) backlog() (jobs int) {
	for _, g := range w.gateways {
		jobs += g.status().Jobs
	}
	return jobs
}

// stirGas is about what a call of stir uses.
const stirGas = 28_000

// Gateways have time to spare, and the hosts have much less than the load needs.
func TestGatewaysBrakeForSlowHosts(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 4; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := scripted(seed, healthy)
			w.gasTime, w.hostGasTime, w.waiting = time.Nanosecond, 600*time.Nanosecond, 100_000
			w.script = func() {
				w.clients.planSteady(200*ms, 2500*ms, 4*ms, w.clients.mix.toil(60*time.Microsecond, true))
				w.planFaults()
			}
			report := w.run()
			if report.Err != nil {
				t.Fatal(report.Err)
			}
			if report.Marks["pool brakes for a group that lags"] == 0 {
				t.Error("no transaction was held back")
			}
		})
	}
}
