package clock

import (
	"testing"
	"time"
)

const (
	epoch = 1_800_000_000 * time.Second
	year  = 8760 * time.Hour
	step  = 100 * time.Millisecond
)

// A group is sequencers whose first leads. errors says how wrong each one's wall clock is.
type group struct {
	t      *testing.T
	uptime time.Duration
	errors []time.Duration
	clocks []*Clock // of those that are heard
	voters []uint64
	stamp  time.Duration
}

func newGroup(t *testing.T, logAhead time.Duration, errors ...time.Duration) *group {
	g := &group{t: t, errors: errors, stamp: epoch + logAhead}
	for i := range errors {
		g.clocks, g.voters = append(g.clocks, New(g.now(i))), append(g.voters, uint64(i))
	}
	g.clocks[0].Lead(g.now(0), g.stamp)
	return g
}

func (g *group) now(i int) Moment { return Moment{g.uptime, epoch + g.uptime + g.errors[i]} }

// run demands that the log's time never stands still, and that it ends up this far from the true time.
func (g *group) run(d, wantAhead time.Duration) {
	g.t.Helper()
	for range d / step {
		g.uptime += step
		for i, c := range g.clocks[1:] {
			g.clocks[0].Hear(g.now(0), uint64(i+1), c.Read(g.now(i+1)))
		}
		stamp := g.clocks[0].Stamp(g.now(0), 0, g.voters)
		if stamp-g.stamp < step*98/100 {
			g.t.Fatalf("after %v the log's time moved by %v in %v", g.uptime, stamp-g.stamp, step)
		}
		g.stamp = stamp
	}
	if ahead := g.stamp - epoch - g.uptime; ahead != wantAhead {
		g.t.Fatalf("after %v the log is %v ahead, want %v", g.uptime, ahead, wantAhead)
	}
}

func TestAMinorityOfWrongClocksChangesNothing(t *testing.T) {
	for _, errors := range [][]time.Duration{
		{year, 0, 0}, {-year, 0, 0}, {0, year, 0}, {0, 0, -year}, {year, year, 0, 0, 0}, {year, -year, 0, 0, 0},
		{year, 0}, {0, year}, // the third is down
	} {
		newGroup(t, 0, errors...).run(5*time.Minute, 0)
	}
}

func TestABriefJumpOfAllClocksChangesNothing(t *testing.T) {
	for _, by := range []time.Duration{year, -year, 5 * time.Second} {
		for _, sequencers := range []int{1, 3} {
			g := newGroup(t, 0, make([]time.Duration, sequencers)...)
			for range 3 { // jumps do not add up
				for i := range g.errors {
					g.errors[i] = by
				}
				g.run(stepLasts*2/3, 0)
				clear(g.errors)
				g.run(time.Second, 0)
			}
		}
	}
}

func TestClocksThatAreSetRightAreBelieved(t *testing.T) {
	g := newGroup(t, -year, -year, -year, -year)
	g.run(time.Second, -year)
	clear(g.errors)
	g.run(stepLasts+time.Second, 0)
}

func TestALogCatchesUpAtOnceAfterAnOutage(t *testing.T) { newGroup(t, -year, 0, 0, 0).run(step, 0) }

func TestALogThatIsAheadKeepsMoving(t *testing.T) {
	newGroup(t, year, 0, 0, 0).run(slew*time.Second, year-time.Second)
	newGroup(t, 2*time.Second, 0, 0, 0).run(3*slew*time.Second, 0)
	newGroup(t, 0, 0, -year).run(slew*time.Second, -time.Second) // with the third down, nobody can tell which is right
}

func TestALeaderThatWasPausedStillKnowsThatItsClockIsWrong(t *testing.T) {
	g := newGroup(t, 0, year, 0, 0)
	g.run(time.Second, 0)
	g.uptime += time.Hour
	if ahead := g.clocks[0].Stamp(g.now(0), 0, g.voters) - epoch - g.uptime; ahead != 0 {
		t.Errorf("the log is %v ahead", ahead)
	}
}

// The last clocks are right, and their sequencers go away.
func TestAMinorityOfClocksThatAreAheadChangesNothingWhileOthersAreAway(t *testing.T) {
	for _, errors := range [][]time.Duration{{year, year, 0, 0, 0}, {0, year, year, 0, 0}, {year, year, year, 0, 0, 0, 0}} {
		g := newGroup(t, 0, errors...)
		for left := len(errors); left > 0; left-- {
			g.clocks = g.clocks[:left]
			g.run(3*forgetAfter, 0)
		}
	}
}

func TestALearnersClockDoesNotCount(t *testing.T) {
	g := newGroup(t, 0, 0, 0, year, year, year)
	g.voters = g.voters[:3]
	g.run(time.Minute, 0)
}
