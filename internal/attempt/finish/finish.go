// Package finish takes attempts from their submission to their final outcome, and settles them in the log.
//
// This is the only place where an outcome is called final, so it is all that a receipt rests on. An outcome is final once it is agreed:
// runs of the ordered entry on two machines have had the same checksum (see package agreement), and each input was one of these:
//
//   - the claim's witness, if the sequencers have stamped no writer on it;
//   - what the very entry that they have stamped left in the key: by its agreed outcome here, by its settlement in the log, or by two forerunners.
//
// That entry may be another node's: see borrow.go. By induction along the log, an agreed run has the inputs that hosts will have.
// Nothing is reported or settled before that: see hold.go. The one exception is an entry older than the relays' retention: see Counts.Stored.
//
// Workers run an entry once its writers have run, agreed or not: see graph. Predicted inputs, if the attempt has them, only let a chain of entries
// run early, on many cores at once. A run on wrong inputs is thrown away. The loop itself runs nothing.
//
// A Finisher is a step function. After each step its driver gives the Events to whoever made the attempts, which may be on
// another goroutine, and then calls Flush. It steps again no later than the time that Flush returns.
package finish

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/agreement"
	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/step"
)

// A World is the sequencers, the relays, the hosts and this node's other cores. No method blocks or calls back before it returns.
// Each keeps trying nodes until it has an answer, so an error means that asking the same again will not help.
type World interface {
	// Submit sends requests in the order of the calls, as far as it can. ambiguous means that an unanswered copy may be applied too.
	Submit(request *protocol.SubmitRequest, done func(reply *protocol.SubmitReply, ambiguous bool, err error))
	Outputs(request *protocol.OutputsRequest, done func(*protocol.OutputsReply, error))
	// Entries asks a relay. The finisher changes none of the entries.
	Entries(request *protocol.EntriesRequest, done func(*protocol.EntriesReply, error))
	// Code adds code to the Config's Codes.
	Code(code protocol.CodeRef, done func(error))
	// Outcome asks the entry's hosts.
	Outcome(place *entry.Place, done func(*entry.Outcome, error))
	// Execute has another core drive a worker.
	Execute(w *Worker)

	agreement.World
}

// A Config describes the node.
type Config struct {
	Name     string
	LaneOnly bool // it serves no clients
	ChainID  uint64
	// Seed must differ from that of every other finisher, earlier ones of this node included.
	Seed  uint64
	Codes cache.Codes
}

// An Attempt is a prediction on its way through the log. Once it is submitted, only Tx and Owner are its maker's to read.
// Workers may read it even after it has ended, so its memory, its claims and its Tx are never to be changed or used again.
type Attempt struct {
	Tx    *evm.Tx
	Owner any
	// Vouchers are the gateways that have checked the signature or passed on a witness, if the attempt is a lane's.
	Vouchers []string
	// Helper is the gateway whose results of precompiles this process has taken for the transaction, if any. See evm.Remember.
	Helper string
	Payer  protocol.Payer
	// Client is a fair.ClientID, which its second run is charged to if that is heavy.
	Client uint64
	// Deadline and Expires are those of protocol.Submission.
	Deadline entry.Deadline
	Expires  bool

	Claims   entry.Claims
	Inputs   []common.Hash // as predicted, for each claim; or nil, and then no key is blamed if it is void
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
	// ByHosts leaves its first run to its hosts. Waiting for them keeps dear transactions from outrunning them.
	ByHosts bool
	// Structure, if set, is a contract whose slots lead to others of its own, as in a list of orders. A write
	// of any of them from outside the lane could spoil a whole chain. So all its calls are to go to the lane.
	Structure *common.Address
	// IsLoose, if set, reports whether the prediction has not followed a contract's values. That holds no structure. Any goroutine may call it.
	IsLoose func(common.Address) bool
	// Overwritten has keys that others have written under the lane's chain. Submit makes them hot.
	Overwritten []entry.Key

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
	Doomed    bool                // Ended: it is void because its sender's previous attempt is, as far as is known here
	Err       error
}

// Counts are totals since the finisher began.
type Counts struct {
	Runs         uint64  // of ordered entries
	Repairs      uint64  // those of them that were repeated, since an input was not as predicted
	Looked       uint64  // entries with an input from another node's settlement
	FromHosts    uint64  // entries whose outcome a host was asked for
	ToHosts      Reasons // why
	TimeOuts     uint64  // inputs whose writers were borrowed because their settlements were overdue
	Untold       uint64  // likewise, because the leader did not have the outputs
	Borrowed     uint64  // entries that were taken from a relay: for those inputs, for TakeOver, or as writers of such entries
	BorrowedRuns uint64  // those of them that were run here
	Foretold     uint64  // entries with inputs that two forerunners told
	Redone       uint64  // entries that were run again because they had built on a wrong outcome
	Stored       uint64  // entries whose outcome rests on a stored result alone, because relays have pruned what a second run needs
	// Agreement is as of the last Flush.
	Agreement agreement.Counts
}

// Reasons count the outcomes that hosts were asked for.
type Reasons struct {
	Heavy    uint64 // see Attempt.ByHosts
	NoCode   uint64 // its code was not to be had
	NoInput  uint64 // relays have pruned one of its writers
	Followed uint64 // it is another finisher's, which as a rule has settled it
}

// A Finisher is not safe for concurrent use.
type Finisher struct {
	Counts Counts

	config  Config
	clock   *step.Clock
	log     *predict.Log
	world   World
	library execute.Library
	events  []Event
	panel   *agreement.Panel

	submitter
	resolver
	borrower
}

// New returns a finisher with nothing to do.
func New(config Config, clock *step.Clock, world World) *Finisher {
	f := &Finisher{config: config, clock: clock, log: predict.NewLog(clock), world: world, library: config.Codes.Get}
	f.lastTag, f.results.pages = config.Seed, map[entry.Position]*[pageResults]*result{}
	f.borrower = borrower{loans: map[entry.Position]*loan{}, wanted: map[entry.Position]*loan{}, lackCode: map[common.Hash][]func(){}, askLimit: mostAsked}
	f.panel = agreement.New(clock, world, caller{f}, config.Seed)
	return f
}

// Log returns the finisher's own view of the log, for a caller on its goroutine.
func (f *Finisher) Log() *predict.Log { return f.log }

// Events returns what has happened since the last call, in order.
func (f *Finisher) Events() []Event {
	f.collect()
	f.review()
	events := f.events
	f.events = nil
	return events
}

// Flush sends what has gathered, and returns when the next step is due.
func (f *Finisher) Flush() time.Duration {
	f.startWorkers()
	due := f.flushForetelling()
	f.flushLoans()
	due = min(due, f.flushQuestions(), f.flushLog(), f.panel.Flush())
	if f.Counts.Agreement = f.panel.Counts; f.toReview.Len() > 0 {
		return f.clock.Now()
	}
	return due
}
