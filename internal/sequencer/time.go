package sequencer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/rpc"
	machine "weft.dev/weft/internal/platform/uptime"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/sequencer/clock"
	"weft.dev/weft/internal/sequencer/order"
	"weft.dev/weft/internal/sequencer/raftloop"
	"weft.dev/weft/internal/sequencer/rejoin"
)

// This file connects package clock to the machine's clocks, the other sequencers and the operator. It runs on the loop.

func (s *sequencer) moment() clock.Moment {
	wall := s.Env.Wall(time.Now()) // first, so that a pause in between makes it seem behind, which is the safe side
	return clock.Moment{Uptime: machine.Now(), Wall: wall}
}

func (s *sequencer) voters() clock.Voters {
	return clock.Voters{Self: s.Raft.ID, All: s.Status.Members.Voters}
}

func milliseconds(n int64) time.Duration { return time.Duration(n) * time.Millisecond }

func (s *sequencer) readClocks() protocol.Clocks {
	r := s.clock.Read(s.moment())
	clocks := protocol.Clocks{WallMs: r.Wall.Milliseconds(), ReckonedMs: r.Reckoned.Milliseconds(), StampMs: r.Stamp.Milliseconds()}
	if s.lead != nil && s.gap != nil {
		clocks.StoppedAtMs = s.gap.From.Milliseconds()
	}
	return clocks
}

func (s *sequencer) hearClocks(from uint64, c protocol.Clocks) {
	s.clock.Hear(s.moment(), from, clock.Reading{Wall: milliseconds(c.WallMs), Reckoned: milliseconds(c.ReckonedMs), Stamp: milliseconds(c.StampMs)})
	if from == s.Status.Leader {
		if c.StoppedAtMs == 0 {
			s.noteGap(nil)
		} else {
			s.noteGap(&clock.Gap{From: milliseconds(c.StoppedAtMs), To: milliseconds(c.WallMs)})
		}
	}
}

// hearReckonings lets the nodes that kept running say how long the log has stood still. Those that clients reach have no say.
// If there are none, the sequencers' machines that kept running say it, or else the other nodes'.
func (s *sequencer) hearReckonings(answers []rejoin.Answer, end protocol.Proof) {
	var running, keepers []clock.Moment
	now := machine.Now()
	sequencers := []clock.Moment{{Uptime: now, Wall: s.recalledTime(now)}}
	for _, a := range answers {
		switch said := (clock.Moment{Uptime: a.At, Wall: milliseconds(a.ReckonedMs)}); {
		case a.From.Role == cluster.Sequencer:
			sequencers = append(sequencers, said)
		case !rejoin.KeepsData(a.From):
		case said.Wall != 0:
			running = append(running, said)
		case a.RecalledMs != 0:
			keepers = append(keepers, clock.Moment{Uptime: a.At, Wall: milliseconds(a.RecalledMs) + time.Second}) // they hear only whole seconds
		}
	}
	for _, recalled := range [][]clock.Moment{sequencers, keepers} {
		if len(running) == 0 {
			// One that is behind the log has been away during a jump of its time, or has nothing to recall.
			running = slices.DeleteFunc(recalled, func(m clock.Moment) bool { return m.Wall <= time.Duration(end.Time)*time.Second })
		}
	}
	s.clock.HearOthers(running)
}

// recalledTime returns the log's time at an uptime, by the machine's memo, or 0.
func (s *sequencer) recalledTime(uptime time.Duration) time.Duration {
	if s.raftMemo.Reckoning() == 0 {
		return 0
	}
	return uptime + s.raftMemo.Reckoning()
}

// noteGap keeps what the leader waits for. Followers report it too, since the operator may look at any machine.
func (s *sequencer) noteGap(gap *clock.Gap) {
	if gap != nil && s.gap == nil {
		s.Env.Log.Warn(waitingForWord(gap))
	}
	s.gap = gap
}

func stampsOf(m *order.Machine) clock.Stamps {
	if m.Head().Rules == compat.Version1 { // the first release asked nobody, so its networks must start again without a person
		return clock.Stamps{Last: milliseconds(m.WallMs())}
	}
	last, block := milliseconds(m.WallMs()), time.Duration(m.Head().Time)*time.Second
	return clock.Stamps{Last: cmp.Or(last, block), Highest: max(last, block)} // a recovered log knows only its last block's time
}

// leadClock reports whether a new leader may begin to stamp records.
func (s *sequencer) leadClock(stamps clock.Stamps) bool {
	err := s.clock.Lead(s.moment(), s.voters(), stamps)
	gap, _ := errors.AsType[*clock.Gap](err)
	s.noteGap(gap)
	return err == nil
}

func waitingForWord(gap *clock.Gap) string {
	return fmt.Sprintf(`waiting for the operator: %v, and no node has kept running to confirm that. A synchronised clock is believed for up to an hour. `+
		`If the clocks are right, run "weft time confirm"; if not, set them right`, gap)
}

// synchronisedTime returns the time on this machine's clock, or 0 if that is not synchronised.
func (s *sequencer) synchronisedTime() time.Duration {
	if !s.Env.ClockIsSynchronised() { // first, since a clock is set before it is called so
		return 0
	}
	return s.Env.Wall(time.Now())
}

func (s *sequencer) hearSynchronised(answers []rejoin.Answer) {
	var clocks []clock.Moment
	if wall := s.synchronisedTime(); wall != 0 {
		clocks = append(clocks, clock.Moment{Uptime: machine.Now(), Wall: wall})
	}
	for _, a := range answers {
		if a.From.Role == cluster.Sequencer && a.SynchronisedMs != 0 {
			clocks = append(clocks, clock.Moment{Uptime: a.At, Wall: milliseconds(a.SynchronisedMs)})
		}
	}
	s.clock.HearSynchronised(clocks)
}

// canvassClocks is for a leader that waits at a gap. After a loss of power, NTP may come later than the sequencers.
func (s *sequencer) canvassClocks(l *leadership) {
	wait.For(s.Ctx, rejoin.ListenTime)
	answers := rejoin.Canvass(s.Loop, s.Env.Network.WithRole(cluster.Sequencer))
	s.Post(func() {
		s.hearSynchronised(answers)
		l.checking = false
	})
}

// askAboutTime has the leader ask for as long as the log's time may not follow the clocks.
func (s *sequencer) askAboutTime() {
	question := node.Question{
		Topic: protocol.TopicTime,
		Risk:  "block.timestamp moves ahead, and can never be taken back",
		Accept: func(ctx context.Context, answer *protocol.Answer) error {
			_, err := raftloop.Call(ctx, s.Loop, func() (*protocol.None, error) { return nil, s.confirmTime(milliseconds(answer.WallMs)) })
			return err
		},
	}
	switch {
	case s.lead != nil && s.gap != nil:
		question.Unknown = "whether the sequencers' clocks are right, since nothing has measured how long the log has stood still"
		question.Instead = "set them right, and have NTP synchronise them, which is enough after an outage of up to an hour"
	case s.lead != nil && s.lead.open && s.clock.IsBehind(s.moment(), s.voters()):
		question.Unknown = "whether the sequencers' clocks are right, which have jumped ahead of block.timestamp"
		question.Instead = "set them right"
	}
	if question.Unknown == "" || s.Env.Confirmed(question) { // an answer has done its work by then, and the next jump needs another
		s.Env.Withdraw(protocol.TopicTime)
	}
}

func (s *sequencer) confirmTime(operators time.Duration) error {
	if s.lead == nil || !s.lead.open && s.gap == nil {
		return raftloop.ErrNotLeader
	}
	switch err := s.clock.Confirm(s.moment(), s.voters(), operators); {
	case errors.Is(err, clock.ErrUnheard), errors.Is(err, clock.ErrJustSet):
		return rpc.Errorf(rpc.NotReady, "%v", err)
	case err != nil:
		return rpc.Errorf(rpc.Invalid, "%v", err)
	}
	s.gap = nil
	return nil
}
