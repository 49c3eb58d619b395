package sim

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/packing"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/consensus"
	"weft.dev/weft/internal/sequencer/feed"
	"weft.dev/weft/internal/sequencer/order"
	"weft.dev/weft/internal/sequencer/raftlog"
)

const (
	epoch          = 1_800_000_000 * time.Second
	leaderPatience = 150 * ms
)

// A sequencer drives a consensus.Node, its raftlog and an order.Machine.
type sequencer struct {
	*node
	id   uint64
	disk disk
	// forgetful is set from the loss of a disk until what it held is durable again.
	forgetful bool

	log     *raftlog.Log
	raft    *consensus.Node
	order   *order.Machine // nil until the first record
	decoded order.Record
	feed    *feed.Feed
	polls   []func() // for its updates
	unsaved []*consensus.Write
	leads   uint64 // the term that it leads, or 0
	inbox   []submit
	rounds  map[protocol.LogEnd][]submit
	reads   map[uint64]func()
	token   uint64
	quorum  quorum
}

type submit struct {
	request *protocol.SubmitRequest
	reply   func(*protocol.SubmitReply, status)
}

func newSequencer(w *world, id uint64) *sequencer {
	s := &sequencer{id: id, disk: newDisk()}
	s.node = w.newNode(fmt.Sprint("sequencer-", id), s)
	return s
}

func (s *sequencer) boot() {
	log, stored, err := raftlog.Open(s.disk.fs, "raft", silentLog)
	must(err)
	config := consensus.Config{ID: s.id, Rand: rand.New(rand.NewPCG(s.w.rand.Uint64(), 0)), Log: silentLog}
	for _, peer := range s.w.sequencers {
		config.Seeds = append(config.Seeds, peer.id)
	}
	*s = sequencer{node: s.node, id: s.id, disk: s.disk, forgetful: s.forgetful, log: log, feed: new(feed.Feed), quorum: newQuorum()}
	s.raft, err = consensus.New(config, stored)
	must(err)
	s.every(consensus.TickInterval, func() { s.raft.Tick(); s.flush() })
	s.every(entry.BlockInterval, s.propose)
	if s.w.pledges {
		s.every(200*ms, s.seekNotaries)
	}
	s.flush()
}

func (s *sequencer) halt() {
	s.disk.losePower()
	s.log.Close()
	s.leads = 0
}

// flush does the work that Raft has left.
func (s *sequencer) flush() {
	out := s.raft.Output()
	for _, m := range out.Messages {
		s.transmit(m)
	}
	for _, call := range out.Spends {
		s.spend(call, func(reply protocol.SpendReply) { s.raft.Spent(call, reply); s.flush() })
	}
	if len(s.unsaved) == 0 && len(out.Writes) > 0 {
		s.after(s.w.syncTime(), s.save)
	}
	s.unsaved = append(s.unsaved, out.Writes...)
	for _, record := range out.Committed {
		s.apply(record)
	}
	for _, token := range out.Reads {
		if read := s.reads[token]; read != nil {
			read()
		}
	}
	status, leads := s.raft.Status(), uint64(0)
	if s.checkCommit(status); s.raft.Leading() {
		leads = status.Term
	}
	if leads != s.leads {
		s.leads, s.inbox, s.rounds, s.reads = leads, nil, map[protocol.LogEnd][]submit{}, map[uint64]func(){}
		if leads != 0 {
			s.w.mark("sequencer takes the lead", s, "term", leads)
		}
	}
	if s.forgetful && status.Recovered && len(s.unsaved) == 0 {
		s.forgetful = false
		s.w.mark("sequencer has recovered from a lost disk", s)
	}
}

func (s *sequencer) save() {
	writes := s.unsaved
	s.unsaved = nil
	must(s.log.Write(writes))
	for _, w := range writes {
		s.raft.Saved(w)
	}
	s.flush()
}

func (s *sequencer) transmit(m consensus.Message) {
	if m.Raft = proto.CloneOf(m.Raft); m.Raft.GetType() == pb.MsgSnap {
		m.Raft.Snapshot = s.readSnapshot(m.Raft.Snapshot.Metadata.GetIndex())
		s.after(patience, func() { s.raft.SnapshotSent(m.To, m.Raft.Snapshot != nil) })
		if m.Raft.Snapshot == nil {
			return
		}
		s.w.mark("sequencer sends a snapshot", s, "to", m.To)
	}
	peer := s.w.sequencers[m.To-1]
	if !peer.up {
		s.after(usualDelay, func() { s.raft.Unreachable(m.To) })
	}
	s.send(peer.node, func() {
		own := m
		own.Raft = proto.CloneOf(m.Raft) // it may arrive twice, and Step may change it
		peer.overhear(own)
		peer.raft.Step(own)
		peer.flush()
	})
}

// readSnapshot returns nil if the snapshot is not on the disk yet, or any more.
func (s *sequencer) readSnapshot(index uint64) *pb.Snapshot {
	file, err := s.log.ReadSnapshot(index, 0) // these are all smaller than one piece
	if err != nil {
		return nil
	}
	snapshot, err := raftlog.Decode(file)
	must(err)
	return snapshot
}

func (s *sequencer) apply(record consensus.Record) {
	switch {
	case record.Kind == consensus.Restored && len(record.Data) == 0:
		s.order = order.New(s.w.file)
	case record.Kind == consensus.Restored:
		var err error
		s.order, err = order.Restore(s.w.file, record.Data)
		must(err)
		s.w.mark("sequencer restores a snapshot", s)
	case len(record.Data) > 0:
		likely := s.order.View()
		if record.Index%2 == 0 { // as if the record had been prepared long ago
			likely = order.GenesisView(s.w.file.Groups)
		}
		must(s.decoded.Prepare(record.Data, likely))
		_, replies := s.order.ApplyRecord(&s.decoded)
		packed := s.decoded.Batch()
		batch, err := packed.Unpack()
		must(err)
		if s.leads != 0 {
			s.publish(&s.decoded.Proposal, packed)
		}
		s.w.logged(s, record.Data, batch)
		for i, call := range s.rounds[record.LogEnd] {
			s.feed.TellInputs(call.request, replies[i])
			for k := 0; k < len(replies[i].Admissions) && record.Index%4 == 0; k++ { // as if the entries were too large
				replies[i].Admissions[k].Inputs = nil
			}
			sent := new(protocol.SubmitReply) // the next record overwrites the admissions
			_, err := sent.UnmarshalMsg(packing.AppendMessage(nil, replies[i]))
			must(err)
			call.reply(sent, answered)
		}
		if encode := s.order.Snapshot(); encode != nil && s.w.chance(0.7) {
			s.after(s.w.syncTime(), func() {
				must(s.log.SaveSnapshot(&pb.Snapshot{Metadata: record.Metadata(), Data: encode()}))
				s.raft.Compact(record, s.w.rand.IntN(4096))
			})
		}
	}
}

func (s *sequencer) publish(proposal *protocol.Proposal, batch *entry.PackedBatch) {
	s.feed.Add(proposal.Requests, batch)
	polls := s.polls
	s.polls = nil
	for _, answer := range polls {
		answer()
	}
}

func (s *sequencer) updates(request *protocol.UpdatesRequest, reply func(*protocol.UpdatesReply, status)) {
	page := s.feed.Read(request)
	if len(page.Updates) > 0 {
		reply(page, answered)
		return
	}
	next := &protocol.UpdatesRequest{Seed: request.Seed, After: page.Seq}
	s.polls = append(s.polls, func() { reply(s.feed.Read(next), answered) })
}

func (s *sequencer) submit(request *protocol.SubmitRequest, reply func(*protocol.SubmitReply, status)) {
	if s.inbox = append(s.inbox, submit{request, reply}); len(s.inbox) == 1 {
		s.after(s.w.between(0, ms), s.propose)
	}
}

func (s *sequencer) propose() {
	proposal, calls := &protocol.Proposal{Rules: compat.Rules.Newest, WallMs: s.wall().Milliseconds(), Full: s.w.weather.full, Crowded: s.w.weather.crowded}, s.inbox
	binary.BigEndian.PutUint64(proposal.Seed[:], uint64(s.leads))
	for _, call := range calls {
		proposal.Requests = append(proposal.Requests, call.request)
	}
	if end, err := s.raft.Propose(new(protocol.ProposalEncoder).Encode(proposal)); err == nil && s.leads != 0 {
		s.rounds[end] = calls
	}
	s.inbox = nil
	s.flush()
}

func (n *node) wall() time.Duration { return epoch + n.w.now + n.skew }

// askLeader calls the sequencers in turn until one that thinks it leads has answered. It also reports whether a call went unanswered.
func askLeader[T any](from *node, serve func(s *sequencer, reply func(T, status))) (_ T, ambiguous bool) {
	for {
		i := from.leader
		s, timeout := from.w.sequencers[i], leaderPatience
		if !s.up {
			timeout = patience // the connection is refused
		}
		value, got := call(from, s.node, timeout, func(reply func(T, status)) {
			if s.leads == 0 {
				reply(*new(T), busy)
			} else {
				serve(s, reply)
			}
		})
		if got == answered {
			from.leader = i
			return value, ambiguous
		}
		if ambiguous = ambiguous || got == silent; from.leader == i {
			from.leader = (i + 1) % len(from.w.sequencers)
		}
		from.sleep(pollEvery)
	}
}

// readLeader answers from a machine that a quorum has confirmed to be the latest.
func readLeader[T any](from *node, answer func(*order.Machine) T) T {
	value, _ := askLeader(from, func(s *sequencer, reply func(T, status)) {
		s.token++
		s.reads[s.token] = func() { reply(answer(s.order), answered) }
		s.raft.Read(s.token)
		s.flush()
	})
	return value
}
