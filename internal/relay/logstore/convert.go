package logstore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/stored"
	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/sector"
)

// Versions 1 to 3 had no segments: an era's batches, entries and indexes were in these tables, which version 1 laid out. Their other tables are the same as today's.
const (
	batches1  = 'a' // Seq → number of entries, the batch without them
	entries1  = 'e' // position → entry
	groups1   = 'g' // group, the last of some positions → those positions; a spared entry has a key of its own
	hashes1   = 'h'
	spared1   = 'n' // position → the settlement of a spared entry: see settlement1
	senders1  = 's'
	verdicts1 = 'v'
)

// Inspect returns compat.ErrUnknown if a closed archive is of an older version, and this binary can't decode its head, last batch or last entry. It changes nothing.
func Inspect(disk vfs.FS, dir string) error {
	return database.Inspect(disk, dir, compat.Archive, func(db *pebble.DB) error {
		a := newArchive(Options{FS: disk, Dir: dir, Damaged: func(error) {}}, db)
		if err := a.load(); err != nil {
			return err
		}
		return a.Read(func(v *View) error { // an error of decoding fails the view
			if last := v.Eras[len(v.Eras)-1]; last.Seq <= v.Head.Seq {
				v.header1(last, v.Head.Seq)
			}
			if i := v.eraOf(v.Head.Position); i >= 0 {
				v.entry1(v.Eras[i], v.Head.Position)
			}
			return nil
		})
	})
}

// TenuresOf returns the tenures and the last batch of a closed archive. Unlike Open it converts nothing, so the archive may be another network's.
func TenuresOf(options Options) (all entry.Tenures, end uint64, err error) {
	err = database.Peek(options.FS, options.Dir, options.Log, func(db *pebble.DB) error {
		a := newArchive(options, db)
		if err := a.load(); err != nil {
			return err
		}
		return a.Read(func(v *View) error {
			all, end = v.Tenures(v.Head.Seq), v.Head.Seq
			return nil
		})
	})
	return all, end, err
}

// migrate moves the batches that no segment has from version 1's tables into segments.
//
// It appends them as any others, so after a crash the segments hold a prefix of them, and it goes on from there. An era's old tables
// are deleted after its last batch has been appended. So the deletion can't be durable before the segments are: see saver.
func (a *Archive) migrate() error {
	for i, in := range a.layout.Eras {
		end, isOld := a.head.Seq+1, false
		if i+1 < len(a.layout.Eras) {
			end = a.layout.Eras[i+1].Seq
		}
		err := a.Read(func(v *View) error {
			_, isOld = v.get(in.table(batches1).number(in.Seq))
			return nil
		})
		if err != nil && !isLostForGood(err) { // that has been reported
			return err
		}
		if !isOld && a.nextToMigrate() >= end {
			continue
		}
		a.options.Log.Info("the relay converts its archive", "era", i+1, "of", len(a.layout.Eras))
		for a.nextToMigrate() < end {
			if isOld && a.options.Converting != nil {
				a.options.Converting(a.nextToMigrate(), a.head.Seq)
			}
			if err := a.migratePage(in, a.nextToMigrate(), end); err != nil {
				return err
			}
			if err := errors.Join(a.saver.makeRoom(), a.Seal()); err != nil {
				return err
			}
		}
		if err := errors.Join(a.saver.save(true), a.SealAll()); err != nil {
			return err
		}
		if err := a.dropTables1(in); err != nil {
			return err
		}
		if err := a.flushMigrated(); err != nil {
			return err
		}
	}
	return nil
}

// flushMigrated frees room for the next era. Its errors are the system's, so that database.IsDamage is false of them.
func (a *Archive) flushMigrated() error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	_, err := a.Flush(ctx)
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("can't save the converted archive, so the disk may be full: %w", syscall.ETIMEDOUT)
	}
	return err
}

// nextToMigrate returns the Seq that follows the last segment.
func (a *Archive) nextToMigrate() uint64 {
	if len(a.segments) == 0 {
		return a.layout.Eras[0].Seq
	}
	last := a.segments[len(a.segments)-1]
	return last.seq + last.size().batches
}

// migratePage moves some batches from a Seq on. In the place of batches that are damaged it puts a segment that is lost.
func (a *Archive) migratePage(in era, seq, end uint64) error {
	page, damage, err := a.batches1(in, seq, end)
	if err != nil {
		return err
	}
	w := &writer{batch: a.db.NewBatch(), era: in}
	defer w.batch.Close()
	if len(page) > 0 {
		a.addFrames(w, page[0].Header.Last+1-entry.Position(len(page[0].Entries)), page)
		a.mu.Lock()
		defer a.mu.Unlock()
		return a.commitFrames(w)
	}
	first := in.First
	err = a.Read(func(v *View) error {
		for k := range v.descend(in.table(framesByEnd), in.table(framesByEnd+1)) {
			first = k.lastPosition() + 1
			break
		}
		return nil
	})
	hole := a.newSegment(in, seq, first, rand.Uint64())
	for hole.lost = hole.data.damage(damage); len(page) == 0 && err == nil && seq+hole.batches < end; {
		hole.batches++
		page, _, err = a.batches1(in, seq+hole.batches, end)
	}
	if err != nil {
		return err
	}
	w.setSegment(hole, hole.extent)
	a.segments, a.open, a.growing = append(slices.Clip(a.segments), hole), nil, nil
	return w.batch.Commit(pebble.NoSync)
}

// batches1 returns a page of batches, which ends before the first that is damaged.
func (a *Archive) batches1(in era, seq, end uint64) (page []*Batch, damage, err error) {
	err = a.Read(func(v *View) error {
		for size := 0; seq < end && size < limits.PageBytes; seq++ {
			b, count := v.header1(in, seq)
			for p := b.Last - count + 1; p <= b.Last && v.failure == nil; p++ {
				b.Entries = append(b.Entries, v.entry1(in, p))
			}
			if v.failure != nil {
				break
			}
			packed := b.Pack()
			page, size = append(page, NewBatch(packed, nil)), size+BatchSize(packed)
		}
		return nil
	})
	if isLostForGood(err) {
		return page, err, nil
	}
	return page, nil, err
}

// isLostForGood is isDamage without the disk's read errors. Those may pass, and the conversion deletes what it has passed over.
func isLostForGood(err error) bool { return isDamage(err) && !sector.IsBad(err) }

func (v *View) header1(in era, seq uint64) (b *entry.Batch, entries entry.Position) {
	b = new(entry.Batch)
	if value, ok := v.need(in.table(batches1).number(seq)); ok {
		v.fail(stored.Batch(unpack(value, (*uint64)(&entries)), b))
		v.expect(b.Seq == seq, "batch", seq)
	}
	return b, entries
}

func (v *View) entry1(in era, p entry.Position) *entry.Entry {
	e := new(entry.Entry)
	if value, ok := v.need(in.table(entries1).position(p)); ok {
		v.fail(stored.Entry(value, e))
		v.expect(e.Position == p, "entry", uint64(p))
	}
	return e
}

// settlement1 does not copy the inputs.
func settlement1(p entry.Position, value []byte) *entry.Settlement {
	var verdict, gasUsed, block, receipt, writes, source, answerer uint64
	inputs := unpack(value, &verdict, &gasUsed, &block, &receipt, &writes, &source, &answerer)
	return &entry.Settlement{
		Position: p, Verdict: entry.Verdict(verdict), GasUsed: gasUsed, Inputs: inputs,
		Receipt: receipt, Writes: writes, Source: entry.NodeID(source), Answerer: entry.NodeID(answerer),
	}
}

// dropTables1 deletes an era's old tables, but keeps the lists of spared entries, and their settlements.
func (a *Archive) dropTables1(in era) error {
	w := &writer{batch: a.db.NewBatch(), era: in}
	defer w.batch.Close()
	if in == a.layout.Eras[0] && a.layout.Spared > 0 {
		err := a.Read(func(v *View) error {
			for k := range v.ascend(in.table(groups1), prefixBytes) {
				if p := k.lastPosition(); p < in.First {
					w.set(w.table(sparedMembers).group(k.member()).position(p), nil)
				}
			}
			for k, value := range v.ascend(in.table(spared1), prefixBytes) {
				w.set(w.table(sparedSettled).position(k.lastPosition()), settlement1(k.lastPosition(), value).AppendPacked(stored.Begin(nil)))
			}
			return nil
		})
		if err != nil { // without the lists a group would miss entries, so the archive must not open
			return err
		}
	}
	for _, t := range []byte{batches1, entries1, groups1, hashes1, spared1, senders1, verdicts1} {
		_ = w.batch.DeleteRange(in.table(t), in.table(t+1), nil) // only an indexed batch can fail
	}
	return w.batch.Commit(pebble.NoSync)
}
