package consensus

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/crc32"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"weft.dev/weft/internal/model/notary"
)

// A world is nodes on a fake network with fake disks. It fails the test as soon
// as two nodes commit different records, a read misses a committed one, or a node is vouched for that has missed a life.
type world struct {
	t        *testing.T
	rand     *rand.Rand
	seeds    []uint64
	machines []*machine // by id, from 1
	flight   []Message
	cut      map[[2]uint64]bool
	loss     float64
	delay    float64 // the chance that a message or a write waits another step

	log            map[uint64]Record // what anyone has committed
	end            uint64
	reads          []uint64 // for each token, end when it was asked
	trace          uint32
	counts         map[string]int
	memos          bool             // the machines keep them; otherwise each start follows a loss of power
	authors        map[*Memo]uint64 // the life that wrote each
	foundersDiffer bool
	holdsWrites    bool // one that CanWait is made only before one that does not

	// If there are outsiders, they and the machines are notaries.
	outsiders         []*machine
	spends            []spendCall
	seekNotariesTicks int
	lateness          float64 // the chance that a notary answers a search too late
}

type machine struct {
	*Node   // nil while it is down
	id      uint64
	disk    Stored
	unsaved []*Write
	state   *pb.HardState // perhaps not yet on the disk
	applied Record
	memo    *Memo
	book    *notary.Book

	tookPart uint64 // the last life that ended its survey
	missed   bool   // that was not the author of the memo that this life began with
}

func newWorld(t *testing.T, seed uint64, size int) *world {
	w := &world{t: t, rand: rand.New(rand.NewPCG(seed, 0)), cut: map[[2]uint64]bool{}, log: map[uint64]Record{}, counts: map[string]int{}, authors: map[*Memo]uint64{}}
	for id := range uint64(size) {
		w.seeds = append(w.seeds, id+1)
	}
	for range size {
		w.add()
	}
	return w
}

func (w *world) add() *machine {
	m := &machine{id: uint64(len(w.machines) + 1)}
	w.machines = append(w.machines, m)
	w.start(m)
	return m
}

func (w *world) start(m *machine) {
	node, err := New(Config{ID: m.id, Seeds: w.seeds, Memo: m.memo, Rand: rand.New(rand.NewPCG(w.rand.Uint64(), 0)), Log: slog.New(slog.DiscardHandler)}, m.disk)
	if err != nil {
		w.t.Fatal(err)
	}
	m.Node, m.unsaved, m.state, m.applied = node, nil, m.disk.State, Record{}
	m.book = notary.New(node.recovery.life)
	m.missed = w.authors[m.memo] != m.tookPart
}

func (w *world) isolate(m *machine) {
	for _, other := range w.machines {
		w.cut[[2]uint64{m.id, other.id}], w.cut[[2]uint64{other.id, m.id}] = true, true
	}
}

func (w *world) heal() { clear(w.cut) }

// save adds to the disk without changing earlier copies of it.
func (m *machine) save(s Stored) {
	d := &m.disk
	if s.Snapshot.GetMetadata().GetIndex() > d.Snapshot.GetMetadata().GetIndex() {
		d.Snapshot, d.Entries = s.Snapshot, nil
	}
	if len(s.Entries) > 0 {
		d.Entries = slices.Concat(d.Entries[:s.Entries[0].GetIndex()-d.Snapshot.Metadata.GetIndex()-1], s.Entries)
	}
	if s.State != nil {
		d.State = s.State
	}
}

func (m *machine) compact() {
	first := m.disk.Snapshot.GetMetadata().GetIndex()
	if len(m.unsaved) > 0 || m.applied.Index <= first || m.applied.Index > m.disk.State.GetCommit() {
		return
	}
	m.disk.Snapshot, m.disk.Entries = &pb.Snapshot{Metadata: m.applied.Metadata()}, m.disk.Entries[m.applied.Index-first:]
	m.Compact(m.applied, 0)
}

// tick lets one tick pass, in which a message can make a few hops.
func (w *world) tick() {
	for _, m := range w.machines {
		if m.Node != nil {
			m.Tick()
		}
	}
	for range 3 {
		for _, m := range w.machines {
			if m.Node != nil {
				w.serve(m)
			}
		}
		flight := w.flight
		w.flight = nil
		for _, message := range flight {
			w.deliver(message)
		}
		w.notarize()
	}
}

func (w *world) deliver(message Message) {
	if w.rand.Float64() < w.delay {
		w.flight = append(w.flight, message)
		return
	}
	from, to := w.machines[message.From-1], w.machines[message.To-1]
	arrives := to.Node != nil && !w.cut[[2]uint64{from.id, to.id}] && w.rand.Float64() >= w.loss
	if message.Raft.GetType() == pb.MsgSnap && from.Node != nil {
		from.SnapshotSent(to.id, arrives)
	}
	if arrives {
		w.trace = crc32.Update(w.trace, crc32.IEEETable, []byte{byte(from.id), byte(to.id), byte(message.Raft.GetType())})
		message.Raft = proto.CloneOf(message.Raft)
		to.Step(message)
	}
}

func (w *world) serve(m *machine) {
	for len(m.unsaved) > 0 && w.rand.Float64() >= w.delay {
		if w.holdsWrites && !slices.ContainsFunc(m.unsaved, func(write *Write) bool { return !write.CanWait() }) {
			w.counts["held writes"]++
			break
		}
		write := m.unsaved[0]
		m.state = cmp.Or(write.State, m.state)
		if write.Sync || write.Snapshot != nil || len(write.Entries) > 0 || raft.MustSync(m.state, m.disk.State, 0) {
			m.save(Stored{write.Snapshot, write.Entries, m.state})
		}
		m.Saved(write)
		m.unsaved = m.unsaved[1:]
	}
	out := m.Output()
	if w.memos && out.Memo != nil {
		m.memo, w.authors[out.Memo] = out.Memo, m.recovery.life
	}
	if m.recovery.tooFewVoters && !w.foundersDiffer {
		w.t.Fatalf("node %d finds that it counts too few voters: %+v", m.id, m.members)
	}
	if m.missed && m.isIntact() {
		w.t.Fatalf("node %d is vouched for, though it has taken part elsewhere: %+v", m.id, m.members)
	}
	if m.recovery.surveyed && m.tookPart != m.recovery.life {
		w.checkPledge(m)
		if m.tookPart = m.recovery.life; m.isIntact() && m.recovery.ticks > patienceTicks {
			w.counts["proofs"]++
		}
	}
	w.flight, m.unsaved = append(w.flight, out.Messages...), append(m.unsaved, out.Writes...)
	for _, call := range out.Spends {
		w.spends = append(w.spends, spendCall{from: m, life: m.Node, Spend: call})
	}
	for _, r := range out.Committed {
		known, ok := w.log[r.Index]
		switch {
		case ok && (known.Term != r.Term || r.Kind != Restored && !bytes.Equal(known.Data, r.Data)):
			w.t.Fatalf("node %d committed %+v, but another %+v", m.id, r, known)
		case r.Kind != Restored && r.Index != m.applied.Index+1:
			w.t.Fatalf("node %d went from record %d to %d", m.id, m.applied.Index, r.Index)
		case !ok:
			w.log[r.Index], w.end = r, max(w.end, r.Index)
		}
		m.applied = r
		for i := m.votersSince; r.Kind != Proposed && i < r.Index; i++ {
			if earlier, ok := w.log[i]; ok && !slices.Equal(earlier.Members.Voters, r.Members.Voters) {
				w.t.Fatalf("node %d has missed a change of voters between records %d and %d", m.id, i, r.Index)
			}
		}
	}
	for _, token := range out.Reads {
		if w.counts["reads"]++; m.applied.Index < w.reads[token] {
			w.t.Fatalf("node %d read at %d, but %d was committed before", m.id, m.applied.Index, w.reads[token])
		}
	}
}

// work has each node that thinks it leads propose and read.
func (w *world) work() {
	for _, m := range w.machines {
		if m.Node != nil && m.Leading() {
			if data := fmt.Append(nil, w.rand.Uint64()); !m.IsResigning() {
				m.Propose(data)
			}
			m.Read(uint64(len(w.reads)))
			w.reads = append(w.reads, w.end)
		}
	}
}

func (w *world) run(ticks int) {
	for range ticks {
		w.work()
		w.tick()
	}
}

func (w *world) until(what string, holds func() bool) (ticks int) {
	w.t.Helper()
	for ; !holds(); ticks++ {
		if ticks > 2000 {
			for _, m := range w.machines {
				if m.Node != nil {
					w.t.Logf("node %d: %+v, log %+v, applied %d, floor %+v, followers %+v", m.id, m.Status(), m.last(), m.applied.Index, m.recovery.floor, m.Followers())
				}
			}
			w.t.Fatalf("never happened: %s", what)
		}
		w.run(1)
	}
	return ticks
}

// progress waits until each of the machines has applied a new record.
func (w *world) progress(machines ...*machine) (ticks int) {
	w.t.Helper()
	end := w.end
	return w.until("progress", func() bool {
		return !slices.ContainsFunc(machines, func(m *machine) bool { return m.applied.Index <= end+2 })
	})
}

// roles returns the leader and then the others.
func (w *world) roles() (leader *machine, others []*machine) {
	w.t.Helper()
	w.progress(w.machines...)
	for _, m := range w.machines {
		if m.Leading() {
			leader = m
		} else {
			others = append(others, m)
		}
	}
	return leader, others
}
