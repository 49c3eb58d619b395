package agreement

import (
	"cmp"
	"time"

	"weft.dev/weft/internal/attempt/rerun"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/detector"
	"weft.dev/weft/internal/platform/step"
)

const (
	// A node that has failed is tried again after firstPause, and twice as long after each further failure.
	firstPause   = 10 * time.Millisecond
	longestPause = time.Second
	// A node whose run was wrong is not asked for shunFor. By then it is in quarantine, unless it is spared.
	shunFor = 10 * time.Second

	// The remedy for a slow forerunner grows with its slowness, and so does the remedy's cost:
	//
	//   - It is late if it takes more than the caller's patience. No case then waits for its checksum, and other nodes make reruns.
	//   - It is behind if it is late, and has given no run within behindAfter for as long again. No case then waits for its inputs either.
	//
	// To do without those sends steady calls to the lane, which takes longer than that, and voids attempts. So behindAfter outlasts
	// a pause of either node, and the few trips in which pools slow down an overloaded chain.
	behindAfter = 250 * time.Millisecond
	// A live forerunner answers within RunsPatience. One that takes silentAfter more than the caller's patience is as good as behind.
	silentAfter = 2 * protocol.RunsPatience
)

// A node runs light and heavy reruns on different cores, so each weight has its own line and its own window.
type weight int

const (
	light weight = iota
	heavy
	weights
)

func (c *Case) isLight() bool { return weightOf(c.Gas) == light }

func weightOf(gas uint64) weight {
	if gas > rerun.LightGas {
		return heavy
	}
	return light
}

// A link is what a panel knows of another node, by that node's work.
type link struct {
	*Node

	open       step.FIFO[*call] // the light ones, oldest first. Only the first is sure to be unanswered
	openGas    [weights]uint64  // of all that are unanswered
	usual      time.Duration    // that a light request takes
	speed      detector.Speed   // of those too, with its stalls
	answeredAt time.Duration
	// isSilent means that it has answered nothing for longer than a request may take. It is sent nothing until it does, which bounds what waits for it.
	isSilent bool
	// isBusy means that its last answer to a request for reruns was that it has no time.
	isBusy bool
	// pause is 0 unless its last call has failed. It is then sent only one empty request at a time, from probeAt on.
	pause, probeAt time.Duration

	// These are a forerunner's.
	isLate   bool          // it has been late, down or cold, and has given no prompt run since
	behindAt time.Duration // 0 unless it is late, and has given no useful run since
	wanted   []protocol.WantedRun
	wanting  []*Case // for each of those
}

// A call is a request to a link's node.
type call struct {
	sentAt     time.Duration
	gas        uint64
	weight     weight
	isAnswered bool
}

func (l *link) isUp() bool { return l.pause == 0 && !l.isSilent }

func (l *link) isPrompt() bool { return !l.isLate }

func (l *link) isBehind(now time.Duration) bool { return l.behindAt != 0 && now >= l.behindAt }

func (l *link) noteLate(now time.Duration) {
	l.isLate, l.behindAt = true, cmp.Or(l.behindAt, now+behindAfter)
}

// noteRun takes the time from a case's opening to the forerunner's run of it.
func (l *link) noteRun(took, patience time.Duration) {
	if took <= patience {
		l.isLate = false
	}
	if took <= max(behindAfter, patience) {
		l.behindAt = 0
	}
}

// lag returns how long its oldest unanswered request has taken.
func (l *link) lag(now time.Duration) time.Duration {
	if l.open.Len() == 0 {
		return 0
	}
	return now - l.open.Peek().sentAt
}

// send notes a request. One that may rightly take long says nothing of the node's lag.
func (l *link) send(now time.Duration, gas uint64, w weight) *call {
	c := &call{sentAt: now, gas: gas, weight: w}
	if l.openGas[w] += gas; w == light {
		l.open.Push(c)
	}
	return c
}

// hear notes the end of a request.
func (l *link) hear(c *call, now time.Duration, hasFailed bool) {
	c.isAnswered, l.answeredAt, l.isSilent = true, now, false
	if l.openGas[c.weight] -= c.gas; c.weight == light && !hasFailed {
		l.usual += (min(now-c.sentAt, 2*l.usual+firstPause) - l.usual) / 16 // one stall must not pass for the usual
		l.speed.Add(now, now-c.sentAt)
	}
	for l.open.Len() > 0 && l.open.Peek().isAnswered {
		l.open.Pop()
	}
	switch {
	case now < l.probeAt: // this was sent before an earlier failure
	case hasFailed:
		l.pause = min(max(2*l.pause, firstPause), longestPause)
		l.probeAt = now + l.pause
	default:
		l.pause = 0
	}
}

func (l *link) shun(now time.Duration) { l.pause, l.probeAt = longestPause, now+shunFor }

func (l *link) needsProbe(now time.Duration) bool {
	return l.pause != 0 && now >= l.probeAt && l.open.Len() == 0
}
