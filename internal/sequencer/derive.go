package sequencer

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

// A deriver derives batches from the Raft log's records, with the machine of each record's version.
//
// A log of the first release begins with a snapshot and records of version 1, and the frozen machine takes those.
// At the first later record the live machine takes over its state. No snapshot is made before that.
type deriver struct {
	file  *cluster.File
	table *table.Table
	chain chain
	// view is the machine's, as of a recent record. It is all that decode uses of the deriver.
	view atomic.Pointer[order.View]

	// frozen is nil unless the last record or snapshot was of version 1.
	frozen *order1.Machine
	// machine is nil while frozen has a state that has not been converted. See live.
	machine *order.Machine
}

// load goes on from a snapshot, whose table has been fetched, and returns its encoded roster. The genesis is empty, and has none.
func (d *deriver) load(data []byte) (roster []byte, err error) {
	d.frozen, d.machine = nil, nil
	var parts snapshotParts
	if len(data) > 0 {
		if parts, err = splitSnapshot(data); err != nil {
			return nil, err
		}
	}
	if err := d.table.Restore(parts.files); err != nil {
		return nil, err
	}
	switch {
	case len(data) == 0:
		d.machine = order.New(d.file)
	case parts.version == compat.Version1:
		d.frozen, err = order1.Restore(d.file.Groups, d.table, parts.machine)
	default:
		d.machine, err = order.Restore(d.file, parts.machine)
	}
	if err != nil {
		return nil, fmt.Errorf("the snapshot: %w", compat.UnknownShape(err))
	}
	if d.machine != nil {
		d.machine.MoveTable(d.table)
	}
	d.view.Store(new(order.GenesisView(d.file.Groups)))
	head := d.head()
	d.chain.add(head)
	if head.Seq > 0 || head.Rules != 0 {
		err = compat.Rules.Check(head.Rules)
	}
	return parts.roster, err
}

func (d *deriver) head() protocol.Head {
	if d.frozen != nil {
		return stored.HeadFrom1(new(d.frozen.Head()))
	}
	return d.machine.Head()
}

// live returns the machine that answers reads.
func (d *deriver) live() *order.Machine {
	if d.machine == nil {
		d.machine = order.From1(d.frozen.State())
	}
	return d.machine
}

// decode does the part of a job that does not depend on the records before. It may run beside derive.
func (d *deriver) decode(j *job) error {
	if j.reads != nil {
		return nil
	}
	rules, err := protocol.RulesOf(j.record.Data)
	if err := cmp.Or(compat.UnknownShape(err), compat.Rules.Check(rules)); err != nil {
		return err
	}
	if j.isVersion1 = rules == compat.Version1; j.isVersion1 {
		return nil
	}
	return compat.UnknownShape(j.decoded.Prepare(j.record.Data, *d.view.Load()))
}

// derive applies a job's record, and gives the job its header and replies. A record of version 1 has no replies.
func (d *deriver) derive(j *job) (err error) {
	if j.isVersion1 {
		if j.batch1, err = d.deriveFrozen(j.record.Data); err == nil {
			j.header = &j.batch1.Header
		}
		return err
	}
	if err := d.chain.check(j.decoded.Derived); err != nil {
		return err
	}
	d.table.Prefetch(j.decoded.TableKeys())
	j.header, j.replies = d.live().ApplyRecord(&j.decoded)
	d.frozen = nil
	d.view.Store(new(d.machine.View()))
	d.chain.add(d.machine.Head())
	return nil
}

// batchOf decodes and derives a record at once.
func (d *deriver) batchOf(record []byte) (*entry.Batch, error) {
	j := new(job)
	j.record.Data = record
	if err := d.decode(j); err != nil {
		return nil, err
	}
	if err := d.derive(j); err != nil {
		return nil, err
	}
	return j.batch().Unpack()
}

func (d *deriver) deriveFrozen(data []byte) (*entry.PackedBatch, error) {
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
	d.chain.add(d.head())
	return batch.Pack(), nil
}
