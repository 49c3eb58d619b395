package txpool

import (
	"cmp"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/attempt/fetch"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/bids"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// judgeRivals compares a job with the others here that have its sender and nonce. Wallets cancel or replace a transaction by sending such a rival.
//
// As in go-ethereum, one whose price is enough higher replaces the other for good, and any other newcomer is underpriced.
// Likewise, a job wins only if it can run. Until that is known both stay, and so do rivals with the very same price,
// since gas is free, and most clients never change theirs. See yieldsToRival.
func (p *Pool) judgeRivals(j *job) {
	if j.sender == nil || j.sender.jobs.Len() == 1 {
		return
	}
	for _, rival := range j.sender.jobs.At(j.tx.Nonce) {
		if rival == j || !p.isContending(j) || !p.isContending(rival) {
			continue
		}
		older, newer := rival, j
		if j.rank < rival.rank {
			older, newer = j, rival
		}
		switch old, price := older.price(), newer.price(); {
		case price.Replaces(old):
			if p.canRun(newer) {
				p.outbid(older, protocol.RefuseReplaced(newer.tx.Hash))
			}
		case price != old && p.canRun(older):
			p.outbid(newer, protocol.RefuseUnderpriced(older.tx.Hash))
		}
	}
}

// isContending is false for a job whose end no price can change any more.
func (p *Pool) isContending(j *job) bool { return j.exposure != saved && p.barOf(j) == unbarred }

// A trial finds out whether a job would be admitted if its turn came now. Only a job that has a rival with another price gets one.
type trial struct {
	isOpen    bool
	hasPassed bool
	lastsTo   time.Duration // then its verdict is too old
	askers    []*peer       // have a cheaper rival, and are told if it passes
}

const (
	trialLife = backlogAge
	// A dry run that takes longer than dryRunTakes may have met a group that is down.
	dryRunTakes = 200 * time.Millisecond
)

// canRun reports whether a job is known to pass all that admit asks of it. Otherwise it begins a trial, if one is due, whose end has the rivals judged again.
func (p *Pool) canRun(j *job) bool {
	if !p.isContending(j) || !p.isInTime(j) || j.wish.hasEnded() || p.hasTooManyVoids(j) {
		return false
	} else if j.charge != nil { // it has been admitted
		return true
	}
	if j.trial == nil {
		j.trial = new(trial)
	}
	t := j.trial
	if !t.isOpen && p.clock.Now() >= t.lastsTo {
		t.isOpen, t.hasPassed = true, false
		p.try(j)
	}
	return t.hasPassed
}

// try judges a job as confirmRefusal would, but at once. If it needs a group that is down, nobody can tell what it would do.
// It is then judged by what every run of it needs: its value, and its gas.
func (p *Pool) try(j *job) {
	isOver := false
	conclude := func(result *evm.Result) {
		if !isOver && j.state != ended {
			isOver = true
			p.endTrial(j, result != nil && p.wouldAdmit(j, result))
		}
	}
	var watch func()
	watch = func() {
		switch {
		case isOver || j.state == ended:
		case p.needsAbsentGroup(j) || p.isAnyGroupDown():
			p.askFunds(j.tx.From, j.tx.Value, func(isFunded bool) {
				if isFunded {
					conclude(&evm.Result{GasUsed: min(j.tx.Gas, leastGas)})
				} else {
					conclude(nil)
				}
			})
		default:
			p.clock.After(dryRunTakes, watch)
		}
	}
	if p.needsAbsentGroup(j) {
		p.clock.After(0, watch)
		return
	}
	p.clock.After(dryRunTakes, watch)
	p.world.DryRun(j.client.name, j.tx, func(run DryRun, err error) {
		if err != nil {
			run.Result = nil
		}
		conclude(run.Result)
	})
}

// leastGas is what any transaction uses.
const leastGas = 21_000

// wouldAdmit is refusalFor, but leaves no trace with the quota.
func (p *Pool) wouldAdmit(j *job, result *evm.Result) bool {
	if j.refusalOfRun(result) != nil {
		return false
	} else if p.config.Admit == nil || j.charge != nil {
		return true
	}
	charge, refusal := p.config.Admit(j.client.name, j.tx, result)
	if refusal == nil {
		charge(nil)
	} else if refusal.Counted != nil {
		refusal.Counted.Withdraw()
	}
	return refusal == nil
}

func (p *Pool) endTrial(j *job, hasPassed bool) {
	askers := j.trial.askers
	*j.trial = trial{hasPassed: hasPassed, lastsTo: p.clock.Now() + trialLife}
	p.judgeRivals(j)
	for _, g := range askers {
		if p.canRun(j) {
			p.tellBid(g, j.bid())
		}
	}
}

// isInTime reports whether a job would meet its deadline if it were submitted now. isLate goes by the last block that was heard of.
func (p *Pool) isInTime(j *job) bool {
	if !j.runBy.IsSet() || !p.log.Heard {
		return !j.runBy.IsSet()
	}
	env := p.log.EnvAt(p.clock.Now())
	return !j.runBy.HasPassed(env.Block, env.Time)
}

// askFunds finds out whether a host shows that an account has a value at the log's end. It answers at once if that is zero, or the account's group is suspected to be down.
func (p *Pool) askFunds(account common.Address, value uint256.Int, done func(isFunded bool)) {
	if _, isAbsent := p.fetcher.Absent(account); isAbsent || value.IsZero() {
		done(value.IsZero())
		return
	}
	key, end := entry.Key{Address: account, Kind: entry.Balance}, p.log.Head.Position
	p.fetcher.Await([]*fetch.Fetch{p.fetcher.Want(&key, end)}, func() {
		known := p.cache.Look(&key, p.cache.Tag(&key))
		done(known.Witnessed && known.Witness.AsOf >= end && !value.Gt(new(uint256.Int).SetBytes(known.Witness.Value[:])))
	})
}

// outbid has a job refused. One that is under way may still be saved first.
func (p *Pool) outbid(j *job, refusal *protocol.Refusal) {
	if j.outbid = refusal; j.state.isIdle() {
		p.wake(j)
	}
}

func (j *job) price() (price bids.Price) {
	price.FeeCap, price.Tip = evm.Prices(j.tx.Raw)
	return price
}

func (j *job) bid() protocol.Bid {
	price := j.price()
	return protocol.Bid{Hash: j.tx.Hash, Sender: j.tx.From, Nonce: j.tx.Nonce, FeeCap: price.FeeCap.Bytes(), Tip: price.Tip.Bytes(), Value: j.tx.Value.Bytes()}
}

// bidSoon has the other gateways told a job's price, if it is still here in a moment.
func (p *Pool) bidSoon(j *job) {
	j.hasBid = j.hasBid || p.originals.herald.Add(j, p.clock.Now())
}

// dueBids are untried, since few of the jobs that wait have a rival.
func (p *Pool) dueBids() (due []protocol.Bid) {
	p.originals.herald.Tell(p.clock.Now(), func(j *job) bool {
		if j.state == ended || !p.isContending(j) || !p.isInTime(j) {
			return false
		}
		due = append(due, j.bid().Untried())
		return true
	})
	return due
}

func (p *Pool) tellBid(g *peer, bid protocol.Bid) {
	p.world.TellBacklog(g.name, &protocol.BacklogNews{Gateway: p.config.Name, Bids: []protocol.Bid{bid}})
}

// hearBid takes another gateway's. Only a price that replaces counts, so two gateways never refuse each other's jobs, in whatever order they hear of them.
//
// Only its own gateway can tell whether a job can run. So the one with the cheaper job answers an untried bid with its own,
// and the one with the dearer job then tries that, and bids again.
func (p *Pool) hearBid(from *peer, bid *protocol.Bid) {
	s, _ := p.findSender(bid.Sender)
	if s == nil {
		return
	}
	var heard bids.Price
	heard.FeeCap.SetBytes(bid.FeeCap)
	heard.Tip.SetBytes(bid.Tip)
	for _, j := range s.jobs.At(bid.Nonce) {
		switch isCheaper := heard.Replaces(j.price()); {
		case !p.isContending(j):
		case isCheaper && !bid.IsTried():
			p.tellBid(from, j.bid().Untried())
		case isCheaper: // release 4 tries nothing, and leaves the funds to this gateway
			refusal := protocol.RefuseReplaced(bid.Hash)
			p.askFunds(bid.Sender, *new(uint256.Int).SetBytes(bid.Value), func(isFunded bool) {
				if isFunded && j.state != ended && p.isContending(j) {
					p.outbid(j, refusal)
				}
			})
		case !j.price().Replaces(heard):
		case p.canRun(j):
			p.tellBid(from, j.bid())
		case j.trial != nil && j.trial.isOpen && !slices.Contains(j.trial.askers, from):
			j.trial.askers = append(j.trial.askers, from)
		}
	}
}

// yieldsToRival reports whether a job is to let a dearer one go first, or a later one with the same price. Which of the two has the shorter way
// to the log must not decide that. The job stays, and runs if the rival is refused or has to wait for a group that is down (P5).
func (p *Pool) yieldsToRival(j *job) bool {
	return j.exposure == unsent && j.sender.jobs.Len() > 1 && slices.ContainsFunc(j.sender.jobs.At(j.tx.Nonce), func(rival *job) bool {
		isPreferred := rival != j && cmp.Or(rival.price().Compare(j.price()), cmp.Compare(rival.rank, j.rank)) > 0
		return isPreferred && rival.outbid == nil && !p.needsAbsentGroup(rival)
	})
}

func (p *Pool) needsAbsentGroup(j *job) bool {
	if j.dryRunSince != 0 && p.clock.Now()-j.dryRunSince >= dryRunTakes && p.isAnyGroupDown() {
		return true
	}
	return j.hasWaitedForGroup() && p.fetcher.IsSuspected(j.nature.group) || j.nature.restsFor == forLaneGroup
}
