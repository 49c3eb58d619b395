package teams

import (
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// This file corrects the accounts by what the log has really run.
//
// Gateways' reports are prompt, and include what is only expected, so quotas go by them. But a gateway may die before it reports,
// or charge for a transaction that another one got into the log. So each first attempt names its protocol.Payer, and a book for that
// payer has what was settled, less what was reported. While transactions are under way, that difference means nothing.
// Once none is, and the payer has been quiet for a while, it is the account's error, and is posted to it. Without a fault it is zero.
//
// Debts of gas and the shares of IP addresses are left as reported.

const (
	// quietMs is well above the time between two reports.
	quietMs = 2000
	// keptMs is how long a correction can be taken back, should its gateway have been only paused or cut off.
	keptMs = 3600 * 1000
)

// Placed takes a transaction's first attempt. Settled must follow once it has run.
func (r *Registry) Placed(payer protocol.Payer, clockMs int64) {
	if b := r.open(payer, clockMs); b != nil {
		b.Unfinished++
	}
}

// Settled takes what a transaction has used.
func (r *Registry) Settled(payer protocol.Payer, gas uint64, growth *entry.Growth, clockMs int64) {
	if b := r.open(payer, clockMs); b != nil {
		b.Unfinished--
		b.Error.add(1, usageOf(gas, growth), growth.Clearable)
	}
}

// reported enters a team's part of a report, and takes back what was posted in its place. It returns what that clears.
func (r *Registry) reported(report *protocol.UsageReport, used *protocol.TeamUsage, clockMs int64) []clearing {
	b := r.open(protocol.Payer{Life: report.Life, Round: used.Round, Team: used.Team}, clockMs)
	sum := protocol.Usage{Transactions: used.Usage.Transactions, Gas: used.Usage.Gas, StateBytes: used.Usage.StateBytes}
	for _, ip := range used.ByIP {
		sum.Gas += ip.Gas
	}
	b.Gateway = report.Gateway
	b.Error.add(-1, sum, used.Clearable)
	return r.post(b, tally{})
}

// Correct posts the errors of the payers that are quiet. isAlive says whether a gateway reaches the log, and so has reported all that it will.
func (r *Registry) Correct(clockMs int64, isAlive func(gateway string) bool) {
	for i := len(r.state.Books) - 1; i >= 0; i-- {
		b := &r.state.Books[i]
		if b.Unfinished > 0 || clockMs-b.AtMs < quietMs {
			continue
		}
		if !b.Corrected {
			b.Corrected = true
			if r.credit(r.post(b, b.Error.clone())); isAlive(b.Gateway) || b.Error.isZero() {
				r.close(i)
			}
		} else if clockMs-b.AtMs >= keptMs {
			r.close(i)
		}
	}
}

// post has the account include this much of a book's error. The caller must credit what that clears.
func (r *Registry) post(b *book, wanted tally) (cleared []clearing) {
	change := wanted.clone()
	change.add(-1, b.Posted.Usage, b.Posted.contracts())
	if b.Posted = wanted; change.isZero() {
		return nil
	}
	team := r.byName[b.Payer.Team]
	r.state.Version++
	r.state.Teams[team].Total.Add(change.Usage)
	r.state.Teams[team].Charged = r.state.Version
	return r.holdOrClear(team, change.contracts())
}

// open returns a payer's book, or nil if there is no such team. It is good until the next call.
func (r *Registry) open(payer protocol.Payer, clockMs int64) *book {
	i, known := r.byPayer[payer]
	if !known {
		if _, known := r.byName[payer.Team]; !known {
			return nil
		}
		i = len(r.state.Books)
		r.byPayer[payer], r.state.Books = i, append(r.state.Books, book{Payer: payer})
	}
	b := &r.state.Books[i]
	b.AtMs, b.Corrected = clockMs, false
	return b
}

func (r *Registry) close(i int) {
	books, payer := r.state.Books, r.state.Books[i].Payer
	last := len(books) - 1
	r.byPayer[books[last].Payer] = i
	books[i], books[last] = books[last], book{}
	r.state.Books = books[:last]
	delete(r.byPayer, payer)
}

func (t *tally) add(sign int64, used protocol.Usage, clearable []entry.ContractBytes) {
	t.Usage.Add(protocol.Usage{Transactions: sign * used.Transactions, Gas: sign * used.Gas, StateBytes: sign * used.StateBytes})
	for _, c := range clearable {
		if t.Clearable == nil {
			t.Clearable = map[string]int64{}
		}
		key := string(c.Contract[:])
		if t.Clearable[key] += sign * c.Bytes; t.Clearable[key] == 0 {
			delete(t.Clearable, key)
		}
	}
}

func (t tally) clone() tally { return tally{t.Usage, maps.Clone(t.Clearable)} }

func (t tally) isZero() bool { return t.Usage == protocol.Usage{} && len(t.Clearable) == 0 }

// contracts lists Clearable in the same order on every sequencer.
func (t tally) contracts() (list []entry.ContractBytes) {
	for _, key := range slices.Sorted(maps.Keys(t.Clearable)) {
		list = append(list, entry.ContractBytes{Contract: common.BytesToAddress([]byte(key)), Bytes: t.Clearable[key]})
	}
	return list
}
