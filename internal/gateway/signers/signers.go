// Package signers has a second machine confirm who has signed a transaction, before that is submitted, offered, or refused for its sender's sake.
//
// Every run takes the sender and the authorities from the entry, so two runs can't show that a gateway has recovered them wrongly.
// A recovery costs as much as a run, but most need no second. A wrong one gives an address whose key nobody has, and the sequencers
// place a nonce only after its sender's earlier ones. So if each first nonce is confirmed, no such address ever gets any into the log.
// Authorities are always confirmed, since the log takes a transaction whose authorization has the wrong nonce, and skips that.
package signers

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/agreement"
	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/attempt/rerun"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/step"
)

// NeedCheck reports whether the log could take a transaction whose signers are wrong.
func NeedCheck(tx *evm.Tx) bool { return tx.Nonce == 0 || tx.Delegations.HasAuthorizations() }

// A Check is what other machines have said of one transaction's signers. Its zero value has not asked.
type Check struct{ asked *question }

type question struct {
	agreement.Case
	tx   *evm.Tx
	sum  uint64 // of this gateway's signers
	wake func()
}

// IsRight reports whether another machine has found the signers that were last asked about.
func (c Check) IsRight() bool { return c.isAnswered() && c.asked.Agreed.Sum == c.asked.sum }

// IsWrong reports whether two machines have found others.
func (c Check) IsWrong() bool { return c.isAnswered() && c.asked.Agreed.Sum != c.asked.sum }

func (c Check) isAnswered() bool { return c.asked != nil && c.asked.Agreed != nil }

// Await has wake called with the answer, in place of any earlier function. The check must have been asked, and have no answer yet.
func (c Check) Await(wake func()) { c.asked.wake = wake }

// Drop ends the search for an answer, if there is one.
func (c Check) Drop() {
	if c.asked != nil && !c.isAnswered() {
		c.asked.Void()
	}
}

// A Checker is a step function. It asks other gateways first, which grow in number with the load, and objects to whoever is outvoted.
type Checker struct {
	*agreement.Panel
	log *predict.Log
}

// New returns one that has nothing to do. Its driver calls Flush after each step.
func New(clock *step.Clock, world agreement.World, log *predict.Log, seed uint64) *Checker {
	k := &Checker{log: log}
	k.Panel = agreement.New(clock, world, caller{k}, seed)
	return k
}

// Ask begins a check of the sender, and of the authorities if those have been recovered, unless it has asked about the same.
func (k *Checker) Ask(c *Check, client uint64, tx *evm.Tx) {
	sum := rerun.SumOfSigners(tx.Hash, tx.From, tx.Delegations.Authorizations())
	if c.asked != nil && c.asked.sum == sum {
		return
	}
	c.Drop()
	q := &question{tx: tx, sum: sum}
	q.Case = agreement.Case{Position: k.log.Head.Position + 1, Gas: rerun.GasOfSigners(tx.Delegations), Detail: protocol.Signers, Owner: q, Client: client}
	c.asked = q
	k.Begin(&q.Case, agreement.Run{By: k.Roster().Self, Sum: sum})
}

type caller struct{ *Checker }

func (caller) Work(c *agreement.Case) entry.Work {
	tx := c.Owner.(*question).tx
	return entry.Work{Entry: &entry.Entry{Attempt: entry.Attempt{Raw: tx.Raw, GasClaim: c.Gas, Delegations: tx.Delegations}}}
}

func (k caller) Decided(c *agreement.Case) {
	q := c.Owner.(*question)
	if k.Close(c); q.wake != nil {
		q.wake()
	}
}

func (k caller) Patience() time.Duration { return k.log.Overdue() }

func (caller) TakeInputs(*agreement.Case, entry.RunInputs) {}

func (caller) FetchCode(_ []*agreement.Case, _ []common.Hash, then func([][]byte)) { then(nil) }
