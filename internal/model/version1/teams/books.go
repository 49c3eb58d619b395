package teams

import (
	"cmp"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/version1"
)

// This file corrects the accounts by what the log has really run.
//
// Gateways' reports are prompt, and include what is only expected, so quotas go by them. But a gateway may die before it reports,
// or charge for a transaction that another one got into the log. So each first attempt names its version1.Payer, and a book for that
// payer has what was settled, less what was reported. While transactions are under way, that difference means nothing.
// Once none is, and the payer has been quiet for a while, it is the account's error, and is posted to it. Without a fault it is zero.
//
// It goes to the debt of gas and to the shares of IP addresses too, as a report would that came so late.

const (
	// quietMs is well above the time between two reports.
	quietMs = 2000
	// keptMs is how long a correction can be taken back, should its gateway have been only paused or cut off.
	keptMs = 3600 * 1000
)

// Placed takes a transaction's first attempt. Settled must follow once it has run.
func (r *Registry) Placed(payer version1.Payer, clockMs int64) {
	if b := r.open(payer, clockMs); b != nil {
		b.Unfinished++
	}
}

// Settled takes what a transaction has used.
func (r *Registry) Settled(payer version1.Payer, gas uint64, growth *version1.Growth, clockMs int64) {
	if b := r.open(payer, clockMs); b != nil {
		b.Unfinished--
		b.Error.add(1, usageOf(gas, growth), growth.Clearable)
		for _, c := range growth.Clearable {
			if c.Bytes > 0 {
				if b.Added == nil {
					b.Added = map[string]int64{}
				}
				b.Added[string(c.Contract[:])] += c.Bytes
			}
		}
		if payer.IP != "" {
			used := version1.IPUsage{IP: payer.IP, Gas: int64(gas), StateBytes: growth.Bytes()}
			for _, c := range growth.Clearable {
				used.ClearedBytes += max(-c.Bytes, 0)
			}
			b.Error.addShares(1, used)
		}
	}
}

// reported enters a team's part of a report, and takes back what was posted in its place.
func (r *Registry) reported(report *version1.UsageReport, used *version1.TeamUsage, clockMs int64, then *deferred) {
	b := r.open(version1.Payer{Life: report.Life, Round: used.Round, Team: used.Team}, clockMs)
	sum := version1.Usage{Transactions: used.Usage.Transactions, Gas: used.Usage.Gas, StateBytes: used.Usage.StateBytes}
	for _, ip := range used.ByIP {
		sum.Gas += ip.Gas
	}
	b.Gateway = report.Gateway
	b.Error.add(-1, sum, used.Clearable)
	b.Error.addShares(-1, used.ByIP...)
	b.GasPerSecond = cmp.Or(used.GasPerSecond, b.GasPerSecond)
	r.post(b, Tally{}, clockMs, then)
}

// Correct posts the errors of the payers that are quiet. isAlive says whether a gateway reaches the log, and so has reported all that it will.
func (r *Registry) Correct(clockMs int64, isAlive func(gateway string) bool) {
	var then deferred
	defer r.finish(&then)
	for i := len(r.state.Books) - 1; i >= 0; i-- {
		b := &r.state.Books[i]
		if b.Unfinished > 0 || clockMs-b.AtMs < quietMs {
			continue
		}
		if !b.Corrected {
			b.Corrected = true
			r.post(b, b.Error.clone(), clockMs, &then)
			if isAlive(b.Gateway) || b.Error.isZero() {
				r.close(i)
			}
		} else if clockMs-b.AtMs >= keptMs {
			r.close(i)
		}
	}
}

// post has the account include this much of a book's error.
func (r *Registry) post(b *book, wanted Tally, clockMs int64, then *deferred) {
	change := wanted.clone()
	change.add(-1, b.Posted.Usage, b.Posted.contracts())
	change.addShares(-1, b.Posted.shares()...)
	if b.Posted = wanted; change.isZero() {
		return
	}
	used := &version1.TeamUsage{Usage: change.Usage, Clearable: change.contracts(), ByIP: change.shares(), GasPerSecond: b.GasPerSecond}
	for i := range used.ByIP {
		used.Usage.Gas -= used.ByIP[i].Gas
		used.ByIP[i].ClearedBytes = max(used.ByIP[i].ClearedBytes, 0)
	}
	r.state.Version++
	r.enter(r.byName[b.Payer.Team], used, clockMs, then)
}

// advanceCharges comes before a credit. State can be cleared before the gateway through which it was added has reported that, and the credit would then go
// to another team, or to nobody. So where a team clears more than it holds, what the books know to have been added there is posted first. Its report takes that back.
func (r *Registry) advanceCharges(cleared []clearing) {
	sums, short := map[clearing]int64{}, map[string]bool{}
	for _, c := range cleared {
		whose, holders := clearing{team: c.team, contract: c.contract}, r.holders(c.contract)
		sums[whose] += c.bytes
		if i, found := findHolder(holders, c.team); !found || holders[i].Bytes < sums[whose] {
			short[string(c.contract[:])] = true
		}
	}
	for i := 0; i < len(r.state.Books) && len(short) > 0; i++ {
		b := &r.state.Books[i]
		if b.Corrected {
			continue
		}
		var due Tally
		for key, added := range b.Added { // the error alone might be a credit that has been reported, and is not settled yet
			if bytes := min(added, b.Error.Clearable[key]) - b.Posted.Clearable[key]; short[key] && bytes > 0 {
				due.add(1, version1.Usage{}, []version1.ContractBytes{{Contract: common.BytesToAddress([]byte(key)), Bytes: bytes}})
			}
		}
		if due.isZero() {
			continue
		}
		team, added := r.byName[b.Payer.Team], due.contracts()
		b.Posted = b.Posted.clone()
		b.Posted.add(1, version1.Usage{}, added)
		r.state.Teams[team].capStateOfIPs()
		r.holdOrClear(team, added)
	}
}

// open returns a payer's book, or nil if there is no such team. It is good until the next call.
func (r *Registry) open(payer version1.Payer, clockMs int64) *book {
	payer.IP = ""
	i, known := r.byPayer[payer]
	if !known {
		team, known := r.byName[payer.Team]
		if !known {
			return nil
		}
		i = len(r.state.Books)
		r.byPayer[payer], r.state.Books = i, append(r.state.Books, book{Payer: payer, GasPerSecond: r.state.Teams[team].Team.Quota.GasPerSecond})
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

func (t *Tally) add(sign int64, used version1.Usage, clearable []version1.ContractBytes) {
	t.Usage.Add(version1.Usage{Transactions: sign * used.Transactions, Gas: sign * used.Gas, StateBytes: sign * used.StateBytes})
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

func (t *Tally) addShares(sign int64, used ...version1.IPUsage) {
	for _, ip := range used {
		if t.ByIP == nil {
			t.ByIP = map[string]share{}
		}
		s := t.ByIP[ip.IP]
		s = share{s.Gas + sign*ip.Gas, s.StateBytes + sign*ip.StateBytes, s.ClearedBytes + sign*ip.ClearedBytes}
		if t.ByIP[ip.IP] = s; s == (share{}) {
			delete(t.ByIP, ip.IP)
		}
	}
}

func (t Tally) clone() Tally { return Tally{t.Usage, maps.Clone(t.Clearable), maps.Clone(t.ByIP)} }

func (t Tally) isZero() bool {
	return t.Usage == version1.Usage{} && len(t.Clearable) == 0 && len(t.ByIP) == 0
}

// contracts lists Clearable in the same order on every sequencer.
func (t Tally) contracts() (list []version1.ContractBytes) {
	for _, key := range slices.Sorted(maps.Keys(t.Clearable)) {
		list = append(list, version1.ContractBytes{Contract: common.BytesToAddress([]byte(key)), Bytes: t.Clearable[key]})
	}
	return list
}

// shares does likewise for ByIP.
func (t Tally) shares() (list []version1.IPUsage) {
	for _, ip := range slices.Sorted(maps.Keys(t.ByIP)) {
		s := t.ByIP[ip]
		list = append(list, version1.IPUsage{IP: ip, Gas: s.Gas, StateBytes: s.StateBytes, ClearedBytes: s.ClearedBytes})
	}
	return list
}
