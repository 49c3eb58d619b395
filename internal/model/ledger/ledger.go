// Package ledger sums up a log's entries into what sequencers and relays remember for ever: each sender's
// nonce, all code, and where contracts are placed. With that and the hosts' state,
// a log can go on from the end of a block although every sequencer has lost its disk.
//
// Make one with New. Add every entry in order, and all code, and call EndBlock at the end of a block before using it.
package ledger

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
)

// A Ledger describes the log up to its Head.
type Ledger struct {
	Head   protocol.Head
	Groups int // that share addresses by hash

	// Nonces has each sender's first nonce that has not run, and protocol.ContractNonce for a contract.
	// It lacks the imported accounts that the log has not changed.
	Nonces map[common.Address]uint64
	// Delegated has the accounts that have ever had a valid authorization.
	Delegated map[common.Address]bool
	// Unfinished has the last attempts of transactions that are saved, but have only been void so far.
	// A sender's have consecutive nonces, from its entry in Nonces on.
	Unfinished map[common.Address][]*entry.Entry
	// Voids counts the attempts of those transactions, by hash. It lacks those that began before a Skip, or in an earlier release's ledger.
	Voids map[common.Hash]int
	// Code has all that blocks have brought or created, by its hash.
	Code map[common.Hash][]byte
	// LastEntries has the last position in which each group took part.
	LastEntries map[entry.Group]entry.Position
	// FirstEntries has the first such position. Where one of these two is not known, it errs on the side of more entries.
	FirstEntries map[entry.Group]entry.Position

	// Tenures has the log's, as of the last block that was read from history.
	Tenures entry.Tenures

	Placements []entry.Placement
	// Moves are those under way. How far each has come within its phase is not in the log's entries.
	Moves []protocol.MoveState
}

// New returns the ledger at the genesis.
func New(file *cluster.File) *Ledger {
	return &Ledger{
		Groups:       file.Groups,
		Nonces:       file.GenesisNonces(),
		Delegated:    file.GenesisDelegators(),
		Unfinished:   map[common.Address][]*entry.Entry{},
		Code:         map[common.Hash][]byte{},
		LastEntries:  map[entry.Group]entry.Position{},
		FirstEntries: map[entry.Group]entry.Position{},
	}
}

// IdleThrough returns the last position up to which a group is known to have no entry after the given one.
// So its state as of the one is also its state as of the other.
func (l *Ledger) IdleThrough(g entry.Group, after entry.Position) entry.Position {
	if l.LastEntries[g] <= after {
		return max(after, l.Head.Position)
	}
	return max(after+1, l.FirstEntries[g]) - 1
}

// AddCode takes the code that a block has brought to the log or created.
func (l *Ledger) AddCode(codes [][]byte) {
	for _, code := range codes {
		l.Code[crypto.Keccak256Hash(code)] = code
	}
}

// AddNonces takes some of a sequencer's table, for Skip.
func (l *Ledger) AddNonces(accounts []protocol.AccountNonce) {
	for _, account := range accounts {
		if l.Nonces[account.Address] = account.Nonce; account.HasDelegated {
			l.markDelegated(account.Address)
		}
	}
}

func (l *Ledger) markDelegated(account common.Address) {
	if l.Delegated == nil { // as in an earlier release's ledger
		l.Delegated = map[common.Address]bool{}
	}
	l.Delegated[account] = true
}

// Skip takes the ledger across entries that can't be read, to the state that the sequencers have exported. Every group below
// a number may have had some of them, and so may any that has been given a range. Each pending attempt must have its verdict.
//
// The caller has already put the sequencers' table into Nonces and Code, as of any moments since the export. It goes on by adding
// the code of the export's block and the entries after its head, which overwrite whatever has changed meanwhile.
// So the ledger is right once it has passed the last of those moments, and must not be used before.
func (l *Ledger) Skip(export *protocol.LedgerExport, groups int) {
	clear(l.Unfinished)
	for _, a := range export.Pending {
		l.addAttempt(a.Entry, a.Verdict)
	}
	clear(l.Voids)
	for _, placed := range export.Placements {
		groups = max(groups, int(placed.Group)+1)
	}
	for _, move := range export.Moves {
		groups = max(groups, int(move.To)+1)
	}
	for g := range entry.Group(groups) {
		if l.LastEntries[g] == 0 {
			l.FirstEntries[g] = l.Head.Position + 1
		}
		l.LastEntries[g] = export.Head.Position
	}
	l.Head, l.Placements, l.Moves = export.Head, export.Placements, export.Moves
	l.Head.Block-- // the last that it has all of
}

// Add takes the next entry with its verdict.
func (l *Ledger) Add(e *entry.Entry, verdict entry.Verdict) {
	if e.Rules > l.Head.Rules {
		l.Head.Rules, l.Head.RulesFrom = e.Rules, e.Position
	}
	for _, g := range e.Groups {
		if l.LastEntries[g] == 0 {
			l.FirstEntries[g] = e.Position
		}
		l.LastEntries[g] = e.Position
	}
	if e.IsStep() {
		l.addStep(e)
	} else {
		l.addAttempt(e, verdict)
	}
}

func (l *Ledger) addAttempt(e *entry.Entry, verdict entry.Verdict) {
	unfinished, authorities := l.Unfinished[e.Sender], e.Delegations.NextNonces()
	earlier := slices.IndexFunc(unfinished, func(other *entry.Entry) bool { return other.Nonce == e.Nonce })
	switch {
	case verdict != entry.Void:
		l.Nonces[e.Sender] = e.Nonce + 1
		if e.Delegations.SenderHasDelegated() { // perhaps before an import
			l.markDelegated(e.Sender)
		}
		for authority, next := range authorities {
			l.Nonces[authority] = next
			l.markDelegated(authority)
		}
		unfinished = slices.DeleteFunc(unfinished, func(other *entry.Entry) bool { return other.Nonce <= e.Nonce })
		delete(l.Voids, e.Hash)
	case earlier >= 0:
		if unfinished[earlier] = e; l.Voids[e.Hash] > 0 {
			l.Voids[e.Hash]++
		}
	default:
		if l.Voids == nil {
			l.Voids = map[common.Hash]int{}
		}
		l.Voids[e.Hash] = 1
		unfinished = append(unfinished, e)
	}
	if len(unfinished) == 0 {
		delete(l.Unfinished, e.Sender)
	} else {
		l.Unfinished[e.Sender] = unfinished
	}

	// As in the sequencers' rules, an address at which an attempt may create a contract can never send.
	for _, c := range e.Claims {
		if c.MayCreate() && authorities[c.Address] == 0 && l.Nonces[c.Address] == 0 && l.Unfinished[c.Address] == nil {
			l.Nonces[c.Address] = protocol.ContractNonce
		}
	}
}

func (l *Ledger) addStep(e *entry.Entry) {
	step := e.Moves[0]
	if step.Step == entry.Begin {
		hosts := placement.New(l.Groups).With(l.Placements...).GroupsOf(step.Range)
		from := slices.DeleteFunc(hosts, func(g entry.Group) bool { return g == step.To })
		protocol.Supersede(l.Moves, step.Range)
		l.Moves = append(l.Moves, protocol.MoveState{Range: step.Range, To: step.To, Phase: protocol.Copying, Groups: from})
	}
	i := slices.IndexFunc(l.Moves, func(m protocol.MoveState) bool { return m.Range == step.Range && m.To == step.To })
	move := &l.Moves[i]
	move.Last = e.Position
	switch {
	case step.Step == entry.Switch:
		placed, _ := e.Placement()
		l.Placements, move.Phase = append(l.Placements, placed), protocol.Dropping
	case step.Step == entry.Drop && move.Phase == protocol.Copying:
		move.Phase, move.Groups = protocol.Cancelling, []entry.Group{move.To}
	case step.Step == entry.End:
		l.Moves = slices.Delete(l.Moves, i, i+1)
	}
}

// EndBlock takes the head of the log at the end of the block whose last entry has just been added.
// The ledger fills in where the head's rules began, and its count of placements.
func (l *Ledger) EndBlock(head protocol.Head) {
	if head.Rules > l.Head.Rules { // no entry has followed the switch yet
		l.Head.Rules, l.Head.RulesFrom = head.Rules, head.Position+1
	}
	head.Rules, head.RulesFrom, head.Placements = l.Head.Rules, l.Head.RulesFrom, len(l.Placements)
	if head.Rules == 0 { // the log has no entry yet
		head.Rules, head.RulesFrom = compat.Rules.Oldest, 1
	}
	l.Head = head
}
