package txpool

import (
	"errors"
	"fmt"
	"slices"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// mostDryRuns ends a job whose predictions keep calling for a refusal that no dry run confirms.
const mostDryRuns = 8

var unconfirmed = &protocol.Refusal{Message: "what this transaction would do keeps changing, or could not be found out: try again later", Retry: true}

// confirmRefusal is the only way to a refusal for what a transaction would do: for its funds, its codes, a deployment or the state that it adds.
//
// A prediction may have used old values, or have come before its sender's earlier nonces. So it decides nothing. The job waits until
// the log says that all those nonces have ended, and is then judged by a dry run on the state at the log's end, with the log's delegations.
func (p *Pool) confirmRefusal(j *job) {
	s := j.sender
	if s.known && !s.isNext(j) {
		p.restForSender(j)
		return
	}
	p.beginCheck(j)
	ref := j.ref()
	p.probes.confirmed.add(s, func(err error) {
		switch {
		case ref.job() == nil:
		case err != nil:
			p.end(j, err)
		case s.hasPassed(j):
			p.wake(j)
		case s.ended < j.tx.Nonce:
			p.restForSender(j)
		default:
			p.dryRun(j)
		}
	})
}

func (p *Pool) dryRun(j *job) {
	ref := j.ref()
	p.checkDelegations(j, true, func(err error) {
		if err != nil {
			p.end(j, err)
			return
		}
		j.dryRunSince = p.clock.Now()
		p.world.DryRun(j.client.name, j.tx, func(run DryRun, err error) {
			if ref.job() != nil {
				j.dryRunSince = 0
				p.judgeDryRun(j, run, err)
			}
		})
	})
}

func (p *Pool) restForSender(j *job) {
	p.rest(j, forSender)
	p.watchSender(j.sender)
}

// hasSentAhead reports whether a later nonce is under way. It holds a part of the quota which the job has the better claim to, until it comes back to wait.
func (s *sender) hasSentAhead(j *job) bool {
	return slices.ContainsFunc(s.jobs.From(j.tx.Nonce+1), func(later *job) bool { return later.charge != nil && !later.state.isWaiting() })
}

// A DryRun is what a transaction would do right after a position.
type DryRun struct {
	*evm.Result
	After entry.Position
}

func (p *Pool) judgeDryRun(j *job, run DryRun, err error) {
	var refusal *protocol.Refusal
	if err == nil {
		refusal = p.refusalFor(j, run.Result)
	}
	switch {
	case refusal == protocol.Postponed:
		p.postpone(j)
	case refusal != nil && refusal.OfRun && j.sender.hasSentAhead(j):
		refusal.Counted.Withdraw()
		p.restForSender(j)
	case refusal != nil && refusal.OfPredictions && j.nature.dryRuns < mostDryRuns: // others may be about to fill the same slots, or to fail
		refusal.Counted.Withdraw()
		p.restAfterDryRun(j)
	case refusal != nil:
		p.refuseAsked(j, refusal, p.confirmRefusal)
	case j.nature.dryRuns == mostDryRuns:
		p.refuse(j, unconfirmed)
	case err != nil:
		j.nature.dryRuns++
		p.rest(j, forDryRun)
	default: // the prediction was wrong, and the next has better values
		for i := range run.Accesses {
			p.cache.Learn(p.cache.Tag(&run.Accesses[i].Key), run.Accesses[i].Before, run.After)
		}
		j.nature.funded, j.needs = true, protocol.Addition{}
		p.restAfterDryRun(j)
	}
}

func (p *Pool) restAfterDryRun(j *job) {
	p.restFor(j, forDryRun, min(shortestRest<<j.nature.dryRuns, longestRest))
	j.nature.dryRuns++
}

// refusalOfRun returns what a dry run's result calls for whatever the quota, or nil.
func (j *job) refusalOfRun(result *evm.Result) *protocol.Refusal {
	switch {
	case errors.Is(result.Err, evm.ErrTooMuchCode), result.Crashed():
		return &protocol.Refusal{Message: result.Err.Error()}
	case errors.Is(result.Err, evm.ErrInsufficientFunds):
		i := slices.IndexFunc(result.Accesses, func(a evm.Access) bool { return a.Key == entry.Key{Address: j.tx.From, Kind: entry.Balance} })
		return &protocol.Refusal{Message: fmt.Sprintf("%v: address %s have %d want %d", evm.ErrInsufficientFunds, j.tx.From, result.Accesses[i].Before.Big(), &j.tx.Value)}
	}
	return nil
}

// refusalFor returns what a dry run's result calls for, or nil.
func (p *Pool) refusalFor(j *job, result *evm.Result) *protocol.Refusal {
	if refusal := j.refusalOfRun(result); refusal != nil || p.config.Admit == nil {
		return refusal
	}
	charge, refusal := p.admitRun(j, result)
	if j.overQuota = refusal; refusal == nil {
		charge(nil)
	}
	return refusal
}
