package sequencer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/model/stored"
	"weft.dev/weft/internal/relay"
	"weft.dev/weft/internal/sequencer/consensus"
	"weft.dev/weft/internal/sequencer/derive"
	"weft.dev/weft/internal/sequencer/rejoin"
	"weft.dev/weft/internal/sequencer/table"
)

// A compaction says when the Raft log is replaced by a snapshot.
type compaction struct {
	after      time.Duration
	afterBytes int // or sooner, if the log has grown this much
	keepBytes  int // of the log before a snapshot, so that a slow follower needs none
	// catchUpBytes are kept instead while a follower fetches a snapshot. Otherwise, on a busy
	// log, the records after each snapshot would be gone by the time that it had arrived.
	catchUpBytes    int
	unsavedBytes    int // if not mostUnsavedBytes
	unfinishedBytes int // if not mostUnfinishedBytes
}

// No snapshot can be saved while the relay fetches a gap, which may take minutes. Until one is, the records stay in memory:
// a follower may need them, and they may be the only source of their batches. Beyond this many the node takes no more.
const mostUnsavedBytes = 512 << 20

// Transactions that have yet to run are in every sequencer's memory and in each snapshot, so all would run out of
// memory together. Each gateway has its own bound, but there may be any number of those.
//
// Beyond mostUnfinishedBytes the log is crowded: it takes only new transactions that can't be void. Those end whatever group is
// down, so one part in exactShare of that room is enough for them. It is swamped, and takes none, while attempts that are under way have more.
// So voids alone, which may wait for any time, never keep out everybody. Only wrong predictions could take them to twice the bound.
const (
	mostUnfinishedBytes = 256 << 20
	exactShare          = 8
)

// A snapshot holds a generation of writers, so one for each generation would add about a quarter to the Raft log's bytes.
// At 100,000 tx/s these bounds give one for every two generations, and keep most of a second of records behind it.
var usualCompaction = compaction{after: 20 * time.Second, afterBytes: 256 << 20, keepBytes: 32 << 20, catchUpBytes: 256 << 20}

// A task is a committed record, or else reads that must see all earlier ones.
type task struct {
	record consensus.Record
	round  *round // if this node proposed the record
	reads  []read
}

func (t *task) blame(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("apply record %d of the Raft log: %w", t.record.Index, err)
}

// A snapshot is the state after a record, not yet encoded.
type snapshot struct {
	after   consensus.Record
	seq     uint64
	machine func() []byte
	table   func(context.Context) (table.Files, error)
	roster  protocol.Roster
}

// An applier turns committed records into batches and replies. The Deriver, and the last five fields, belong to the stage of the rules.
//
// It applies every committed record once, in Raft's order, and fails at a gap. A read sees all the records that were queued before it.
// A batch reaches the proof memo before any read can show it, and the relay and the feed before its requests get their replies.
type applier struct {
	compaction
	*derive.Deriver
	pipeline  pipeline
	s         *sequencer
	relay     *relay.Relay
	tasks     chan task
	snapshots chan snapshot
	saving    atomic.Bool
	overfull  atomic.Bool // too much has been applied while saving: see mostUnsavedBytes
	crowded   atomic.Bool // see mostUnfinishedBytes
	swamped   atomic.Bool // likewise
	mayPledge atomic.Bool // see compat.Pledges
	moving    atomic.Bool // a move is under way
	anchor    atomic.Pointer[anchor]
	restoring atomic.Int32 // snapshots among the tasks: until each is applied, the relay does not know what it lacks

	index uint64 // of the last record. The next must follow it, or be a snapshot

	roster        protocol.Roster
	rosterAt      time.Time // when this node had put it in force
	rosterChanged bool      // since the last batch
	snapshotAt    time.Time
	bytes         int // applied since then. Records count as if they were not compressed, since their batches are not
}

func newApplier(s *sequencer, embedded *relay.Relay, c compaction) *applier {
	a := &applier{compaction: c, Deriver: derive.New(s.Env.Cluster, s.table), s: s, relay: embedded, tasks: make(chan task, maxBacklog), snapshots: make(chan snapshot, 1)}
	a.anchor.Store(new(anchor))
	p := &a.pipeline
	p.open(a.decode, a.apply, a.publish)
	s.Env.MeasureLoop("decode", p.decode.meter.busy)
	s.Env.MeasureLoop("rules", p.rules.meter.busy)
	s.Env.MeasureLoop("publish", p.publish.meter.busy)
	return a
}

func (a *applier) run() error {
	for ctx := a.s.Ctx; ; {
		select {
		case t := <-a.tasks:
			if err := a.do(ctx, t); ctx.Err() != nil {
				return nil
			} else if err != nil {
				return err
			}
		case <-ctx.Done():
			return nil
		}
	}
}

// do passes proposals and reads to the pipeline. The other records are rare, and are applied while that is empty.
func (a *applier) do(ctx context.Context, t task) error {
	if t.reads != nil {
		return a.pipeline.add(ctx, t)
	}
	if t.record.Kind != consensus.Restored && t.record.Index != a.index+1 {
		return t.blame(fmt.Errorf("it does not follow record %d", a.index))
	}
	a.index = t.record.Index
	switch {
	case t.record.Kind != consensus.Proposed:
		return a.pipeline.alone(ctx, func() error { return a.reconfigure(t) })
	case len(t.record.Data) == 0:
		return nil
	}
	return a.pipeline.add(ctx, t)
}

// reconfigure applies a snapshot, or a change of the nodes.
func (a *applier) reconfigure(t task) (err error) {
	if t.record.Kind == consensus.Restored {
		defer a.restoring.Add(-1)
		err = a.restore(t.record.Data)
	} else if len(t.record.Data) > 0 {
		a.rosterChanged = true
		err = a.applyRoster(t.record.Data)
	}
	if err != nil {
		return t.blame(err)
	}
	return a.checkFile(t.record.Members)
}

func (a *applier) notRestored() string {
	if a.restoring.Load() > 0 {
		return "restoring a snapshot of the Raft log"
	}
	return ""
}

func (a *applier) restore(data []byte) error {
	a.snapshotAt, a.bytes, a.roster = time.Now(), 0, protocol.Roster{}
	a.overfull.Store(false)
	roster, err := a.Load(data)
	if err != nil {
		return err
	}
	a.advance()
	a.needApplied(a.index, true)
	if len(data) == 0 {
		return nil
	}
	if err := a.applyRoster(roster); err != nil { // first, so that the relay fetches only from its own log
		return err
	}
	a.relay.Need(a.Head().Seq) // no record of this node's gives those batches again
	return nil
}

// advance notes the machine's new head, before anything is answered from it.
func (a *applier) advance() {
	a.s.Env.FollowRules(a.Head().Rules)
	a.mayPledge.Store(a.Head().Rules.Has(compat.Pledges))
	if a.IsFrozen() {
		return
	}
	most := cmp.Or(a.unfinishedBytes, mostUnfinishedBytes)
	all, void := a.Live().UnfinishedBytes()
	a.crowded.Store(all > most)
	a.swamped.Store(all > most && all-void > most/exactShare || all > 2*most)
}

func (a *applier) applyRoster(data []byte) error {
	var roster protocol.Roster
	if err := stored.Roster(data, &roster); err != nil {
		return err
	}
	if a.roster.Log != 0 && roster.Log != a.roster.Log {
		return nil // a leader may name the log again before it has applied the first name
	}
	a.roster = roster
	if err := a.s.Env.Learn(&roster); err != nil || roster.Log == 0 {
		return err
	}
	a.rosterAt = time.Now()
	a.s.examiner.NoteRoster(roster, a.Head().Time)
	a.s.notes.Change(func(n *rejoin.Notes) { n.MayFound = false })
	return nil
}

// decode is the first stage.
func (a *applier) decode(j *job) error {
	if j.reads != nil {
		return nil
	}
	return a.Decode(&j.Record, j.record.Data)
}

// apply is the stage of the rules: it does all that needs the machine.
func (a *applier) apply(j *job) (err error) {
	if j.reads != nil {
		for _, read := range j.reads {
			read(a.Live(), nil)
		}
		return nil
	}
	before := a.Head().Position
	if err := a.Derive(&j.Record, j.record.Data); err != nil {
		return err
	}
	a.advance()
	a.needApplied(j.record.Index, protocol.IsIrreplaceable(j.record.Data))
	if j.Header.Last > before || len(j.Header.Teams) > 0 || a.rosterChanged { // here, since a read may show the batch before it is published
		a.rosterChanged = false
		proof := protocol.ProofOf(j.Header)
		proof.Log, proof.Roster = a.roster.Log, a.roster.Revision()
		if err := a.s.proofMemo.Check(proof); err != nil {
			return err
		}
		a.s.proofMemo.Note(proof)
	}
	if j.IsVersion1 {
		return nil
	}
	a.moving.Store(a.Live().Moving())
	a.noteProgress(&j.Decoded)
	a.bytes += max(len(j.record.Data), j.Decoded.UncompressedBytes())
	a.maybeSnapshot(j.record)
	return nil
}

// publish is the last stage: it joins the batch, gives it to the relay and the feed, and then replies.
func (a *applier) publish(j *job) error {
	if j.Header == nil {
		return nil
	}
	batch := j.Batch()
	a.relay.Append(batch)
	if j.IsVersion1 { // nobody waits for such a record
		return nil
	}
	// Before the replies, and on followers too: the next leader will be asked for the batch's outputs.
	a.s.feed.Add(slices.Collect(j.Decoded.WellFormed), batch)
	if r := j.round; r != nil {
		for i, call := range r.submits {
			if j.Replies[i] == nil {
				call.reply(nil, errMalformed)
			} else {
				a.s.feed.TellInputs(call.request, j.Replies[i])
				call.reply(j.Replies[i], nil)
			}
		}
		a.s.inbox.release(r)
		a.s.metrics.commit.Observe(time.Since(r.started).Seconds())
	}
	a.s.metrics.noteBatch(batch, j.Replies)
	return nil
}

// takesRecords reports whether the Raft log in memory may grow.
func (a *applier) takesRecords() bool { return !a.saving.Load() || !a.overfull.Load() }

func (a *applier) maybeSnapshot(after consensus.Record) {
	if a.saving.Load() && a.bytes > cmp.Or(a.unsavedBytes, mostUnsavedBytes) {
		a.overfull.Store(true)
	}
	if a.saving.Load() || a.bytes < a.afterBytes && time.Since(a.snapshotAt) < a.after {
		return
	}
	if encode := a.Live().Snapshot(); encode != nil {
		a.overfull.Store(false)
		a.saving.Store(true)
		a.snapshotAt, a.bytes, after.Data = time.Now(), 0, nil
		a.snapshots <- snapshot{after, a.Live().Head().Seq, encode, a.s.table.Freeze(), a.roster}
	}
}

// saveSnapshots replaces the start of the Raft log with a snapshot, once the
// relay can no longer need those records to derive its batches again.
func (a *applier) saveSnapshots() error {
	for s := a.s; ; a.saving.Store(false) {
		var next snapshot
		select {
		case next = <-a.snapshots:
		case <-s.Ctx.Done():
			return nil
		}
		files, err := next.table(s.Ctx)
		if errors.Is(err, table.ErrSuperseded) || s.Ctx.Err() != nil {
			continue
		} else if err != nil {
			return err
		}
		if a.relay.AwaitDurable(s.Ctx, next.seq) != nil {
			return nil
		}
		data, after := derive.EncodeSnapshot(files, next.machine(), &next.roster), next.after
		if err := s.log.SaveSnapshot(&pb.Snapshot{Metadata: after.Metadata(), Data: data}); err != nil {
			return err
		}
		if err := s.table.Trim(after.Index, files); err != nil {
			return err
		}
		s.metrics.snapshots.Inc()
		s.metrics.snapshotBytes.Set(float64(len(data)))
		s.Post(func() { s.compact(after, a.compaction) })
	}
}
