package txpool

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

const (
	// lookahead is how many of a sender's jobs get ready at once. It covers a round trip at any rate that one sender reaches.
	lookahead = 256
	// A missing nonce is waited for this long, and much longer while it may be held up by trouble in the network.
	gapPatience     = 5 * time.Second
	longGapPatience = time.Minute
	// While a sender waits, the log is asked about it ever more rarely, which adds at most one part in probeShare to the wait.
	probeShare   = 6
	soonestProbe = time.Millisecond
	rarestProbe  = 3 * time.Second
	probesAtOnce = 4096
	// maxRivals bounds a sender's jobs with one nonce, since each step of one looks at them all.
	maxRivals = 16
	// Nonces that are spread over gateways take up to nonceEvery each. So a sender is leased if its nonces get fastNonces
	// ahead of that pace, or manyNonces wait here. How long they wait says nothing: in a stall everybody's do.
	nonceEvery = 25 * time.Millisecond
	fastNonces = 12
	manyNonces = 64
)

// A sender is one account's jobs, and what is known of its nonces. It lasts as long as its cell.
type sender struct {
	cell *cell  // for its lease, and the lock that keeps its jobs in order
	jobs []*job // by nonce

	known      bool
	free, next uint64 // as in protocol.SenderNonces
	changes    uint32 // of those, by answers to submissions

	window uint64 // how many may be unfinished

	woken        uint64        // jobs below this nonce have been told to get ready
	movedAt      time.Duration // when a job last went ahead, or the first began to wait
	probeAt      time.Duration // 0 if no probe is planned or under way
	probePending bool

	missing      uint64 // the nonce that its jobs were last seen to wait for
	missingSince time.Duration

	markedNonce uint64 // of the job that came at markedAt
	markedAt    time.Duration
	fastUntil   time.Duration
}

var errRivals = fmt.Errorf("%d other transactions with the same sender and nonce are waiting", maxRivals)

func (p *Pool) hasTooManyRivals(j *job) bool {
	s := p.cellOf(protocol.SenderKey(j.tx.From)).sender
	return s != nil && j.exposure != saved && len(s.at(j.tx.Nonce)) >= maxRivals
}

func (p *Pool) joinSender(j *job) {
	c := p.cellOf(protocol.SenderKey(j.tx.From))
	if c.sender == nil {
		c.sender = &sender{cell: c, window: maxSenderAttempts}
	}
	s := c.sender
	if len(s.jobs) == 0 {
		s.movedAt = p.now
	}
	ahead, at := int64(j.tx.Nonce-s.markedNonce), j.timeline.Arrived
	switch risen, atPace := max(ahead, -ahead), int64((at-s.markedAt).Abs()/nonceEvery); {
	case !j.own:
	case s.markedAt == 0 || risen <= atPace:
		s.markedNonce, s.markedAt = j.tx.Nonce, at
	case risen >= atPace+fastNonces:
		s.fastUntil = p.now + leasePeriod
	}
	j.sender, c.usedAt = s, p.now
	s.jobs = slices.Insert(s.jobs, s.index(j.tx.Nonce)+len(s.at(j.tx.Nonce)), j)
}

func (p *Pool) leaveSender(j *job) {
	s := j.sender
	first, limit := s.index(j.tx.Nonce), s.limit()
	if i := first + slices.Index(s.jobs[first:], j); i == 0 {
		s.jobs[0], s.jobs = nil, s.jobs[1:]
	} else {
		s.jobs = slices.Delete(s.jobs, i, i+1)
	}
	if s.cell.usedAt = p.now; len(s.jobs) > 0 {
		p.wakeAt(s, j.tx.Nonce)
		p.wakeAt(s, j.tx.Nonce+1)
		if next := s.jobs[0]; first == 0 && next.state == resting { // see checkFunds
			p.wake(next)
		}
	}
	for _, k := range s.jobs[:s.index(min(j.tx.Nonce+1, s.free))] {
		if k.line != nil && s.passed(k) { // its nonce is used, and to say so takes neither a core nor a key
			p.wake(k)
		}
	}
	if j.exposure == saved {
		s.window = min(s.window+1, maxSenderAttempts)
	}
	for i := s.index(limit); i < len(s.jobs) && s.jobs[i].tx.Nonce < s.limit(); i++ {
		p.wakeAt(s, s.jobs[i].tx.Nonce)
	}
}

// limit returns the first nonce beyond the window. The sender must have a job.
func (s *sender) limit() uint64 { return s.jobs[0].tx.Nonce + s.window }

// index returns that of the first job whose nonce is not lower.
func (s *sender) index(nonce uint64) int {
	if len(s.jobs) == 0 || nonce <= s.jobs[0].tx.Nonce {
		return 0
	}
	// Usually the nonces are consecutive.
	if i := int(min(nonce-s.jobs[0].tx.Nonce, uint64(len(s.jobs)))); s.jobs[i-1].tx.Nonce < nonce && (i == len(s.jobs) || s.jobs[i].tx.Nonce >= nonce) {
		return i
	}
	i, _ := slices.BinarySearchFunc(s.jobs, nonce, func(j *job, nonce uint64) int { return cmp.Compare(j.tx.Nonce, nonce) })
	return i
}

// at returns the jobs with a nonce. There are several only if they are rivals.
func (s *sender) at(nonce uint64) []*job {
	first := s.index(nonce)
	end := first
	for end < len(s.jobs) && s.jobs[end].tx.Nonce == nonce {
		end++
	}
	return s.jobs[first:end]
}

// placed notes that a nonce has a live attempt in the log.
func (s *sender) placed(nonce uint64) {
	s.known, s.free, s.next = true, max(s.free, nonce+1), max(s.next, nonce+1)
	s.changes++
}

// stoppedAt notes the first nonce without a live attempt.
func (p *Pool) stoppedAt(s *sender, next uint64) {
	s.known, s.free, s.next = true, max(s.free, next), next
	p.setHeard(s, next, s.cell.valueAt)
	s.changes++
	p.wakeAt(s, next)
}

// passed reports whether the log has an attempt at the job's nonce that the job does not know.
func (s *sender) passed(j *job) bool {
	if j.replaces != 0 {
		return s.next > j.tx.Nonce
	}
	return s.free > j.tx.Nonce
}

// A turn says how far its sender lets a job go.
type turn uint8

const (
	notYet   turn = iota
	mayQueue      // for its keys, behind its predecessor
	mayGo
)

// A void attempt takes all its sender's later ones with it, and after a few voids each must be exact, and wait for the one
// before. So a sender has a window of unfinished attempts, which shrinks with each void, and grows by one with each outcome.
const (
	leastSenderAttempts = 4
	// maxSenderAttempts leaves a margin for settlements that are on their way to the log.
	maxSenderAttempts = protocol.MaxPending * 7 / 8
)

func (s *sender) shrinkWindow() { s.window = max(s.window/4, leastSenderAttempts) }

// turnOf also returns the attempt here that the job's would follow.
//
// Most jobs are sent without asking about their nonce. But if the sequencer turns one
// down, all that was predicted on top of it is lost, so a job on a contended key must be sure.
func (s *sender) turnOf(j *job, mustBeSure bool) (turn, *attempt) {
	nonce, t := j.tx.Nonce, notYet
	if slices.ContainsFunc(s.at(nonce), func(rival *job) bool { return rival != j && rival.attempt != nil }) {
		return notYet, nil
	}
	if first := s.jobs[0]; first.attempt != nil && nonce-first.tx.Nonce >= s.window {
		return notYet, nil
	}
	if nonce > s.jobs[0].tx.Nonce {
		for _, before := range s.at(nonce - 1) {
			switch a := before.attempt; {
			case a != nil && (a.withdrawn || a.void || j.exact):
				return notYet, nil
			case a != nil:
				return mayGo, a
			case before.locks.list != nil && before.state != inLine:
				t = mayQueue
			}
		}
	}
	unlikely := j.sawGap || s.heard() > 0 && s.heard() < nonce
	if s.isNext(j) || !mustBeSure && !unlikely && nonce == s.jobs[0].tx.Nonce {
		return mayGo, nil
	}
	return t, nil
}

// isNext reports whether the job's nonce is known to be the first without a live attempt.
func (s *sender) isNext(j *job) bool {
	nonce := j.tx.Nonce
	return s.known && s.next == nonce || nonce > 0 && s.heard() == nonce || j.inTurn && !s.known
}

func (s *sender) mayGo(j *job) bool {
	turn, _ := s.turnOf(j, false)
	return turn == mayGo
}

// isFarAhead reports whether too many earlier jobs have yet to go for this one to get ready.
func (s *sender) isFarAhead(j *job) bool {
	if j.tx.Nonce-s.jobs[0].tx.Nonce < lookahead {
		return false
	}
	return j.tx.Nonce-lookahead >= s.next && !slices.ContainsFunc(s.at(j.tx.Nonce-lookahead), func(k *job) bool { return k.attempt != nil })
}

func (p *Pool) wakeAt(s *sender, nonce uint64) {
	for _, j := range s.at(nonce) {
		if j.state == awaitingNonce {
			p.wake(j)
		}
	}
}

// wentAhead is called when a job enters the overlay. After a long wait, what
// its successors fetched is out of date, and one by one they would each take a round trip.
func (p *Pool) wentAhead(j *job) {
	s := j.sender
	if p.now-s.movedAt > backlogAge {
		s.woken = 0
	}
	if s.movedAt = p.now; len(s.jobs) == 1 {
		return
	}
	p.wakeAt(s, j.tx.Nonce+1)
	from := min(max(s.woken, j.tx.Nonce+2), j.tx.Nonce+lookahead)
	s.woken = j.tx.Nonce + lookahead + 1
	for _, k := range s.jobs[s.index(from):] {
		if k.tx.Nonce >= s.woken {
			break
		}
		if k.state == awaitingNonce && (k.run == nil || k.backlog) {
			p.wake(k)
		}
	}
}

func (p *Pool) awaitNonce(j *job) {
	p.wait(j, awaitingNonce)
	s := j.sender
	if j.tx.Nonce > 0 && slices.ContainsFunc(s.at(j.tx.Nonce-1), func(k *job) bool { return k.state != forwarded }) {
		p.probeWithin(s, backlogAge)
		return
	}
	if j.behind = j.sawGap || s.heard() > 0; !s.known {
		p.probeWithin(s, 0)
	} else {
		p.probeWithin(s, min((p.now-s.movedAt)/probeShare, backlogAge))
	}
}

// probeWithin makes sure that the log is asked about the sender soon.
func (p *Pool) probeWithin(s *sender, d time.Duration) {
	at := p.now + d
	if s.probePending || s.probeAt != 0 && s.probeAt <= at {
		return
	}
	if s.probeAt = at; d < soonestProbe {
		p.probe(s)
		return
	}
	p.after(d, func() {
		if s.probeAt == at && !s.probePending {
			p.probe(s)
		}
	})
}

func (p *Pool) probe(s *sender) {
	if s.probeAt = 0; len(s.jobs) == 0 {
		return
	}
	s.probePending = true
	p.probes.quick.add(s, func(error) {
		s.probePending = false
		p.reviewSender(s)
	})
}

// reviewSender acts on what the log has said: nonces may have been used, or a gap closed, through another gateway.
func (p *Pool) reviewSender(s *sender) {
	elsewhere, waiting, woken := p.leasedElsewhere(s.cell), false, false
	for _, j := range s.jobs {
		if j.state != awaitingNonce && j.state != awaitingGroup {
			continue
		}
		if s.passed(j) || elsewhere && p.leaseOver(j) != nil || j.state == awaitingNonce && j.tx.Nonce == s.next {
			p.wake(j)
			woken = true
		} else if waiting = true; j.tx.Nonce > s.next {
			break
		}
	}
	if !waiting {
		return
	}
	if first := s.jobs[0]; !woken && first.state == awaitingNonce && first.tx.Nonce > s.next {
		p.bearGap(s)
	}
	p.probeWithin(s, min(max((p.now-s.movedAt)/probeShare, soonestProbe), rarestProbe))
}

// leaseIfFast is called when another gateway has one of the sender's transactions.
func (p *Pool) leaseIfFast(s *sender) {
	if p.now < s.fastUntil || len(s.jobs) >= manyNonces {
		p.takeLease(s.cell)
	}
}

// bearGap is called while a sender's next nonce is not here. It is probably at another gateway.
func (p *Pool) bearGap(s *sender) {
	// Only the log's progress counts. A job that goes ahead may just be turned down.
	if s.jobs[0].sawGap = true; s.missingSince == 0 || s.missing != s.next {
		s.missing, s.missingSince = s.next, p.now
	}
	p.leaseIfFast(s)
	patience := gapPatience
	if p.now-p.admission.troubledAt < gapPatience || p.groups.suspected > 0 {
		patience = longGapPatience
	}
	if p.now-s.missingSince < patience {
		return
	}
	for _, j := range s.jobs {
		if j.state == awaitingNonce && j.exposure != saved && p.now-j.timeline.Arrived >= patience {
			message := fmt.Sprintf("nonce too high: address %s, tx: %d state: %d", j.tx.From, j.tx.Nonce, s.next)
			p.refuse(j, &protocol.Refusal{Message: message, Gap: true, Next: s.next})
		}
	}
}

// findOriginal answers a job whose nonce is used: by an earlier copy of it, or by another transaction.
func (p *Pool) findOriginal(j *job) {
	p.wait(j, checking)
	ref := j.ref()
	find := func(otherwise func()) {
		p.world.Find(j.tx.Hash, p.log.seq, func(place *entry.Place, err error) {
			switch {
			case ref.job() == nil:
			case err != nil:
				p.end(j, err)
			case place == nil:
				otherwise()
			default:
				p.follow(j, place)
			}
		})
	}
	// The news of the nonce may have come from another gateway, and be ahead of all that this one has heard
	// from the log. So a refusal needs the leader's word, and a search that reaches as far.
	find(func() {
		p.probes.confirmed.add(j.sender, func(err error) {
			if ref.job() != nil && err != nil {
				p.end(j, err)
			} else if ref.job() != nil {
				find(func() { p.end(j, protocol.RefuseUsedNonce(j.tx.From, j.tx.Nonce, j.sender.free)) })
			}
		})
	})
}

// probes gathers questions about senders' nonces.
type probes struct {
	quick, confirmed questions
	sentAt           time.Duration
}

type questions []question

type question struct {
	sender  *sender
	changes uint32
	done    func(error)
}

func (q *questions) add(s *sender, done func(error)) { *q = append(*q, question{s, s.changes, done}) }

func (p *Pool) flushProbes() (next time.Duration) {
	q := &p.probes
	if len(q.quick)+len(q.confirmed) == 0 {
		return never
	}
	if next = q.sentAt + soonestProbe/2; p.now < next {
		return next
	}
	for some := range slices.Chunk(q.quick, probesAtOnce) {
		p.askNonces(some, false)
	}
	for some := range slices.Chunk(q.confirmed, probesAtOnce) {
		p.askNonces(some, true)
	}
	*q = probes{sentAt: p.now}
	return never
}

func (p *Pool) askNonces(asked questions, confirmed bool) {
	addresses := make([]common.Address, len(asked))
	for i, q := range asked {
		addresses[i] = q.sender.cell.key.Address
	}
	p.world.Nonces(addresses, confirmed, func(reply *protocol.NoncesReply, err error) {
		for i, q := range asked {
			if err == nil {
				p.log.seq = max(p.log.seq, reply.Seq)
				p.learnNonces(q, &reply.Nonces[i], reply.Seq)
			}
			q.done(err)
		}
	})
}

func (p *Pool) learnNonces(q question, answer *protocol.SenderNonces, seq uint64) {
	s := q.sender
	if s.known && answer.Next > s.next {
		s.movedAt = p.now
	}
	// The answer may be older than what a submission has told since.
	if s.known, s.free = true, max(s.free, answer.Free); s.changes == q.changes {
		s.next = answer.Next
	}
	p.wakeAt(s, s.next)
	if answer.Holder != "" && len(s.jobs) > 0 && s.cell.holder != p.gateway(answer.Holder) {
		p.learnLease(&protocol.Lease{Key: s.cell.key, Holder: answer.Holder}, seq, true)
	}
}
