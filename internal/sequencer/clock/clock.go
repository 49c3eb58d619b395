// Package clock decides which time the leader stamps on the log. The highest stamp so far is block.timestamp, which can
// never be taken back, so wall clocks alone are not trusted with it:
//
//  1. Each sequencer ignores a step of its own wall clock until the step has lasted. Its monotonic clock carries on meanwhile.
//  2. Sequencers tell each other that time in every message. The stamps run by the leader's monotonic clock, and are
//     corrected only if a majority of the voters says that they are behind, or that they are ahead.
//  3. The stamps jump forward only if the monotonic clocks of most sequencers that kept running confirm that so much time has passed.
//     If none kept running, other nodes that did take their place, or else the sequencers' machines.
//     Without those, a gap of up to longestGap is believed, but only of clocks that their kernels call synchronised.
//     Any other jump needs the operator's word.
//  4. Stamps that are ahead step back. Blocks then go on at their usual pace, and block.timestamp stands still until it is right.
//
// The package reads no clock itself, and none of this is among the log's rules: followers take the stamps as they are.
package clock

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

const (
	// tolerance is how far two clocks may differ and still agree.
	tolerance = time.Second
	// stepLasts is how long a wall clock must keep to a new time before that is believed.
	stepLasts = 30 * time.Second
	// A sequencer's clock stops counting once others have been heard for this long without it.
	forgetAfter = 10 * time.Second
	// smallStep is how far the stamps may jump beyond what is confirmed. It covers a change of leader among clocks that agree.
	smallStep = 5 * time.Second
	// longestGap is the longest outage of all nodes after which the log goes on by itself, if a clock is synchronised.
	longestGap = time.Hour
	// Stamps that are ahead lose one part in slew. They step back once they have been over the tolerance for aheadLasts,
	// and not at once, because late messages also make the others' clocks seem behind.
	slew       = 64
	aheadLasts = 10 * time.Second
	// operatorsError is how far the operator's clock may be from the sequencers'.
	operatorsError = time.Minute
)

// ErrUnheard means that the clocks of a majority of the voters have yet to be heard.
var ErrUnheard = errors.New("most sequencers' clocks have not been heard yet")

// ErrJustSet means that this sequencer's wall clock has made a step which is not believed yet.
var ErrJustSet = fmt.Errorf("the leader's clock has just been set, and counts only once it has kept the new time for %v", stepLasts)

// A Moment is one reading of a machine's two clocks.
type Moment struct {
	Uptime time.Duration // monotonic, and counts suspension
	Wall   time.Duration // since 1970
}

// A Reading is what one sequencer tells another. Its times count from 1970.
type Reading struct {
	Wall time.Duration // the time that it believes
	// Reckoned is what the stamps that it has seen, plus its uptime since, come to. It is 0 if it has seen none since it started.
	Reckoned time.Duration
	Stamp    time.Duration // the present one, if it leads, or else 0
}

// An offset is what must be added to the uptime to get some clock's time, as of an uptime.
type offset struct{ by, since time.Duration }

// A peer is another sequencer's last Reading, as offsets.
type peer struct {
	wall     offset
	reckoned *time.Duration
}

// A Clock belongs to one sequencer. It is not safe for concurrent use.
type Clock struct {
	own  time.Duration // the offset that is believed
	step *offset       // another that the wall clock has shown since
	// reckoned is the highest offset of any stamp that this sequencer has made, or heard from a leader as it was made,
	// since the stamps last stepped back. It is nil until the first. Records can't set it, since nothing says how old they are.
	reckoned *time.Duration
	lowSince *time.Duration // the uptime since which every stamp has been behind that
	// former is the highest that reckoned was before a step back. It confirms only clocks that return to just that time.
	former       *time.Duration
	others       *time.Duration // what the nodes that are no sequencers have reckoned, if any
	synchronised *time.Duration // what the sequencers' synchronised clocks show, if any
	peers        map[uint64]peer

	leads    bool          // from Lead until Follow. The rest counts only then
	log      offset        // of the last stamp
	notAhead time.Duration // the last uptime at which the stamps were not known to be ahead
}

// New returns a clock that believes the machine's.
func New(now Moment) *Clock { return &Clock{own: now.Wall - now.Uptime, peers: map[uint64]peer{}} }

// Read returns this sequencer's opinion of the time. Call it every second or so at least.
func (c *Clock) Read(now Moment) Reading {
	switch shown := now.Wall - now.Uptime; {
	case (shown - c.own).Abs() <= tolerance, c.isMended(shown):
		c.own, c.step = shown, nil
	case c.step == nil || (shown-c.step.by).Abs() > tolerance:
		c.step = &offset{shown, now.Uptime}
	case now.Uptime-c.step.since >= stepLasts:
		c.own, c.step = shown, nil
	}
	reading := Reading{Wall: now.Uptime + c.own}
	if c.reckoned != nil {
		reading.Reckoned = now.Uptime + *c.reckoned
	}
	if c.leads {
		reading.Stamp = now.Uptime + c.log.by
	}
	return reading
}

// Reckoning returns by how much the reckoned time is ahead of the uptime, or 0. That holds until the machine restarts.
func (c *Clock) Reckoning() time.Duration {
	if c.reckoned == nil {
		return 0
	}
	return *c.reckoned
}

// isMended reports whether a step of the wall clock needs no time to be believed. One that returns to the reckoned time is confirmed.
// Before anything is reckoned, a step back is at least the safe side, and may be what the log waits for.
func (c *Clock) isMended(shown time.Duration) bool {
	if c.reckoned == nil {
		return shown < c.own
	}
	return (shown-*c.reckoned).Abs() <= tolerance || c.isFormer(shown)
}

func (c *Clock) isFormer(by time.Duration) bool {
	return c.former != nil && (by-*c.former).Abs() <= tolerance
}

// Hear notes what another sequencer's Read returned. A late message makes its clocks seem behind, which is the safe side.
func (c *Clock) Hear(now Moment, from uint64, theirs Reading) {
	heard := peer{wall: offset{theirs.Wall - now.Uptime, now.Uptime}}
	if theirs.Reckoned != 0 {
		heard.reckoned = new(theirs.Reckoned - now.Uptime)
	}
	if theirs.Stamp != 0 {
		c.noteStamp(now, theirs.Stamp-now.Uptime)
	}
	c.peers[from] = heard
	maps.DeleteFunc(c.peers, func(_ uint64, p peer) bool { return now.Uptime-p.wall.since > forgetAfter })
}

// HearOthers takes the times that other nodes have reckoned from the log's, each as the Wall of the moment at which it was heard.
func (c *Clock) HearOthers(reckonings []Moment) { c.others = offsetOfMost(reckonings) }

// HearSynchronised is HearOthers for the sequencers' wall clocks that their kernels call synchronised, this one's among them.
func (c *Clock) HearSynchronised(clocks []Moment) { c.synchronised = offsetOfMost(clocks) }

func offsetOfMost(moments []Moment) *time.Duration {
	if len(moments) == 0 {
		return nil
	}
	var offsets []time.Duration
	for _, m := range moments {
		offsets = append(offsets, m.Wall-m.Uptime)
	}
	return new(reachedByMost(offsets))
}

func (c *Clock) reckonFrom(stamp time.Duration) {
	if c.reckoned == nil || stamp > *c.reckoned {
		c.reckoned = new(stamp)
	}
}

// noteStamp is reckonFrom for stamps, which may step back. Lower ones count only once they have lasted, since a late message looks like a step back.
func (c *Clock) noteStamp(now Moment, stamp time.Duration) {
	switch c.reckonFrom(stamp); {
	case stamp >= *c.reckoned-tolerance:
		c.lowSince = nil
	case c.lowSince == nil:
		c.lowSince = new(now.Uptime)
	case now.Uptime-*c.lowSince >= aheadLasts:
		if c.former == nil || *c.former < *c.reckoned {
			c.former = c.reckoned
		}
		c.reckoned, c.lowSince = new(stamp), nil
	}
}

// Voters are all the sequencers that vote, heard or not.
type Voters struct {
	Self uint64 // this one, which need not be among them
	All  []uint64
}

// A Gap is a forward jump that nothing confirms. Its times count from 1970.
type Gap struct{ From, To time.Duration }

func (g *Gap) Error() string {
	return fmt.Sprintf("the log's time is %s, but the sequencers' clocks say %s", date(g.From), date(g.To))
}

func date(t time.Duration) string {
	return time.Unix(0, int64(t)).UTC().Format("2006-01-02 15:04:05 UTC")
}

// Stamps are a log's last and its highest. Both are 0 in a new log. Without Highest, any gap is believed.
type Stamps struct{ Last, Highest time.Duration }

// Lead goes on from the log's stamps. After an error, which is ErrUnheard or a *Gap, the leader must
// stamp nothing. It tries again: the clocks may be mended or synchronised, or Confirm may be called.
func (c *Clock) Lead(now Moment, voters Voters, log Stamps) error {
	reached, _, heard := c.bounds(now, voters)
	if !heard {
		return ErrUnheard
	}
	start := log.Last - now.Uptime
	switch _, someKeptRunning := c.confirmed(voters); {
	case someKeptRunning:
	case c.others != nil:
		start = max(start, min(*c.others, reached))
	default:
		believed, longest := reached, smallStep
		if c.synchronised != nil {
			believed, longest = min(*c.synchronised, reached), longestGap
		}
		if log.Highest != 0 && now.Uptime+believed-log.Highest > longest {
			return &Gap{From: log.Highest, To: now.Uptime + reached}
		}
		start = max(start, believed)
	}
	c.leads, c.log, c.notAhead = true, offset{start, now.Uptime}, now.Uptime
	c.Stamp(now, voters)
	return nil
}

// Follow ends what Lead began.
func (c *Clock) Follow() { c.leads = false }

// Stamp returns the time for the leader's next record.
func (c *Clock) Stamp(now Moment, voters Voters) time.Duration {
	by := c.log.by
	reached, notPassed, heard := c.bounds(now, voters)
	if !heard || by <= notPassed+tolerance {
		c.notAhead = now.Uptime
	}
	switch {
	case !heard: // the stamps run on as they did
	case by < reached:
		if confirmed, ok := c.confirmed(voters); ok {
			by = max(by, min(confirmed, reached))
		}
		if reached <= by+smallStep || c.isFormer(reached) {
			by = reached
		}
	case now.Uptime-c.notAhead >= aheadLasts:
		by = notPassed
	case by > notPassed:
		by = max(notPassed, by-(now.Uptime-c.log.since)/slew)
	}
	c.log = offset{by, now.Uptime}
	c.noteStamp(now, by)
	return now.Uptime + by
}

// IsBehind reports whether the leader's stamps stay behind most clocks until Confirm is called.
func (c *Clock) IsBehind(now Moment, voters Voters) bool {
	stamp := c.Stamp(now, voters)
	reached, _, heard := c.bounds(now, voters)
	return heard && now.Uptime+reached > stamp+smallStep
}

// Confirm takes the operator's word that the sequencers' clocks are right, with the time on the operator's own.
// Only a leader may be given it, before or after Lead. The word is for this moment, and allows no later jump.
func (c *Clock) Confirm(now Moment, voters Voters, operators time.Duration) error {
	reached, _, heard := c.bounds(now, voters)
	if !heard {
		return ErrUnheard
	}
	if (now.Uptime + reached - operators).Abs() > operatorsError {
		if c.step != nil {
			return ErrJustSet
		}
		return fmt.Errorf("the sequencers' clocks say %s, but the clock of this command's machine says %s: set the wrong ones right first, and allow them %v",
			date(now.Uptime+reached), date(operators), stepLasts)
	}
	c.reckonFrom(reached) // so a Lead that waits finds a sequencer that kept running
	c.log.by = max(c.log.by, reached)
	return nil
}

// bounds returns the offsets of the latest time that a majority of the voters has reached, and of the earliest that
// a majority has not passed. If all are heard, both are the median. So a minority of clocks never moves the stamps, whoever else is away.
func (c *Clock) bounds(now Moment, voters Voters) (reached, notPassed time.Duration, ok bool) {
	c.Read(now)
	heard := make([]time.Duration, 0, 8)
	for _, id := range voters.All {
		if id == voters.Self {
			heard = append(heard, c.own)
		} else if p, ok := c.peers[id]; ok {
			heard = append(heard, p.wall.by)
		}
	}
	majority := len(voters.All)/2 + 1
	if len(heard) < majority {
		return 0, 0, false
	}
	slices.Sort(heard)
	return c.preferOwn(heard[len(heard)-majority]), c.preferOwn(heard[majority-1]), true
}

// preferOwn returns this sequencer's offset if that agrees with another, since it has none of the messages' jitter.
func (c *Clock) preferOwn(other time.Duration) time.Duration {
	if (other - c.own).Abs() > tolerance {
		return other
	}
	return c.own
}

// confirmed returns the offset of the latest time that most of the voters which kept running have reckoned, if any kept running.
func (c *Clock) confirmed(voters Voters) (time.Duration, bool) {
	running := make([]time.Duration, 0, 8)
	for _, id := range voters.All {
		reckoned := c.peers[id].reckoned
		if id == voters.Self {
			reckoned = c.reckoned
		}
		if reckoned != nil {
			running = append(running, *reckoned)
		}
	}
	if len(running) == 0 {
		return 0, false
	}
	return reachedByMost(running), true
}

func reachedByMost(offsets []time.Duration) time.Duration {
	slices.Sort(offsets)
	return offsets[(len(offsets)-1)/2]
}
