// Package derive turns the records of the Raft log into batches, and defines the snapshots that replace them.
//
// Call Load, and then Decode and Derive for each later record, in the order of the Raft log.
package derive

import (
	"cmp"
	"fmt"
	"sync/atomic"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/model/stored"
	"weft.dev/weft/internal/model/version1"
	order1 "weft.dev/weft/internal/model/version1/order"
	"weft.dev/weft/internal/sequencer/order"
	"weft.dev/weft/internal/sequencer/table"
)

// A Deriver derives batches from the Raft log's records, with the machine of each record's version.
//
// The order of the log rests on these invariants:
//   - A batch depends only on the snapshot, the records before it and the cluster file's fixed terms. Chain detects a breach.
//   - Each record gives one batch, whose Seq is one more than the last and whose Parent is the last one's Hash. Derive asserts that.
//   - Positions, blocks and the version of the rules never go back. Derive asserts that too.
//
// A log of the first release begins with a snapshot and records of version 1, and the frozen machine takes those.
// At the first later record the live machine takes over its state. No snapshot is made before that.
type Deriver struct {
	file  *cluster.File
	table *table.Table
	chain Chain
	// view is the machine's, as of a recent record. It is all that Decode uses of the Deriver.
	view atomic.Pointer[order.View]

	// frozen is nil unless the last record or snapshot was of version 1.
	frozen *order1.Machine
	// machine is nil while frozen has a state that has not been converted. See Live.
	machine *order.Machine
}

// New returns a Deriver that has yet to Load.
func New(file *cluster.File, t *table.Table) *Deriver { return &Deriver{file: file, table: t} }

// Chain may be used by any goroutine.
func (d *Deriver) Chain() *Chain { return &d.chain }

// IsFrozen reports whether the last record or snapshot was of version 1.
func (d *Deriver) IsFrozen() bool { return d.frozen != nil }

// A Record is one of the Raft log on its way to a batch. It may be used again after Reset, which keeps its memory.
type Record struct {
	// Decode sets these.
	Decoded    order.Record
	IsVersion1 bool // so Decoded is not set

	// Derive sets these.
	Header  *entry.Batch
	Replies []*protocol.SubmitReply
	batch1  *entry.PackedBatch // only if IsVersion1
}

// Batch must be called once for each record that has a header.
func (r *Record) Batch() *entry.PackedBatch {
	if r.IsVersion1 {
		return r.batch1
	}
	return r.Decoded.Batch()
}

// Reset drops what Derive has set.
func (r *Record) Reset() { r.Header, r.batch1, r.Replies = nil, nil, nil }

// Load goes on from a snapshot, whose table has been fetched, and returns its encoded roster. The genesis is empty, and has none.
func (d *Deriver) Load(data []byte) (roster []byte, err error) {
	d.frozen, d.machine = nil, nil
	var parts SnapshotParts
	if len(data) > 0 {
		if parts, err = SplitSnapshot(data); err != nil {
			return nil, err
		}
	}
	if err := d.table.Restore(parts.Files); err != nil {
		return nil, err
	}
	switch {
	case len(data) == 0:
		d.machine = order.New(d.file)
	case parts.Version == compat.Version1:
		d.frozen, err = order1.Restore(d.file.Groups, d.table, parts.Machine)
	default:
		d.machine, err = order.Restore(d.file, parts.Machine)
	}
	if err != nil {
		return nil, fmt.Errorf("the snapshot: %w", compat.UnknownShape(err))
	}
	if d.machine != nil {
		d.machine.MoveTable(d.table)
	}
	d.view.Store(new(order.GenesisView(d.file.Groups)))
	head := d.Head()
	d.chain.add(head)
	if head.Seq > 0 || head.Rules != 0 {
		err = compat.Rules.Check(head.Rules)
	}
	return parts.Roster, err
}

// Head is as of the last record or snapshot.
func (d *Deriver) Head() protocol.Head {
	if d.frozen != nil {
		return stored.HeadFrom1(new(d.frozen.Head()))
	}
	return d.machine.Head()
}

// Live returns the machine that answers reads.
func (d *Deriver) Live() *order.Machine {
	if d.machine == nil {
		d.machine = order.From1(d.frozen.State())
	}
	return d.machine
}

// Decode does the part of the work that does not depend on the records before. It may run beside Derive.
func (d *Deriver) Decode(r *Record, data []byte) error {
	rules, err := protocol.RulesOf(data)
	if err := cmp.Or(compat.UnknownShape(err), compat.Rules.Check(rules)); err != nil {
		return err
	}
	if r.IsVersion1 = rules == compat.Version1; r.IsVersion1 {
		return nil
	}
	return compat.UnknownShape(r.Decoded.Prepare(data, *d.view.Load()))
}

// Derive applies a decoded record, and gives it its header and replies. A record of version 1 has no replies.
func (d *Deriver) Derive(r *Record, data []byte) (err error) {
	if r.IsVersion1 {
		if r.batch1, err = d.deriveFrozen(data); err == nil {
			r.Header = &r.batch1.Header
		}
		return err
	}
	if err := d.chain.check(r.Decoded.Derived); err != nil {
		return err
	}
	d.table.Prefetch(r.Decoded.TableKeys())
	before := d.Live().Head()
	r.Header, r.Replies = d.Live().ApplyRecord(&r.Decoded)
	mustFollow(before, r.Header)
	d.frozen = nil
	d.view.Store(new(d.machine.View()))
	d.chain.add(d.machine.Head())
	return nil
}

func mustFollow(before protocol.Head, b *entry.Batch) {
	isNext := b.Seq == before.Seq+1 && b.Parent == before.Hash
	goesBack := b.Last < before.Position || b.Block < before.Block || b.Rules < before.Rules
	if !isNext || goesBack {
		panic(fmt.Sprintf("batch %+v does not follow %+v", *b, before))
	}
}

// BatchOf decodes and derives a record at once.
func (d *Deriver) BatchOf(record []byte) (*entry.Batch, error) {
	r := new(Record)
	if err := d.Decode(r, record); err != nil {
		return nil, err
	}
	if err := d.Derive(r, record); err != nil {
		return nil, err
	}
	return r.Batch().Unpack()
}

func (d *Deriver) deriveFrozen(data []byte) (*entry.PackedBatch, error) {
	proposal := new(version1.Proposal)
	if err := stored.Whole(proposal.UnmarshalMsg(data)); err != nil {
		return nil, err
	}
	if err := d.chain.check(protocol.Checkpoint{Seq: proposal.Derived.Seq, Hash: proposal.Derived.Hash}); err != nil {
		return nil, err
	}
	if d.frozen == nil {
		if head := d.machine.Head(); head.Seq > 0 {
			return nil, fmt.Errorf("it is of version 1, but batch %d before it is of version %d", head.Seq, head.Rules)
		}
		// The release had made no snapshot yet, and the genesis has no version.
		if err := d.table.Restore(nil); err != nil {
			return nil, err
		}
		d.frozen = order1.New(order.Genesis1(d.file), d.table)
	}
	batch := stored.BatchFrom1(d.frozen.Apply(proposal))
	d.machine = nil
	d.chain.add(d.Head())
	return batch.Pack(), nil
}
