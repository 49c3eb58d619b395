package finish

import (
	"fmt"
	"slices"
	"time"

	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/step"
)

const (
	// Requests are spread over a round trip, so many at most. Half of them are for one that takes longer than usual.
	requestsInFlight = 24
	requestEvery     = 500 * time.Microsecond
	heartbeatEvery   = 100 * time.Millisecond
	// A finisher with open entries speaks more often, so that those who wait for its settlements see that it lives.
	busyHeartbeatEvery = 40 * time.Millisecond
	// A request with fullRequest submissions does not wait for its turn, and mostInFlight may then be under way. A dozen stages each take
	// a whole request before they pass it on. So large requests make the round trip longer, which would make the next ones larger still.
	fullRequest, mostInFlight = 64, 4 * requestsInFlight
	// settleWithin is how long a settlement waits for a submission to travel with.
	settleWithin = 2 * time.Millisecond
)

// A submitter is what a finisher has yet to tell the log, or to hear from it.
type submitter struct {
	lastTag  uint64
	outbox   step.FIFO[*Attempt]
	next     protocol.SubmitRequest // but for its submissions
	nextDue  time.Duration          // when that is to be sent at the latest, or 0 if it is empty
	inFlight step.FIFO[*call]
	sentAt   time.Duration
}

// A call is a request to the sequencers. Replies are taken in the order of the requests.
type call struct {
	attempts []*Attempt
	news     predict.News

	answered, ambiguous bool
	err                 error
}

// Submit has an attempt ordered, after all that were submitted before it.
func (f *Finisher) Submit(a *Attempt) {
	f.lastTag++
	a.tag = f.lastTag
	f.outbox.Push(a)
	for _, k := range a.Overwritten {
		f.blame(k)
	}
	if a.Structure != nil {
		f.blame(entry.Key{Address: *a.Structure, Kind: entry.Code})
	}
}

// AddCode has code travel with the next request.
func (f *Finisher) AddCode(code [][]byte) {
	f.next.Code = append(f.next.Code, code...)
	f.sendWithin(0)
}

// Reserve has all gateways send the writers of these keys to the lane, for cache.ReservedFor.
func (f *Finisher) Reserve(keys []entry.Key) {
	f.next.Reserved = append(f.next.Reserved, keys...)
	f.sendWithin(0)
}

// Recall has all gateways send the writers of these keys to the lane, for cache.RecalledFor, though they be steady.
func (f *Finisher) Recall(keys []entry.Key) {
	f.next.Recalled = append(f.next.Recalled, keys...)
	f.sendWithin(0)
}

// HasForerunners reports whether an attempt that follows other nodes' unsettled entries would get its inputs without their settlements.
func (f *Finisher) HasForerunners() bool { return f.panel.HasForerunners() }

// Probe takes the position of another finisher's entry that has just ended. A finisher without work of its own learns by that when forerunners are back.
func (f *Finisher) Probe(p entry.Position) { f.panel.Probe(p) }

// Propose asks the sequencers for another division.
func (f *Finisher) Propose(d *protocol.Division) {
	f.next.Proposed = d
	f.sendWithin(0)
}

// Refresh has the sequencers' latest word asked for soon.
func (f *Finisher) Refresh() { f.sendWithin(settleWithin) }

// Pass tells the sequencers that this gateway uses its own lane in place of another.
func (f *Finisher) Pass(lane string) {
	if !slices.Contains(f.next.Passed, lane) {
		f.next.Passed = append(f.next.Passed, lane)
	}
	f.sendWithin(0)
}

// IsCongested reports whether the log is so slow to answer that more submissions would only wait.
func (f *Finisher) IsCongested() bool {
	return !f.log.Heard || f.inFlight.Len() > 0 && f.log.IsCongested(f.inFlight.Peek().news.SentAt)
}

func (f *Finisher) settle(s *entry.Settlement, growth entry.Growth) {
	f.next.Settled, f.next.Grown = append(f.next.Settled, *s), append(f.next.Grown, growth)
	f.sendWithin(settleWithin)
}

func (f *Finisher) sendWithin(d time.Duration) {
	if due := f.clock.Now() + d; f.nextDue == 0 || due < f.nextDue {
		f.nextDue = due
	}
}

func (f *Finisher) flushLog() time.Duration {
	for f.inFlight.Len() < mostInFlight {
		isFull := f.outbox.Len() >= fullRequest
		if !isFull && f.inFlight.Len() >= requestsInFlight {
			break
		}
		due := f.sentAt + heartbeatEvery
		if f.open > 0 {
			due = f.sentAt + busyHeartbeatEvery
		}
		switch {
		case f.outbox.Len() > 0 || !f.log.Heard && f.inFlight.Len() == 0:
			due = 0
		case f.nextDue != 0:
			due = f.nextDue
		}
		if f.inFlight.Len() > 0 && !isFull {
			due = max(due, f.sentAt+max(f.log.RoundTrip/(requestsInFlight/2), requestEvery))
		}
		if due > f.clock.Now() {
			return due
		}
		f.sendRequest()
	}
	return step.Never
}

func (f *Finisher) sendRequest() {
	request, c := new(f.next), new(call)
	request.Gateway, request.LaneOnly, request.Division = f.config.Name, f.config.LaneOnly, f.log.Division.Version
	settled, grown := request.Settled, request.Grown // their memory is used again, so that they need not grow
	request.Settled, request.Grown = append([]entry.Settlement(nil), settled...), append([]entry.Growth(nil), grown...)
	clear(settled)
	clear(grown)
	request.Submissions = make([]protocol.Submission, 0, min(f.outbox.Len(), 2*fullRequest))
	f.next, f.nextDue, f.sentAt, c.news.SentAt = protocol.SubmitRequest{Settled: settled[:0], Grown: grown[:0]}, 0, f.clock.Now(), f.clock.Now()
	for size := request.Msgsize(); f.outbox.Len() > 0; {
		s := f.outbox.Peek().submission()
		size += s.Msgsize()
		if size > limits.PieceBytes && c.attempts != nil || len(c.attempts) == 2*fullRequest {
			break
		}
		a := f.outbox.Pop()
		for _, voucher := range a.Vouchers {
			if request.Trust == nil {
				request.Trust = new(protocol.Trust)
			}
			if !slices.Contains(request.Trust.Vouchers, voucher) {
				request.Trust.Vouchers = append(request.Trust.Vouchers, voucher)
			}
		}
		a.After = nil // or it would keep a whole chain in memory
		request.Submissions, c.attempts = append(request.Submissions, s), append(c.attempts, a)
	}
	c.news.Unloaded = !slices.ContainsFunc(f.inFlight.All(), func(before *call) bool { return before.attempts != nil })
	f.inFlight.Push(c)
	f.world.Submit(request, func(reply *protocol.SubmitReply, ambiguous bool, err error) {
		c.answered, c.ambiguous, c.err = true, ambiguous, err
		c.news.Reply, c.news.AnsweredAt = reply, f.clock.Now()
		for f.inFlight.Len() > 0 && f.inFlight.Peek().answered {
			f.takeReply(f.inFlight.Pop())
		}
	})
}

func (a *Attempt) submission() protocol.Submission {
	s := protocol.Submission{Replaces: a.Replaces, Tag: a.tag, Time: a.Time, Ancestry: a.Ancestry, Independent: a.Independent, Payer: a.Payer, Deadline: a.Deadline, Expires: a.Expires}
	s.Attempt = entry.Attempt{Hash: a.Tx.Hash, Sender: a.Tx.From, Nonce: a.Tx.Nonce, Raw: a.Tx.Raw, Claims: a.Claims, GasClaim: a.GasClaim, LogClaim: a.LogClaim, Delegations: a.Tx.Delegations}
	s.Speculative, s.NotBefore = a.AnyBlock || a.Inputs == nil, a.NotBefore
	for i := 0; i < len(a.Claims) && !s.Speculative; i++ {
		s.Speculative = a.Inputs[i] != a.Claims[i].Value
	}
	for _, first := range a.After {
		if first.admission == nil {
			s.After = append(s.After, first.tag)
		}
	}
	return s
}

func (f *Finisher) takeReply(c *call) {
	if c.err != nil {
		err := fmt.Errorf("the sequencers reject this node's request: %w", c.err)
		for _, a := range c.attempts {
			f.events = append(f.events, Event{Kind: TurnedDown, Attempt: a, Ambiguous: true, Err: err})
		}
		return
	}
	f.log.Hear(c.news)
	c.news.Reply.Division = f.log.Division // for a loop that has not heard the earlier replies
	f.events = append(slices.Grow(f.events, 1+len(c.attempts)), Event{Kind: Heard, News: &c.news})
	for i, a := range c.attempts {
		admission := &c.news.Reply.Admissions[i]
		if admission.Status == protocol.Placed {
			f.events = append(f.events, Event{Kind: Placed, Attempt: a, Admission: admission, Ambiguous: c.ambiguous})
			f.place(a, admission)
			continue
		}
		for j, writer := range admission.Writers { // it had to be exact, and these kept it from being so
			if writer != 0 {
				f.blame(a.Claims[j].Key)
			}
		}
		f.events = append(f.events, Event{Kind: TurnedDown, Attempt: a, Admission: admission, Ambiguous: c.ambiguous})
	}
	f.results.forgetBefore(f.log.Usable) // the sequencers stamp no writer that is older than any witness
}

// blame makes a key hot, so that its users go to the lane. Every call of a contract uses its code.
func (f *Finisher) blame(k entry.Key) {
	f.next.Misleading = append(f.next.Misleading, k)
	f.sendWithin(0)
}
