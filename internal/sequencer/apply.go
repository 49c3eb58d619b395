package sequencer

import (
	"cmp"
	"context"
	"encoding/binary"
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

// A snapshot is the table's files, the machine, the roster, where that begins, and the version of all this.
func (s *snapshot) encode(files table.Files) []byte {
	machine := append(files.Append(nil), s.machine()...)
	data, _ := s.roster.MarshalMsg(stored.Begin(machine)) // it was decoded from the same form
	return append(binary.BigEndian.AppendUint64(data, uint64(len(machine))), byte(compat.Written))
}

// snapshotParts are what encode joins. They have been joined in the same way in every version.
type snapshotParts struct {
	version         compat.Version
	files           table.Files
	machine, roster []byte
}

func splitSnapshot(data []byte) (parts snapshotParts, err error) {
	parts.version = compat.Version(data[len(data)-1])
	if err := compat.SequencerSnapshot.Check(parts.version); err != nil {
		return parts, err
	}
	end := len(data) - 9
	if end < 0 || binary.BigEndian.Uint64(data[end:]) > uint64(end) {
		return parts, compat.UnknownShape(errors.New("the snapshot has no roster"))
	}
	split := binary.BigEndian.Uint64(data[end:])
	parts.roster = data[split:end]
	parts.files, parts.machine, err = table.CutFiles(data[:split])
	return parts, err
}

// An applier turns committed records into batches and replies. The deriver, and the last five fields, belong to the stage of the rules.
type applier struct {
	compaction
	deriver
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
	a := &applier{compaction: c, deriver: deriver{file: s.env.Cluster, table: s.table}, s: s, relay: embedded, tasks: make(chan task, maxBacklog), snapshots: make(chan snapshot, 1)}
	a.anchor.Store(new(anchor))
	p := &a.pipeline
	p.open(a.decode, a.apply, a.publish)
	s.env.MeasureLoop("decode", p.decode.meter.busy)
	s.env.MeasureLoop("rules", p.rules.meter.busy)
	s.env.MeasureLoop("publish", p.publish.meter.busy)
	return a
}

func (a *applier) run() error {
	for ctx := a.s.ctx; ; {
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
	roster, err := a.load(data)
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
	a.relay.Need(a.head().Seq) // no record of this node's gives those batches again
	return nil
}

// advance notes the machine's new head, before anything is answered from it.
func (a *applier) advance() {
	a.s.env.FollowRules(a.head().Rules)
	a.mayPledge.Store(a.head().Rules.Has(compat.Pledges))
	if a.frozen != nil {
		return
	}
	most := cmp.Or(a.unfinishedBytes, mostUnfinishedBytes)
	all, void := a.machine.UnfinishedBytes()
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
	if err := a.s.env.Learn(&roster); err != nil || roster.Log == 0 {
		return err
	}
	a.rosterAt = time.Now()
	a.s.proofs.named.Store(&namedRoster{roster, a.head().Time})
	a.s.notes.change(func(n *notes) { n.MayFound = false })
	return nil
}

// apply is the stage of the rules: it does all that needs the machine.
func (a *applier) apply(j *job) (err error) {
	if j.reads != nil {
		for _, read := range j.reads {
			read(a.live(), nil)
		}
		return nil
	}
	before := a.head().Position
	if err := a.derive(j); err != nil {
		return err
	}
	a.advance()
	a.needApplied(j.record.Index, protocol.IsIrreplaceable(j.record.Data))
	if j.header.Last > before || len(j.header.Teams) > 0 || a.rosterChanged { // here, since a read may show the batch before it is published
		a.rosterChanged = false
		proof := protocol.ProofOf(j.header)
		proof.Log, proof.Roster = a.roster.Log, a.roster.Revision()
		if err := a.s.witness.check(proof); err != nil {
			return err
		}
		a.s.witness.note(proof)
	}
	if j.isVersion1 {
		return nil
	}
	a.moving.Store(a.machine.Moving())
	a.noteProgress(&j.decoded)
	a.bytes += max(len(j.record.Data), j.decoded.UncompressedBytes())
	a.maybeSnapshot(j.record)
	return nil
}

// publish is the last stage: it joins the batch, gives it to the relay and the feed, and then replies.
func (a *applier) publish(j *job) error {
	if j.header == nil {
		return nil
	}
	batch := j.batch()
	a.relay.Append(batch)
	if j.isVersion1 { // nobody waits for such a record
		return nil
	}
	// Before the replies, and on followers too: the next leader will be asked for the batch's outputs.
	a.s.feed.Add(slices.Collect(j.decoded.WellFormed), batch)
	if r := j.round; r != nil {
		for i, call := range r.submits {
			if j.replies[i] == nil {
				call.reply(nil, errMalformed)
			} else {
				a.s.feed.TellInputs(call.request, j.replies[i])
				call.reply(j.replies[i], nil)
			}
		}
		a.s.inbox.release(r)
		a.s.metrics.commit.Observe(time.Since(r.started).Seconds())
	}
	a.s.metrics.noteBatch(batch, j.replies)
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
	if encode := a.machine.Snapshot(); encode != nil {
		a.overfull.Store(false)
		a.saving.Store(true)
		a.snapshotAt, a.bytes, after.Data = time.Now(), 0, nil
		a.snapshots <- snapshot{after, a.machine.Head().Seq, encode, a.s.table.Freeze(), a.roster}
	}
}

// saveSnapshots replaces the start of the Raft log with a snapshot, once the
// relay can no longer need those records to derive its batches again.
func (a *applier) saveSnapshots() error {
	for s := a.s; ; a.saving.Store(false) {
		var next snapshot
		select {
		case next = <-a.snapshots:
		case <-s.ctx.Done():
			return nil
		}
		files, err := next.table(s.ctx)
		if errors.Is(err, table.ErrSuperseded) || s.ctx.Err() != nil {
			continue
		} else if err != nil {
			return err
		}
		if a.relay.AwaitDurable(s.ctx, next.seq) != nil {
			return nil
		}
		data, after := next.encode(files), next.after
		if err := s.log.SaveSnapshot(&pb.Snapshot{Metadata: after.Metadata(), Data: data}); err != nil {
			return err
		}
		if err := s.table.Trim(after.Index, files); err != nil {
			return err
		}
		s.metrics.snapshots.Inc()
		s.metrics.snapshotBytes.Set(float64(len(data)))
		s.post(func() { s.compact(after, a.compaction) })
	}
}
