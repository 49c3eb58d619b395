// Package logtest makes up a log with the sequencer's real rules, and answers
// questions about it in the slowest and most obvious way.
package logtest

import (
	"math/rand/v2"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/order"
)

// A Log grows a batch at a time. Attempts are settled a few batches late, and some are void.
type Log struct {
	Senders   int // how many there are
	Contracts int
	StepMs    int64  // between batches
	Tenure    uint64 // of the next batches
	// Avoid, if set, names the contracts that get no new entries.
	Avoid func(common.Address) bool
	// HasDigests gives each settlement one, as if two runs had agreed on it.
	HasDigests bool

	Batches  []*entry.Batch
	Entries  []*entry.Entry // position p is at index p-1
	Verdicts map[entry.Position]entry.Verdict

	machine *order.Machine
	random  *rand.Rand
	next    map[common.Address]uint64
	wallMs  int64
	groups  int
	writers map[entry.Key][]entry.Position
}

// New returns an empty log.
func New(file *cluster.File, seed uint64) *Log {
	return &Log{
		Senders: 20, Contracts: 30, StepMs: 40, Verdicts: map[entry.Position]entry.Verdict{},
		machine: order.New(file), random: rand.New(rand.NewPCG(seed, 0)), next: file.GenesisNonces(), wallMs: 1.7e12,
		groups: file.Groups, writers: map[entry.Key][]entry.Position{},
	}
}

// Address returns the nth sender or contract.
func Address(n int) common.Address {
	return common.BytesToAddress(crypto.Keccak256([]byte{byte(n), byte(n >> 8), byte(n >> 16)}))
}

// Head returns the end of the log.
func (l *Log) Head() protocol.Head { return l.machine.Head() }

// Grow adds a batch of up to n entries.
func (l *Log) Grow(n int) *entry.Batch {
	request := &protocol.SubmitRequest{}
	if i := len(l.Batches) - 3; i >= 0 {
		for _, e := range l.Batches[i].Entries {
			verdict := []entry.Verdict{entry.Void, entry.Reverted, entry.Committed}[min(l.random.IntN(12), 2)]
			note := entry.Settlement{Position: e.Position, Sender: e.Sender, Nonce: e.Nonce, Verdict: verdict, GasUsed: uint64(e.Position)}
			if l.HasDigests {
				note.Digest, note.Second = ^uint64(e.Position), 1
			}
			request.Settled = append(request.Settled, note)
		}
	}
	if len(l.Batches)%50 == 0 {
		request.Code = [][]byte{Address(len(l.Batches)).Bytes()}
	}
	for range n {
		request.Submissions = append(request.Submissions, protocol.Submission{Attempt: l.attempt()})
	}
	l.wallMs += l.StepMs
	b, replies := l.machine.Apply(&protocol.Proposal{WallMs: l.wallMs, Tenure: l.Tenure, Requests: []*protocol.SubmitRequest{request}})
	for i, admission := range replies[0].Admissions {
		if admission.Status == protocol.NonceGap {
			l.next[request.Submissions[i].Attempt.Sender] = admission.Next
		}
	}
	for _, e := range b.Entries {
		for _, c := range e.Claims {
			if c.Write {
				l.writers[c.Key] = append(l.writers[c.Key], e.Position)
			}
		}
	}
	for _, s := range b.Settled {
		l.Verdicts[s.Position] = s.Verdict
	}
	l.Batches, l.Entries = append(l.Batches, b), append(l.Entries, b.Entries...)
	return b
}

// attempt is about as large as a swap, and its witnesses are a few batches old.
func (l *Log) attempt() entry.Attempt {
	a := entry.Attempt{Sender: Address(l.random.IntN(l.Senders))}
	a.Nonce = l.next[a.Sender]
	l.next[a.Sender]++
	a.Hash = crypto.Keccak256Hash(a.Sender[:], []byte{byte(a.Nonce), byte(a.Nonce >> 8)})
	a.Raw = slices.Concat(a.Hash[:], make([]byte, 200), crypto.Keccak256(a.Hash[:]), crypto.Keccak256(a.Hash[1:]), a.Sender[:])
	var asOf entry.Position
	if i := len(l.Batches) - 1 - l.random.IntN(4); i >= 0 {
		asOf = l.Batches[i].Last
	}
	first := l.random.IntN(l.Contracts)
	for i := range 1 + l.random.IntN(3) {
		contract := Address(1<<23 + (first+i)%l.Contracts)
		if l.Avoid != nil && l.Avoid(contract) {
			continue
		}
		for slot := range 4 {
			k := entry.Key{Address: contract, Slot: crypto.Keccak256Hash([]byte{byte(slot)})}
			a.Claims = append(a.Claims, entry.Claim{Key: k, Write: slot == 0, Witness: entry.Witness{Value: l.Value(k, asOf), AsOf: asOf}})
		}
	}
	return a
}

// Value is a key's value at a position: each writer leaves a part of its own hash.
func (l *Log) Value(k entry.Key, at entry.Position) common.Hash {
	if i, _ := slices.BinarySearch(l.writers[k], at+1); i > 0 {
		return common.BytesToHash(l.Entries[l.writers[k][i-1]-1].Hash[:12])
	}
	return common.BytesToHash(k.Address[:10])
}

// GroupOf returns the group of an address.
func (l *Log) GroupOf(address common.Address) entry.Group { return placement.ByHash(address, l.groups) }

// Select returns the entries after a position that pass the test.
func (l *Log) Select(after entry.Position, test func(*entry.Entry) bool) []*entry.Entry {
	var selected []*entry.Entry
	for _, e := range l.Entries[after:] {
		if test(e) {
			selected = append(selected, e)
		}
	}
	return selected
}

// Of returns a group's entries after a position.
func (l *Log) Of(g entry.Group, after entry.Position) []*entry.Entry {
	return l.Select(after, func(e *entry.Entry) bool { return e.Involves(g) })
}
