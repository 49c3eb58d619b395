package predict

import (
	"cmp"
	"slices"
	"time"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/step"
)

const (
	// The sequencers remember writers for two seconds at least. So a witness is good for an attempt until it is usableAge old,
	// a gateway fetches another at renewAge, and asks for one younger than fetchAge, which even a quiet host has.
	//
	// Only hosts make witnesses. So a group that is down, or lags by more than fetchAge, holds back the work that touches it.
	usableAge = 1900 * time.Millisecond
	renewAge  = 1600 * time.Millisecond
	fetchAge  = 1200 * time.Millisecond
	// The log's end is noted once in each headsEvery.
	headsEvery = 25 * time.Millisecond

	// The log is congested if a submission has waited for two of the quickest round trips, and congestedAfter.
	congestedAfter = 50 * time.Millisecond
	// overdueAfter, with a few round trips, is how long an answer may take before its absence is acted on.
	overdueAfter = 15 * time.Millisecond

	leastFor = time.Second

	// MostAhead bounds how far a run aims past the last block that was heard of. It is
	// enough for as many keys as a transaction has gas for, one after another, with round trips of 0.3 s.
	MostAhead = time.Hour
)

// A Log is what a node knows of the log's end, from the sequencers' replies.
type Log struct {
	Heard    bool // until then, the rest means nothing
	Head     protocol.Head
	Lane     protocol.Lane
	Division *protocol.Division // never nil
	// RoundTrip is the usual time from a submission to its answer.
	RoundTrip time.Duration
	// These were the ends of the log usableAge, renewAge and fetchAge ago.
	Usable, Renew, Recent entry.Position

	clock    *step.Clock
	heads    step.FIFO[headAt]
	quickest time.Duration // of the recent round trips
	heardAt  time.Duration
	unloaded least // of the round trips that no attempts of this node were ahead of

	// offset, added to the clock, gives the leader's time when a request that is sent now reaches it, at the soonest.
	offset  time.Duration
	offsets least         // of those that requests have had
	wall    time.Duration // the leader's time when it last answered
	seed    entry.MixSeed // of the blocks to come. No client may see what a run in one of those has found
	envs    []evm.Env     // of the head's block, and of those after it that have been needed
	checked int           // so many of those. The rest were worked out from an earlier head, and stand if their times do
}

// A least is the lowest sample of the last one or two leastFor. So it follows a lasting rise within that time, however large.
// It ages only as samples come, so the first after a stall does not count alone.
type least struct {
	young, old time.Duration
	since      time.Duration
	hasAny     bool
}

func (m *least) add(sample, now time.Duration) time.Duration {
	switch {
	case !m.hasAny:
		*m = least{sample, sample, now, true}
	case now-m.since >= leastFor:
		m.young, m.old, m.since = sample, m.young, now
	default:
		m.young = min(m.young, sample)
	}
	return min(m.young, m.old)
}

type headAt struct {
	position entry.Position
	at       time.Duration
}

// News is one reply of the sequencers, without its admissions.
type News struct {
	Reply              *protocol.SubmitReply
	SentAt, AnsweredAt time.Duration
	// Unloaded means that the node had no attempts in flight when it sent the request.
	Unloaded bool
}

// NewLog returns a log of which nothing has been heard.
func NewLog(clock *step.Clock) *Log { return &Log{clock: clock, Division: new(protocol.Division)} }

// Hear takes a reply.
func (l *Log) Hear(news News) {
	reply, now, took := news.Reply, news.AnsweredAt, news.AnsweredAt-news.SentAt
	if !l.Heard {
		l.RoundTrip, l.quickest = min(took, overdueAfter), took
	}
	// One stall must not pass for the usual, nor one lucky trip be remembered for ever.
	l.RoundTrip += (min(took, 2*l.RoundTrip+time.Millisecond) - l.RoundTrip) / 16
	l.quickest, l.heardAt = min(took, l.quickest+(now-l.heardAt)/256), now
	if news.Unloaded { // to hold back work would not have made these any quicker
		l.quickest = max(l.quickest, l.unloaded.add(took, now))
	}
	if reply.Head.Seq >= l.Head.Seq {
		l.hearClock(news)
		l.Heard, l.Head, l.Lane = true, reply.Head, reply.Lane
		l.Division = cmp.Or(reply.Division, l.Division)
	}

	if heads := l.heads.All(); len(heads) == 0 || now-heads[len(heads)-1].at >= headsEvery {
		l.heads.Push(headAt{l.Head.Position, now})
		l.ageHeads(now)
	}
	l.Usable = max(l.Usable, reply.Floor)
	l.Renew = max(l.Renew, l.Usable)
	l.Recent = max(l.Recent, l.Renew)
}

func (l *Log) ageHeads(now time.Duration) {
	for now-l.heads.Peek().at >= usableAge {
		l.Usable = max(l.Usable, l.heads.Pop().position)
	}
	for _, head := range l.heads.All() {
		if now-head.at >= renewAge {
			l.Renew = max(l.Renew, head.position)
		}
		if now-head.at >= fetchAge {
			l.Recent = max(l.Recent, head.position)
		}
	}
}

func (l *Log) hearClock(news News) {
	head := &news.Reply.Head
	if l.seed != news.Reply.Seed {
		l.seed, l.envs = news.Reply.Seed, nil
	}
	l.wall = time.Duration(news.Reply.WallMs) * time.Millisecond
	// The leader's clock may jump either way, but it read this time before the answer came.
	l.offset = max(l.offsets.add(l.wall-news.SentAt, news.AnsweredAt), l.wall-news.AnsweredAt)
	if len(l.envs) == 0 || l.envs[0].Block != head.Block {
		l.beginWith(evm.Env{Block: head.Block, Time: head.Time, Ancestry: head.Ancestry})
	}
}

// beginWith keeps the blocks after a new head that is as expected. To hash all again, up to a far aim, could take longer than a block.
func (l *Log) beginWith(head evm.Env) {
	l.checked = 1
	if i := slices.Index(l.envs, head); i >= 0 {
		l.envs = l.envs[i:]
	} else {
		l.envs = append(l.envs[:0], head)
	}
}

// Overdue returns how long an answer from another node may take before its absence is acted on.
func (l *Log) Overdue() time.Duration { return overdueAfter + 3*l.RoundTrip }

// IsCongested reports whether more submissions would only wait, given when the oldest unanswered one was made.
func (l *Log) IsCongested(since time.Duration) bool {
	return l.clock.Now()-since > 2*l.quickest+congestedAfter
}

// EnvAt returns the block in which a submission that is sent at that time will probably be placed.
//
// An attempt that has read its block's number or time is placed only in a block where those are as it was told,
// so the clock does not make it void. Runs therefore aim a little ahead. An early attempt waits, and a late one is predicted again.
func (l *Log) EnvAt(sentAt time.Duration) evm.Env {
	heard := l.wall / entry.BlockInterval
	ahead := int(min(max((sentAt+l.offset)/entry.BlockInterval-heard, 0), MostAhead/entry.BlockInterval))
	for ; l.checked <= ahead; l.checked++ {
		n, last := l.checked, l.envs[l.checked-1]
		seconds := max(last.Time, uint64((heard+time.Duration(n))*entry.BlockInterval/time.Second))
		if n == len(l.envs) || l.envs[n].Time != seconds {
			l.envs = append(l.envs[:n], evm.Env{Block: last.Block + 1, Time: seconds, Ancestry: last.Ancestry.Next(seconds, l.seed.Mix(last.Block+1))})
		}
	}
	return l.envs[ahead]
}

// A Timing says how a run's block compares with the one that a submission would reach.
type Timing uint8

const (
	InTime Timing = iota
	Early
	Late
)

// Timing judges a run that is sent at a time. aim is the time that its block was chosen for.
func (l *Log) Timing(r *Run, aim, sentAt time.Duration) Timing {
	if !r.Result.ReadNumber && !r.Result.ReadTime && r.NotBefore == 0 {
		return InTime
	}
	env := l.EnvAt(sentAt)
	switch {
	case (!r.Result.ReadNumber || r.Env.Ancestry == env.Ancestry) && (!r.Result.ReadTime || r.Env.Time == env.Time) && r.NotBefore <= env.Block:
		return InTime
	case r.Env.Block > env.Block && sentAt < aim+entry.BlockInterval: // after a jump of the clock, its block may never come
		return Early
	}
	return Late
}

// Delay returns how much later than the soonest a submission that left at that time reached the leader. The last reply has answered it.
func (l *Log) Delay(sentAt time.Duration) time.Duration { return l.wall - l.offset - sentAt }

// BlockBegins returns from when a submission would reach the block that one which is sent at a time does.
func (l *Log) BlockBegins(sentAt time.Duration) time.Duration {
	return sentAt - (sentAt+l.offset)%entry.BlockInterval
}

// UntilNextBlock returns how long it is until a submission would reach the next block.
func (l *Log) UntilNextBlock() time.Duration {
	return entry.BlockInterval - (l.clock.Now()+l.offset)%entry.BlockInterval
}
