package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/confirm"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/lab/fault"
)

// blackouts has no operator, so a question that only a person could settle breaks L6.
func blackouts(s *stage) {
	s.blackOutWithout(minor(s.group(s.r.IntN(groups))[1:]...), func() {})
	s.blackOutWithout(minor(s.some(1, s.role(cluster.History))...), func() {})
}

// doubtfulBlackouts leaves the sequencers without evidence of where the log ended, and then of the time.
func doubtfulBlackouts(s *stage) {
	confirmEnd := func() {
		s.operated("L6", s.answer(s.awaitQuestion("O3", protocol.TopicLogEnd)), "the answer about the log's end")
	}
	absent := major(slices.Concat(s.role(cluster.History), s.group(s.r.IntN(groups))[:1])...)
	absent.NoHistory = true
	s.blackOutWithout(absent, confirmEnd)
	s.blackOutWithout(s.down(s.r.IntN(groups)), confirmEnd)

	sequencers := s.role(cluster.Sequencer)
	setClocks := func(ahead time.Duration) {
		s.board.Set(sequencers, func(c *fault.Condition) { c.ClockError, c.Unsynchronised = ahead, true })
	}
	s.during(Fault{What: "every node loses power, and the sequencers' clocks come back ahead, with no NTP", Class: severe, Nodes: s.names(nil)}, func() {
		s.cutPower(s.names(nil), 50)
		setClocks(30 * time.Minute)
		s.start(s.names(nil)...)
		q := s.awaitQuestion("B3", protocol.TopicTime)
		err := s.answer(q)
		s.record.note("B3", rpc.CodeOf(err) == rpc.Invalid, "an operator whose clock is right confirms wrong ones, and is told: %v", err)
		setClocks(0)
		s.rest(2)
		s.operated("L6", s.answer(q), "the answer about the time")
	}, s.names(nil)...)
}

// blackOutWithout cuts every node's power. A fault's nodes stay off until the others are ready, and have worked for a while.
func (s *stage) blackOutWithout(absent Fault, operate func()) {
	all, back := s.names(nil), without(s.names(nil), absent.Nodes...)
	absent.What = fmt.Sprint(absent.Nodes, " stay off after a loss of power")
	s.during(absent, func() {
		s.during(Fault{What: "every node loses power", Class: severe, Nodes: all}, func() {
			s.cutPower(all, 50*s.r.IntN(2))
			s.rest(6) // longer than the log's time may jump on any clock's word
			s.start(back...)
			operate()
		}, back...)
		s.rest(4)
		s.start(absent.Nodes...)
	}, absent.Nodes...)
	s.rest(3)
}

// awaitQuestion returns the sequencers' question on a topic, once nothing has been saved for some seconds of it. Without one, a promise is broken.
func (s *stage) awaitQuestion(promise string, topic protocol.Topic) (q health.Question) {
	operator := s.dial()
	defer operator.Close()
	isAsked := func() bool {
		asked, _ := health.Questions(operator.WithRole(cluster.Sequencer))
		i := slices.IndexFunc(asked, func(q health.Question) bool { return q.Topic == topic })
		if i >= 0 {
			q = asked[i]
		}
		return i >= 0
	}
	for deadline := time.Now().Add(patience); !isAsked() && time.Now().Before(deadline) && s.ctx.Err() == nil; {
		s.wait(50 * time.Millisecond)
	}
	s.during(Fault{What: "the log waits for the operator", Class: severe, NoQuorum: true}, func() { s.rest(5) })
	stands := isAsked()
	if s.record.note(promise, stands, "the sequencers do not wait for an answer about %s", topic); !stands {
		s.abort(errBroken)
	}
	return q
}

func (s *stage) answer(q health.Question) error {
	operator := s.dial()
	defer operator.Close()
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	return confirm.Answer(ctx, operator, q)
}
