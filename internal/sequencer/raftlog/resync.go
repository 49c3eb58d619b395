package raftlog

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/consensus"
)

// mostFalseStarts bounds the search, since a transaction's bytes may look like any number of records.
const mostFalseStarts = 64

// A run is sound records that lie beyond damage.
type run struct {
	offset  int
	sum     uint32 // before them
	entries []*pb.Entry
	end     *Log // as after them
}

// findRun looks, from an offset on, for a record that continues the stored checksum of the one before it, and begins with an entry above an index.
// That must be at least the segment's after, or the run could be from the file's earlier use.
func findRun(segment []byte, from int, above uint64) *run {
	for at, tries := from, 0; at+headerBytes <= len(segment) && tries < mostFalseStarts; at++ {
		size := int(order.Uint32(segment[at:]))
		next := at + headerBytes + size
		if size < stateBytes || next+headerBytes+stateBytes+entryBytes > len(segment) {
			continue
		}
		body := segment[next+headerBytes:]
		term, entryTerm, index := order.Uint64(body[1:]), order.Uint64(body[stateBytes:]), order.Uint64(body[stateBytes+8:])
		if body[0] > 1 || term > 1<<32 || entryTerm == 0 || entryTerm > term || index <= above || index > above+1<<32 {
			continue
		}
		r := &run{offset: next, sum: order.Uint32(segment[at+4:])}
		r.end = &Log{size: r.offset, sum: r.sum, covered: ^uint64(0)} // so that no data is copied
		if r.entries = r.end.replaySegment(segment, nil); len(r.entries) > 0 {
			return r
		}
		tries++
	}
	return nil
}

// skipCovered moves past damage, if the records after it show that the snapshot has made those before them needless.
func (l *Log) skipCovered(segment []byte, from int) bool {
	r := findRun(segment, from, l.top)
	if r == nil || r.entries[0].GetIndex() > l.covered {
		return false
	}
	l.size, l.sum = r.offset, r.sum
	return true
}

// seekLost stands in for a missing watermark. It looks for records that were written once an entry had been committed which
// can't be read any more. A torn write leaves none.
func (l *Log) seekLost(segments []segment, stored consensus.Stored) error {
	last := l.covered + uint64(len(stored.Entries))
	for _, s := range segments {
		data, err := l.readSynced(s.name())
		if err != nil {
			return err
		}
		for r := findRun(data, 0, max(last, s.after)); r != nil; r = findRun(data, r.end.size, max(last, s.after)) {
			if end := r.entries[len(r.entries)-1]; r.end.state.GetCommit() > last {
				l.noteLost(protocol.LogEnd{Term: end.GetTerm(), Index: end.GetIndex()})
			}
		}
	}
	return nil
}
