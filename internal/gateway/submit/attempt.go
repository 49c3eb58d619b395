package submit

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/dryrun"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

const (
	// A prediction that has waited this long at the gate is made again.
	predictionLife = 60 * time.Millisecond
	busySender     = 12 // jobs at once
	lateAfter      = 250 * time.Millisecond
	// After a heavy run a sender rests for a multiple of its cost: gas is free, so
	// nothing else would keep one sender from taking all of a key's time.
	heavyRest = 4
	// entryCost is a host's work for an entry besides the EVM's.
	entryCost = 10 * time.Microsecond
)

// attempt tries to give positions to the start of a run.
func (s *sender) attempt(run []*job) {
	// A lease sends all of a key's writers through one lane, so a busy key takes more evidence.
	if first := run[0]; first.steering != nil && (first.voids > 3 || !s.gate.busy(first.steering)) {
		s.lane.acquire(first.steering, first.voids > 3)
		first.leased, first.steering = first.steering, nil
	}
	// Whoever has a short backlog takes it one at a time, which wastes no prediction.
	if placed, all := s.count(); s.late && all < busySender {
		if run = run[:1]; placed > 0 {
			s.awaitEarlier()
			return
		}
	}
	predictions := s.predict(run)
	if s.endTrial(); len(predictions) == 0 {
		return
	}
	var cost time.Duration
	for _, p := range predictions {
		cost += p.Cost
	}
	if cost > 2*runBudget {
		s.rest(heavyRest * cost)
	}
	if s.late {
		s.lane.revive(predictions[0].Claims)
	}
	// A transaction that is counted on in a lane and then does not run upsets all that
	// follow it there. So earlier attempts must end first.
	switch holder, key := s.lane.holder(run, predictions); {
	case holder == "":
		s.direct(run, predictions)
	case s.goHome(run[0]): // only there are its earlier attempts known
	case s.first() == run[0]:
		s.throughLane(holder, key, run[:len(predictions)], predictions)
	default:
		s.awaitEarlier()
	}
}

// predict returns claims for as many of the run's first jobs as can go now. If
// that is none, it has dealt with the reason.
func (s *sender) predict(run []*job) []*dryrun.Prediction {
	predictions, err := s.dryRun(run)
	if s.ctx.Err() != nil {
		return nil
	} else if err != nil {
		s.env.Log.Warn("a dry run failed", "tx", run[0].tx.Hash, "err", err)
		s.rest(retryPause)
		return nil
	}
	for i, p := range predictions {
		j := run[i]
		unfunded := p.Claims != nil && j.unfunded(p)
		switch {
		case p.Claims != nil && !unfunded:
			s.heavy.note(&j.tx.Message, p.Cost)
			j.cost, j.timeline.Predicted = p.Cost, time.Since(j.timeline.Arrived)
			continue
		case i > 0:
		case unfunded:
			s.checkFunds(j, p.Result.Err)
		case p.Blocked != nil:
			s.waitFor(j, p.Blocked.Group, reasonFor(j.tx, p.Lacks))
		}
		return predictions[:i]
	}
	return predictions
}

func (s *sender) dryRun(run []*job) ([]*dryrun.Prediction, error) {
	predictions, home := make([]*dryrun.Prediction, len(run)), s.homeClaim()
	for i, j := range run {
		// What an earlier attempt needed of a group that is down now must not cost it the rest of that.
		j.also = slices.DeleteFunc(j.also, func(c entry.Claim) bool {
			return s.hosts.Down(s.env.Network.Placement().GroupOf(c.Address)) != nil
		})
		predictions[i] = &dryrun.Prediction{Message: &j.tx.Message, Envs: s.log.envs(j.voids > 0), Also: slices.Concat(j.also, home)}
	}
	recent := func() *dryrun.View {
		return s.runner.Recent(s.unfinished()).Since(entry.Position(s.lastRunOf(s.address).Load()))
	}
	view := recent()
	err := view.Predict(s.ctx, predictions, runBudget)
	// A revert may come of reading one pool at two positions. Asking again is cheaper than a void.
	if err == nil && slices.ContainsFunc(predictions, func(p *dryrun.Prediction) bool { return p.Claims != nil && p.Result.Err != nil && view.Torn(p.Result) }) {
		for i, p := range predictions {
			predictions[i] = &dryrun.Prediction{Message: p.Message, Envs: p.Envs, Also: p.Also}
		}
		err = recent().Strict().Predict(s.ctx, predictions, runBudget)
	}
	return predictions, err
}

// homeClaim makes a busy sender's home group a participant in its entries, if that
// is up. Each of them needs the verdict of the one before. With one group that runs
// them all, that is a chain in one process, and not a hop between groups for each.
func (s *sender) homeClaim() entry.Claims {
	s.mu.Lock()
	busy := len(s.jobs) >= busySender && !s.late
	s.mu.Unlock()
	if s.busy = s.busy || busy; !s.busy || s.hosts.Down(s.env.Network.Placement().GroupOf(s.address)) != nil {
		return nil
	}
	return entry.Claims{{Key: entry.Key{Address: s.address, Kind: entry.Logs}}}
}

// unfinished returns what the sender's live attempts write: the next must be predicted on top of that.
func (s *sender) unfinished() map[entry.Key]entry.Position {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.after)
}

// unfunded reports whether the job should be refused for want of funds or for too much code, if the prediction is right.
func (j *job) unfunded(p *dryrun.Prediction) bool {
	return (errors.Is(p.Result.Err, evm.ErrInsufficientFunds) || errors.Is(p.Result.Err, evm.ErrTooMuchCode)) && !j.funded && !j.doubt && !j.saved.Load()
}

// checkFunds refuses a transfer that the sender cannot afford. A witness may be
// out of date, and the original of a duplicate may have spent the money, so
// this asks the end of the log about both.
func (s *sender) checkFunds(j *job, predicted error) {
	if s.first() != j { // an earlier transaction may yet bring the money
		s.rest(10 * time.Millisecond)
		return
	}
	s.turn.end()
	head, err := s.env.Network.Latest(s.ctx)
	if err != nil {
		return
	}
	value, err := s.runner.At(head.Position).Get(s.ctx, entry.Key{Address: s.address, Kind: entry.Balance})
	if err != nil {
		return
	}
	found, err := s.env.Network.Find(s.ctx, head.Seq, j.tx.Hash)
	if err != nil {
		return
	}
	balance := new(uint256.Int).SetBytes(value[:])
	if len(found) == 0 && errors.Is(predicted, evm.ErrTooMuchCode) {
		s.refuse(j, &Refusal{Message: predicted.Error()})
	} else if j.funded = len(found) > 0 || !balance.Lt(&j.tx.Value); !j.funded {
		s.refuse(j, &Refusal{Message: fmt.Sprintf("%v: address %s have %d want %d", evm.ErrInsufficientFunds, s.address, balance, &j.tx.Value)})
	}
}

// direct submits predictions as they are, once the gate lets them through.
func (s *sender) direct(run []*job, predictions []*dryrun.Prediction) {
	first := s.gate.ticket(predictions[0].Claims, predictions[0].Cost+entryCost)
	s.lobbies.observe(&run[0].tx.Message, first, predictions[0].Result.Err != nil, !s.late && s.turn.behind)
	placed, _ := s.count()
	if placed > 0 && s.gate.stalls(first, s.lastTicket, placed) {
		s.awaitEarlier()
		return
	}
	first.wake = s.wake
	switch s.gate.enter(first, s.late && !run[0].paced) { // a lobby's window leaves room enough
	case turnedAway:
		s.finish(run[0], Result{}, errOverloaded)
	case letIn:
		s.throughGate(first, run, predictions)
	case inLine:
		s.inLine = &placeInLine{first, run, predictions, time.Now(), s.park(run[0])}
		// The backlog waits in its turns, and not at the gate, where its predictions would go stale.
		if s.late {
			first.await(predictionLife)
		} else if first.longLine != nil {
			s.lobbies.noteLongLine(first.longLine)
		}
	}
}

// A placeInLine is an attempt that waits at the gate.
type placeInLine struct {
	*ticket
	run         []*job
	predictions []*dryrun.Prediction
	since       time.Time
	parked      *parking
}

// resume goes on with an attempt that the gate has let in at last, unless another job is to go first.
func (s *sender) resume(p *placeInLine) {
	s.mu.Lock()
	displaced := p.parked.ended
	p.parked.ended = true
	if s.mu.Unlock(); displaced {
		s.gate.withdraw(p.ticket)
		return
	}
	waited, envs := time.Since(p.since), p.predictions[0].Envs
	if s.late = s.late || waited > lateAfter; waited > predictionLife || s.log.second() > envs[len(envs)-1].Time {
		var err error
		// Not through predict, which might wait for a group with the ticket in hand.
		if p.predictions, err = s.dryRun(p.run); err != nil || p.predictions[0].Claims == nil {
			s.gate.leave(p.ticket)
			return
		}
	}
	s.throughGate(p.ticket, p.run, p.predictions)
}

// throughGate submits the job that has a ticket, and as many after it as the gate has room for.
func (s *sender) throughGate(first *ticket, run []*job, predictions []*dryrun.Prediction) {
	tickets := []*ticket{first}
	placed, _ := s.count()
	for i, p := range predictions[1:] {
		if p.Claims == nil || run[1+i].unfunded(p) {
			break
		}
		t := s.gate.ticket(p.Claims, p.Cost+entryCost)
		if s.gate.stalls(t, tickets[i], placed+len(tickets)) {
			s.awaitEarlier()
			break
		}
		if !s.gate.follow(t) {
			break
		}
		tickets = append(tickets, t)
	}
	request := &part{submissions: make([]protocol.Submission, len(tickets))}
	for i, j := range run[:len(tickets)] {
		p := predictions[i]
		j.expected = expectation{p.Envs[len(p.Envs)-1].Time, p.Result.Err != nil, placed+i > 0}
		j.timeline.Admitted = time.Since(j.timeline.Arrived)
		request.submissions[i] = submission(j.tx, predictions[i].Claims, j.replaces)
		request.submissions[i].SpacingMs = s.log.spacingMs()
	}
	if placings, err := s.submit(request); err == nil {
		s.admitted(run, placings, tickets, request.doubt)
	}
}

// submit sends submissions, and again at once those that came too soon or whose
// code the log lacked, with all that followed them.
func (p *Pipeline) submit(request *part) ([]protocol.Placing, error) {
	if err := p.log.send(request); err != nil {
		return nil, err
	}
	placings := make([]protocol.Placing, len(request.submissions))
	again, owners := &part{}, map[common.Hash]common.Address{}
	var missing []common.Hash
	var indices []int
	for i, a := range request.admissions {
		s := request.submissions[i]
		placings[i] = protocol.Placing{Claims: s.Attempt.Claims, Admission: a}
		switch {
		case a.Status == protocol.TooSoon:
			s.SpacingMs = 0 // the round trip was its wait
		case a.Status == protocol.UnknownCode:
			missing = append(missing, a.Missing...)
			for _, c := range s.Attempt.Claims {
				if c.Kind == entry.Code {
					owners[c.Value] = c.Address
				}
			}
		case (a.Status == protocol.NonceGap || a.Status == protocol.Spoiled) && indices != nil:
		default:
			continue
		}
		again.submissions, indices = append(again.submissions, s), append(indices, i)
	}
	if indices == nil {
		return placings, nil
	}
	// If some code can't be had now, the sequencer finds it missing again.
	again.code, _ = p.env.Network.SendCode(p.ctx, missing, func(hash common.Hash) ([]byte, error) { return p.runner.Code(p.ctx, owners[hash], hash) })
	if err := p.log.send(again); err != nil {
		return nil, err
	}
	for k, i := range indices {
		placings[i].Admission = again.admissions[k]
	}
	request.doubt = request.doubt || again.doubt
	return placings, nil
}

// throughLane has a lease holder make the attempts.
func (s *sender) throughLane(holder string, key entry.Key, run []*job, predictions []*dryrun.Prediction) {
	request := &protocol.PlaceRequest{Key: key, Late: s.late && time.Since(run[0].timeline.Arrived) > 2*lateAfter}
	for i, j := range run {
		j.expected = expectation{second: s.log.second()}
		j.timeline.Admitted, j.timeline.Leased = time.Since(j.timeline.Arrived), true
		request.Candidates = append(request.Candidates, protocol.Candidate{
			Transaction: *transaction(j.tx), Replaces: j.replaces, Voids: j.voids, Alone: digests(predictions[i].Claims),
		})
	}
	for k, p := range s.unfinished() {
		request.After = append(request.After, protocol.Want{Key: k, After: p})
	}
	// A lane has a queue of its own. But the backlog keeps its turns there, or it would all stand before those on time.
	if !s.late {
		s.turn.end()
	}
	sent := time.Now()
	reply, err := s.lane.place(holder, request)
	if !s.late {
		s.turns.noteOutcome(time.Since(sent))
	}
	if err != nil {
		reply = &protocol.PlaceReply{Doubt: true}
		for _, j := range run {
			j.doubt = true
		}
	}
	switch {
	case holder == s.env.Self.Name:
	case reply.Ended:
		s.lane.note("", []entry.Key{key})
	case len(reply.Placings) > 0:
		s.lane.note(holder, []entry.Key{key})
	}
	if len(reply.Placings) == 0 {
		s.rest(5 * time.Millisecond)
	}
	s.admitted(run, reply.Placings, nil, reply.Doubt)
}
