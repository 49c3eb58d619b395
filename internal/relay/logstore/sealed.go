package logstore

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/packing"
	"weft.dev/weft/internal/platform/bloom"
)

const filterBitsPerKey = 12

// A sealedIndex is a file of four tables, followed by a directory. Only the directory is kept in memory: the first row of each page,
// and Bloom filters, so that most segments need no read for a hash or a sender. That is about 4 bytes for each entry.
//
// Numbers in rows are big-endian. An entry or a batch is named by its distance from the segment's first, in 4 bytes.
type sealedIndex struct {
	seq   uint64
	first entry.Position

	hashes  table // the hash's prefix, entry
	senders table // sender, entry, nonce, untried
	groups  table // group, entry
	settled table // position, batch, gas used, number in the batch, verdict, whether it states inputs

	hashFilter, senderFilter bloom.Filter
}

func newSealedIndex(s *segment) *sealedIndex {
	x := &sealedIndex{seq: s.seq, first: s.first}
	x.hashes.width, x.senders.width, x.groups.width, x.settled.width = 8+4, common.AddressLength+4+8+8, 2+4, 8+4+8+4+1+1
	for _, t := range x.tables() {
		t.file, t.cache = &s.table, s.pages
	}
	return x
}

func (x *sealedIndex) tables() []*table {
	return []*table{&x.hashes, &x.senders, &x.groups, &x.settled}
}

func (x *sealedIndex) filters() []*bloom.Filter {
	return []*bloom.Filter{&x.hashFilter, &x.senderFilter}
}

func (k key) distance(n uint32) key { return binary.BigEndian.AppendUint32(k, n) }

// distanceTo is for a position that is not before the first.
func (x *sealedIndex) distanceTo(p entry.Position) uint32 {
	return uint32(min(p-x.first, math.MaxUint32))
}

func (x *sealedIndex) position(distance []byte) entry.Position {
	return x.first + entry.Position(binary.BigEndian.Uint32(distance))
}

// attempt parses a row of senders.
func (x *sealedIndex) attempt(row []byte) (common.Address, attempt) {
	rest := row[common.AddressLength:]
	return common.Address(row), attempt{x.position(rest), binary.BigEndian.Uint64(rest[4:]), binary.BigEndian.Uint64(rest[12:])}
}

// member parses a row of groups.
func (x *sealedIndex) member(row []byte) (entry.Group, entry.Position) {
	return entry.Group(binary.BigEndian.Uint16(row)), x.position(row[2:])
}

func (x *sealedIndex) withHash(prefix uint64) (found []entry.Position, err error) {
	if x.hashFilter.MayHave(prefix) {
		k := key{}.number(prefix)
		err = x.hashes.ascend(k, k, func(row []byte) bool {
			found = append(found, x.position(row[8:]))
			return true
		})
	}
	return found, err
}

func (x *sealedIndex) attempts(sender common.Address, last entry.Position, n int) (found []attempt, err error) {
	if last >= x.first && x.senderFilter.MayHave(xxhash.Sum64(sender[:])) {
		err = x.senders.descend(sender[:], key{}.address(sender).distance(x.distanceTo(last)), func(row []byte) bool {
			_, a := x.attempt(row)
			found = append(found, a)
			return len(found) < n
		})
	}
	return found, err
}

func (x *sealedIndex) members(g entry.Group, after entry.Position, n int) (found []entry.Position, err error) {
	err = x.groups.ascend(key{}.group(g).distance(x.distanceTo(max(after+1, x.first))), key{}.group(g), func(row []byte) bool {
		_, p := x.member(row)
		found = append(found, p)
		return len(found) < n
	})
	return found, err
}

func (x *sealedIndex) fates(first, last entry.Position, visit func(entry.Position, fate)) error {
	var low, high [8]byte
	return x.settled.ascend(key(low[:0]).position(first), key(high[:0]).position(last), func(row []byte) bool {
		seq := x.seq + uint64(binary.BigEndian.Uint32(row[8:]))
		visit(entry.Position(binary.BigEndian.Uint64(row)), fate{seq, binary.BigEndian.Uint64(row[12:]), binary.BigEndian.Uint32(row[20:]), entry.Verdict(row[24]), row[25] != 0})
		return true
	})
}

// writeIndex writes the index file of a segment that has ended, and syncs it. It returns the segment's new extent.
func writeIndex(s *segment, from *openIndex) (*sealedIndex, extent, error) {
	file, err := s.table.disk.Create(s.table.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, extent{}, err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: saveBytes})
	x, out := newSealedIndex(s), bufio.NewWriterSize(file, 256<<10)
	w := &tableWriter{file: &s.table, out: out}
	w.fill(&x.hashes, func() { x.hashFilter = from.writeHashes(w) })
	w.fill(&x.senders, func() { x.senderFilter = from.writeSenders(w) })
	w.fill(&x.groups, func() { from.writeGroups(w) })
	w.fill(&x.settled, func() { from.writeFates(w) })
	directory := x.directory()
	w.writeFrame(directory)
	e := s.size()
	e.indexBytes, e.directoryBytes = w.written, uint64(len(directory))
	return x, e, errors.Join(w.err, out.Flush(), file.Sync(), file.Close())
}

func (x *sealedIndex) directory() (b []byte) {
	for _, t := range x.tables() {
		b = append(packing.AppendNumbers(b, t.offset, t.rows), t.firsts...)
	}
	for _, filter := range x.filters() {
		b = packing.AppendNumbers(b, uint64(len(*filter)))
		for _, line := range *filter {
			for _, word := range line {
				b = binary.LittleEndian.AppendUint64(b, word)
			}
		}
	}
	return b
}

// readIndex reads a sealed segment's directory.
func readIndex(s *segment, e extent) (*sealedIndex, error) {
	directory, err := s.table.read(int64(e.indexBytes-e.directoryBytes-frameHeaderBytes), int(e.directoryBytes))
	if err != nil {
		return nil, err
	}
	x, r := newSealedIndex(s), packing.Read(directory)
	for _, t := range x.tables() {
		t.offset, t.rows = r.Number(), r.Number()
		t.firsts = slices.Clone(r.Take(t.pages() * t.width))
	}
	for _, filter := range x.filters() {
		*filter = make(bloom.Filter, r.Count(64))
		for i := range *filter {
			for k := range (*filter)[i] {
				(*filter)[i][k] = r.Fixed()
			}
		}
	}
	return x, compat.UnknownShape(r.Close())
}

// The methods below take no lock, since nothing is added to a segment that has ended.

func (x *openIndex) writeHashes(w *tableWriter) bloom.Filter {
	type hashed struct {
		prefix uint64
		entry  int32
	}
	filter, all := bloom.New(int64(x.hashes.Len()), filterBitsPerKey), make([]hashed, 0, len(x.entries))
	for prefix, newest := range x.hashes.All() {
		filter.Add(*prefix)
		for n := *newest - 1; n >= 0; n = x.entries[n].sameHash {
			all = append(all, hashed{*prefix, n})
		}
	}
	slices.SortFunc(all, func(a, b hashed) int {
		if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return cmp.Compare(a.entry, b.entry)
	})
	var row key
	for _, h := range all {
		row = row[:0].number(h.prefix).distance(uint32(h.entry))
		w.add(row)
	}
	return filter
}

func (x *openIndex) writeSenders(w *tableWriter) bloom.Filter {
	type sender struct {
		prefix  uint64
		address common.Address
		number  int32
	}
	filter, all := bloom.New(int64(x.senders.Len()), filterBitsPerKey), make([]sender, 0, x.senders.Len())
	for address, number := range x.senders.All() {
		filter.Add(xxhash.Sum64(address[:]))
		all = append(all, sender{binary.BigEndian.Uint64(address[:]), *address, *number - 1})
	}
	slices.SortFunc(all, func(a, b sender) int {
		if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return a.address.Cmp(b.address)
	})
	var row key
	for _, s := range all {
		for _, a := range x.tried[s.number] {
			row = row[:0].address(s.address).distance(uint32(a.position - x.first)).number(a.nonce).number(a.untried)
			w.add(row)
		}
	}
	return filter
}

func (x *openIndex) writeGroups(w *tableWriter) {
	var row key
	for g, entries := range x.groups {
		for _, n := range entries {
			row = row[:0].group(entry.Group(g)).distance(uint32(n))
			w.add(row)
		}
	}
}

func (x *openIndex) writeFates(w *tableWriter) {
	var row key
	add := func(p entry.Position, f fate) {
		row = append(row[:0].position(p).distance(uint32(f.seq-x.seq)).number(f.gasUsed).distance(f.number), byte(f.verdict), packing.Flag(f.hasInputs, 1))
		w.add(row)
	}
	for _, p := range slices.Sorted(maps.Keys(x.earlier)) {
		add(p, x.earlier[p])
	}
	for n := range x.entries {
		if f := x.entries[n].fate; f.verdict != 0 {
			add(x.first+entry.Position(n), f)
		}
	}
}
