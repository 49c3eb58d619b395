package submit

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/gateway/dryrun"
	"weft.dev/weft/internal/model/entry"
)

func TestDigestsAllowWhatTheClaimsDo(t *testing.T) {
	allowed := digests(claiming("AbCd"))
	for needed, want := range map[string]bool{
		"": true, "dCbA": true, "ac": true,
		"B": false, "AD": false, "e": false, "AbCdE": false,
	} {
		if got := within(allowed, claiming(needed)); got != want {
			t.Errorf("%q within AbCd: %v", needed, got)
		}
	}
	for what, change := range map[string]func(*entry.Claim){
		"slot": func(c *entry.Claim) { c.Slot[31]++ },
		"kind": func(c *entry.Claim) { c.Kind++ },
	} {
		other := claiming("a")
		if change(&other[0]); within(allowed, other) {
			t.Errorf("a claim allows another %s of its address", what)
		}
	}
}

func TestOnlyALeaseThatLapsedIsRevived(t *testing.T) {
	_, _, pipelines := withGroupDown(t, 1)
	l, claims := pipelines[0].lane, claiming("ABC")
	lapsed, ended := claims[0].Key, claims[1].Key
	l.note(l.env.Self.Name, []entry.Key{lapsed, ended})
	l.note("", []entry.Key{ended})
	l.mu.Lock()
	if known := l.leases[lapsed]; known != nil {
		known.until = time.Time{}
	}
	l.mu.Unlock()
	l.sweep()

	l.revive(claims)
	l.mu.RLock()
	defer l.mu.RUnlock()
	if len(l.leases) != 1 || l.leases[lapsed] == nil {
		t.Errorf("it holds %v", l.leases)
	}
}

func TestOnlyTheBacklogKeepsItsTurnInALane(t *testing.T) {
	_, _, pipelines := withGroupDown(t, 1)
	p, ts := pipelines[0], newTurns()
	ts.longest = time.Hour
	for _, late := range []bool{false, true} {
		s, kept := &sender{Pipeline: p, mu: &p.shards[0].Mutex, late: late}, make(chan bool)
		ts.take(func(turn *turn) {
			s.turn = turn
			s.throughLane(p.env.Self.Name, entry.Key{}, []*job{{tx: firstCall(new(common.Address), nil)}}, []*dryrun.Prediction{{}})
			kept <- turn.queue != nil
		})
		if <-kept != late {
			t.Errorf("late is %v, and kept is not", late)
		}
	}
}
