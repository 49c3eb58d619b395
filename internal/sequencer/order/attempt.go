package order

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// An attempt is the latest one at a nonce that has not been passed. It has what settling needs of its entry, and unpack gives the rest.
type attempt struct {
	Position    entry.Position
	Nonce       uint64
	Sender      common.Address
	Team        uint16        // the entry's Payer
	Verdict     entry.Verdict // 0 until it is settled
	Groups      []entry.Group
	Block       *entry.BlockInfo
	Delegations entry.Delegations

	PlacedMs int64
	SavedMs  int64          // when the transaction's first attempt was placed
	Retries  int            // how many came before this one
	Tag      uint64         // of its submission
	Node     string         // that submitted it
	Payer    protocol.Payer // of the transaction's first attempt

	// The entry is either in its batch, or in own. A void one is in own, and without its claims. Those bytes never change, so a snapshot may read them.
	batch  *entry.Draft
	own    entry.PackedEntry
	size   int            // about what it takes in memory once it is unpacked, as for an export
	groups [8]entry.Group // the memory of Groups, for most attempts
}

// describe takes all but the bytes from an entry, and keeps none of its memory.
func (a *attempt) describe(e *entry.Entry, block *entry.BlockInfo) {
	a.Position, a.Nonce, a.Sender, a.Team, a.Block = e.Position, e.Nonce, e.Sender, e.Payer, block
	a.Groups, a.Delegations = append(a.groups[:0], e.Groups...), e.Delegations
	a.size = 512 + len(e.Raw) + len(e.Delegations) + 128*len(e.Claims)
}

// keep gives the attempt its own copy of an entry.
//
// It leaves of a void attempt what it takes to try again. That may wait for as long as a group is down, and
// a saved transaction's retries can't be turned down. So it must take no more room than when it was admitted.
func (a *attempt) keep(e entry.Entry) *attempt {
	if a.Verdict == entry.Void {
		e.Claims = nil
	}
	a.describe(&e, new(e.BlockInfo()))
	a.batch, a.own = nil, slices.Clone(e.AppendPacked(nil, e.Attempt.AppendPacked(nil)))
	return a
}

func (a *attempt) packed() entry.PackedEntry {
	if a.batch != nil {
		return a.batch.Entry(a.Position)
	}
	return a.own
}

// unpack returns the whole entry.
func (a *attempt) unpack() *entry.Entry {
	e, err := a.packed().Unpack(a.Block)
	if err != nil {
		panic(err) // the machine has packed it
	}
	return e
}

// No result depends on these.
const (
	spareAttempts  = 4096
	recentAttempts = 1 << 15
	unshareBytes   = 32 << 20
)

// attemptMemory spares the rules an allocation and a copy for each attempt.
type attemptMemory struct {
	spare []*attempt // that have been passed
	// recent is only for touch, so an element may be any attempt. Those that are no longer pending have no bytes.
	recent  [recentAttempts]*attempt // by position
	touched int

	sealedBytes int            // of the batches since the last unshare
	unsharedAt  entry.Position // the end of the log at that time
}

// touch loads the attempts at some positions, with many cache misses under way at once.
func (m *attemptMemory) touch(positions []entry.Position) {
	sum := 0
	for _, p := range positions {
		if a := m.recent[p%recentAttempts]; a != nil {
			sum += int(a.Position) + int(a.PlacedMs) + len(a.Payer.IP) + len(a.own) + int(a.groups[0])
		}
	}
	m.touched = sum
}

func (m *attemptMemory) recycle(ended []*attempt) {
	for _, a := range ended {
		if a.batch, a.own = nil, nil; len(m.spare) < spareAttempts {
			m.spare = append(m.spare, a)
		}
	}
}

// noteSealed follows each record. Nearly all attempts are passed while the relay still holds their batch.
// The others get a copy after a while, so attempts keep about 2*unshareBytes of batches alive at most.
func (s *senders) noteSealed(batch *entry.Draft) {
	if s.sealedBytes += batch.Size(); s.sealedBytes < unshareBytes {
		return
	}
	for _, pending := range s.pending.all() {
		for _, a := range pending {
			if a.batch != nil && a.Position <= s.unsharedAt {
				a.batch, a.own = nil, slices.Clone(a.packed())
			}
		}
	}
	s.sealedBytes, s.unsharedAt = 0, batch.Header.Last
}
