// Package order is the frozen copy of version 1's sequencer/order. It derives from version 1's Raft records the batches,
// with their hashes, that the release derived. It makes no replies and no snapshots: nobody waits for an old record, and there
// will be no more of those. The live machine takes over its State.
package order

import (
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/version1"
	"weft.dev/weft/internal/model/version1/teams"
)

const (
	// maxStepMs bounds what one proposal adds to the machine's clock, so that a
	// jump of the leader's clock does not expire everything at once.
	maxStepMs = 200
	maxVoids  = 8
)

// A Machine is the replicated state. It is not safe for concurrent use.
type Machine struct {
	head    version1.Head
	wallMs  int64 // of the last proposal
	full    bool  // as that one said
	crowded bool  // likewise
	clockMs int64 // never jumps and never goes back

	placement *placement
	moves     []version1.MoveState // under way
	writers   recentWriters
	senders   senders
	code      codeHashes
	gateways  map[string]gateway
	lane      version1.Lane
	teams     *teams.Registry

	lastWriters []Writer // of the claims of the attempt at hand
}

// A Genesis is what the rules take from the cluster file.
type Genesis struct {
	Groups    int
	Anonymous version1.Quota
	// Nonces has the accounts that do not start at 0, and version1.ContractNonce for each contract.
	Nonces map[common.Address]uint64
}

// New returns the machine at genesis. The table must be empty.
func New(genesis Genesis, table Table) *Machine {
	m := newMachine(genesis.Groups, table, teams.New(genesis.Anonymous))
	for address, nonce := range genesis.Nonces {
		m.senders.nonces.set(address, nonce)
	}
	return m
}

func newMachine(groups int, table Table, registry *teams.Registry) *Machine {
	return &Machine{
		placement: newPlacement(groups),
		writers:   recentWriters{young: map[version1.Key]Writer{}},
		senders:   senders{nonces: nonces{table}, pending: map[common.Address][]*attempt{}, tags: map[uint64]struct{}{}, unsettled: map[version1.Position]bool{}},
		code:      codeHashes{table},
		gateways:  map[string]gateway{},
		teams:     registry,
	}
}

// Head returns the end of the log.
func (m *Machine) Head() version1.Head { return m.head }

// Apply takes over a proposal of version 1, and returns the next batch.
func (m *Machine) Apply(p *version1.Proposal) *version1.Batch {
	m.head.Rules, m.head.RulesFrom = 1, 1
	m.tick(p.WallMs)
	m.full, m.crowded, m.head.Tenure = p.Full, p.Crowded, p.Tenure
	batch := &version1.Batch{Seq: m.head.Seq, Block: m.head.Block, Time: m.head.Time, Ancestry: m.head.Ancestry, Tenure: p.Tenure, Checked: p.Derived.Seq}
	for _, request := range p.Requests {
		m.serve(request, batch)
	}
	batch.Last = m.head.Position
	m.seal(batch)
	m.nameLane()
	if m.writers.age(m.clockMs, m.head.Position) {
		m.forgetGateways()
	}
	return batch
}

func (m *Machine) tick(wallMs int64) {
	m.head.Seq++
	m.clockMs += min(max(wallMs-m.wallMs, 0), maxStepMs)
	if blockMs := version1.BlockInterval.Milliseconds(); m.head.Block == 0 || wallMs/blockMs != m.wallMs/blockMs {
		m.head.Block++
		m.head.Time = max(m.head.Time, uint64(max(wallMs, 0)/1000))
		m.head.Ancestry = m.head.Ancestry.Next(m.head.Time)
		m.head.Sealed = m.head.Position
		m.teams.Correct(m.clockMs, m.alive)
	}
	m.wallMs = wallMs
}

func (m *Machine) serve(request *version1.SubmitRequest, batch *version1.Batch) {
	switch {
	case request.Team != nil:
		m.teams.Change(request.Team, m.clockMs)
	case request.Usage != nil:
		m.teams.Report(request.Usage, m.clockMs)
	case request.Cursor != nil: // it alters no batch, and its filter ended with the gateways of version 1
	case request.Move != nil:
		_ = m.move(request.Move, batch) // nobody waits for the refusal
	default:
		m.serveGateway(request, batch)
	}
}

func (m *Machine) serveGateway(request *version1.SubmitRequest, batch *version1.Batch) {
	m.hear(request)
	m.addCode(request.Code, batch)
	for i, s := range request.Settled {
		s.Source = version1.NodeIDOf(request.Gateway)
		if a := m.senders.settle(s, batch); a != nil {
			growth := request.GrowthOf(i)
			m.teams.Settled(a.Payer, s.GasUsed, &growth, m.clockMs)
		}
	}
	for i := range request.Submissions {
		m.admit(request.Gateway, &request.Submissions[i], batch)
	}
}

func (m *Machine) addCode(codes [][]byte, batch *version1.Batch) {
	for _, code := range codes {
		hash := crypto.Keccak256Hash(code)
		if !m.code.has(hash) {
			m.code.add(hash)
			batch.Code = append(batch.Code, code)
		}
	}
}

func (m *Machine) admit(node string, s *version1.Submission, batch *version1.Batch) {
	a := &s.Attempt
	if s.Replaces != 0 {
		m.senders.settle(version1.Settlement{Position: s.Replaces, Sender: a.Sender, Nonce: a.Nonce, Verdict: version1.Void, Source: version1.NodeIDOf(node)}, batch)
	}
	previous, voids, inTurn := m.senders.turn(a)
	if !inTurn {
		return
	}
	m.findWriters(a.Claims)
	switch {
	case m.full && voids == 0, // a logged transaction must still run
		!m.senders.hasAll(s.After),
		s.Independent && (previous != nil || m.hasUnsettledWriter(a.Claims)),
		s.Time != 0 && s.Time != m.head.Time || s.Ancestry != "" && s.Ancestry != m.head.Ancestry,
		!m.canRun(a.Claims),
		voids >= maxVoids && (previous != nil || m.hasWriter(a.Claims)),
		m.crowded && voids == 0 && (previous != nil || s.Speculative || m.hasWriter(a.Claims)):
		return
	}

	e := m.place(a)
	if previous != nil {
		e.Previous, e.PreviousGroup = previous.Entry.Position, previous.Entry.Groups[0]
	}
	m.stamp(e)
	m.mirror(e)
	added := &attempt{Entry: e, PlacedMs: m.clockMs, SavedMs: m.clockMs, Tag: s.Tag, Node: node, Payer: s.Payer}
	m.senders.add(added)
	e.Payer = m.teams.NumberOf(added.Payer.Team) // which is now that of the first attempt
	if voids == 0 {
		m.teams.Placed(s.Payer, m.clockMs)
	}
	m.senders.barCreated(e.Claims)
	batch.Entries = append(batch.Entries, e)
}

// findWriters fills lastWriters.
func (m *Machine) findWriters(claims version1.Claims) {
	m.lastWriters = m.lastWriters[:0]
	for i := range claims {
		var w Writer
		if claims[i].AsOf != version1.Forever {
			w = m.writers.last(claims[i].Key)
		}
		m.lastWriters = append(m.lastWriters, w)
	}
}

// hasUnsettledWriter follows findWriters.
func (m *Machine) hasUnsettledWriter(claims version1.Claims) bool {
	for i, w := range m.lastWriters {
		if w.Position > claims[i].AsOf && m.senders.unsettled[w.Position] {
			return true
		}
	}
	return false
}

// hasWriter reports whether an attempt needs more than its own witnesses. It follows findWriters.
func (m *Machine) hasWriter(claims version1.Claims) bool {
	for i, w := range m.lastWriters {
		if w.Position > claims[i].AsOf {
			return true
		}
	}
	return false
}

// place gives an attempt the next position.
func (m *Machine) place(a *version1.Attempt) *version1.Entry {
	m.head.Position++
	return &version1.Entry{Attempt: *a, Place: version1.Place{
		Position: m.head.Position,
		Block:    m.head.Block,
		Time:     m.head.Time,
		Ancestry: m.head.Ancestry,
		Rules:    m.head.Rules,
		Index:    uint32(m.head.Position - m.head.Sealed),
	}}
}

// canRun reports whether an entry with these claims could be run from the log alone.
func (m *Machine) canRun(claims version1.Claims) bool {
	for i := range claims {
		c := &claims[i]
		if c.AsOf < m.writers.floor || c.Kind == version1.Code && c.Value != (common.Hash{}) && !m.code.has(c.Value) {
			return false
		}
	}
	return true
}

// stamp gives each claim its group and writer, and the entry its participants. It follows findWriters.
func (m *Machine) stamp(e *version1.Entry) {
	var main *version1.Claim // the input that the entry is likeliest to wait for: the busiest, or else the latest
	var mainHeat uint16
	for i := range e.Claims {
		c := &e.Claims[i]
		if i > 0 && c.Address == e.Claims[i-1].Address {
			c.Group = e.Claims[i-1].Group
		} else {
			c.Group = m.placement.GroupOf(c.Address)
		}
		w := m.lastWriters[i]
		if c.Writer, c.Lead = 0, 0; w.Position > c.AsOf {
			c.Writer, c.Lead = w.Position, w.Lead
		}
		if (c.Write || c.Kind == version1.Logs) && !e.Involves(c.Group) {
			e.Groups = append(e.Groups, c.Group)
		}
		heat := w.heatAt(m.clockMs)
		if heat < busyHeat || c.Writer == 0 {
			heat = 0
		}
		if main == nil || heat > mainHeat || heat == mainHeat && c.Writer > main.Writer {
			main, mainHeat = c, heat
		}
	}
	switch {
	case main == nil: // it touches nothing, but someone must keep its receipt
		e.Groups = []version1.Group{m.placement.GroupOf(e.Sender)}
	case e.Groups == nil:
		e.Groups = []version1.Group{main.Group}
	default:
		// Whoever has that input first will finish first, and so leads: the group that
		// led its writer, which thus keeps a whole chain, or else the key's host.
		i := slices.Index(e.Groups, main.Lead)
		if i < 0 || main.Writer == 0 {
			i = max(slices.Index(e.Groups, main.Group), 0)
		}
		e.Groups[0], e.Groups[i] = e.Groups[i], e.Groups[0]
	}
	for i := range e.Claims {
		if e.Claims[i].Write {
			m.writers.young[e.Claims[i].Key] = Writer{e.Position, e.Groups[0], min(m.lastWriters[i].heatAt(m.clockMs), 1<<15) + 1, m.clockMs}
		}
	}
}

// seal chains a finished batch to the batch before it.
func (m *Machine) seal(b *version1.Batch) {
	b.Rules, b.Parent, b.Hash = m.head.Rules, m.head.Hash, 0
	encoded, _ := b.MarshalMsg(nil) // nothing in a batch can fail to encode
	b.Hash = xxhash.Sum64(encoded)
	m.head.Hash = b.Hash
}
