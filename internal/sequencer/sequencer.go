// Package sequencer runs a member of the Raft group that orders transactions.
//
// Its goroutines form a pipeline, and none waits for a later one unless that is far behind:
//
//	calls ─▶ loop ─▶ peers
//	          │ ▲
//	          │ └─▶ writer (package raftlog)
//	          ▼
//	       applier: decode ─▶ rules (packages derive, order) ─▶ the embedded relay, the feed, replies
//	                            └─▶ snapshotter
//
// The loop owns the consensus.Node and the open calls; the applier owns the order.Machine.
//
// This package is that pipeline. The protocols around it are packages, which reach the loop through raftloop:
// rejoin decides when a sequencer that has restarted may go on, handover when a leader resigns, and roster makes the changes of nodes.
package sequencer

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/ownership"
	"weft.dev/weft/internal/relay"
	"weft.dev/weft/internal/sequencer/clock"
	"weft.dev/weft/internal/sequencer/consensus"
	"weft.dev/weft/internal/sequencer/feed"
	"weft.dev/weft/internal/sequencer/handover"
	"weft.dev/weft/internal/sequencer/raftlog"
	"weft.dev/weft/internal/sequencer/raftloop"
	"weft.dev/weft/internal/sequencer/raftstore"
	"weft.dev/weft/internal/sequencer/rejoin"
	"weft.dev/weft/internal/sequencer/roster"
	"weft.dev/weft/internal/sequencer/table"
)

const (
	// If the disk or the applier is this many steps behind, the loop waits for it,
	// falls silent, and so gives up the lead. It usually has by then: see package handover.
	maxBacklog = 8192
)

type sequencer struct {
	*raftloop.Loop
	log      *raftlog.Log
	table    *table.Table
	metrics  *metrics
	applier  *applier
	inbox    inbox
	feed     feed.Feed
	writes   chan []*consensus.Write
	progress progress
	lag      node.Lag

	editor *roster.Editor
	judge  *handover.Judge

	notes      *rejoin.Notebook
	proofMemo  *rejoin.ProofMemo
	raftMemo   *rejoin.RaftMemo
	standstill *rejoin.Standstill
	examiner   *rejoin.Examiner
	strangers  *rejoin.Strangers
	notaries   *rejoin.Notaries

	// The rest belongs to the loop.
	clock          *clock.Clock
	gap            *clock.Gap  // in the log's time, for which the present leader awaits the operator's word before it opens
	lead           *leadership // nil unless this node leads
	readToken      uint64      // the last given to Raft, in any term
	transport      transport
	unwritten      []*consensus.Write // not yet given to the writer. Each CanWait
	relayedSeq     uint64             // the end of the relay's log at the start
	tenureRevision uint64             // see beginTenure
	lost           string             // why this leader must not go on
}

// Run is a sequencer. It stops if its disk fails.
func Run(ctx context.Context, env *node.Env) error { return run(ctx, env, usualCompaction) }

// RunUncompacted is Run for tests that need the whole Raft log, however slow their machine is.
func RunUncompacted(ctx context.Context, env *node.Env) error {
	c := usualCompaction
	c.after = 24 * time.Hour
	return run(ctx, env, c)
}

func run(ctx context.Context, env *node.Env, c compaction) error {
	log, table, stored, err := raftstore.Open(ctx, env)
	if err != nil {
		return err
	}
	defer log.Close()
	defer table.Close()
	if err := env.ClaimStore(ownership.RaftStore); err != nil { // only now: a damaged log is set aside with its marks
		return err
	}
	s := &sequencer{
		Loop: raftloop.New(env), log: log, table: table, metrics: newMetrics(env),
		inbox:  inbox{filled: make(chan struct{}, 1)},
		writes: make(chan []*consensus.Write, maxBacklog),
	}
	s.notes, err = rejoin.OpenNotebook(s.Loop, stored.Snapshot == nil)
	if err := cmp.Or(err, s.notes.CheckOutvoted()); err != nil {
		return err
	}
	if err := raftstore.ConfirmAnonymous(ctx, env, stored); err != nil {
		return err
	}
	workers, ctx := errgroup.WithContext(ctx)
	s.Ctx = ctx
	s.proofMemo = rejoin.OpenProofMemo(env)
	defer s.proofMemo.Close()
	s.standstill = rejoin.NewStandstill(s.Loop, log, s.notes, s.proofMemo)
	s.raftMemo = rejoin.OpenRaftMemo(s.standstill)
	defer s.raftMemo.Close()
	recalled := s.raftMemo.Recall()
	lost, forgot := log.Lost()
	s.Raft, err = consensus.New(consensus.Config{
		ID: raftloop.IDOf(env.Self.Name), Seeds: s.Seeds(), Committed: s.notes.Read().Committed, Memo: recalled, MayBegin: s.standstill.MayBegin,
		Rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Log: env.Log, Forgot: forgot, Lost: lost,
	}, stored)
	if err != nil {
		return err
	}
	if err := relay.CheckOwner(ctx, env, raftstore.Tenures(stored.Entries)); err != nil {
		return err
	}
	embedded, err := relay.Embed(ctx, env)
	if err != nil {
		return err
	}
	s.Status, s.relayedSeq = s.Raft.Status(), embedded.Durable()
	s.clock = clock.New(s.moment())
	s.applier = newApplier(s, embedded, c)
	s.examiner = rejoin.NewExaminer(s.standstill, rejoin.Log{
		Chain: s.applier.Chain(), Relay: embedded, TakesCalls: s.inbox.isOpen, ConfirmedHead: s.confirmedHead, Close: s.closeLeadership,
	})
	s.strangers = rejoin.NewStrangers(s.examiner)
	s.notaries = rejoin.NewNotaries(s.strangers, s.applier.mayPledge.Load)
	s.judge = handover.New(s.Loop, s.ownLack, s.lastProposed)
	s.editor = s.newEditor()
	env.ReadyUnless(s.hangs)
	env.ReadyUnless(s.applier.notRestored)
	env.ReadyUnless(s.whyBehind)
	s.reportTable()
	s.watchProgress()
	s.serveClients()
	s.serveMoves()
	s.serveTeams()
	s.serveExports()
	s.servePeers()
	s.serveCanvasses()
	s.serveDetours()
	protocol.GiveUp.Handle(env.Server, s.standstill.GiveUp)
	env.OnHealth(func(health *protocol.HealthReply) { health.Leads, health.Full = s.Leads.Load(), s.full() })
	for _, work := range []func() error{
		s.loop, s.write, s.applier.run, s.applier.saveSnapshots, s.driveMoves, s.editor.WatchMachines, s.editor.Heal, s.editor.Sweep, s.scrubTable,
		s.notes.Save, s.examiner.SpreadLoss, s.notes.SeekKeepers, s.notaries.Seek, s.judge.WatchLinks, embedded.Wait,
	} {
		workers.Go(work)
	}
	for _, work := range []func(context.Context) error{s.applier.pipeline.runRules, s.applier.pipeline.runPublisher, table.Merge} {
		workers.Go(func() error { return work(ctx) })
	}
	workers.Go(func() error { s.lag.Watch(ctx, env, embedded.Has); return nil })
	workers.Go(func() error { env.SeekRoster(ctx, s.standstill.LearnInSurvey); return nil })
	return workers.Wait()
}

func (s *sequencer) loop() error {
	ticker := time.NewTicker(consensus.TickInterval)
	defer ticker.Stop()
	alarm := time.NewTimer(0)
	defer alarm.Stop()
	for {
		select {
		case event := <-s.Events:
			event()
		case <-s.inbox.filled:
		case <-alarm.C:
		case <-ticker.C:
			s.tick()
		case <-s.Ctx.Done():
			s.resign()
			return nil
		}
		s.progress.loop.begin()
		for range len(s.Events) {
			(<-s.Events)()
		}
		s.flush()
		if s.lead != nil && s.lead.open && !s.Raft.IsResigning() {
			alarm.Reset(s.propose(time.Now()))
			s.confirm(time.Now())
			s.flush()
		}
		s.progress.loop.end()
	}
}

func (s *sequencer) tick() {
	if err := s.notes.CheckOutvoted(); err != nil {
		s.Env.Stop(err)
	}
	if s.Status.TooFewVoters {
		s.Env.Stop(fmt.Errorf("%w: this sequencer counts fewer voters than another does. It was founded with another cluster file, or %s. Start it on an empty folder", entry.ErrFork, rejoin.WentBack))
	}
	s.standstill.Tick()
	s.noteArrivals()
	s.startWrites()
	s.Raft.Tick()
	s.clock.Read(s.moment())
	switch {
	case s.lead == nil:
	case s.lead.open:
		s.promote()
	default:
		s.prepare()
	}
	s.askAboutTime()
	s.judge.Tick(s.lead != nil)
	s.report()
}

// flush passes on the work that Raft has for the others.
func (s *sequencer) flush() {
	out := s.raftMemo.Output(s.clock)
	s.addWrites(out.Writes...)
	for _, m := range out.Messages {
		s.send(m)
	}
	for _, call := range out.Spends {
		s.notaries.Spend(call)
	}
	for _, record := range out.Committed {
		if record.Kind == consensus.Restored {
			s.applier.restoring.Add(1)
		}
		s.standstill.NoteGrowth(&record)
		raftloop.Put(s.Ctx, s.applier.tasks, task{record: record, round: s.lead.take(record)})
	}
	for _, token := range out.Reads {
		if reads := s.lead.confirmed(token); reads != nil {
			raftloop.Put(s.Ctx, s.applier.tasks, task{reads: reads})
		}
	}
	s.followStatus()
}

// addWrites keeps the writes in order. Each commit brings one that would wake two goroutines and the leader for nothing.
func (s *sequencer) addWrites(writes ...*consensus.Write) {
	s.unwritten = append(s.unwritten, writes...)
	if slices.ContainsFunc(writes, func(w *consensus.Write) bool { return !w.CanWait() }) {
		s.startWrites()
	}
}

func (s *sequencer) startWrites() {
	if len(s.unwritten) > 0 {
		raftloop.Put(s.Ctx, s.writes, s.unwritten)
		s.unwritten = nil
	}
}

func (s *sequencer) followStatus() {
	status, leading := s.Raft.Status(), s.Raft.Leading()
	if status.Leader != 0 && s.metrics.noteLeader(status.Term) {
		s.Env.Log.Info("a sequencer leads", "leader", s.NameOf(status.Leader), "term", status.Term)
	}
	if s.lead != nil && (!leading || status.Term != s.Status.Term) {
		s.stepDown()
		s.applier.relay.SetLeading(false)
	}
	if status.Leader != s.Status.Leader || status.Term != s.Status.Term {
		s.gap = nil
	}
	if status.Pledged != s.Status.Pledged {
		if s.metrics.pledged.Set(0); status.Pledged {
			s.metrics.pledged.Set(1)
		}
	}
	if s.Status.Forgot && !status.Forgot {
		s.addWrites(&consensus.Write{CaughtUp: true})
	}
	if status.Recovered && !s.Status.Recovered {
		s.standstill.NoteRecovered()
	}
	if status.Owed > s.Status.Owed {
		s.notes.Change(func(n *rejoin.Notes) { n.Committed = max(n.Committed, status.Owed) })
	}
	if s.Status = status; s.lead == nil && leading {
		s.stepUp()
		s.applier.relay.SetLeading(true)
	}
}

// report tells the operator how the node is doing.
func (s *sequencer) report() {
	s.metrics.term.Set(float64(s.Status.Term))
	s.Leads.Store(s.lead != nil)
	s.noteFollowers()
	s.progress.unlisted.Store(new(s.unlistedVoters()))
	switch loss := s.notes.Read().Loss; {
	case loss != nil:
		s.Env.SetNotReady(loss.String())
	case s.lost != "":
		s.Env.SetNotReady(s.lost)
	case s.Status.SecondLog:
		s.Env.SetNotReady(rejoin.WentBack + ". Start it on an empty folder")
	case s.lead != nil && s.lead.waitsFor != "":
		s.Env.SetNotReady(s.lead.waitsFor)
	case s.standstill.AloneFor() != "":
		s.Env.SetNotReady(s.standstill.AloneFor())
	case s.gap != nil:
		s.Env.SetNotReady(waitingForWord(s.gap))
	case s.Status.Members.Index == 0 && s.Raft.Dissenter() != 0:
		s.Env.SetNotReady(fmt.Sprintf("no log is founded, because the cluster file of %s lists other sequencers than this one's: "+
			"restart them with the same file", s.NameOf(s.Raft.Dissenter())))
	case len(s.Status.Unheard) > 0:
		s.Env.SetNotReady(fmt.Sprintf("waiting to hear from %v, in case this disk has forgotten what they hold: start them or, if they are gone for good, see \"weft node give-up\"", s.namesOf(s.Status.Unheard)))
	case len(s.Status.Damaged) > 0:
		s.Env.SetNotReady(fmt.Sprintf("the Raft log of %v is damaged, and no sequencer has the records that it lost, "+
			"so the sequencers may have lost saved transactions; see \"When sequencers wait\" in docs/nodes.md", s.namesOf(s.Status.Damaged)))
	case s.Status.Members.Index == 0 && s.Status.Leader == 0 && s.standstill.WaitsFor() != "":
		s.Env.SetNotReady(s.standstill.WaitsFor())
	case s.Status.Owed > 0 && s.Status.Leader == 0:
		s.Env.SetNotReady(fmt.Sprintf("catching up with the log: record %d was saved, and no sequencer that has it leads", s.Status.Owed))
	case !s.Status.Recovered || len(s.applier.tasks) > maxBacklog/8 || !slices.Contains(s.Status.Members.Voters, s.Raft.ID):
		s.Env.SetNotReady("catching up with the log")
	case s.Status.Leader == 0 || s.Status.Leader == s.Raft.ID && (s.lead == nil || !s.lead.open):
		s.Env.SetNotReady("no sequencer leads")
	default:
		s.Env.SetReady()
	}
}

func (s *sequencer) namesOf(ids []uint64) (names []string) {
	for _, id := range ids {
		names = append(names, s.NameOf(id))
	}
	return names
}

// write syncs all the writes that are waiting at once.
func (s *sequencer) write() error {
	for {
		select {
		case writes := <-s.writes:
			for range len(s.writes) {
				writes = append(writes, <-s.writes...)
			}
			s.needWrites(writes)
			start := time.Now()
			s.progress.writer.begin()
			if err := s.log.Write(writes); err != nil {
				return fmt.Errorf("write the Raft log: %w", err)
			}
			if s.standstill.HasGrown() {
				if err := s.log.TrustEnd(); err != nil {
					return fmt.Errorf("write the Raft log: %w", err)
				}
			}
			s.progress.writer.end()
			s.metrics.noteWrite(writes, time.Since(start))
			s.Post(func() {
				for _, w := range writes {
					s.Raft.Saved(w)
				}
			})
		case <-s.Ctx.Done():
			return nil
		}
	}
}
