package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/lab/known"
)

// A change to a core gives the seed another run, so a pass does not show that the bug is fixed.
func TestASenderWhoseCreationsFailEndsSoon(t *testing.T) {
	if err := Run(200570, nil).Err; err != nil {
		t.Fatal(err)
	}
}

// Five clients keep one of the lane's workers busy with runs of over 2 ms. After each, its backlog goes back to the queue (bug 358).
func TestANewClientIsServedByALaneWhoseRunsAreAllSlow(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 4; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			const lasts = 3 * time.Second
			w := scripted(seed, healthy)
			w.shards, w.cores, w.laneLoops, w.penalty, w.gasTime, w.waiting = 1, 4, 1, 1<<20, 100*time.Nanosecond, 100_000
			w.script = func() {
				stir := func(tx *types.LegacyTx) {
					tx.To = &w.clients.mix.knots[0]
					w.clients.mix.stir(tx)
				}
				for i := range 30 { // each sends its next call once it has a receipt
					s := w.clients.newSender(fmt.Sprint("busy-", i%5))
					s.patience = lasts
					w.clients.at(0, func() {
						for nonce := uint64(0); w.now < lasts; nonce++ {
							w.clients.submit(s, w.clients.mix.sign(s.account, nonce, stir))
						}
					})
				}
				for at := time.Second; at < lasts-time.Second; at += 100 * ms {
					w.clients.planDemand(at, time.Second, fmt.Sprint("new at ", at), stir)
				}
			}
			if err := w.run().Err; err != nil {
				t.Fatal(err)
			}
		})
	}
}

// A group stops, and the settlements of the entries that it shares with another do not come. Nobody reads from the other.
func TestAHostStoresAnUnsettledEntrySoonWhileAnotherGroupIsPaused(t *testing.T) {
	known.Bug(t, 379).FailsWith(`P5: with group \d+ paused, host-\S+ is still at`)
	w := scripted(1, outage)
	w.script = func() {
		w.weather.notes.lost = 1
		w.clients.planTraffic()
		var await func()
		await = func() {
			if n := len(w.log.entries); n == 0 || len(w.log.entries[n-1].Groups) < 2 {
				w.schedule(ms/10, await)
			} else {
				w.outage(entry.Position(n))
			}
		}
		await()
	}
	if err := w.run().Err; err != nil {
		t.Fatal(err)
	}
}
