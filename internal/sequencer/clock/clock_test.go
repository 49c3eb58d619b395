package clock

import (
	"errors"
	"testing"
	"time"
)

const (
	epoch = 1_800_000_000 * time.Second
	year  = 8760 * time.Hour
	step  = 100 * time.Millisecond
	// noticed is how far the stamps run on after all clocks have been set back.
	noticed = stepLasts + aheadLasts - aheadLasts/slew - step
)

// A group is sequencers whose first leads. errors says how wrong each one's wall clock is.
type group struct {
	t              *testing.T
	elapsed        time.Duration
	errors         []time.Duration
	clocks         []*Clock // of those that are heard
	voters         Voters
	stamp          time.Duration // the last
	highest        time.Duration // which is block.timestamp
	unsynchronised bool          // otherwise the kernels vouch for their clocks, right or wrong
}

// newGroup starts sequencers on a log that is this far ahead of the true time.
func newGroup(t *testing.T, logAhead time.Duration, errors ...time.Duration) *group {
	g := stoppedGroup(t, logAhead, errors...)
	g.mustLead()
	return g
}

func stoppedGroup(t *testing.T, logAhead time.Duration, errors ...time.Duration) *group {
	g := &group{t: t, errors: errors, stamp: epoch + logAhead, highest: epoch + logAhead}
	for i := range errors {
		g.clocks, g.voters.All = append(g.clocks, New(g.now(i))), append(g.voters.All, uint64(i))
	}
	return g
}

// now gives each machine another uptime.
func (g *group) now(i int) Moment {
	return Moment{g.elapsed + time.Duration(i)*time.Hour, g.trueTime() + g.errors[i]}
}

func (g *group) trueTime() time.Duration { return epoch + g.elapsed }

func (g *group) setClocks(ahead time.Duration) {
	for i := range g.errors {
		g.errors[i] = ahead
	}
}

func (g *group) restart(sequencers ...int) {
	for _, i := range sequencers {
		g.clocks[i] = New(g.now(i))
	}
}

func (g *group) talk() {
	for i := 1; i < len(g.clocks); i++ {
		g.clocks[i].Hear(g.now(i), 0, g.clocks[0].Read(g.now(0)))
		g.clocks[0].Hear(g.now(0), uint64(i), g.clocks[i].Read(g.now(i)))
	}
}

func (g *group) lead() error {
	g.clocks[0].Follow()
	g.talk()
	var synchronised []Moment
	for i := 0; i < len(g.clocks) && !g.unsynchronised; i++ {
		synchronised = append(synchronised, Moment{g.now(0).Uptime, g.now(i).Wall})
	}
	g.clocks[0].HearSynchronised(synchronised)
	return g.clocks[0].Lead(g.now(0), g.voters, Stamps{g.stamp, g.highest})
}

func (g *group) mustLead() {
	g.t.Helper()
	if err := g.lead(); err != nil {
		g.t.Fatal(err)
	}
}

func (g *group) mustWait() {
	g.t.Helper()
	if gap, waits := errors.AsType[*Gap](g.lead()); !waits || gap.From != g.highest || gap.To != g.now(0).Wall {
		g.t.Fatalf("after %v the leader waits for %v", g.elapsed, gap)
	}
}

func (g *group) confirm() error { return g.clocks[0].Confirm(g.now(0), g.voters, g.trueTime()) }

// run demands that blocks keep their pace, and that block.timestamp ends up this far from the true time.
func (g *group) run(d, wantAhead time.Duration) {
	g.t.Helper()
	var blocks time.Duration
	for range d / step {
		g.elapsed += step
		g.talk()
		stamp := g.clocks[0].Stamp(g.now(0), g.voters)
		if stamp/step != g.stamp/step {
			blocks++
		}
		g.stamp, g.highest = stamp, max(g.highest, stamp)
	}
	if blocks < d/step*98/100 {
		g.t.Fatalf("after %v there were %d blocks in %v", g.elapsed, blocks, d)
	}
	if ahead := g.highest - g.trueTime(); (ahead - wantAhead).Abs() > step {
		g.t.Fatalf("after %v the log is %v ahead, want %v", g.elapsed, ahead, wantAhead)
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
				g.setClocks(by)
				g.run(stepLasts*2/3, 0)
				clear(g.errors)
				g.run(time.Second, 0)
			}
		}
	}
}

func TestALastingJumpOfAllClocksIsNotTaken(t *testing.T) {
	for _, by := range []time.Duration{year, time.Minute} {
		for _, sequencers := range []int{1, 3, 5} {
			g := newGroup(t, 0, make([]time.Duration, sequencers)...)
			g.setClocks(by)
			g.run(time.Hour, 0)
			g.mustLead()
			g.run(time.Minute, 0)
			g.setClocks(0)
			g.run(time.Minute, 0)
		}
	}
}

func TestSequencersThatRestartInTurnTakeNoJump(t *testing.T) {
	g := newGroup(t, 0, 0, 0, 0)
	g.run(time.Second, 0)
	g.setClocks(30 * time.Minute)
	for i := range 6 {
		g.restart(i % 3)
		g.mustLead()
		g.run(time.Minute, 0)
	}
}

func TestOneSequencerThatKeptRunningMeasuresAnOutage(t *testing.T) {
	for _, clocksAhead := range []time.Duration{0, year} {
		g := newGroup(t, 0, 0, 0, 0)
		g.run(time.Second, 0)
		g.elapsed += 24 * time.Hour
		g.setClocks(clocksAhead)
		g.restart(0, 1)
		g.mustLead()
		g.run(time.Minute, 0)
	}
}

func TestAMachineThatWasSuspendedCatchesUpAtOnce(t *testing.T) {
	g := newGroup(t, 0, 0)
	g.elapsed += 24 * time.Hour
	g.run(step, 0)
}

func TestOneMonotonicClockConfirmsNothingAgainstTheOthers(t *testing.T) {
	g := newGroup(t, 0, 0, 0, 0)
	g.run(time.Second, 0)
	g.setClocks(year)
	g.clocks[1].reckonFrom(g.now(1).Wall - g.now(1).Uptime)
	g.run(time.Hour, 0)
}

func TestALogCatchesUpByItselfAfterAShortOutageOfAll(t *testing.T) {
	newGroup(t, -longestGap, 0, 0, 0).run(step, 0)
}

func TestClocksThatAreNotSynchronisedMeasureOnlyAFewSeconds(t *testing.T) {
	g := stoppedGroup(t, -smallStep-time.Second, 0, 0, 0)
	g.unsynchronised = true
	g.mustWait()
	g = stoppedGroup(t, -smallStep, 0, 0, 0)
	g.unsynchronised = true
	g.mustLead()
	g.run(step, 0)
}

func TestANewLogTakesAnyTime(t *testing.T) { newGroup(t, -epoch, 0, 0, 0).run(step, 0) }

func TestALogWaitsForTheOperatorAfterALongOutageOfAll(t *testing.T) {
	g := stoppedGroup(t, -longestGap-time.Second, 0, 0, 0)
	g.mustWait()
	g.elapsed += time.Hour
	g.mustWait()
	if err := g.confirm(); err != nil {
		t.Fatal(err)
	}
	g.mustLead()
	g.run(time.Second, 0)
	g.setClocks(year) // the word was for that jump alone
	g.run(time.Hour, 0)
}

func TestALogThatWaitsGoesOnOnceItsClocksAreMended(t *testing.T) {
	g := stoppedGroup(t, 0, year, year, year)
	g.mustWait()
	if g.confirm() == nil {
		t.Fatal("the word of an operator whose clock is right confirms clocks that are wrong")
	}
	g.mustWait()
	g.setClocks(0)
	g.mustLead()
	g.run(time.Second, 0)
}

func TestClocksThatAreSetForwardNeedTheOperatorsWord(t *testing.T) {
	g := newGroup(t, -year, -year, -year, -year)
	g.setClocks(0)
	g.run(time.Hour, -year)
	if err := g.confirm(); err != nil {
		t.Fatal(err)
	}
	g.run(step, 0)
	g.restart(0)
	g.mustLead()
	g.run(time.Minute, 0)
}

func TestAWordThatComesTooSoonAfterTheClocksWereSetIsToBeRepeated(t *testing.T) {
	g := newGroup(t, -year, -year, -year, -year)
	g.setClocks(0)
	g.run(time.Second, -year)
	if err := g.confirm(); !errors.Is(err, ErrJustSet) {
		t.Fatalf("the operator is told: %v", err)
	}
	g.run(stepLasts, -year)
	if err := g.confirm(); err != nil {
		t.Fatal(err)
	}
	g.run(step, 0)
}

func TestAnHoursErrorLastsAnHour(t *testing.T) {
	g := newGroup(t, 0, time.Hour, time.Hour, time.Hour)
	g.run(time.Second, time.Hour)
	g.setClocks(0)
	g.run(30*time.Minute, 30*time.Minute+noticed)
	g.restart(0, 1, 2)
	g.mustLead()
	g.run(30*time.Minute+noticed, 0)
	g.run(time.Minute, 0)
}

func TestClocksThatWereBehindForAWhileNeedNoWord(t *testing.T) {
	g := newGroup(t, 0, 0, 0, 0)
	g.setClocks(-year)
	g.run(10*time.Minute, -10*time.Minute+noticed)
	g.setClocks(0)
	g.run(time.Second, 0)
}

func TestAGapCountsFromTheHighestStamp(t *testing.T) {
	g := newGroup(t, 0, 0, 0, 0)
	g.setClocks(-year)
	g.run(10*time.Minute, -10*time.Minute+noticed)
	g.setClocks(0)
	g.restart(0, 1, 2)
	g.mustLead()
	g.run(time.Second, 0)
}

// With the third sequencer down, nobody can tell which clock is right.
func TestOneClockThatIsBehindDoesNotStopTheTime(t *testing.T) {
	for _, errors := range [][]time.Duration{{0, -year, 0}, {-year, 0, 0}} {
		g := newGroup(t, 0, errors...)
		g.clocks = g.clocks[:2]
		delete(g.clocks[0].peers, 2)
		g.run(time.Hour, 0)
	}
}

func TestLateMessagesDoNotTurnTheStampsBack(t *testing.T) {
	g := newGroup(t, 0, 0, 0, 0)
	for id := range uint64(2) {
		g.clocks[0].Hear(g.now(0), id+1, Reading{Wall: g.trueTime() - time.Minute})
	}
	if stamp := g.clocks[0].Stamp(g.now(0), g.voters); stamp != g.trueTime() {
		t.Errorf("the stamp is %v behind", g.trueTime()-stamp)
	}
}

func TestALeaderThatWasPausedStillKnowsThatItsClockIsWrong(t *testing.T) {
	g := newGroup(t, 0, year, 0, 0)
	g.run(time.Second, 0)
	g.elapsed += time.Hour
	if ahead := g.clocks[0].Stamp(g.now(0), g.voters) - g.trueTime(); ahead != 0 {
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
	g := stoppedGroup(t, 0, 0, 0, year, year, year)
	g.voters.All = g.voters.All[:3]
	g.mustLead()
	g.run(time.Minute, 0)
}

func TestClocksThatWereOnceAheadConfirmNoLaterJump(t *testing.T) {
	for _, again := range []time.Duration{year, time.Minute} {
		g := newGroup(t, 0, 5*time.Minute, 5*time.Minute, 5*time.Minute)
		g.run(time.Second, 5*time.Minute)
		g.setClocks(0)
		g.run(10*time.Minute, 0)
		g.setClocks(again)
		g.run(5*time.Minute, 0)
		g.restart(0) // the others must have forgotten too
		g.mustLead()
		g.run(time.Minute, 0)
	}
}
