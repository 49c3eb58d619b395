package serial

import (
	"sync/atomic"

	"weft.dev/weft/internal/attempt/finish"
	"weft.dev/weft/internal/lane/division"
	"weft.dev/weft/internal/model/protocol"
)

// A loop is strained while at least strainedQueue jobs wait for predictions.
const strainedQueue = 48

// A Node is the Lanes of one process, each with a loop and a map of its own. They share one finisher, and what they learn of contracts.
// Each offer names its loop: see package division.
//
// It is safe for concurrent use.
type Node struct {
	Tally division.Tally

	lanes     []*Lane
	isDivided atomic.Bool // a loop other than the first has had an offer
}

// Join takes lanes that have yet to take a step.
func Join(lanes []*Lane) *Node {
	for i, l := range lanes {
		l.seat.Loop, l.steering, l.table.steering = uint8(i), lanes[0].steering, lanes[0].steering
	}
	return &Node{lanes: lanes}
}

// Decode is Lane.Decode for the lane that is to Take the offer, and returns its index too.
func (n *Node) Decode(offered *protocol.Offered) (_ *Offer, loop int, _ error) {
	if int(offered.Loop) < len(n.lanes) { // the node may have had more before a restart
		loop = int(offered.Loop)
	}
	l := n.lanes[loop]
	o, err := l.Decode(offered)
	if err != nil {
		return nil, 0, err
	}
	if loop > 0 && !n.isDivided.Load() {
		n.isDivided.Store(true)
	}
	n.Tally.Note(offered, o.Tx.Nonce, o.family, l.steering.isLoose)
	return o, loop, nil
}

// Split returns the finisher's events that each lane has to Handle. It may leave out the last lanes.
func (n *Node) Split(events []finish.Event) [][]finish.Event {
	if !n.isDivided.Load() {
		return [][]finish.Event{events}
	}
	parts := make([][]finish.Event, len(n.lanes))
	for _, e := range events {
		if e.Kind != finish.Heard {
			loop := e.Attempt.Owner.(*attempt).loop
			parts[loop] = append(parts[loop], e)
			continue
		}
		for i := range parts {
			parts[i] = append(parts[i], e)
		}
	}
	return parts
}

// Loops is division.World's.
func (n *Node) Loops() []protocol.LoopReport {
	reports := make([]protocol.LoopReport, len(n.lanes))
	for i, l := range n.lanes {
		s := &l.seat
		reports[i] = protocol.LoopReport{Strain: s.strain.Swap(0), Division: s.division.Load(), Leaving: s.leaving.Load()}
	}
	return reports
}

// A seat is one loop's place in the division.
type seat struct {
	protocol.Seat
	attempts map[protocol.Family]int32 // that are unfinished

	// These make its protocol.LoopReport. leaving is stored before division, and loaded after it.
	strain, leaving atomic.Int32
	division        atomic.Uint64
}

func (s *seat) countAttempts(family protocol.Family, more int32) {
	if s.attempts[family] += more; s.attempts[family] == 0 {
		delete(s.attempts, family)
	}
}

// hasMoved reports whether a job's family has left this seat since it was offered. If the job were predicted here, the two seats would spoil each
// other's chains, and go on doing so with their retries. A job that goes alone stays, or it might never get as far as a reservation.
func (l *Lane) hasMoved(j *job) bool {
	d := l.log.Division
	return j.Division != 0 && j.Division < d.Version && j.holds == 0 && d.ShareOf(j.family, l.log.Lane).Seat != l.seat.Seat
}

// sweepSeat brings the loop's report up to date.
func (l *Lane) sweepSeat() {
	s, d := &l.seat, l.log.Division
	if l.queue.Len()+l.strands.jobs >= strainedQueue && !l.isCongested() {
		s.strain.Add(1)
	} else {
		s.strain.Add(-1)
	}
	var leaving int32
	for _, share := range d.Shares {
		if share.IsMoving && !share.IsLight && share.Seat != s.Seat {
			leaving += s.attempts[share.Family]
		}
	}
	s.leaving.Store(leaving)
	s.division.Store(d.Version)
}
