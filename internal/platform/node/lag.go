package node

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/uptime"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// mostLag is how far behind the log a node may be that says that it is ready.
	mostLag = 5 * time.Second
	// A Lag asks for the log's end every askEndEvery, or every lookEvery while nobody answers.
	askEndEvery = time.Second
	firstLook   = 2 * time.Millisecond
)

// A Lag is a condition of readiness for a node that keeps data: it has all that was saved mostLag ago, and all that was saved before Watch began.
// An operator who is told that the node is ready may empty the next one's disk.
//
// Only the leader can say what was saved. A relay may be slow or cut off, and the node itself may have been paused.
// So each of the leader's answers counts from when the question was put, and runs out by itself.
type Lag struct {
	heard atomic.Pointer[time.Time] // when the newest question that was answered was put
	met   atomic.Pointer[time.Time] // likewise, of those whose answer the node has reached
}

// A savedEnd is the leader's answer to a question.
type savedEnd struct {
	head  *protocol.Head
	asked time.Time
}

func isRecent(at *time.Time) bool { return at != nil && time.Since(*at) < mostLag }

// NotReady is for ReadyUnless.
func (l *Lag) NotReady() string {
	switch {
	case isRecent(l.met.Load()):
		return ""
	case isRecent(l.heard.Load()):
		return protocol.Behind
	}
	return protocol.NoLeaderHeard
}

// Watch returns when the context ends. has reports whether the node has all that it should of the log up to a head.
func (l *Lag) Watch(ctx context.Context, env *Env, has func(*protocol.Head) bool) {
	answers := make(chan savedEnd, 1)
	var unmet []savedEnd // oldest first
	var asked time.Time
	for rest := firstLook; ; rest = min(2*rest, lookEvery) {
		heard := l.heard.Load()
		unanswered := heard == nil || heard.Before(asked)
		if since := time.Since(asked); since >= askEndEvery-lookEvery/2 || since >= lookEvery && unanswered {
			asked = time.Now()
			askEnd(env, asked, !unanswered, answers)
		}
		unmet = slices.DeleteFunc(unmet, func(end savedEnd) bool { return !isRecent(&end.asked) })
		for ; len(unmet) > 0 && ctx.Err() == nil && has(unmet[0].head); unmet = unmet[1:] {
			l.met.Store(new(unmet[0].asked))
		}
		if l.NotReady() == "" {
			rest = wait.UntilBeat(calmLookEvery)
		}
		select {
		case end := <-answers:
			if heard == nil || end.asked.After(*heard) {
				l.heard.Store(&end.asked)
				unmet, rest = append(unmet, end), firstLook
			}
		case <-time.After(rest):
		case <-ctx.Done():
			return
		}
	}
}

// askEnd asks a relay if the last question was answered, and else each sequencer once. The answer renews the node's lease.
// Network.Latest would keep trying, and so would all hosts together throughout an election.
func askEnd(env *Env, now time.Time, wasAnswered bool, answers chan<- savedEnd) {
	leaseEnd := uptime.Now() + protocol.Lease
	take := func(head *protocol.Head) {
		env.roster.ExtendLease(head.Roster, leaseEnd)
		if time.Since(now) < askEndEvery { // a late answer would seem behind
			env.logTime.hear(head)
		}
		select {
		case answers <- savedEnd{head, now}:
		default:
		}
	}
	if wasAnswered && env.askThroughRelay(now, take) {
		return
	}
	for _, m := range env.Network.WithRole(cluster.Sequencer) {
		protocol.Latest.Go(m.Peer, &protocol.None{}, func(head *protocol.Head, err error) {
			if err == nil {
				take(head)
			}
		})
	}
}
