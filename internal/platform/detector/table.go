// Package detector is a process's failure detector. Its Table says whether each other node is healthy, lagging or down,
// and its Meter says how fast this node works itself.
//
// A node's replies carry its Report. So a node that is in use is judged without any extra message, and a node
// that nobody waits for is never sent one. A wrong verdict costs work or time, and never changes an answer.
//
// Both are step functions. The driver of a Table must:
//
//   - call Dialing for each new connection, and Heard for each Report;
//   - call Served, Failed or Overtaken when a request ends, if other nodes could have answered it;
//   - call Watch while somebody waits for a group, as often as the Verdict says;
//   - send each ping that Watch or PingEnded asks for, and call PingEnded when it has been answered or has failed.
package detector

import (
	"time"

	"weft.dev/weft/internal/model/entry"
)

const (
	// Timeout is how long a node may leave a ping unanswered, or keep its own work waiting, and still be healthy.
	Timeout = 50 * time.Millisecond
	// memory is how long evidence against a node counts, unless it is renewed.
	memory = time.Second
	// hearsayLasts is how long another node's word counts that a group is down.
	hearsayLasts = 4 * Timeout
	// handshakeGrace keeps a handshake from passing for silence, which would only cause more handshakes.
	handshakeGrace = 60 * time.Millisecond
)

// A State is what a process thinks of another node, or of a group. Lower is better.
type State uint8

const (
	Healthy State = iota
	Lagging       // it works, but slowly. Ask it last, but give its work to no other group: that would spread an overload
	Down          // it is silent, fails, or stands still. Do without it
)

func (s State) String() string { return [...]string{"healthy", "lagging", "down"}[s] }

// A Report is what a node says of itself with its replies.
type Report struct {
	// Position is how far the node has worked through the log.
	Position entry.Position
	// Waited is how long its oldest work has been held up by its own machine: by its disk, or for want of CPU time.
	// Work that only queues behind other work does not count, since any node in its place would have the same queue.
	Waited time.Duration
	// Lost is 0 unless the node has a Meter. It has no part in its State.
	Lost Loss
}

// A Row is the evidence about one node. The zero value is a healthy node. Only one Table may be given it.
type Row struct {
	report  Report
	heardAt time.Duration // when the report came
	movedAt time.Duration // when its position last grew during a wait

	dialedAt   time.Duration
	connecting bool // nothing has been heard since dialedAt

	pingedAt         time.Duration
	pinging          bool          // at most one ping is open
	latePing         time.Duration // how long the ping before the open one took, if the open one is to confirm that
	unreachableUntil time.Duration // a ping has failed, and nothing has been heard since

	askLastUntil time.Duration // a request has failed, or was overtaken
	failed       bool          // the last request to end has failed. It counts until askLastUntil
	passedOver   bool          // another node does the same work sooner
}

// A groupRow is the evidence about a group that blames no single host.
type groupRow struct {
	overdue        int // requests that are open past their deadlines
	suspectedUntil time.Duration
}

// A Table judges nodes by their Rows. It is not safe for concurrent use. The zero value is ready, and time must not go back.
type Table struct {
	groups map[entry.Group]groupRow
	slack  slack
}

// Dialing notes that a connection to the node has been begun.
func (t *Table) Dialing(now time.Duration, r *Row) { r.dialedAt, r.connecting = now, true }

// Heard notes that the node has replied, with whatever result.
func (t *Table) Heard(now time.Duration, r *Row, report Report) {
	lastHeardInThisWait := now-r.heardAt < report.Waited
	if lastHeardInThisWait && report.Position > r.report.Position {
		r.movedAt = now
	}
	r.report, r.heardAt = report, now
	r.connecting, r.unreachableUntil = false, 0
}

// Served notes that the node has answered a request.
func (t *Table) Served(r *Row) { r.failed = false }

// Failed notes that a request has not reached the node, or that the node could not serve it.
func (t *Table) Failed(now time.Duration, r *Row) { r.askLastUntil, r.failed = now+memory, true }

// Overtaken notes that another node has answered first, although it was asked later.
func (t *Table) Overtaken(now time.Duration, r *Row) { r.askLastUntil = now + memory }

// PassOver has the node count as lagging at best, until that is taken back.
func (t *Table) PassOver(r *Row, is bool) { r.passedOver = is }

// Overdue notes that a request to a group has passed its deadline. The group is down until Answered has been called as often.
// So a group is judged by its work and not by its pings, and a chain of requests waits for it once and not at every link.
func (t *Table) Overdue(g entry.Group) {
	row := t.groups[g]
	row.overdue++
	t.setGroup(g, row)
}

// Answered notes that an overdue request has ended.
func (t *Table) Answered(g entry.Group) {
	row := t.groups[g]
	if row.overdue--; row.overdue < 0 {
		panic("detector: more requests were answered than were overdue")
	}
	t.setGroup(g, row)
}

// Suspect takes another node's word that a group is down, and saves the time of finding out.
func (t *Table) Suspect(now time.Duration, g entry.Group) {
	row := t.groups[g]
	row.suspectedUntil = now + hearsayLasts
	t.setGroup(g, row)
}

func (t *Table) setGroup(g entry.Group, row groupRow) {
	if t.groups == nil {
		t.groups = map[entry.Group]groupRow{}
	}
	t.groups[g] = row
}

// Report returns the node's last report, and whether it is recent enough to count.
func (t *Table) Report(now time.Duration, r *Row) (_ Report, recent bool) {
	return r.report, r.heardAt != 0 && now-r.heardAt < memory
}

// Silence returns how long nothing has come from the node, apart from the time that a new connection may take.
func (t *Table) Silence(now time.Duration, r *Row) time.Duration {
	if r.connecting {
		return max(now-r.dialedAt-handshakeGrace, 0)
	}
	return now - r.heardAt
}

// State judges a node. It is the only place where that is done.
func (t *Table) State(now time.Duration, r *Row) State {
	timeout := t.Stretch(now, Timeout)
	var waited time.Duration
	if report, recent := t.Report(now, r); recent {
		waited = report.Waited
	}
	silent := r.pinging && now >= r.pingDeadline(timeout) || now < r.unreachableUntil
	standsStill := min(waited, r.heardAt-r.movedAt) >= 2*timeout
	switch {
	case silent || standsStill || r.isFailing(now):
		return Down
	case waited >= timeout || now < r.askLastUntil || r.passedOver:
		return Lagging
	}
	return Healthy
}

func (r *Row) isFailing(now time.Duration) bool { return r.failed && now < r.askLastUntil }

// quietSince is when the node last had reason to speak, or spoke.
func (r *Row) quietSince() time.Duration { return max(r.pingedAt, r.heardAt) }

func (r *Row) pingDeadline(timeout time.Duration) time.Duration {
	if r.connecting {
		timeout += timeout / 2
	}
	return r.quietSince() + timeout
}

// GroupState is the state of a group's best host, unless the group as a whole has been found down.
func (t *Table) GroupState(now time.Duration, g entry.Group, hosts []*Row) State {
	best := Down
	if !t.isPassedOver(now, g) {
		for i := 0; i < len(hosts) && best != Healthy; i++ {
			best = min(best, t.State(now, hosts[i]))
		}
	}
	return best
}

func (t *Table) isPassedOver(now time.Duration, g entry.Group) bool {
	row := t.groups[g]
	return row.overdue > 0 || now < row.suspectedUntil
}

// A Verdict is the result of Watch.
type Verdict struct {
	State State
	Ping  []int         // the indices of the hosts to ping now
	Again time.Duration // how soon to call Watch again, if the wait goes on. It is positive
}

// Watch is GroupState for a caller that waits for the group. It has the hosts pinged whose news is old, in
// their order, until one is known to work. However many wait, a host gets at most two pings in each Timeout.
func (t *Table) Watch(now time.Duration, g entry.Group, hosts []*Row) Verdict {
	v := Verdict{State: t.GroupState(now, g, hosts), Again: Timeout}
	if t.isPassedOver(now, g) { // no ping could change that
		return v
	}
	timeout, someAreLate := t.Stretch(now, Timeout), false
	for i, r := range hosts {
		if !r.pinging && !r.isFailing(now) && now-r.quietSince() >= timeout/2 {
			r.pinging, r.pingedAt = true, now
			v.Ping = append(v.Ping, i)
		}
		if t.State(now, r) == Down {
			continue
		}
		if !r.pinging {
			break
		}
		// The first host usually answers, and each other would take a handshake. If it is late, they are pinged together.
		if nextHostAt := r.quietSince() + timeout/4; !someAreLate && now < nextHostAt {
			v.Again = min(v.Again, nextHostAt-now)
			break
		}
		v.Again, someAreLate = min(v.Again, r.pingDeadline(timeout)-now), true
	}
	return v
}

// PingEnded notes the end of the node's open ping, and reports whether to send it another at once.
//
// One late answer may be the end of a pause or a partition, which must not blind this process to the
// next outage. So it stretches the time-outs in full only if a second ping is late too.
func (t *Table) PingEnded(now time.Duration, r *Row, answered bool) (again bool) {
	if !r.pinging {
		panic("detector: a ping has ended that was not open")
	}
	took, before := now-r.pingedAt, r.latePing
	r.pinging, r.latePing = false, 0
	switch {
	case !answered:
		r.unreachableUntil = now + memory
	case before != 0:
		t.slack.note(now, min(took, before))
	case took < memory: // a later answer has surely ended a pause
		t.slack.note(now, min(took, Timeout))
		if took > Timeout {
			r.pinging, r.pingedAt, r.latePing = true, now, took
		}
	}
	return r.pinging
}

// Stretch lengthens a time-out while live nodes are slow to answer pings. Otherwise an
// overloaded network would take itself for dead, and add recomputation to its load.
func (t *Table) Stretch(now, timeout time.Duration) time.Duration {
	if now >= t.slack.until {
		return timeout
	}
	return max(timeout, 3*t.slack.worst)
}

// slack is about the longest that a ping has lately taken.
type slack struct{ worst, until time.Duration }

func (s *slack) note(now, took time.Duration) {
	if took > s.worst/2 || now >= s.until {
		s.worst, s.until = took, now+2*memory
	}
}
