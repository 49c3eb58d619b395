package sequencer

import (
	"context"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/sequencer/consensus"
	"weft.dev/weft/internal/sequencer/raftlog"
	"weft.dev/weft/internal/sequencer/raftstore"
)

const (
	pieceTimeout = 10 * time.Second
	// replayTime is what a follower gets, once it has a snapshot, for the records after it.
	replayTime    = 10 * time.Second
	resignTimeout = 200 * time.Millisecond
)

// transport is the loop's state for talking to other sequencers.
type transport struct {
	buffer   []byte
	inbound  map[uint64]context.Context // each peer's latest connection to this node
	fetching bool                       // a snapshot

	sending int       // snapshots that followers are fetching
	sentAt  time.Time // when the last one arrived
}

// encode returns a request that is good until the next call.
func (s *sequencer) encode(m consensus.Message) *protocol.RaftRequest {
	request := &protocol.RaftRequest{From: m.From, Clocks: s.readClocks(), Survey: m.Survey, Report: m.Report}
	request.Fitness = s.judge.Own()
	if m.Raft != nil {
		s.transport.buffer, _ = proto.MarshalOptions{}.MarshalAppend(s.transport.buffer[:0], m.Raft) // every message is valid
		request.Raft = s.transport.buffer
	}
	return request
}

func (s *sequencer) send(m consensus.Message) {
	to, peer := m.To, s.Member(m.To)
	switch kind := m.Raft.GetType(); {
	case peer == nil:
		s.Raft.SnapshotSent(to, false)
	case m.Pledges != nil:
		_ = protocol.TellPledges.Send(peer.Peer, m.Pledges) // it is repeated
	case kind == pb.MsgApp || kind == pb.MsgAppResp: // the bulk of the traffic, so spare the replies
		if protocol.Raft.Send(peer.Peer, s.encode(m)) != nil {
			s.Raft.Unreachable(to)
		}
	case kind == pb.MsgSnap:
		s.transport.sending++
		protocol.Raft.Go(peer.Peer, s.encode(m), func(_ *protocol.None, err error) {
			if err != nil {
				s.Env.Log.Warn("a snapshot did not arrive", "at", peer.Name, "err", err)
			}
			go s.Post(func() {
				if s.transport.sending--; err == nil {
					s.transport.sentAt = time.Now()
				}
				s.Raft.SnapshotSent(to, err == nil)
			})
		})
	case kind == pb.MsgTimeoutNow:
		s.judge.Overtake(peer, s.encode(m))
		fallthrough
	default:
		protocol.Raft.Go(peer.Peer, s.encode(m), func(_ *protocol.None, err error) {
			if err != nil {
				_ = s.Offer(func() { // or else at the next heartbeat, which fails too
					s.Raft.Unreachable(to)
					s.strangers.TellStranger(peer, err)
				})
			}
		})
	}
}

// compact drops the log in memory before a snapshot that has been saved.
func (s *sequencer) compact(after consensus.Record, c compaction) {
	if s.transport.sending > 0 || time.Since(s.transport.sentAt) < replayTime {
		c.keepBytes = c.catchUpBytes
	}
	s.Raft.Compact(after, c.keepBytes)
}

// resign spares the others an election time-out when this node is stopped.
func (s *sequencer) resign() {
	s.Raft.Resign()
	ctx, cancel := context.WithTimeout(context.Background(), resignTimeout)
	defer cancel()
	for _, m := range s.raftMemo.Output(s.clock).Messages {
		if peer := s.Member(m.To); peer != nil && m.Pledges == nil {
			_, _ = protocol.Raft.Call(ctx, peer.Peer, s.encode(m)) // if it fails they elect someone anyway
		}
	}
}

func (s *sequencer) servePeers() {
	s.transport.inbound = map[uint64]context.Context{}
	s.Env.Server.ShowsProgress.Store(true)
	protocol.Raft.HandleInline(s.Env.Server, func(connection context.Context, request *protocol.RaftRequest, reply func(*protocol.None, error)) {
		m := consensus.Message{From: request.From, Survey: request.Survey, Report: request.Report}
		if len(request.Raft) > 0 {
			m.Raft = new(pb.Message)
			if err := proto.Unmarshal(request.Raft, m.Raft); err != nil {
				reply(nil, rpc.Errorf(rpc.Invalid, "malformed Raft message: %v", err))
				return
			}
		}
		done := func(err error) { reply(&protocol.None{}, err) }
		if m.Raft.GetType() != pb.MsgSnap {
			done(s.Offer(func() {
				s.judge.Hear(m.From, request.Fitness)
				s.receive(connection, m, request.Clocks)
			}))
		} else if err := s.Offer(func() { s.receiveSnapshot(m, done) }); err != nil {
			done(err)
		}
	})
	protocol.RaftSnapshot.Handle(s.Env.Server, func(_ context.Context, request *protocol.RaftSnapshotRequest) (*protocol.RaftSnapshotReply, error) {
		read, name := s.log.ReadSnapshot, request.Index
		if request.TableFile != 0 {
			read, name = s.table.Read, request.TableFile
		}
		piece, err := read(name, request.Offset)
		return &protocol.RaftSnapshotReply{Data: piece}, err
	})
}

// noteArrivals tells Raft whose messages are arriving slowly.
func (s *sequencer) noteArrivals() {
	for from, connection := range s.transport.inbound {
		if rpc.Arriving(connection) {
			s.Raft.Arriving(from)
		}
	}
}

func (s *sequencer) receive(connection context.Context, m consensus.Message, clocks protocol.Clocks) {
	if !s.strangers.SharesLog(connection, m) {
		return
	}
	s.hearClocks(m.From, clocks)
	if inbound, from := s.transport.inbound, m.From; inbound[from] != connection {
		inbound[from] = connection
		context.AfterFunc(connection, func() {
			s.Post(func() {
				if inbound[from] == connection {
					delete(inbound, from)
					s.Raft.Disconnected(from)
				}
			})
		})
	}
	if len(m.Raft.GetEntries()) > 0 && !s.applier.takesRecords() {
		return // as if it were lost: the leader sends it again, or a snapshot
	}
	if s.notes.CheckOutvoted() != nil { // the next tick stops the node
		return
	}
	if s.standstill.NoteSurvey(m.From, m.Survey) {
		s.closeLeadership()
	}
	s.notaries.NoteReport(m.From, m.Report)
	s.Raft.Step(m)
}

// receiveSnapshot fetches the data that the message lacks, and then steps it.
func (s *sequencer) receiveSnapshot(m consensus.Message, done func(error)) {
	source := s.Member(m.From)
	if source == nil || s.transport.fetching {
		done(rpc.Errorf(rpc.NotReady, "%s can't fetch a snapshot now", s.Env.Self.Name))
		return
	}
	s.transport.fetching = true
	go func() {
		snapshot, err := s.fetchSnapshot(source, m.Raft.GetSnapshot().GetMetadata().GetIndex())
		s.Post(func() {
			if s.transport.fetching = false; err == nil {
				m.Raft.Snapshot = snapshot
				s.Raft.Step(m)
			}
			done(err)
		})
	}()
}

// fetchSnapshot gets a snapshot's own file, which is bounded by what a sequencer keeps
// in memory, and then those of its table's files that this node lacks, straight to the disk.
func (s *sequencer) fetchSnapshot(source *peers.Member, index uint64) (*pb.Snapshot, error) {
	start, bytes := time.Now(), 0
	read := func(tableFile uint64, offset int64) ([]byte, error) {
		ctx, cancel := context.WithTimeout(s.Ctx, pieceTimeout)
		defer cancel()
		piece, err := protocol.RaftSnapshot.Call(ctx, source.Peer, &protocol.RaftSnapshotRequest{Index: index, TableFile: tableFile, Offset: offset})
		if err != nil {
			return nil, err
		}
		bytes += len(piece.Data)
		return piece.Data, nil
	}
	var file []byte
	for more := true; more; {
		piece, err := read(0, int64(len(file)))
		if err != nil {
			return nil, err
		}
		file, more = append(file, piece...), len(piece) > 0
	}
	snapshot, err := raftlog.Decode(file)
	if err == nil {
		err = raftstore.FetchTable(s.Ctx, s.table, snapshot, read)
	}
	if err == nil {
		s.Env.Log.Info("fetched a snapshot of the Raft log", "from", source.Name, "index", index, "bytes", bytes, "took", time.Since(start))
	}
	return snapshot, err
}
