package detector

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"weft.dev/weft/internal/model/entry"
)

const ms = time.Millisecond

// A host is what a world's table is to find out.
type host struct {
	Row
	roundTrip    time.Duration
	paused, dead bool
	stalledSince time.Duration // 0 while it is at work
	moves        bool          // its position grows all the same

	pings    int
	answerAt time.Duration // of its open ping, or 0
}

// A world is one group, and a driver of a table. It steps a millisecond at a time.
type world struct {
	*testing.T
	Table
	now   time.Duration
	hosts []*host
	rows  []*Row
}

func newWorld(t *testing.T, hosts int) *world {
	w := &world{T: t, now: time.Hour}
	for range hosts {
		h := &host{roundTrip: ms}
		w.hosts, w.rows = append(w.hosts, h), append(w.rows, &h.Row)
	}
	return w
}

func (w *world) reply(h *host) {
	var report Report
	if h.stalledSince != 0 {
		report.Waited = w.now - h.stalledSince
	}
	if h.moves {
		report.Position = entry.Position(w.now)
	}
	w.Heard(w.now, &h.Row, report)
}

func (w *world) ping(h *host) {
	if h.answerAt != 0 {
		w.Fatal("a second ping is open")
	}
	h.pings, h.answerAt = h.pings+1, w.now+h.roundTrip
}

func (w *world) pass(d time.Duration) {
	for end := w.now + d; w.now < end; {
		w.now += ms
		for _, h := range w.hosts {
			if h.answerAt == 0 || h.answerAt > w.now || h.paused {
				continue
			}
			if h.answerAt = 0; !h.dead {
				w.reply(h)
			}
			if w.PingEnded(w.now, &h.Row, !h.dead) {
				w.ping(h)
			}
		}
	}
}

func (w *world) watch() Verdict {
	v := w.Watch(w.now, 0, w.rows)
	if v.Again <= 0 || v.Again > Timeout {
		w.Fatalf("it is to be watched again after %v", v.Again)
	}
	for _, i := range v.Ping {
		w.ping(w.hosts[i])
	}
	return v
}

const never = -1

// until waits for the group, and returns how long it took to come to a state, or never.
func (w *world) until(want State, limit time.Duration) time.Duration {
	for began := w.now; w.now-began <= limit; {
		v := w.watch()
		if v.State == want {
			return w.now - began
		}
		w.pass(v.Again)
	}
	return never
}

func (w *world) all(change func(*host)) {
	for _, h := range w.hosts {
		change(h)
	}
}

func TestAGroupIsFoundDownInTimeAndFoundBack(t *testing.T) {
	for name, c := range map[string]struct {
		fault  func(*world, *host)
		within time.Duration
	}{
		"dead":                {func(_ *world, h *host) { h.dead = true }, 40 * ms},
		"paused":              {func(_ *world, h *host) { h.paused = true }, 65 * ms},
		"paused, unconnected": {func(w *world, h *host) { h.paused = true; w.Dialing(w.now, &h.Row) }, 90 * ms},
		"long stalled":        {func(w *world, h *host) { h.stalledSince = w.now - time.Minute }, 40 * ms},
		"just stalled":        {func(w *world, h *host) { h.stalledSince = w.now }, 200 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3)
			w.all(func(h *host) { c.fault(w, h) })
			took := w.until(Down, c.within)
			if t.Log("down after", took); took == never {
				t.Fatalf("it is not down after %v", c.within)
			}
			if took := w.until(Healthy, 5*memory); took != never {
				t.Fatalf("it counts as healthy again after %v", took)
			}
			last := w.hosts[2]
			last.dead, last.paused, last.stalledSince = false, false, 0
			if w.until(Healthy, 2*Timeout) == never {
				t.Error("its return goes unnoticed")
			}
		})
	}
}

func TestAGroupIsDownOnlyIfNoHostWorks(t *testing.T) {
	for name, waits := range map[string][]time.Duration{"all work": {0, 0}, "one works": {time.Minute, 0, time.Minute}} {
		w := newWorld(t, len(waits))
		for i, waited := range waits {
			if waited != 0 {
				w.hosts[i].stalledSince = w.now - waited
			}
		}
		if took := w.until(Down, 5*memory); took != never {
			t.Errorf("%s: it is down after %v", name, took)
		}
	}
}

func TestAShortWaitIsNoStandstill(t *testing.T) {
	for waited, want := range map[time.Duration]State{Timeout - 1: Healthy, Timeout: Lagging, 2*Timeout - 1: Lagging, 2 * Timeout: Down} {
		w := newWorld(t, 1)
		w.Heard(w.now, w.rows[0], Report{Position: 7, Waited: waited})
		if got := w.State(w.now, w.rows[0]); got != want {
			t.Errorf("after a wait of %v it is %v, want %v", waited, got, want)
		}
	}
}

func TestANodeThatWaitsButMovesOnlyLags(t *testing.T) {
	w := newWorld(t, 1)
	w.all(func(h *host) { h.stalledSince, h.moves = w.now, true })
	if took := w.until(Down, 5*memory); took != never || w.watch().State != Lagging {
		t.Errorf("it is %v, and was down after %v", w.watch().State, took)
	}
}

func TestOnlyAQuietHostThatIsWaitedForIsPinged(t *testing.T) {
	w := newWorld(t, 3)
	pings := func() []int { return []int{w.hosts[0].pings, w.hosts[1].pings, w.hosts[2].pings} }
	for range 1000 {
		w.reply(w.hosts[0])
		w.watch()
		w.pass(ms)
	}
	if !slices.Equal(pings(), []int{0, 0, 0}) {
		t.Errorf("while the first replies to other requests, the pings are %v", pings())
	}
	for range 1000 {
		for range 100 { // callers
			w.watch()
		}
		w.pass(ms)
	}
	if got := pings(); got[0] == 0 || got[0] > 40 || got[1]+got[2] > 0 {
		t.Errorf("in a second the pings are %v", got)
	}
}

func TestEvidenceExpires(t *testing.T) {
	for name, c := range map[string]struct {
		note func(*world, *Row)
		want State
	}{
		"a failure":                 {func(w *world, r *Row) { w.Failed(w.now, r) }, Down},
		"a failure and then a ping": {func(w *world, r *Row) { w.Failed(w.now, r); w.Heard(w.now, r, Report{}) }, Down},
		"a failure and then work":   {func(w *world, r *Row) { w.Failed(w.now, r); w.Served(r) }, Lagging},
		"a lost hedge":              {func(w *world, r *Row) { w.Overtaken(w.now, r) }, Lagging},
		"a stall":                   {func(w *world, r *Row) { w.Heard(w.now, r, Report{Waited: time.Minute}) }, Down},
		"another node's word":       {func(w *world, _ *Row) { w.Suspect(w.now, 0) }, Down},
	} {
		w := newWorld(t, 1)
		c.note(w, w.rows[0])
		if at, later := w.GroupState(w.now, 0, w.rows), w.GroupState(w.now+memory, 0, w.rows); at != c.want || later != Healthy {
			t.Errorf("after %s it is %v, and later %v", name, at, later)
		}
	}
}

func TestAGroupIsDownUntilItHasAnsweredAllThatIsOverdue(t *testing.T) {
	w := newWorld(t, 1)
	w.Overdue(0)
	w.Overdue(0)
	w.Answered(0)
	if w.reply(w.hosts[0]); w.until(Healthy, 5*memory) != never || w.GroupState(w.now, 1, w.rows) != Healthy {
		t.Error("the wrong groups are down")
	}
	if w.Answered(0); w.watch().State != Healthy {
		t.Error("it stays down")
	}
}

func TestOneLateAnswerIsNotTakenForOverload(t *testing.T) {
	const late = 16 * Timeout
	for second, want := range map[time.Duration]time.Duration{ms: Timeout, late: late} {
		w := newWorld(t, 1)
		w.hosts[0].roundTrip = late
		w.watch()
		w.hosts[0].roundTrip = second
		w.pass(late + second)
		if got := w.Stretch(w.now, Timeout); got != 3*want {
			t.Errorf("after answers in %v and %v the time-out is %v, want %v", late, second, got, 3*want)
		}
	}
}

func TestASlowNetworkDoesNotStayDown(t *testing.T) {
	w := newWorld(t, 3)
	w.all(func(h *host) { h.roundTrip = 4 * Timeout })
	for range 10 {
		w.pass(w.watch().Again + Timeout)
	}
	if took := w.until(Down, 10*memory); took != never {
		t.Errorf("it is down after %v", took)
	}
}

// Whatever has happened, the table comes to the truth once that stops changing.
func TestRandomFaultsLeaveNoLastingMistake(t *testing.T) {
	for seed := range uint64(300) {
		w, r := newWorld(t, 3), rand.New(rand.NewPCG(seed, 0))
		for range 100 {
			switch h := w.hosts[r.IntN(3)]; r.IntN(9) {
			case 0:
				h.paused = !h.paused
			case 1:
				h.dead = !h.dead
			case 2:
				h.stalledSince = w.now * time.Duration(r.IntN(2))
			case 3:
				w.Failed(w.now, &h.Row)
			case 4:
				w.Dialing(w.now, &h.Row)
			case 5:
				w.Suspect(w.now, 0)
			default:
				w.watch()
			}
			w.pass(time.Duration(r.IntN(60)) * ms)
		}
		want, wrong := Down, Healthy
		if slices.ContainsFunc(w.hosts, func(h *host) bool { return !h.paused && !h.dead && h.stalledSince == 0 }) {
			want, wrong = Healthy, Down
		}
		for end := w.now + 5*memory; w.now < end; {
			w.pass(w.watch().Again)
		}
		if got := w.watch().State; got != want || w.until(wrong, 2*memory) != never {
			t.Errorf("seed %d: the group is %v, or does not stay %v", seed, got, want)
		}
	}
}
