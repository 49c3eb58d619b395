// Package sequencer runs a member of the Raft group that orders transactions.
//
// Its goroutines form a pipeline, and none waits for a later one unless that is far behind:
//
//	calls ─▶ loop ─▶ peers
//	          │ ▲
//	          │ └─▶ writer (package raftlog)
//	          ▼
//	       applier: decode ─▶ rules (package order) ─▶ the embedded relay, the feed, replies
//	                            └─▶ snapshotter
//
// The loop owns the consensus.Node and the open calls; the applier owns the order.Machine.
package sequencer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/memo"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/ownership"
	"weft.dev/weft/internal/relay"
	"weft.dev/weft/internal/sequencer/clock"
	"weft.dev/weft/internal/sequencer/consensus"
	"weft.dev/weft/internal/sequencer/feed"
	"weft.dev/weft/internal/sequencer/raftlog"
	"weft.dev/weft/internal/sequencer/table"
)

const (
	maxEvents = 4096
	// If the disk or the applier is this many steps behind, the loop waits for it,
	// falls silent, and so gives up the lead. It usually has by then: see fitness.
	maxBacklog = 8192
)

type sequencer struct {
	env     *node.Env
	ctx     context.Context
	log     *raftlog.Log
	table   *table.Table
	metrics *metrics
	applier *applier
	inbox   inbox
	feed    feed.Feed
	events  chan func() // run by the loop
	writes  chan []*consensus.Write
	leads   atomic.Bool // for the operator

	turn     chan struct{} // held by whoever changes the roster
	machines machines
	progress progress
	notes    notebook
	proofs   proofs
	witness  witness
	fitness  fitness
	lag      node.Lag

	recalledReckoning time.Duration // that of the last life on this machine that had one, or 0. It is set at the start

	// The rest belongs to the loop.
	raft         *consensus.Node
	clock        *clock.Clock
	gap          *clock.Gap // in the log's time, for which the present leader awaits the operator's word before it opens
	status       consensus.Status
	lead         *leadership // nil unless this node leads
	readToken    uint64      // the last given to Raft, in any term
	transport    transport
	standstill   standstill
	notarySearch notarySearch
	memo         *memo.Memo
	memoFailure  error
	relayedSeq   uint64 // the end of the relay's log at the start
	lost         string // why this leader must not go on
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
	log, table, stored, err := openDisk(ctx, env)
	if err != nil {
		return err
	}
	defer log.Close()
	defer table.Close()
	if err := env.ClaimStore(ownership.RaftStore); err != nil { // only now: a damaged log is set aside with its marks
		return err
	}
	s := &sequencer{
		env: env, log: log, table: table, metrics: newMetrics(env),
		inbox:  inbox{filled: make(chan struct{}, 1)},
		turn:   make(chan struct{}, 1),
		events: make(chan func(), maxEvents),
		writes: make(chan []*consensus.Write, maxBacklog),
	}
	if err := cmp.Or(s.notes.open(env, stored.Snapshot == nil), s.checkOutvoted()); err != nil {
		return err
	}
	if err := confirmAnonymous(ctx, env, stored); err != nil {
		return err
	}
	workers, ctx := errgroup.WithContext(ctx)
	s.ctx = ctx
	s.beginStandstill()
	s.memo = env.OpenMemo()
	defer s.memo.Close()
	s.witness.open(env)
	defer s.witness.memo.Close()
	recalled := s.recall()
	lost, forgot := log.Lost()
	s.raft, err = consensus.New(consensus.Config{
		ID: idOf(env.Self.Name), Seeds: s.seeds(), Committed: s.notes.read().Committed, Memo: recalled, MayBegin: s.mayBegin,
		Rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Log: env.Log, Forgot: forgot, Lost: lost,
	}, stored)
	if err != nil {
		return err
	}
	if err := relay.CheckOwner(ctx, env, tenuresOf(stored.Entries)); err != nil {
		return err
	}
	embedded, err := relay.Embed(ctx, env)
	if err != nil {
		return err
	}
	s.status, s.relayedSeq = s.raft.Status(), embedded.Durable()
	s.clock = clock.New(s.moment())
	s.applier = newApplier(s, embedded, c)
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
	s.servePledges()
	s.serveProofs()
	s.serveHails()
	s.serveDetours()
	s.serveLinks()
	s.serveOperator()
	env.OnHealth(func(health *protocol.HealthReply) { health.Leads, health.Full = s.leads.Load(), s.full() })
	for _, work := range []func() error{s.loop, s.write, s.applier.run, s.applier.saveSnapshots, s.driveMoves, s.watchMachines, s.heal, s.scrubTable, s.saveNotes, s.spreadLoss, s.seekKeepers, s.seekNotaries, s.watchLinks, embedded.Wait} {
		workers.Go(work)
	}
	for _, work := range []func(context.Context) error{s.applier.pipeline.runRules, s.applier.pipeline.runPublisher, table.Merge} {
		workers.Go(func() error { return work(ctx) })
	}
	workers.Go(func() error { s.lag.Watch(ctx, env, embedded.Has); return nil })
	workers.Go(func() error { env.SeekRoster(ctx, s.learnInSurvey); return nil })
	return workers.Wait()
}

// idOf returns a sequencer's id in Raft. It outlasts the node's disk and address.
func idOf(name string) uint64 { return xxhash.Sum64String(name)%consensus.MaxID + 1 }

var started = time.Now()

func (s *sequencer) loop() error {
	ticker := time.NewTicker(consensus.TickInterval)
	defer ticker.Stop()
	alarm := time.NewTimer(0)
	defer alarm.Stop()
	for {
		select {
		case event := <-s.events:
			event()
		case <-s.inbox.filled:
		case <-alarm.C:
		case <-ticker.C:
			s.tick()
		case <-s.ctx.Done():
			s.resign()
			return nil
		}
		s.progress.loop.begin()
		for range len(s.events) {
			(<-s.events)()
		}
		s.flush()
		if s.lead != nil && s.lead.open && !s.raft.IsResigning() {
			alarm.Reset(s.propose(time.Now()))
			s.confirm(time.Now())
			s.flush()
		}
		s.progress.loop.end()
	}
}

func (s *sequencer) tick() {
	if err := s.checkOutvoted(); err != nil {
		s.env.Stop(err)
	}
	if s.status.TooFewVoters {
		s.env.Stop(fmt.Errorf("%w: this sequencer counts fewer voters than another does. It was founded with another cluster file, or %s. Start it on an empty folder", entry.ErrFork, wentBack))
	}
	if !s.status.Recovered {
		if s.raft.Seeds = s.seeds(); len(s.raft.Seeds) > 1 {
			s.endLoneWait()
		}
	}
	if !s.status.Recovered || s.status.Leader != 0 {
		s.standstill.ledAt = time.Now()
	}
	s.noteArrivals()
	s.raft.Tick()
	s.clock.Read(s.moment())
	switch {
	case s.lead == nil:
	case s.lead.open:
		s.promote()
	default:
		s.prepare()
	}
	s.askAboutTime()
	s.judgeFitness()
	s.report()
}

// flush passes on the work that Raft has for the others.
func (s *sequencer) flush() {
	out := s.output()
	if len(out.Writes) > 0 {
		put(s.ctx, s.writes, out.Writes)
	}
	for _, m := range out.Messages {
		s.send(m)
	}
	for _, call := range out.Spends {
		s.spend(call)
	}
	for _, record := range out.Committed {
		if record.Kind == consensus.Restored {
			s.applier.restoring.Add(1)
		}
		s.noteGrowth(&record)
		put(s.ctx, s.applier.tasks, task{record: record, round: s.lead.take(record)})
	}
	for _, token := range out.Reads {
		if reads := s.lead.confirmed(token); reads != nil {
			put(s.ctx, s.applier.tasks, task{reads: reads})
		}
	}
	s.followStatus()
}

func (s *sequencer) followStatus() {
	status, leading := s.raft.Status(), s.raft.Leading()
	if status.Leader != 0 && s.metrics.noteLeader(status.Term) {
		s.env.Log.Info("a sequencer leads", "leader", s.nameOf(status.Leader), "term", status.Term)
	}
	if s.lead != nil && (!leading || status.Term != s.status.Term) {
		s.stepDown()
		s.applier.relay.SetLeading(false)
	}
	if status.Leader != s.status.Leader || status.Term != s.status.Term {
		s.gap = nil
	}
	if status.Pledged != s.status.Pledged {
		if s.metrics.pledged.Set(0); status.Pledged {
			s.metrics.pledged.Set(1)
		}
	}
	if s.status.Forgot && !status.Forgot {
		put(s.ctx, s.writes, []*consensus.Write{{CaughtUp: true}})
	}
	if status.Recovered && !s.status.Recovered {
		s.standstill.rebooted = false
		s.endLoneWait()
	}
	if status.Owed > s.status.Owed {
		s.notes.change(func(n *notes) { n.Committed = max(n.Committed, status.Owed) })
	}
	if s.status = status; s.lead == nil && leading {
		s.stepUp()
		s.applier.relay.SetLeading(true)
	}
}

// report tells the operator how the node is doing.
func (s *sequencer) report() {
	s.metrics.term.Set(float64(s.status.Term))
	s.leads.Store(s.lead != nil)
	s.noteFollowers()
	s.progress.unlisted.Store(new(s.unlistedVoters()))
	switch loss := s.notes.read().Loss; {
	case loss != nil:
		s.env.SetNotReady(loss.String())
	case s.lost != "":
		s.env.SetNotReady(s.lost)
	case s.status.SecondLog:
		s.env.SetNotReady(wentBack + ". Start it on an empty folder")
	case s.lead != nil && s.lead.waitsFor != "":
		s.env.SetNotReady(s.lead.waitsFor)
	case s.standstill.aloneFor != "":
		s.env.SetNotReady(s.standstill.aloneFor)
	case s.gap != nil:
		s.env.SetNotReady(waitingForWord(s.gap))
	case s.status.Members.Index == 0 && s.raft.Dissenter() != 0:
		s.env.SetNotReady(fmt.Sprintf("no log is founded, because the cluster file of %s lists other sequencers than this one's: "+
			"restart them with the same file", s.nameOf(s.raft.Dissenter())))
	case len(s.status.Unheard) > 0:
		s.env.SetNotReady(fmt.Sprintf("waiting to hear from %v, in case this disk has forgotten what they hold: start them or, if they are gone for good, see \"weft node give-up\"", s.namesOf(s.status.Unheard)))
	case len(s.status.Damaged) > 0:
		s.env.SetNotReady(fmt.Sprintf("the Raft log of %v is damaged, and no sequencer has the records that it lost, "+
			"so the sequencers may have lost saved transactions; see \"When sequencers wait\" in docs/nodes.md", s.namesOf(s.status.Damaged)))
	case s.status.Members.Index == 0 && s.status.Leader == 0 && s.standstill.waitsFor != "":
		s.env.SetNotReady(s.standstill.waitsFor)
	case s.status.Owed > 0 && s.status.Leader == 0:
		s.env.SetNotReady(fmt.Sprintf("catching up with the log: record %d was saved, and no sequencer that has it leads", s.status.Owed))
	case !s.status.Recovered || len(s.applier.tasks) > maxBacklog/8 || !slices.Contains(s.status.Members.Voters, s.raft.ID):
		s.env.SetNotReady("catching up with the log")
	case s.status.Leader == 0 || s.status.Leader == s.raft.ID && (s.lead == nil || !s.lead.open):
		s.env.SetNotReady("no sequencer leads")
	default:
		s.env.SetReady()
	}
}

func (s *sequencer) namesOf(ids []uint64) (names []string) {
	for _, id := range ids {
		names = append(names, s.nameOf(id))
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
			if s.standstill.grown.Load() {
				if err := s.log.TrustEnd(); err != nil {
					return fmt.Errorf("write the Raft log: %w", err)
				}
			}
			s.progress.writer.end()
			s.metrics.noteWrite(writes, time.Since(start))
			s.post(func() {
				for _, w := range writes {
					s.raft.Saved(w)
				}
			})
		case <-s.ctx.Done():
			return nil
		}
	}
}

// post hands an event to the loop, waiting for room.
func (s *sequencer) post(event func()) { put(s.ctx, s.events, event) }

var errBusy = errors.New("the sequencer is overloaded")

// offer hands an event to the loop if there is room. Half is kept for post, so
// that the loop never waits for a worker that waits for the loop.
func (s *sequencer) offer(event func()) error {
	if len(s.events) < maxEvents/2 {
		select {
		case s.events <- event:
			return nil
		default:
		}
	}
	return errBusy
}

// put drops the value if the context ends, and then every later one too: a receiver may miss the
// end of what was put, but never the middle. A select alone would choose at random each time.
func put[T any](ctx context.Context, c chan<- T, value T) {
	if ctx.Err() != nil {
		return
	}
	select {
	case c <- value:
	case <-ctx.Done():
	}
}
