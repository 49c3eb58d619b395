package ahead

import (
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A node is all that is known of one entry.
type node struct {
	position entry.Position

	// The graph's lock guards these three.
	stage   stage
	isAhead bool   // it counts among rehearsals.ahead
	waiting *input // lists one input of each entry that waits for it, the newest first

	// effects are set before the stage is final, and then never change.
	effects effects
	// guess is for rehearsals alone: the effects once it is final, and until then those of its own rehearsal, or nil.
	guess atomic.Pointer[effects]
	// told is the protocol.RunState. It changes once, and run is set before.
	told atomic.Uint32
	run  run

	job      *job // nil once it has been packed, or collected
	isHeavy  bool
	wasStuck bool

	// Only the loop uses the rest.
	settlement  *entry.Settlement // that has come, and has yet to be used
	bytes       int               // that it counts for in the window
	isCollected bool              // it is final, and the loop has seen that
}

// A stage says who has an entry.
type stage uint8

const (
	waiting    stage = iota // for its writers
	rehearsing              // it waits too, and a worker has it: see rehearsals
	ready                   // for a worker
	running                 // a worker has it, and no one else may touch its job
	lacksCode               // the loop is fetching that
	stuck                   // it can't be run, so the entries that follow wait for its settlement
	final                   // its effects are known, as far as they will ever be
)

// isTaken reports whether a worker has the entry.
func (n *node) isTaken() bool { return n.stage == running || n.stage == rehearsing }

func (n *node) state() protocol.RunState { return protocol.RunState(n.told.Load()) }

const (
	nodeBytes   = int(unsafe.Sizeof(node{}))
	changeBytes = int(unsafe.Sizeof(entry.Change{}))
)

// size returns the bytes of a final node.
func (n *node) size() int {
	size := nodeBytes + changeBytes*cap(n.effects.changes) + cap(n.run.packed)
	for _, code := range n.effects.code {
		size += len(code)
	}
	return size
}

// A job is what it takes to run an entry.
type job struct {
	work    entry.Work     // its Inputs are the witnesses until a worker has gathered the rest
	outcome *entry.Outcome // as drafted
	message *evm.Message   // nil if the entry holds no transaction
	inputs  []input        // one for each stamped writer, and for the sender's previous attempt
	mostGas uint64         // that it can take of a core for light entries, and never 0

	// failure is its settlement, if that lacks only keys of code, and the entry has left those as they were. It then needs its inputs, and no run.
	failure *entry.Settlement

	kind   uint64 // of its call
	checks evm.Checks

	awaits  int32 // the writers that are not final
	readyAt time.Duration

	lackingCode []protocol.CodeRef
}

// Jobs are used again, since fresh memory is slow to touch. Those of more than mostSpareClaims are rare, and are not.
var spareJobs = sync.Pool{New: func() any { return &job{work: entry.Work{Entry: new(entry.Entry)}} }}

const mostSpareClaims = 128

// recycle takes the job of an entry that has been run. All its writers are final, so none of them lists its inputs.
func (j *job) recycle() {
	if e := j.work.Entry; cap(e.Claims) <= mostSpareClaims {
		clear(j.inputs)
		e.Raw = nil
		*j = job{work: entry.Work{Entry: e, Inputs: j.work.Inputs}, inputs: j.inputs[:0]}
		spareJobs.Put(j)
	}
}

// An input is one that an entry takes from an earlier one.
type input struct {
	writer   entry.Position
	from     *node
	claim    int32 // or previousAttempt
	isAtHand bool  // from was known to be final when the entry was read

	// These are set only while it is in from.waiting.
	count  int32 // of the reader's inputs from that writer
	reader *node
	next   *input
}

// previousAttempt is the claim of an input that is the verdict of the sender's previous attempt.
const previousAttempt = -1

// effects are what later entries need of an entry.
type effects struct {
	verdict entry.Verdict // 0 if it is not known
	changes []entry.Change
	code    [][]byte // behind the hashes in changes
}

// effectsIn returns as much as a settlement tells.
func effectsIn(s *entry.Settlement, claims entry.Claims) effects {
	told := effects{verdict: s.Verdict}
	for i, value := range entry.Unpack(s.Outputs, len(claims)) {
		told.changes = append(told.changes, entry.Change{Key: claims[i].Key, After: value})
	}
	return told
}

// effectsOfFailure takes a job that has a failure, and has gathered its inputs.
func (j *job) effectsOfFailure() effects {
	claims := j.work.Entry.Claims
	told := effectsIn(j.failure, claims)
	for i := range claims {
		if claims[i].Write && claims[i].Kind == entry.Code {
			told.changes = append(told.changes, entry.Change{Key: claims[i].Key, After: j.work.Inputs[i]})
		}
	}
	told.code = j.work.Code
	return told
}

// find returns what the entry has left in a key, or nil. It begins to look at a hint, and sets that for the next key,
// since a reader has its claims in its writer's order.
func (e *effects) find(key *entry.Key, hint *int) *common.Hash {
	for i, left := *hint, len(e.changes); left > 0; i, left = i+1, left-1 {
		if i >= len(e.changes) {
			i = 0
		}
		if c := &e.changes[i]; c.Key.Is(key) {
			*hint = i + 1
			return &c.After
		}
	}
	return nil
}

// A run is what finishers may ask of an entry.
type run struct {
	sum         uint64
	checksums   entry.Checksums
	packed      []byte // the inputs, and then the outcome
	inputsBytes int
}

func (r *run) tell(detail protocol.Detail) protocol.Forerun {
	told := protocol.Forerun{State: protocol.RunDone, Sum: r.sum}
	if detail >= protocol.WithInputs {
		told.Inputs = r.packed[:r.inputsBytes]
	}
	if detail >= protocol.WithOutcome {
		told.Outcome = r.packed[r.inputsBytes:]
	}
	return told
}
