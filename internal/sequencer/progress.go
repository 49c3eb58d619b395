package sequencer

import (
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/detector"
	"weft.dev/weft/internal/sequencer/handover"
	"weft.dev/weft/internal/sequencer/order"
	"weft.dev/weft/internal/sequencer/raftloop"
	"weft.dev/weft/internal/sequencer/rejoin"
)

const (
	surveyEvery = 500 * time.Millisecond
	// stuckAfter is how long a stage of the pipeline may take before it is blamed for a log that stands still.
	stuckAfter = time.Second
)

// A progress tells whether the log moves and saved transactions finish. Each stage of the pipeline leaves
// its part where any goroutine can read it, so the answer comes even if that stage is the one that hangs.
type progress struct {
	appliedAt    atomic.Int64 // on the clock of uptime
	loop, writer meter
	position     atomic.Uint64 // the end of the log, as applied
	clockErrorMs atomic.Int64  // as of the last record. A survey may be of one that was replayed at the start
	unconfirmed  atomic.Pointer[string]
	unlisted     atomic.Pointer[[]string]
	survey       atomic.Pointer[protocol.LogHealth]

	// These are the applier's.
	surveyedAt time.Duration
	heardIn    map[string]uint64 // the block of each gateway's last request
	oldest     *prometheus.GaugeVec
	silent     *prometheus.GaugeVec
}

// A cause is a reason why a log may stand still. explain returns nothing unless it holds.
type cause struct {
	name    string
	explain func(*sequencer) string
}

var causes = []cause{
	{"followers", func(s *sequencer) string { return *s.progress.unconfirmed.Load() }},
	{"disk", func(s *sequencer) string {
		if since := time.Duration(s.progress.writer.since.Load()); since != 0 && raftloop.Uptime()-since > stuckAfter {
			return fmt.Sprintf("a write to its disk has taken %v so far", (raftloop.Uptime() - since).Round(time.Second))
		}
		return ""
	}},
	{"applier", func(s *sequencer) string {
		if len(s.applier.tasks) > 0 || s.applier.pipeline.workingSince() != 0 {
			return "it can't apply what is committed, most likely because its relay's disk is behind"
		}
		return ""
	}},
	{"not ready", func(s *sequencer) string {
		if why := s.Env.NotReady(); why != s.whyBehind() { // that is an effect
			return why
		}
		return ""
	}},
}

func (s *sequencer) watchProgress() {
	p := &s.progress
	p.heardIn = map[string]uint64{}
	p.appliedAt.Store(int64(raftloop.Uptime()))
	p.unconfirmed.Store(new(string))
	p.unlisted.Store(new([]string))
	p.survey.Store(new(protocol.LogHealth))
	s.Env.OnHealth(func(health *protocol.HealthReply) {
		health.Log = new(*p.survey.Load())
		health.Log.ClockErrorMs, health.Log.Unlisted = p.clockErrorMs.Load(), *p.unlisted.Load()
		health.Log.StillMs, health.Log.Crowded = p.still().Milliseconds(), s.applier.crowded.Load()
		for _, c := range causes {
			if why := s.blame(c); why != "" {
				health.Log.Causes = append(health.Log.Causes, why)
			}
		}
	})
	s.Env.MeasureSpeed(s.Ctx, func() entry.Position { return entry.Position(p.position.Load()) }, s.sampleSpeed)
	s.Env.MeasureLoop("raft", p.loop.busy)
	s.measureProgress()
}

// sampleSpeed times the write and the applier's task that are under way. Followers have the same ones as the leader, so the times can be compared.
func (s *sequencer) sampleSpeed() detector.Sample {
	writingSince, applyingSince := s.progress.writer.since.Load(), s.applier.pipeline.workingSince()
	sample := detector.Sample{HasRole: s.Leads.Load(), HasWork: applyingSince != 0 || len(s.applier.tasks) > 0 || len(s.Events) > 0}
	for _, since := range [...]int64{writingSince, applyingSince} {
		if since != 0 {
			sample.Waited = max(sample.Waited, raftloop.Uptime()-time.Duration(since))
		}
	}
	return sample
}

func (p *progress) still() time.Duration {
	return raftloop.Uptime() - time.Duration(p.appliedAt.Load())
}

func (s *sequencer) blame(c cause) string {
	if !s.Leads.Load() || s.progress.still() < stuckAfter {
		return ""
	}
	return c.explain(s)
}

// noteFollowers has the loop say who lacks the oldest record that is not committed.
func (s *sequencer) noteFollowers() {
	var why string
	if s.lead != nil && len(s.lead.rounds) > 0 && s.progress.still() > stuckAfter/2 {
		var names []string
		index := s.lead.rounds[0].end.Index
		for _, f := range s.Raft.Followers() {
			if f.Voter && f.Match < index {
				names = append(names, s.NameOf(f.ID))
			}
		}
		if names != nil {
			why = fmt.Sprintf("record %d has not been saved by %s", index, strings.Join(names, ", "))
		}
	}
	s.progress.unconfirmed.Store(&why)
}

// noteProgress follows each record that is applied.
func (a *applier) noteProgress(proposal *order.Record) {
	p, head, now := &a.s.progress, a.Live().Head(), raftloop.Uptime()
	p.appliedAt.Store(int64(now))
	p.position.Store(uint64(head.Position))
	p.clockErrorMs.Store(a.s.Env.Wall(time.Now()).Milliseconds() - max(proposal.WallMs, int64(head.Time)*1000))
	if int64(head.Time) > proposal.WallMs/1000 {
		a.s.notes.Change(func(n *rejoin.Notes) { n.StoodAt = head.Time })
	}
	for request := range proposal.WellFormed {
		p.heardIn[request.Gateway] = head.Block
	}
	if now-p.surveyedAt < surveyEvery && head.Rules == p.survey.Load().Rules {
		return
	}
	log := &protocol.LogHealth{
		Rules: head.Rules, RulesFrom: head.RulesFrom, Backlog: a.Live().Backlog(), SilentMs: map[string]int64{},
	}
	p.silent.Reset()
	for _, gateway := range a.s.Env.Network.WithRole(cluster.Gateway) {
		if p.heardIn[gateway.Name] == 0 {
			p.heardIn[gateway.Name] = head.Block
		}
		silence := time.Duration(head.Block-p.heardIn[gateway.Name]) * entry.BlockInterval
		log.SilentMs[gateway.Name] = silence.Milliseconds()
		p.silent.WithLabelValues(gateway.Name).Set(silence.Seconds())
	}
	p.oldest.Reset()
	p.oldest.WithLabelValues(waitsFor(&log.Backlog.Oldest)).Set(float64(log.Backlog.Oldest.AgeMs) / 1000)
	p.surveyedAt = now
	p.survey.Store(log)
}

func waitsFor(u *protocol.Unfinished) string {
	switch {
	case u.Position == 0:
		return "nothing"
	case u.Voids > 0:
		return "an attempt that is not void"
	}
	return fmt.Sprintf("its outcome from group %d", u.Groups[0])
}

func (s *sequencer) measureProgress() {
	p, factory := &s.progress, s.Env.Metrics
	options := func(name, help string) prometheus.GaugeOpts {
		return prometheus.GaugeOpts{Name: "weft_sequencer_" + name, Help: help}
	}
	surveyed := func(name, help string, value func(*protocol.LogHealth) float64) {
		factory.NewGaugeFunc(options(name, help), func() float64 { return value(p.survey.Load()) })
	}
	factory.NewGaugeFunc(options("still_seconds", "The time since a record was applied."), func() float64 { return p.still().Seconds() })
	for _, c := range causes {
		o := options("still_because", "1 if this sequencer leads, and its log stands still for this cause.")
		o.ConstLabels = prometheus.Labels{"cause": c.name}
		factory.NewGaugeFunc(o, func() float64 { return float64(min(len(s.blame(c)), 1)) })
	}
	surveyed("rules", "The version of the log's rules in force.", func(l *protocol.LogHealth) float64 { return float64(l.Rules) })
	factory.NewGaugeFunc(options("clock_error_seconds", "How far the wall clock is ahead of the log's time."), func() float64 { return float64(p.clockErrorMs.Load()) / 1000 })
	surveyed("unfinished", "Saved transactions without an outcome in the log.", func(l *protocol.LogHealth) float64 { return float64(l.Backlog.Count) })
	surveyed("most_voids", "The most void attempts of one of those.", func(l *protocol.LogHealth) float64 { return float64(l.Backlog.MostVoid.Voids) })
	p.oldest = factory.NewGaugeVec(options("oldest_unfinished_seconds", "The age of the oldest of those."), []string{"waits_for"})
	p.silent = factory.NewGaugeVec(options("gateway_silent_seconds", "The time since a gateway's last request was applied."), []string{"gateway"})
}

// hangs says what has taken too long, or nothing. It waits for no other goroutine, since that may be the one that hangs.
func (s *sequencer) hangs() string {
	for _, work := range []struct {
		since int64
		what  string
	}{{s.progress.writer.since.Load(), "a write to its Raft log"}, {s.applier.pipeline.workingSince(), "applying one record"}} {
		if since := time.Duration(work.since); since != 0 && raftloop.Uptime()-since > handover.HangsAfter {
			return fmt.Sprintf("its disk seems to hang: %s has taken %v so far", work.what, (raftloop.Uptime() - since).Round(time.Second))
		}
	}
	return ""
}

// whyBehind is Lag.NotReady. But until it has seen the log grow, a sequencer could not vouch for its end if the next one restarted.
func (s *sequencer) whyBehind() string {
	if why := s.lag.NotReady(); why != "" || s.standstill.HasGrown() {
		return why
	}
	return "catching up with the log: it has not grown since this sequencer started"
}
