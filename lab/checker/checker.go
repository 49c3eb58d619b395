// Package checker judges a record against the promises P1 to P7 of docs/promises.md.
//
// It knows only what clients saw, and does no I/O. The receipts give the order of
// the log; the oracle replays that order; and every other answer must fit the
// replay, at a position that was possible while the call was open.
package checker

import (
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/ops/verify"
)

// A Promise is one of the seven.
type Promise int

const (
	P1 Promise = iota
	P2
	P3
	P4
	P5
	P6
	P7
	Count
)

var titles = [Count]string{
	P1: "what is saved stays, with one outcome",
	P2: "effects equal serial execution",
	P3: "reads reflect exactly their position",
	P4: "nothing runs twice, or after a refusal",
	P5: "a group that is down delays only its own",
	P6: "call cycles behave as on one machine",
	P7: "a disk that forgot misleads nobody",
}

func (p Promise) String() string { return fmt.Sprint("P", int(p)+1) }

// Title is the promise in a few words.
func (p Promise) Title() string { return titles[p] }

// A Verdict says how often a promise was put to the test, and where it broke.
type Verdict struct {
	Checks int
	Broken verify.Mismatches
}

// A Report is the judgement of a record.
type Report struct {
	Verdicts [Count]Verdict
	// What the record holds.
	Transactions, Duplicates, Refusals, Unknowns int
	// Untouched counts the transactions that had to commit while a group was down.
	Untouched int
	// Oracle has replayed the record up to Through, as far as the order is known.
	Oracle  *verify.Oracle
	Through uint64
}

// Add adds the verdicts and counts of another record.
func (r *Report) Add(other *Report) {
	for p, v := range other.Verdicts {
		sum := &r.Verdicts[p]
		sum.Checks, sum.Broken.Count = sum.Checks+v.Checks, sum.Broken.Count+v.Broken.Count
		sum.Broken.First = append(sum.Broken.First, v.Broken.First...)
	}
	r.Transactions, r.Untouched = r.Transactions+other.Transactions, r.Untouched+other.Untouched
	r.Duplicates, r.Refusals, r.Unknowns = r.Duplicates+other.Duplicates, r.Refusals+other.Refusals, r.Unknowns+other.Unknowns
}

// Broken lists the promises that were not kept.
func (r *Report) Broken() (broken []Promise) {
	for p := range Count {
		if r.Verdicts[p].Broken.Count > 0 {
			broken = append(broken, p)
		}
	}
	return broken
}

type checker struct {
	*Record
	Report
	signer    types.Signer
	placement *placement.Map
	txs       map[common.Hash]*tx
	sent      []*tx // in the order of their first call's end
	executed  []*tx // by position
	clock     clock
	hashes    map[uint64]common.Hash // of the blocks that were served
}

// Check judges a record. An error means that it is malformed.
func Check(r *Record) (*Report, error) {
	c := &checker{Record: r, txs: map[common.Hash]*tx{}, signer: types.LatestSignerForChainID(new(big.Int).SetUint64(r.ChainID))}
	if r.Groups < 1 {
		return nil, fmt.Errorf("a record of %d groups", r.Groups)
	}
	c.placement = placement.New(r.Groups).With(r.Placements...)
	if err := c.collect(); err != nil {
		return nil, err
	}
	reads, err := c.reads()
	if err != nil {
		return nil, err
	}
	c.checkReceipts()
	c.checkSends()
	c.replay(reads)
	c.checkOutages()
	return &c.Report, c.checkChain()
}

// expect puts a promise to the test.
func (c *checker) expect(p Promise, kept bool, format string, args ...any) bool {
	v := &c.Verdicts[p]
	if v.Checks++; !kept {
		v.Broken.Addf(format, args...)
	}
	return kept
}

// expectOf is expect for a call's answer. A client can't tell which node an
// answer came from, so once any has forgotten, each answer tests P7 as well.
func (c *checker) expectOf(call *Call, p Promise, kept bool, format string, args ...any) {
	format, args = "%v: "+format, append([]any{call}, args...)
	c.expect(p, kept, format, args...)
	if slices.ContainsFunc(c.Faults, func(f Fault) bool { return f.Forgot && f.Start <= call.End }) {
		c.expect(P7, kept, format, args...)
	}
}
