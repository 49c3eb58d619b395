package submit

import (
	"encoding/binary"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
)

// What a gateway holds is bounded. Those who have to wait, for a group, a key or
// a nonce, get only the part that the operator allows, so they cannot crowd out the rest.
const (
	promptJobs    = 180_000 // on top of that part
	maxJobBytes   = 512 << 20
	maxSenderJobs = 8192

	// Unless the gateway is working off a backlog of this many senders, it looks again
	// at what it has refused: after refusalStands, or as soon as the group has returned.
	longBacklog   = 1024
	refusalStands = 30 * time.Second

	refusalsKept    = 1 << 18 // in each of two generations
	refusalsKeptFor = time.Minute
	senderCells     = 1 << 21
)

// A noRoom turns a transaction away for now. It becomes a refusal
// only once the log has said that the transaction is no duplicate.
type noRoom struct {
	why    string
	absent *entry.Group // the one that it would have waited for
	behind bool         // it would have waited only for its sender's earlier nonces
	again  bool         // the last verdict was taken over without a new look
}

func (n *noRoom) Error() string { return n.why + ": try again later" }

func (n *noRoom) refusal() *Refusal { return &Refusal{Message: n.Error(), Retry: true} }

func tooManyWaitFor(g entry.Group) *noRoom {
	return &noRoom{why: fmt.Sprintf("group %d is down and too many transactions wait for it", g), absent: &g}
}

var errOverloaded = &noRoom{why: "a contract that this transaction uses is overloaded"}

// halfFull reports whether the rest of the gateway's room is kept for transactions that need not wait.
func (p *Pipeline) halfFull() bool {
	return p.jobs.Load() > p.maxWaiting || p.jobBytes.Load() > maxJobBytes/2
}

// nearlyHalfFull is likely to hold at every gateway while halfFull does at one, since senders' homes are spread evenly.
func (p *Pipeline) nearlyHalfFull() bool { return p.jobs.Load() > p.maxWaiting*3/4 || p.halfFull() }

func (p *Pipeline) full() bool {
	return p.jobs.Load() >= p.maxWaiting+promptJobs || p.jobBytes.Load() >= maxJobBytes
}

// roomFor says why a job may not join its sender's queue, which is nil if there is none. The shard's lock is held.
func (p *Pipeline) roomFor(j *job, s *sender, before *refusal) *noRoom {
	follows := !j.next && s != nil && len(s.jobs) > 0 && j.tx.Nonce > s.jobs[0].tx.Nonce
	switch {
	case p.full():
		return &noRoom{why: "the gateway is full"}
	case s != nil && len(s.jobs) >= maxSenderJobs && j.tx.Nonce >= s.jobs[0].tx.Nonce:
		return &noRoom{why: fmt.Sprintf("too many transactions of %s are waiting", s.address)}
	case !p.halfFull():
	case follows && s.absent != nil:
		return &noRoom{why: tooManyWaitFor(*s.absent).why, behind: true}
	case follows && s.jobs[0].heldUp():
		return &noRoom{why: fmt.Sprintf("the gateway is nearly full, and an earlier transaction of %s is held up", s.address), behind: true}
	case !j.resent:
	case before != nil && before.absent && p.hosts.Down(before.group) != nil:
		if time.Since(time.Unix(0, before.lookedAt)) < refusalStands || p.turns.backlog() > longBacklog {
			verdict := tooManyWaitFor(before.group)
			verdict.again = true
			return verdict
		}
	case p.turns.backlog() > longBacklog:
		return &noRoom{why: "the gateway is working off a backlog", again: true}
	}
	return nil
}

// heldUp reports whether a job has waited for longer than one that merely stumbled would. Its sender's lock is held.
func (j *job) heldUp() bool {
	waited := time.Since(j.timeline.Arrived)
	return waited > 10*time.Second || waited > time.Second && (j.resent || j.paced)
}

// refusals remembers what was turned away. Clients send it again and again, far more often than
// anything new arrives, so it must cost neither a signature nor a prediction, and give way to what is new.
type refusals struct {
	any atomic.Bool

	mu         sync.Mutex
	young, old map[common.Hash]refusal
	turnedAt   time.Time

	// highest has the highest nonce that each sender was refused, and a tag. Most clients hold those back until
	// the first has run, long after their hashes are forgotten. A sender may lose its cell to another.
	highest atomic.Pointer[[senderCells]atomic.Uint64]
}

func refusalCell(sender common.Address) (cell int, tag uint64) {
	return int(binary.BigEndian.Uint32(sender[4:]) % senderCells), uint64(binary.BigEndian.Uint32(sender[8:])|1) << 32
}

// noteNonce has the transaction count as resent, and all of its sender's before it.
func (r *refusals) noteNonce(tx *evm.Tx) {
	if r.highest.Load() == nil {
		r.highest.CompareAndSwap(nil, new([senderCells]atomic.Uint64))
	}
	if cell, tag := refusalCell(tx.From); !r.covers(tx.From, tx.Nonce) && tx.Nonce <= math.MaxUint32 {
		r.highest.Load()[cell].Store(tag | tx.Nonce)
	}
}

// covers reports whether a sender's nonce, or a later one, has been turned away.
func (r *refusals) covers(sender common.Address, nonce uint64) bool {
	cells := r.highest.Load()
	if cells == nil {
		return false
	}
	cell, tag := refusalCell(sender)
	highest := cells[cell].Load() ^ tag
	return highest <= math.MaxUint32 && nonce <= highest
}

// A refusal has no pointers, which spares the collector.
type refusal struct {
	sender   common.Address
	absent   bool
	group    entry.Group
	lookedAt int64
}

// note remembers a transaction. The verdict is nil if another gateway gave it.
func (r *refusals) note(tx *evm.Tx, verdict *noRoom) {
	r.noteNonce(tx)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.age(); r.young == nil {
		r.young = map[common.Hash]refusal{}
	}
	kept, known := r.find(tx.Hash)
	if !known || verdict != nil && !verdict.again {
		kept = refusal{sender: tx.From, lookedAt: time.Now().UnixNano()}
		if verdict != nil && verdict.absent != nil {
			kept.absent, kept.group = true, *verdict.absent
		}
	}
	r.young[tx.Hash] = kept
	r.any.Store(true)
}

// of returns nil unless the transaction was turned away lately.
func (r *refusals) of(hash common.Hash) *refusal {
	if !r.any.Load() {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.age()
	if kept, known := r.find(hash); known {
		return &kept
	}
	return nil
}

func (r *refusals) find(hash common.Hash) (kept refusal, known bool) {
	if kept, known = r.young[hash]; !known {
		kept, known = r.old[hash]
	}
	return kept, known
}

func (r *refusals) age() {
	if len(r.young) >= refusalsKept || time.Since(r.turnedAt) > refusalsKeptFor {
		r.young, r.old, r.turnedAt = nil, r.young, time.Now()
		r.any.Store(r.old != nil)
	}
}
