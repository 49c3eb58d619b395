// Package entry holds the words that every role shares: what the log contains
// and what running it yields. It has no behaviour beyond encoding.
//
// Values of these types are immutable once they have been handed to another
// goroutine or package.
package entry

import (
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/compat"
)

//go:generate go tool msgp -io=false -tests=false -file . -o entry_gen.go
//msgp:tuple Key Witness Batch Change Log Outcome
//msgp:ignore Update Claim Claims SystemTransaction
//msgp:replace common.Address with:[20]byte
//msgp:replace compat.Version with:uint8
//msgp:replace common.Hash with:[32]byte

// A Position is an entry's place in the log. The first is 1; 0 is genesis.
type Position uint64

// A Group is a set of hosts that hold the same contracts.
type Group uint16

// A Kind says which part of an account a Key names.
type Kind uint8

const (
	Storage Kind = iota
	Balance
	// Nonce is a contract's nonce. For a sender it is only "has sent", 0 or 1:
	// the sequencer counts the rest, so that sending stays out of the home group.
	Nonce
	// Code is the hash of the account's code, a pointer to its delegate, or zero. A hash never changes. See IsCodeHash.
	Code
	// Logs holds no value. Claiming it makes the account's group a participant,
	// so that each group has all the events of its own contracts.
	Logs
)

// A Key is the unit of state, of claims and of dependencies.
type Key struct {
	Address common.Address
	Kind    Kind
	Slot    common.Hash // zero unless Kind is Storage
}

// A Witness is a published version of a key: its value after every entry up to AsOf.
type Witness struct {
	Value common.Hash
	AsOf  Position
}

// Forever is the AsOf of a value that no later entry can change.
const Forever Position = 1<<63 - 1

// A Claim allows an entry to read a key and, with Write, to change it.
type Claim struct {
	Key
	Write bool
	Witness

	// The sequencer stamps the rest.
	Group  Group    // the key's host
	Writer Position // the last entry that claimed to write the key; 0 if the witness is exact
	Lead   Group    // with a Writer: its participant that is likeliest to finish first
}

// AllowsLogs reports whether the claim lets its entry emit events from its address. An entry that emits one without such a claim is void.
func (c *Claim) AllowsLogs() bool { return c.Write || c.Kind == Logs }

// MayCreate reports whether the claim allows a contract to be created at its address, unless that has sent or is delegating. One without code gets only a nonce.
func (c *Claim) MayCreate() bool { return c.Write && (c.Kind == Code || c.Kind == Nonce) }

// Claims lists each key at most once.
type Claims []Claim

// An Attempt is a transaction with a prediction of what it will touch.
type Attempt struct {
	Hash   common.Hash
	Sender common.Address
	Nonce  uint64
	Raw    []byte // as signed
	Claims Claims
	// GasClaim bounds the gas that it may use, before refunds, or is 0 if only the transaction's own limit does.
	// Contracts can't see it. It keeps a call that is cheap as predicted from being dear for its hosts.
	GasClaim uint64
	// LogClaim bounds the number of its logs, and their bytes. See ClaimLogs.
	LogClaim uint32
	// Delegations is true of the entry's position, unless the entry is void.
	Delegations Delegations
}

// A Place says where the sequencer put an attempt.
type Place struct {
	Position Position
	Block    uint64
	Time     uint64         // the block's, in Unix seconds
	Ancestry Ancestry       // the block's
	Index    uint32         // in the block, from 1: the Opening transaction has 0
	Rules    compat.Version // under which it runs
	Groups   []Group        // the participants, likeliest to finish first; never empty
	// FirstLog is the index in the block of its first log: 1 for the Opening transaction's log, plus the LogRoom of the block's earlier entries.
	// It is 0 under rules 1.
	FirstLog uint64
	// NoDeploy means that the transaction's payer was not allowed to deploy when the first attempt was placed. See evm.ErrMayNotDeploy.
	NoDeploy bool
	// Expired means that the block is past the entry's Deadline. Only a retry can be so. See evm.ErrExpired.
	Expired bool
}

// An Entry is an ordered attempt. With the entries before it, it alone decides its outcome.
type Entry struct {
	Place
	Attempt
	// Previous is the attempt at the sender's previous nonce, if its verdict was
	// not yet in the log. If that one is void, so is this.
	Previous      Position
	PreviousGroup Group // a participant of Previous

	Moves []Move // almost always none

	// Payer is the sequencers' number for the team that pays for the transaction, or 0 if none does.
	// No outcome depends on it. Hosts record it as the owner of the keys that the entry fills.
	Payer uint16
	// HasKey means that the client showed one of that team's keys. No outcome depends on it either: a recovery
	// needs it to tell the team's own contracts from those of strangers whom it sponsors. It is false before compat.LoggedKeys.
	HasKey bool
	// Deadline is that of the transaction's first attempt. A run needs only Expired.
	Deadline Deadline
}

// LogRoom bounds the number of the entry's logs, and so many indices of its block are set aside for them. Rules 1 have no such bound.
// An entry that is predicted to deploy, and may not, gets none: if the prediction is right, it fails. Nor does one that is Expired.
func (e *Entry) LogRoom() uint32 {
	if e.Expired {
		return 0
	}
	authorities := e.Delegations.NextNonces()
	for i := 0; e.NoDeploy && i < len(e.Claims); i++ {
		if c := &e.Claims[i]; c.Kind == Code && c.Write && authorities[c.Address] == 0 {
			return 0
		}
	}
	return ClaimedLogs(e.LogClaim)
}

// Size estimates the entry's bytes in memory, which is more than on the wire. Pages and queues are cut by it, so it must count every list.
func (e *Entry) Size() int {
	size := 256 + len(e.Raw) + len(e.Delegations) + 128*len(e.Claims) + 4*len(e.Groups)
	for i := range e.Moves {
		size += 128 + 128*len(e.Moves[i].Keys) + 4*len(e.Moves[i].Owners) // a host makes a Change of each
	}
	return size
}

// Involves reports whether g is a participant.
func (p *Place) Involves(g Group) bool { return slices.Contains(p.Groups, g) }

// A Verdict is an entry's fate.
type Verdict uint8

const (
	Committed Verdict = iota + 1
	Reverted
	// Void means that the attempt stepped outside its claims, of keys, gas or logs. It had
	// no effect and is not the transaction's position.
	Void
)

// A Settlement notes an entry's verdict in the log. It decides nothing: it lets
// the sequencer forget the attempt and lets relays list a block's transactions.
// It also carries call results: the entry's inputs to the participants that were in no
// hurry for them, and its outputs to the leads of later entries.
type Settlement struct {
	Position Position
	Sender   common.Address
	Nonce    uint64
	Verdict  Verdict
	GasUsed  uint64
	// Receipt is the outcome's ReceiptChecksum, so that hosts and history can tell whether theirs is the receipt that was given.
	Receipt uint64
	// These are the outcome's, if the gateway was told them.
	Inputs, Outputs []byte

	// Writes is a checksum of Outputs and, if there is no Digest and Source had it, of the new code. Hosts get only this.
	Writes   uint64
	Source   NodeID // the node that sent the settlement, as the sequencer stamps it; 0 if it follows from the rules alone
	Answerer NodeID // the node that told Source the outcome; 0 if Source ran the entry itself

	// The rest is empty before compat.PackedLog.

	// Digest is the outcome's, or 0 if Source was not told it. It covers all that a host stores of the outcome,
	// so a host whose own run has the same digest may store its result.
	Digest uint64
	// Groups are the participants of the entry, as the sequencer stamps them. Only relays need them.
	Groups []Group
	// Second is a node on another machine whose run had the same checksum, or 0 if the settlement tells of no such run.
	Second NodeID
}

// A Batch is one step of the log. All its entries belong to one block.
type Batch struct {
	Seq      uint64   // counts batches from 1, without gaps
	Block    uint64   // the previous batch's, or one more; block 0 is genesis
	Time     uint64   // the block's, in Unix seconds; never goes back
	Ancestry Ancestry // the block's
	Last     Position // the highest position so far
	Entries  []*Entry
	Settled  []Settlement   // each position once; it may be one of Entries
	Code     [][]byte       // code that the log had not seen before
	Teams    []TeamSettings // of the teams that it has changed, as MergeTeams lists them

	Rules compat.Version // under which it was made; they never go back
	// Tenure is a random number that a leader draws when it takes over or changes the roster, and gives to its batches. So two
	// batches with the same Seq and Tenure stem from the same records, whatever became of any disk or clock.
	Tenure uint64
	// Checked is the Seq of the last batch whose hash the record has pinned: a sequencer that has derived another does not apply the record.
	// So only later batches can be of a side that the log will leave.
	Checked uint64
	// Hash covers the rest of the batch, and so, through Parent, all the batches before it.
	Parent, Hash uint64
}

// ErrFork means that two nodes have derived different batches from the same records.
var ErrFork = errors.New("the log has forked")

// A Change is a key's value around an entry. Before and After may be equal.
type Change struct {
	Key    Key
	Group  Group
	Before common.Hash
	After  common.Hash
}

// A Log is an EVM event.
type Log struct {
	Address common.Address
	Topics  []common.Hash
	Data    []byte
	Group   Group // the address's host at the time
}

// Size estimates the log's bytes in memory, together with its origin. Its JSON is less than twice that.
func (l *Log) Size() int { return 256 + 36*len(l.Topics) + len(l.Data) }

// An Outcome is the call result of one entry: a pure function of the log.
type Outcome struct {
	Position Position
	Verdict  Verdict
	GasUsed  uint64
	Logs     []Log
	Output   []byte // what a reverted call returned
	Growth   Growth
	// Changes has one element for each key that the entry claimed to write, or,
	// if it is void, for each key that it claimed. A host's disk keeps only
	// those of its own group.
	Changes []Change
	// Code holds the code behind every hash of code in Changes.
	Code [][]byte
	// Inputs and Outputs are for the settlement: see PackInputs and PackOutputs. Neither Digest nor a host's disk has them.
	Inputs, Outputs []byte
	// Digest covers the whole outcome as it was first computed, so that
	// participants can compare even the parts that they do not keep. Before compat.DigestWithoutGroups it covers the groups too.
	Digest uint64
	// Answerer is the node that told the outcome to another node. It is set only in that answer.
	Answerer NodeID
}

// Find returns the change of k, or nil.
func (o *Outcome) Find(k *Key) *Change {
	for i := range o.Changes {
		if o.Changes[i].Key == *k {
			return &o.Changes[i]
		}
	}
	return nil
}

// Keep returns the part of o that group g may store.
func (o *Outcome) Keep(g Group) *Outcome {
	kept := *o
	kept.Changes, kept.Code, kept.Inputs, kept.Outputs = nil, nil, nil, nil
	// A group's changes are usually side by side, and then need no copy.
	for i := range o.Changes {
		switch n := len(kept.Changes); {
		case o.Changes[i].Group != g:
		case n == 0 || &kept.Changes[n-1] == &o.Changes[i-1]:
			kept.Changes = o.Changes[i-n : i+1 : i+1]
		default:
			kept.Changes = append(kept.Changes, o.Changes[i])
		}
	}
	// Hashing code is slow, and usually all of it is the group's.
	foreign := func(c Change) bool { return c.Key.Kind == Code && c.Group != g }
	if len(o.Code) == 0 || o.Verdict != Void && !slices.ContainsFunc(o.Changes, foreign) {
		kept.Code = o.Code
		return &kept
	}
	for _, c := range kept.Changes {
		if c.Key.Kind != Code || !IsCodeHash(c.After) {
			continue
		}
		if i := slices.IndexFunc(o.Code, func(code []byte) bool { return crypto.Keccak256Hash(code) == c.After }); i >= 0 {
			kept.Code = append(kept.Code, o.Code[i])
		}
	}
	return &kept
}

// HasNews is false for the batches by which an idle log makes its empty blocks.
func (b *Batch) HasNews() bool { return len(b.Entries)+len(b.Settled)+len(b.Teams) > 0 }
