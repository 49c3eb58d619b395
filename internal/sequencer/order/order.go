// Package order holds the sequencer's rules: which submissions get a position,
// and what is stamped on them. It executes nothing.
//
// A Machine is a pure function of the proposals applied to it, so every
// sequencer derives the same batches from the same replicated records.
//
// So any change here that can alter a batch, even of a tuning constant, is a new version of the rules. It applies
// only where the head's Rules say so, and the golden logs hold the older versions to their results. See docs/upgrades.md.
// Records of version 1 never reach a Machine: model/version1/order replays them, and From1 takes over its state.
package order

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/teams"
)

const (
	// maxStepMs bounds what one proposal adds to the machine's clock, so that a
	// jump of the leader's clock does not expire everything at once.
	maxStepMs = 200
	maxVoids  = limits.Voids
)

// A Machine is the replicated state. It is not safe for concurrent use.
type Machine struct {
	head    protocol.Head
	wallMs  int64  // of the last proposal
	full    bool   // as that one said
	crowded bool   // likewise
	clockMs int64  // never jumps and never goes back
	encoded []byte // a buffer for seal
	// switched makes the first proposal under new rules begin a block, so that no block has two versions. It is false between proposals.
	switched bool

	// seed is that of the last proposal. Under rules 2 it is that of the log's first, or of the first after a recovery.
	// Only snapshots and replies to submissions have it.
	seed entry.MixSeed

	placement *placement.Map
	moves     []protocol.MoveState // under way
	writers   recentWriters
	senders   senders
	code      codeHashes
	gateways  map[string]gateway
	lane      protocol.Lane
	teams     *teams.Registry
	filters   *filters
	logs      logIndices

	lastWriters []writer // of the claims of the attempt at hand
}

// New returns the machine at genesis. Of the file it may read only what File.GenesisHash covers, or Opening replaces.
func New(file *cluster.File) *Machine {
	m := &Machine{
		placement: placement.New(file.Groups),
		writers:   recentWriters{young: map[entry.Key]writer{}},
		senders:   senders{pending: map[common.Address][]*attempt{}, tags: map[uint64]struct{}{}, unsettled: map[entry.Position]bool{}},
		gateways:  map[string]gateway{},
		teams:     teams.New(file.AnonymousQuota()),
		filters:   newFilters(nil, 0),
	}
	m.setTable(memory{})
	for address, nonce := range file.GenesisNonces() {
		m.senders.nonces.set(address, nonce)
	}
	m.senders.barGenesisContracts(file)
	return m
}

// Head returns the end of the log.
func (m *Machine) Head() protocol.Head { return m.head }

// WallMs returns the time that the last proposal was stamped with.
func (m *Machine) WallMs() int64 { return m.wallMs }

// Apply takes over the proposal, and returns the next batch and a reply to each request.
// The caller has made sure that this binary knows the proposal's rules.
func (m *Machine) Apply(p *protocol.Proposal) (*entry.Batch, []*protocol.SubmitReply) {
	var settings []entry.TeamSettings
	if m.head.Rules == compat.Version1 { // whose batches had no changes of teams, so a recovery from an older backup needs them all
		settings = m.teams.AllSettings()
	}
	if rules := max(p.Rules, compat.Written); rules > m.head.Rules {
		m.head.Rules, m.head.RulesFrom, m.switched = rules, m.head.Position+1, true
	}
	if m.seed == (entry.MixSeed{}) || m.head.Rules >= compat.Version3 {
		m.seed = p.Seed
	}
	m.tick(p.WallMs)
	m.full, m.crowded, m.head.Tenure = p.Full, p.Crowded, p.Tenure
	batch := &entry.Batch{Seq: m.head.Seq, Block: m.head.Block, Time: m.head.Time, Ancestry: m.head.Ancestry, Tenure: p.Tenure, Checked: p.Derived.Seq, Teams: settings}
	replies := make([]*protocol.SubmitReply, len(p.Requests))
	for i, request := range p.Requests {
		replies[i] = m.serve(request, batch)
	}
	batch.Last = m.head.Position
	m.seal(batch)
	m.nameLane()
	for _, reply := range replies {
		reply.Head, reply.WallMs, reply.Floor, reply.Lane = m.head, m.wallMs, m.writers.floor, m.lane
		reply.Seed = m.seed
	}
	if m.writers.age(m.clockMs, m.head.Position) {
		m.forgetGateways()
	}
	return batch, replies
}

func (m *Machine) tick(wallMs int64) {
	m.head.Seq++
	m.clockMs += min(max(wallMs-m.wallMs, 0), maxStepMs)
	if blockMs := entry.BlockInterval.Milliseconds(); m.switched || wallMs/blockMs != m.wallMs/blockMs {
		m.head.Block++
		m.switched = false
		m.head.Time = max(m.head.Time, uint64(max(wallMs, 0)/1000))
		m.head.Ancestry = m.head.Ancestry.Next(m.head.Time, m.seed.Mix(m.head.Block))
		m.head.Sealed, m.logs = m.head.Position, logIndices{}
	}
	m.wallMs = wallMs
}

func (m *Machine) serve(request *protocol.SubmitRequest, batch *entry.Batch) *protocol.SubmitReply {
	if reply := m.serveTeams(request, batch); reply != nil {
		return reply
	}
	if request.Cursor != nil {
		return &protocol.SubmitReply{Cursor: m.changeCursor(request.Cursor)}
	}
	if request.Move != nil {
		reply := &protocol.MoveReply{}
		if err := m.move(request.Move, batch); err != nil {
			reply.Refusal = err.Error()
		}
		return &protocol.SubmitReply{Move: reply}
	}
	m.hear(request)
	m.addCode(request.Code, batch)
	for i, s := range request.Settled {
		s.Source = entry.NodeIDOf(request.Gateway)
		if a := m.senders.settle(s, batch); a != nil {
			growth := request.GrowthOf(i)
			m.teams.Charge(a.Entry, &a.Payer, s.GasUsed, &growth, m.clockMs)
		}
	}
	reply := &protocol.SubmitReply{Admissions: make([]protocol.Admission, len(request.Submissions))}
	for i := range request.Submissions {
		reply.Admissions[i] = m.admit(request.Gateway, &request.Submissions[i], batch)
	}
	return reply
}

func (m *Machine) addCode(codes [][]byte, batch *entry.Batch) {
	for _, code := range codes {
		hash := crypto.Keccak256Hash(code)
		if !m.code.has(hash) {
			m.code.add(hash)
			batch.Code = append(batch.Code, code)
		}
	}
}

func (m *Machine) admit(node string, s *protocol.Submission, batch *entry.Batch) protocol.Admission {
	a := &s.Attempt
	if s.Replaces != 0 {
		m.senders.settle(entry.Settlement{Position: s.Replaces, Sender: a.Sender, Nonce: a.Nonce, Verdict: entry.Void, Source: entry.NodeIDOf(node)}, batch)
	}
	previous, voids, answer := m.senders.turn(s)
	if answer.Status != 0 {
		return answer
	}
	m.findWriters(a.Claims)
	switch {
	case voids == 0 && m.teams.Revoked(&s.Payer): // a logged transaction must still run
		answer.Status = protocol.Revoked
	case m.full && voids == 0: // likewise
		answer.Status = protocol.Full
	case !m.senders.hasAll(s.After):
		answer.Status = protocol.Spoiled
	case s.Independent && (previous != nil || m.hasUnsettledWriter(a.Claims)):
		answer.Status = protocol.Dependent
	case s.Time != 0 && s.Time != m.head.Time || s.Ancestry != "" && s.Ancestry != m.head.Ancestry || s.NotBefore > m.head.Block:
		answer.Status = protocol.OtherBlock
	case m.head.Rules >= compat.Version3 && !m.logs.hasRoom(&s.Payer, a):
		answer.Status = protocol.BlockFull
	default:
		answer = m.checkWitnesses(a.Claims)
	}
	switch {
	case answer.Status != 0:
	case voids >= maxVoids:
		answer = m.checkExact(a.Claims, previous == nil)
	case m.crowded && voids == 0: // a void one might stay for as long as a group is down, and an exact one needs no group to end
		answer = m.checkExact(a.Claims, previous == nil && !s.Speculative)
	}
	if logs := entry.ClaimedLogs(a.LogClaim); answer.Status == 0 && logs > limits.OrdinaryLogs {
		if inexact := m.checkExact(a.Claims, previous == nil && !s.Speculative); inexact.Status != 0 && !m.logs.risk(&s.Payer, logs) {
			answer = inexact
		}
	}
	if answer.Status != 0 {
		return answer
	}

	e := m.place(a)
	if voids == 0 {
		e.NoDeploy = !m.teams.MayDeploy(&s.Payer)
	}
	if previous != nil {
		e.Previous, e.PreviousGroup = previous.Entry.Position, previous.Entry.Groups[0]
	}
	m.stamp(e)
	m.mirror(e)
	added := &attempt{Entry: e, PlacedMs: m.clockMs, SavedMs: m.clockMs, Tag: s.Tag, Node: node, Payer: s.Payer}
	m.senders.add(added)
	e.Payer = m.teams.NumberOf(added.Payer.Team) // which is now that of the first attempt
	m.logs.take(&s.Payer, e)                     // which follows NoDeploy, likewise
	m.senders.barCreated(e.Claims)
	batch.Entries = append(batch.Entries, e)
	return placed(e)
}

// placed tells a gateway where its attempt is, and where each input comes from.
func placed(e *entry.Entry) protocol.Admission {
	admission := protocol.Admission{Status: protocol.Placed, Place: e.Place, Previous: e.Previous}
	for i := range e.Claims {
		if writer := e.Claims[i].Writer; writer != 0 {
			if admission.Writers == nil {
				admission.Writers = make([]entry.Position, len(e.Claims))
			}
			admission.Writers[i] = writer
		}
	}
	return admission
}

// findWriters fills lastWriters.
func (m *Machine) findWriters(claims entry.Claims) {
	m.lastWriters = m.lastWriters[:0]
	for i := range claims {
		var w writer
		if claims[i].AsOf != entry.Forever {
			w = m.writers.last(claims[i].Key)
		}
		m.lastWriters = append(m.lastWriters, w)
	}
}

// hasUnsettledWriter follows findWriters.
func (m *Machine) hasUnsettledWriter(claims entry.Claims) bool {
	for i, w := range m.lastWriters {
		if w.position > claims[i].AsOf && m.senders.unsettled[w.position] {
			return true
		}
	}
	return false
}

// checkExact turns down an attempt that needs more than its own witnesses. exact says whether it is so in all but its writers.
func (m *Machine) checkExact(claims entry.Claims, exact bool) protocol.Admission {
	writers := make([]entry.Position, len(claims))
	for i, w := range m.lastWriters {
		if w.position > claims[i].AsOf {
			writers[i], exact = w.position, false
		}
	}
	if exact {
		return protocol.Admission{}
	}
	return protocol.Admission{Status: protocol.Inexact, Writers: writers}
}

// place gives an attempt the next position.
func (m *Machine) place(a *entry.Attempt) *entry.Entry {
	m.head.Position++
	return &entry.Entry{Attempt: *a, Place: entry.Place{
		Position: m.head.Position,
		Block:    m.head.Block,
		Time:     m.head.Time,
		Ancestry: m.head.Ancestry,
		Rules:    m.head.Rules,
		Index:    uint32(m.head.Position - m.head.Sealed),
		FirstLog: 1 + m.logs.taken, // the opening transaction's log has index 0
	}}
}

// checkWitnesses makes sure that the entry could be run from the log alone.
func (m *Machine) checkWitnesses(claims entry.Claims) protocol.Admission {
	var missing []common.Hash
	for i := range claims {
		c := &claims[i]
		if c.AsOf < m.writers.floor {
			return protocol.Admission{Status: protocol.Stale}
		}
		if c.Kind == entry.Code && c.Value != (common.Hash{}) {
			if !m.code.has(c.Value) {
				missing = append(missing, c.Value)
			}
		}
	}
	if missing != nil {
		return protocol.Admission{Status: protocol.UnknownCode, Missing: missing}
	}
	return protocol.Admission{}
}

// stamp gives each claim its group and writer, and the entry its participants. It follows findWriters.
func (m *Machine) stamp(e *entry.Entry) {
	var main *entry.Claim // the input that the entry is likeliest to wait for: the busiest, or else the latest
	var mainHeat uint16
	for i := range e.Claims {
		c := &e.Claims[i]
		if i > 0 && c.Address == e.Claims[i-1].Address {
			c.Group = e.Claims[i-1].Group
		} else {
			c.Group = m.placement.GroupOf(c.Address)
		}
		w := m.lastWriters[i]
		if c.Writer, c.Lead = 0, 0; w.position > c.AsOf {
			c.Writer, c.Lead = w.position, w.lead
		}
		if (c.Write || c.Kind == entry.Logs) && !e.Involves(c.Group) {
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
		e.Groups = []entry.Group{m.placement.GroupOf(e.Sender)}
	case e.Groups == nil:
		e.Groups = []entry.Group{main.Group}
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
			m.writers.young[e.Claims[i].Key] = writer{e.Position, e.Groups[0], min(m.lastWriters[i].heatAt(m.clockMs), 1<<15) + 1, m.clockMs}
		}
	}
}
