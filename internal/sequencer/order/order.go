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
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/packing"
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
	wallMs  int64 // of the last proposal
	full    bool  // as that one said
	crowded bool  // likewise
	clockMs int64 // never jumps and never goes back
	// switched makes the first proposal under new rules begin a block, so that no block has two versions. It is false between proposals.
	switched bool
	// genesisBlock is the cluster file's.
	genesisBlock uint64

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
	division  *protocol.Division
	teams     *teams.Registry
	filters   *filters
	logs      logIndices

	// These are of the record at hand, and are no part of the state.
	prepared    prepared
	batch       *entry.Draft
	block       *entry.BlockInfo
	lastWriters []writer      // of the mutable claims of the attempt at hand
	stamps      []entry.Stamp // of all its claims
}

// New returns the machine at genesis. Of the file it may read only what File.GenesisHash covers, or Opening replaces.
func New(file *cluster.File) *Machine {
	m := &Machine{
		placement: placement.New(file.Groups),
		writers:   recentWriters{young: newGeneration(0), old: newGeneration(0)},
		senders:   senders{held: map[common.Address]uint64{}, tags: numberSet[uint64]{}, unsettled: numberSet[entry.Position]{}},
		gateways:  map[string]gateway{},
		division:  new(protocol.Division),
		teams:     teams.New(file.AnonymousQuota()),
		filters:   newFilters(nil, 0),
	}
	m.genesisBlock = file.GenesisBlock
	m.setTable(memory{})
	for address, nonce := range file.GenesisNonces() {
		m.senders.nonces.set(address, nonce)
	}
	m.senders.noteGenesisCode(file)
	return m
}

// Head returns the end of the log.
func (m *Machine) Head() protocol.Head { return m.head }

// WallMs returns the time that the last proposal was stamped with.
func (m *Machine) WallMs() int64 { return m.wallMs }

// Apply takes a proposal through every step from the leader to a relay's reader, for tests and tools that play a whole log.
func (m *Machine) Apply(p *protocol.Proposal) (*entry.Batch, []*protocol.SubmitReply) {
	var r Record
	if err := r.Prepare(new(protocol.ProposalEncoder).Encode(p), m.View()); err != nil {
		panic(err)
	}
	_, replies := m.ApplyRecord(&r)
	batch, err := r.Batch().Unpack()
	if err != nil {
		panic(err)
	}
	return batch, replies
}

// ApplyRecord returns the next batch's header, and a reply to each request. Record.Batch gives the whole batch.
// A malformed request has no effect, and its reply is nil.
// The replies' Admissions are good until the record is prepared again. Nothing else keeps any of its memory.
// The caller has made sure that this binary knows the record's rules.
func (m *Machine) ApplyRecord(r *Record) (*entry.Batch, []*protocol.SubmitReply) {
	p := &r.Proposal
	m.takeUp(r)
	var settings []entry.TeamSettings
	if m.head.Rules == compat.Version1 { // whose batches had no changes of teams, so a recovery from an older backup needs them all
		settings = m.teams.AllSettings()
	}
	if rules := cmp.Or(p.Rules, compat.Written); rules > m.head.Rules {
		m.head.Rules, m.head.RulesFrom, m.switched = rules, m.head.Position+1, true
	}
	if m.seed == (entry.MixSeed{}) || m.head.Rules.Has(compat.FreshSeeds) {
		m.seed = p.Seed
	}
	m.tick(p.WallMs)
	m.full, m.crowded, m.head.Tenure = p.Full, p.Crowded, p.Tenure
	header := &entry.Batch{Seq: m.head.Seq, Block: m.head.Block, Time: m.head.Time, Ancestry: m.head.Ancestry, Tenure: p.Tenure, Checked: p.Derived.Seq, Teams: settings}
	m.block = &entry.BlockInfo{Block: m.head.Block, Time: m.head.Time, Ancestry: m.head.Ancestry, Rules: m.head.Rules}
	replies := make([]*protocol.SubmitReply, len(p.Requests))
	for i, request := range p.Requests {
		if request != nil {
			replies[i] = m.serve(request, header)
		}
	}
	header.Last, header.Rules, header.Parent = m.head.Position, m.head.Rules, m.head.Hash
	m.batch.Seal(*header)
	m.senders.noteSealed(m.batch)
	r.draft, m.head.Hash = m.batch, m.batch.Header.Hash
	m.prepared, m.batch = prepared{}, nil
	m.nameLanes(p.Requests)
	for i, reply := range replies {
		if reply == nil {
			continue
		}
		reply.Head, reply.WallMs, reply.Floor, reply.Lane = m.head, m.wallMs, m.writers.floor, m.lane
		reply.Seed = m.seed
		if p.Requests[i].Division != m.division.Version {
			reply.Division = m.division
		}
	}
	if m.writers.age(m.clockMs, m.head.Position) {
		m.forgetGateways()
	}
	return &r.draft.Header, replies
}

func (m *Machine) tick(wallMs int64) {
	m.head.Seq++
	m.clockMs += min(max(wallMs-m.wallMs, 0), maxStepMs)
	if blockMs := entry.BlockInterval.Milliseconds(); m.switched || wallMs/blockMs != m.wallMs/blockMs {
		if m.head.Block == 0 {
			m.head.Block, m.head.Ancestry = m.genesisBlock, entry.GenesisAncestry(m.genesisBlock)
		}
		m.head.Block++
		m.switched = false
		m.head.Time = max(m.head.Time, uint64(max(wallMs, 0)/1000))
		m.head.Ancestry = m.head.Ancestry.Next(m.head.Time, m.seed.Mix(m.head.Block))
		m.head.Sealed, m.logs = m.head.Position, logIndices{}
	}
	m.wallMs = wallMs
}

// serve adds code and teams to the batch's header, and entries and settlements to m.batch.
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
	m.addCode(request.Code, next(&m.prepared.codeHashes, len(request.Code)), batch)
	source := entry.NodeIDOf(request.Gateway)
	for i, note := range next(&m.prepared.notes, len(request.Settled)) {
		s := &request.Settled[i]
		if a := m.senders.settle(s, source, note, m.settlements()); a != nil {
			m.charge(a, s.GasUsed, &request.Grown[i])
		}
	}
	reply := &protocol.SubmitReply{Admissions: packing.Carve(m.prepared.admissions, len(request.Submissions))}
	for i := range request.Submissions {
		reply.Admissions[i] = m.admit(request.Gateway, &request.Submissions[i])
	}
	return reply
}

// settlements are those of the batch at hand.
type settlements struct {
	batch *entry.Draft
	rules compat.Version
}

func (m *Machine) settlements() settlements { return settlements{m.batch, m.head.Rules} }

func (l settlements) add(stamp *entry.Settlement, note entry.Piece) {
	if !l.rules.Has(compat.PackedLog) {
		stamp.Groups = nil
	}
	l.batch.AddSettlement(stamp, note)
}

// charge gives the teams as much of the entry as they read.
func (m *Machine) charge(a *attempt, gas uint64, growth *entry.Growth) {
	e := entry.Entry{Place: entry.Place{Position: a.Position, Rules: a.Block.Rules, Groups: a.Groups}, Attempt: entry.Attempt{Sender: a.Sender, Nonce: a.Nonce}, Payer: a.Team}
	m.teams.Charge(&e, &a.Payer, gas, growth, m.clockMs)
}

func (m *Machine) addCode(codes [][]byte, hashes []common.Hash, batch *entry.Batch) {
	for i, code := range codes {
		if hash := hashes[i]; !m.code.has(hash) {
			m.code.add(hash)
			batch.Code = append(batch.Code, code)
		}
	}
}

func (m *Machine) admit(node string, s *protocol.Submission) protocol.Admission {
	a := &s.Attempt
	packed, claims := next(&m.prepared.attempts, 1)[0], &next(&m.prepared.outlines, 1)[0]
	if m.prepared.view != m.View() {
		*claims = outlineOf(a.Claims, m.View())
	}
	if s.Replaces != 0 {
		void := &entry.Settlement{Position: s.Replaces, Sender: a.Sender, Nonce: a.Nonce, Verdict: entry.Void}
		m.senders.settle(void, entry.NodeIDOf(node), void.Note(), m.settlements())
	}
	previous, voids, answer := m.senders.turn(s, m.block)
	if answer.Status != 0 {
		return answer
	}
	m.findWriters(claims)
	switch {
	case voids == 0 && m.teams.Revoked(&s.Payer): // a logged transaction must still run
		answer.Status = protocol.Revoked
	case m.full && voids == 0: // likewise
		answer.Status = protocol.Full
	case !m.senders.hasAll(s.After):
		answer.Status = protocol.Spoiled
	case s.Independent && (previous != nil || m.hasUnsettledWriter(claims)):
		answer.Status = protocol.Dependent
	case s.Time != 0 && s.Time != m.head.Time || s.Ancestry != "" && s.Ancestry != m.head.Ancestry || s.NotBefore > m.head.Block:
		answer.Status = protocol.OtherBlock
	case m.head.Rules.Has(compat.BoundedBlocks) && !m.logs.hasRoom(&s.Payer, a):
		answer.Status = protocol.BlockFull
	default:
		answer = m.checkWitnesses(a.Claims, claims.oldest, m.prepared.hasAllCode)
	}
	switch {
	case answer.Status != 0:
	case voids >= maxVoids:
		answer = m.checkExact(claims, previous == nil)
	case m.crowded && voids == 0: // a void one might stay for as long as a group is down, and an exact one needs no group to end
		answer = m.checkExact(claims, previous == nil && !s.Speculative)
	}
	if logs := entry.ClaimedLogs(a.LogClaim); answer.Status == 0 && logs > limits.OrdinaryLogs {
		if inexact := m.checkExact(claims, previous == nil && !s.Speculative); inexact.Status != 0 && !m.logs.risk(&s.Payer, logs) {
			answer = inexact
		}
	}
	if answer.Status != 0 {
		return answer
	}

	var e entry.Entry
	m.place(&e, a)
	added := takeSpare(&m.senders.spare)
	added.Verdict, added.PlacedMs, added.Tag, added.Node, added.batch = 0, m.clockMs, s.Tag, node, m.batch
	if voids == 0 {
		added.SavedMs, added.Retries, added.Payer = m.clockMs, 0, s.Payer
		e.NoDeploy, e.Deadline = !m.teams.MayDeploy(&s.Payer), s.Deadline
	} else {
		m.senders.inherit(added, &e)
		e.Expired = isPast(e.Deadline, m.block)
	}
	if previous != nil {
		e.Previous, e.PreviousGroup = previous.Position, previous.Groups[0]
	}
	m.stamp(&e, claims)
	m.mirror(&e, claims)
	e.Payer = m.teams.NumberOf(added.Payer.Team) // which is that of the first attempt
	e.HasKey = added.Payer.HasKey && m.head.Rules.Has(compat.LoggedKeys)
	m.batch.AddEntry(&e, packed, m.stamps)
	added.describe(&e, m.block)
	m.senders.add(added)
	logRoom := entry.ClaimedLogs(e.LogClaim)
	if claims.mayCreate || e.Expired {
		logRoom = e.LogRoom() // which follows NoDeploy, and so the first attempt
	}
	if claims.mayCreate {
		m.senders.barCreated(a)
	}
	m.logs.take(&s.Payer, &e, logRoom)
	return placed(&e, m.stamps, m.prepared.writers)
}

// placed tells a gateway where its attempt is, and where each input comes from.
func placed(e *entry.Entry, stamps []entry.Stamp, arena *[]entry.Position) protocol.Admission {
	var writers []entry.Position
	if slices.ContainsFunc(stamps, func(s entry.Stamp) bool { return s.Writer != 0 }) {
		writers = packing.Carve(arena, len(stamps))
		for i, s := range stamps {
			writers[i] = s.Writer
		}
	}
	return protocol.Admission{Status: protocol.Placed, Place: e.Place, Writers: writers, Previous: e.Previous}
}

// findWriters fills lastWriters.
func (m *Machine) findWriters(claims *outline) {
	tick := heatTick(m.clockMs)
	m.lastWriters = packing.Resize(m.lastWriters, len(claims.mutable))
	for i := range claims.mutable {
		if c := &claims.mutable[i]; c.asOf == entry.Forever {
			m.lastWriters[i] = writer{}
		} else {
			m.lastWriters[i] = m.writers.last(claims.hashes[i], &c.key, &claims.old[i], tick)
		}
	}
}

// hasUnsettledWriter follows findWriters.
func (m *Machine) hasUnsettledWriter(claims *outline) bool {
	for i, w := range m.lastWriters {
		if w.position > claims.mutable[i].asOf && m.senders.unsettled.has(w.position) {
			return true
		}
	}
	return false
}

// checkExact turns down an attempt that needs more than its own witnesses. exact says whether it is so in all but its writers.
func (m *Machine) checkExact(claims *outline, exact bool) protocol.Admission {
	writers := make([]entry.Position, len(claims.groups))
	for i, w := range m.lastWriters {
		if w.position > claims.mutable[i].asOf {
			writers[claims.claimIndex(i)], exact = w.position, false
		}
	}
	if exact {
		return protocol.Admission{}
	}
	return protocol.Admission{Status: protocol.Inexact, Writers: writers}
}

// place makes an empty entry the attempt's, at the next position.
func (m *Machine) place(e *entry.Entry, a *entry.Attempt) {
	m.head.Position++
	e.Attempt, e.Position, e.Index = *a, m.head.Position, uint32(m.head.Position-m.head.Sealed)
	e.FirstLog = 1 + m.logs.taken // the opening transaction's log has index 0
	e.SetBlock(m.block)
}

// checkWitnesses makes sure that the entry could be run from the log alone.
func (m *Machine) checkWitnesses(claims entry.Claims, oldest entry.Position, hasAllCode bool) protocol.Admission {
	if oldest < m.writers.floor {
		return protocol.Admission{Status: protocol.Stale}
	}
	var missing []common.Hash
	for i := 0; !hasAllCode && i < len(claims); i++ {
		if c := &claims[i]; namesCode(c) && !m.code.has(c.Value) {
			missing = append(missing, c.Value)
		}
	}
	if missing != nil {
		return protocol.Admission{Status: protocol.UnknownCode, Missing: missing}
	}
	return protocol.Admission{}
}

// stamp fills stamps, and gives the entry its participants, in the outline's memory. It follows findWriters.
func (m *Machine) stamp(e *entry.Entry, claims *outline) {
	m.stamps = packing.Resize(m.stamps, len(claims.groups))
	stamps := m.stamps
	for i, group := range claims.groups {
		stamps[i] = entry.Stamp{Group: group}
	}
	if len(stamps) == 0 { // it touches nothing, but someone must keep its receipt
		e.Groups = []entry.Group{m.placement.GroupOf(e.Sender)}
		return
	}
	main := stamps[0] // the input that the entry is likeliest to wait for: the busiest, or else the latest
	var mainHeat uint16
	for i, w := range m.lastWriters {
		if c := &claims.mutable[i]; w.position > c.asOf {
			s := entry.Stamp{Writer: w.position, Group: c.group, Lead: w.lead}
			stamps[claims.claimIndex(i)] = s
			heat := w.heat
			if heat < busyHeat {
				heat = 0
			}
			if heat > mainHeat || heat == mainHeat && s.Writer > main.Writer {
				main, mainHeat = s, heat
			}
		}
	}
	if e.Groups = claims.participants; len(e.Groups) == 0 {
		e.Groups = []entry.Group{main.Group}
	}
	// Whoever has that input first will finish first, and so leads: the group that
	// led its writer, which thus keeps a whole chain, or else the key's host.
	lead := slices.Index(e.Groups, main.Lead)
	if lead < 0 || main.Writer == 0 {
		lead = max(slices.Index(e.Groups, main.Group), 0)
	}
	e.Groups[0], e.Groups[lead] = e.Groups[lead], e.Groups[0]
	tick := heatTick(m.clockMs)
	for i := range claims.mutable {
		if c := &claims.mutable[i]; c.write {
			m.writers.note(claims.hashes[i], &c.key, tick, writer{e.Position, e.Groups[0], min(m.lastWriters[i].heat, 1<<15) + 1})
		}
	}
}
