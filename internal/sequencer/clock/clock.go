// Package clock decides which time the leader stamps on the log. That time becomes block.timestamp and can
// never be taken back, so no single wall clock is trusted with it:
//
//  1. Each sequencer ignores a step of its own wall clock until the step has lasted. Its monotonic clock carries on meanwhile.
//  2. Sequencers tell each other that time in every message, and the leader goes by the latest that a majority of the voters has reached.
//  3. If the log is ahead all the same, its time runs a little slow until it is right. It never stands still.
//
// The package reads no clock itself, and none of this is among the log's rules: followers take the stamps as they are.
package clock

import (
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
	// A log that is ahead loses one part in slew.
	slew = 64
)

// A Moment is one reading of a machine's two clocks.
type Moment struct {
	Uptime time.Duration // monotonic
	Wall   time.Duration // since 1970
}

// An offset is what must be added to the uptime to get some clock's time, as of an uptime.
type offset struct{ by, since time.Duration }

// A Clock belongs to one sequencer. It is not safe for concurrent use.
type Clock struct {
	own   time.Duration // the offset that is believed
	step  *offset       // another that the wall clock has shown since
	peers map[uint64]offset
	log   offset // of the last stamp
}

// New returns a clock that believes the machine's.
func New(now Moment) *Clock { return &Clock{own: now.Wall - now.Uptime, peers: map[uint64]offset{}} }

// Read returns this sequencer's opinion of the time. Call it every second or so at least.
func (c *Clock) Read(now Moment) time.Duration {
	switch shown := now.Wall - now.Uptime; {
	case (shown - c.own).Abs() <= tolerance:
		c.own, c.step = shown, nil
	case c.step == nil || (shown-c.step.by).Abs() > tolerance:
		c.step = &offset{shown, now.Uptime}
	case now.Uptime-c.step.since >= stepLasts:
		c.own, c.step = shown, nil
	}
	return now.Uptime + c.own
}

// Hear notes what another sequencer's Read returned. A late message makes its clock seem behind, which is the safe side.
func (c *Clock) Hear(now Moment, from uint64, theirs time.Duration) {
	c.peers[from] = offset{theirs - now.Uptime, now.Uptime}
	maps.DeleteFunc(c.peers, func(_ uint64, o offset) bool { return now.Uptime-o.since > forgetAfter })
}

// Lead starts from the log's last stamp. A leader has just heard a majority, so it needs no other preparation.
func (c *Clock) Lead(now Moment, last time.Duration) { c.log = offset{last - now.Uptime, now.Uptime} }

// Stamp returns the time for the leader's next record. The voters are all that there are, heard or not, and self is this one.
func (c *Clock) Stamp(now Moment, self uint64, voters []uint64) time.Duration {
	slowest := c.log.by - (now.Uptime-c.log.since)/slew
	c.log = offset{max(c.agreed(now, self, voters), slowest), now.Uptime}
	return now.Uptime + c.log.by
}

// agreed returns the offset of the latest time that a majority of the voters has reached. If all are heard, that is the median.
// One that is not heard counts as behind, because a log that is behind catches up at once, and one that is ahead hardly ever.
// So a minority of clocks never moves the log ahead, whoever else is away.
func (c *Clock) agreed(now Moment, self uint64, voters []uint64) time.Duration {
	c.Read(now)
	heard := make([]time.Duration, 0, 8)
	for _, id := range voters {
		if id == self {
			heard = append(heard, c.own)
		} else if o, ok := c.peers[id]; ok {
			heard = append(heard, o.by)
		}
	}
	majority := len(voters)/2 + 1
	if len(heard) < majority {
		return c.log.by // the log's time runs on as it did
	}
	slices.Sort(heard)
	if reached := heard[len(heard)-majority]; (reached - c.own).Abs() > tolerance {
		return reached
	}
	return c.own // which has none of the messages' jitter
}
