// Package finish takes attempts from their submission to their final outcome, and settles them in the log.
//
// This is the only place where an outcome is called final, so it is all that a receipt rests on. An outcome is final if
// a host has computed it, or if the ordered entry has been run here and each of its inputs is one of these:
//
//   - the claim's witness, if the sequencers have stamped no writer on it;
//   - what the very entry that they have stamped left in the key, by its own final outcome here or by its settlement in the log.
//
// So by induction along the log, a run here has the inputs that hosts will have. They run every entry too, and compare.
// The predicted inputs only let a chain of entries run on many cores at once: a run on wrong ones is thrown away.
//
// A Finisher is a step function. After each step its driver gives the Events to whoever made the attempts, which may be on
// another goroutine, and then calls Flush. It steps again no later than the time that Flush returns.
package finish

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/step"
)

// A World is the sequencers, the hosts and this node's other cores. No method blocks or calls back before it returns.
// Each keeps trying nodes until it has an answer, so an error means that asking the same again will not help.
type World interface {
	// Submit sends requests in the order of the calls, as far as it can. ambiguous means that an unanswered copy may be applied too.
	Submit(request *protocol.SubmitRequest, done func(reply *protocol.SubmitReply, ambiguous bool, err error))
	Outputs(request *protocol.OutputsRequest, done func(*protocol.OutputsReply, error))
	// Outcome asks the entry's hosts.
	Outcome(place *entry.Place, done func(*entry.Outcome, error))
	// Execute has another core call Run on each of the runs.
	Execute(runs []*Run, done func())
}

// A Config describes the node.
type Config struct {
	Name     string
	LaneOnly bool // it serves no clients
	ChainID  uint64
	// Seed must differ from that of every other finisher, earlier ones of this node included.
	Seed  uint64
	Codes cache.Codes
	// Untimed means that a late step says nothing of the machine, as when other work shares the loop. See stops.go.
	Untimed bool
}

// An Attempt is a prediction on its way through the log. Once it is submitted, only Tx and Owner are its maker's to read.
type Attempt struct {
	Tx    *evm.Tx
	Owner any
	// Vouchers are the gateways that have checked the signature or passed on a witness, if the attempt is a lane's.
	Vouchers []string
	Payer    protocol.Payer

	Claims   entry.Claims
	Inputs   []common.Hash // as predicted, for each claim
	GasClaim uint64
	LogClaim uint32
	Replaces entry.Position
	After    []*Attempt // it is to get a position only if these have
	// Time and Ancestry, unless they are zero, must be those of its block.
	Time        uint64
	Ancestry    entry.Ancestry
	NotBefore   uint64 // see protocol.Submission
	AnyBlock    bool   // its run has read more of its block than those say
	Independent bool   // see protocol.Submission
	// ByHosts leaves its run to its hosts. Waiting for them keeps dear transactions from outrunning them.
	ByHosts bool
	// Structure, if set, is a contract whose slots lead to others of its own, as in a list of orders. A write
	// of any of them from outside the lane could spoil a whole chain. So all its calls are to go to the lane.
	Structure *common.Address

	tag uint64
	ordered
}

// A Kind says what an Event tells.
type Kind uint8

const (
	Heard      Kind = iota // the sequencers have answered; it has no attempt
	Placed                 // the attempt has a position, and will end
	TurnedDown             // it has none, which is its end
	Ended                  // it has a final outcome, which may be void
)

// An Event is news for the maker of attempts.
type Event struct {
	Kind    Kind
	Attempt *Attempt

	News      *predict.News       // Heard
	Admission *protocol.Admission // Placed; TurnedDown, unless there is an Err
	Ambiguous bool                // Placed, TurnedDown: an unanswered copy of the submission may be applied too
	Place     *entry.Place        // Ended
	Outcome   *entry.Outcome      // Ended, unless there is an Err
	Err       error
}

// Counts are totals since the finisher began.
type Counts struct {
	Runs      uint64 // of ordered entries
	Repairs   uint64 // those of them that were repeated, since an input was not as predicted
	Looked    uint64 // entries with an input from another node's settlement
	FromHosts uint64 // entries whose outcome a host was asked for
	TimeOuts  uint64 // those of them for which a settlement was waited for in vain
	InlineGas uint64 // of the runs that were made within a step
}

// A Finisher is not safe for concurrent use.
type Finisher struct {
	Counts Counts

	config   Config
	clock    *step.Clock
	log      *predict.Log
	world    World
	executor *execute.Executor
	events   []Event
	stops    stops

	submitter
	resolver
}

// New returns a finisher with nothing to do.
func New(config Config, clock *step.Clock, world World) *Finisher {
	f := &Finisher{config: config, clock: clock, log: predict.NewLog(clock), world: world, executor: execute.New(config.ChainID)}
	f.lastTag, f.byPosition = config.Seed, map[entry.Position]*result{}
	return f
}

// Log returns the finisher's own view of the log, for a caller on its goroutine.
func (f *Finisher) Log() *predict.Log { return f.log }

// Events concludes what it can, and returns what has happened since the last call, in order.
func (f *Finisher) Events() []Event {
	f.advanceChanged()
	events := f.events
	f.events = nil
	return events
}

// Flush sends what has gathered, and returns when the next step is due.
func (f *Finisher) Flush() time.Duration {
	f.noteStops()
	due := f.flushQuestions()
	f.flushRuns()
	return f.expectStep(min(due, f.flushLog()))
}
