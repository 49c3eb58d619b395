package txpool

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/attempt/fetch"
	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/draft"
	"weft.dev/weft/internal/gateway/signers"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/fair"
)

const (
	// After so many runs that others' writes have overtaken, a job makes do with old values. Few of those decide which keys are used.
	maxOvertaken = 2
	// An ordinary job guesses in two rounds: at its contract's code hash, and at the keys that the code reads. From then on, pages are loaded.
	usualRounds = 2
	// blockMargin allows for a submission's wait at the leader.
	blockMargin = 2 * time.Millisecond
	// An aim allows for no more than mostQueued of waiting for a core. Otherwise a job would still wait for its block long after an overload.
	mostQueued = time.Second
	// A job that misses its block although it has aimed mostLead ahead goes to the lane, which ends it or has it refused.
	mostLead = 30 * time.Second
	// After so many missed blocks a job may become urgent.
	missesToUrge = 2
	// After setbacksToLane, even a heavy job goes to the lane, where it holds up the writers of its keys.
	setbacksToLane = 2
)

// A search is a job's rounds of running and fetching, until it has found its keys.
type search struct {
	rounds    int // runs that had to guess
	certain   int // the most keys that any of them had before its first wrong guess, and one
	reached   int // likewise, before its last
	overtaken int
	listened  bool        // it has waited for a write
	askedFor  common.Hash // the code that it last waited for

	assumptions    draft.Assumptions
	assumesNothing bool

	// Its keys may follow the block, so all its runs aim at one time while that is within reach.
	// That is chosen when the first of them gets its core, however long it has waited for that.
	aim, aimedAt, lead  time.Duration
	spared              time.Duration // how long before the aim it was first ready. A wait for its own block is no reason to aim further
	misses              int
	isUrgent            bool          // see cores.urgent
	queuedAt, queuedFor time.Duration // its last wait for a core began then, and all since aimedAt took so long
}

// aim returns the time for whose block the job's next run is made.
func (p *Pool) aim(j *job) time.Duration {
	s, now := &j.search, p.clock.Now()
	if s.aim == 0 {
		s.aim, s.aimedAt, s.queuedFor = now+max(s.lead, blockMargin+2*j.nature.cost), now, 0
	}
	return max(s.aim, now+blockMargin)
}

// missedBlock has a job aim further ahead, each time by as much as its last try took.
func (p *Pool) missedBlock(j *job) {
	p.counts.Late++
	s, now := &j.search, p.clock.Now()
	if took := now - s.aimedAt - s.spared; s.misses > 0 {
		if !s.isUrgent {
			took -= max(s.queuedFor-mostQueued, 0)
		}
		s.lead = min(2*took, mostLead)
	}
	s.aim, s.spared, s.misses, s.isUrgent = 0, 0, s.misses+1, false
	s.certain, s.reached = 0, 0
}

// arrivedLate is missedBlock for an attempt that left in time. Its trip was
// longer than usual, and all that helps against that is to leave as its block begins.
func (p *Pool) arrivedLate(j *job) {
	s := &j.search
	lead := s.lead
	p.missedBlock(j)
	s.lead = min(s.lead, max(lead, entry.BlockInterval+2*j.nature.cost))
}

// ran takes a job's new run.
func (p *Pool) ran(j *job, d *draft.Draft, took time.Duration) {
	p.counts.Runs++
	j.nature.cost = took
	if d.Run.Result.OverBudget {
		j.nature.heavy = true
		return
	}
	j.prepared = d
	// Whether it is heavy may follow the state, as when every tenth call of a contract does some chore.
	if d.Run.IsWhole() && d.Run.Gas < fair.GasBudget && j.nature.setbacks < setbacksToLane {
		j.nature.heavy = false
	}
}

// findings compare a run with what is known now.
type findings struct {
	fetches []*fetch.Fetch // of the witnesses that it lacks
	absent  bool           // it leads into a group that is suspected to be down
	group   entry.Group

	astrayAt  int    // the first access whose value was guessed wrong, or -1. The keys after it may be of no use
	lastWrong int    // the last such access, or -1
	assumes   bool   // it has used an assumption that has not come true yet
	overtaken bool   // another value has been written since
	written   uint64 // the tag of a key whose write is under way, or 0
	writtenAt int    // its access
	hot       uint64 // names the contracts of its hot keys, or is 0

	hotCode     uint64 // the tag of the code of a contract that is hot as a whole, or 0
	hasHotState bool   // another kind of key is hot
}

// inspect looks again at the keys whose witnesses are missing or old. A look mostly waits for memory, and the worker has just
// had one. So the other keys get a second look only if their values matter now: the lane has its own, and a fetch has to be waited for.
func (p *Pool) inspect(j *job) findings {
	d, f := j.prepared, findings{fetches: p.fetches[:0], astrayAt: -1, lastWrong: -1}
	isForLane := !j.nature.heavy && (d.IsHot || j.nature.hot || j.sender.isChained(j))
	valuesMatter := p.fetcher.Suspects() || !d.NeedsFetch && (!isForLane || d.Run.Result.Err != nil)
	d.NeedsFetch = false
	var hot hotContracts
	for i := range d.Reads {
		r, access := &d.Reads[i], &d.Run.Result.Accesses[i]
		known := &r.Known
		if !r.NeedsFetch && known.Witness.AsOf != entry.Forever && (valuesMatter || !known.Witnessed || known.Witness.AsOf < p.mustReach(&access.Key, known)) {
			*known = p.view.Look(&access.Key, r.Tag)
		}
		r.NeedsFetch = false
		if known.Witness.AsOf != entry.Forever {
			if f.group, f.absent = p.fetcher.Absent(access.Key.Address); f.absent {
				break
			}
		}
		isHot := known.IsHotFor(predict.Writes(access))
		if isHot && access.Key.Kind == entry.Code {
			f.hotCode = r.Tag
		} else if isHot {
			f.hasHotState = true
		}
		if isHot {
			f.hot = hot.add(&access.Key.Address)
		}
		if after := p.mustReach(&access.Key, known); !known.Witnessed || known.Witness.AsOf < after {
			f.fetches = append(f.fetches, p.fetcher.Want(&access.Key, after))
			continue
		}
		wasFilled := isForLane && d.WasEmptyThen(i)
		if r.Site != 0 && !wasFilled {
			p.cache.Train(r.Site, known.Value)
		}
		r.Site = 0
		switch {
		case known.Value == access.Before:
		case r.IsAssumed:
			f.assumes = true
		case !r.Guessed, wasFilled:
			f.overtaken = true
		case f.astrayAt < 0:
			f.astrayAt, f.lastWrong = i, i
		default:
			f.lastWrong = i
		}
		if valuesMatter && (known.IsBeingWritten() || known.Witness.AsOf != entry.Forever && p.isOwnWrite(r.Tag)) {
			f.written, f.writtenAt = r.Tag, i
		}
	}
	if !f.absent && d.Run.IsWhole() {
		p.inspectParticipants(d, &f)
	}
	p.fetches = f.fetches
	return f
}

// hotContracts are the first few whose hot keys a run uses. They name its flow.
type hotContracts struct {
	all   [8]uint64
	count int
	flow  uint64 // 0 while there is none
}

func (h *hotContracts) add(address *common.Address) (flow uint64) {
	if contract := flowOf(address); h.count < len(h.all) && !slices.Contains(h.all[:h.count], contract) {
		h.all[h.count], h.count, h.flow = contract, h.count+1, (h.flow+entry.Mix(0, contract))|1
	}
	return h.flow
}

// noteFlow is for a job whose run is about to be dropped, since it follows one that waits. If it is a link of a chain, its next run then waits for credit.
// Otherwise each credit that the first of a long chain gets would have all the others run again, in vain.
func (j *job) noteFlow() {
	d := j.prepared
	if d == nil || j.nature.flow != 0 || j.nature.heavy || !j.sender.outrunsLog() {
		return
	}
	var hot hotContracts
	for i := range d.Reads {
		if access := &d.Run.Result.Accesses[i]; d.Reads[i].Known.IsHotFor(predict.Writes(access)) {
			hot.add(&access.Key.Address)
		}
	}
	j.nature.flow = cmp.Or(hot.flow, flowOf(j.tx.To))
}

// inspectParticipants has a run wait for the groups that will repeat it, though it may need no witness of theirs that can expire.
// Otherwise nothing would hold it back while they lag. Those are the groups of the contracts that
// only log or, if it neither writes nor logs, that of any of its keys. Its sender's group must hold up nothing (P5).
func (p *Pool) inspectParticipants(d *draft.Draft, f *findings) {
	run := d.Run
	await := func(address common.Address) {
		if group, absent := p.fetcher.Absent(address); absent {
			f.group, f.absent = group, true
		} else if fetch := p.fetcher.WantProgress(address, p.log.Renew); fetch != nil {
			f.fetches = append(f.fetches, fetch)
		}
	}
	for i := range run.Extra {
		if c := &run.Extra[i]; c.Kind == entry.Logs {
			await(c.Address)
		}
	}
	accesses := run.Result.Accesses
	if len(run.Extra) > 0 || slices.ContainsFunc(accesses, func(a evm.Access) bool { return predict.Writes(&a) }) {
		return
	}
	for i := range accesses {
		if d.Reads[i].Known.Witness.AsOf == entry.Forever {
			await(accesses[i].Key.Address)
		}
	}
}

// mustReach returns the position as of which a key needs a witness, at least. No update tells new code, so its host has to.
func (p *Pool) mustReach(k *entry.Key, known *cache.Known) entry.Position {
	if k.Kind == entry.Code && known.Value == known.Witness.Value {
		return max(p.log.Renew, known.Writer)
	} else if k.Kind == entry.Code {
		return max(p.log.Renew, known.Writer, known.ValueAt)
	}
	return p.log.Renew
}

// writesReserved reports whether a run writes a key that the lane is keeping still for another transaction.
func (p *Pool) writesReserved(run *predict.Run) bool {
	for i := range run.Result.Accesses {
		if access := &run.Result.Accesses[i]; predict.Writes(access) && p.cache.IsReserved(&access.Key) {
			return true
		}
	}
	return slices.ContainsFunc(run.Extra, func(c entry.Claim) bool { return c.Write && p.cache.IsReserved(&c.Key) })
}

// isForLane reports whether the lane has to predict a job: it is hot and not steady, writes a reserved key, or follows a nonce that may not have its position yet.
func (j *job) isForLane() bool {
	n := &j.nature
	if n.heavy {
		return n.exact || n.reserved || n.setbacks >= setbacksToLane
	}
	return n.hot && !n.skipsLane || n.reserved || j.sender.isChained(j)
}

// advancePrepared decides what a job that has a run does next.
//
// The first case that applies counts, and they come in the order of what can stand in a job's way: a group that is down, and
// credit, since no fetch is spent on a job that has to wait; then the counts, witnesses, keys and code that its run lacked; then its
// nonce, the check of its signers, and its authorities' nonces. What is left is offered to the lane, or else submitted from here as soon as its values are fresh.
func (p *Pool) advancePrepared(j *job) {
	d, s := j.prepared, &j.search
	f := p.inspect(j)
	if signers.NeedCheck(j.tx) { // beside its fetches
		p.signers.Ask(&j.signers, j.client.id, j.tx)
	}
	j.nature.reserved = p.writesReserved(d.Run)
	if p.judgeShape(j, &f); j.nature.skipsLane {
		f.written, f.overtaken = 0, false
	} else if f.hotCode != 0 && !f.hasHotState && !j.nature.hot {
		p.cache.NoteDiverted(f.hotCode)
	}
	j.nature.hot = j.nature.hot || f.hot != 0 || f.written != 0 && s.listened
	forLane := j.isForLane()
	j.sender.goesAway = j.sender.goesAway || forLane && j.nature.hot // later nonces may be offered while it waits for its witnesses
	needsCredit := forLane || j.nature.isPaced
	if !needsCredit || j.nature.isPaced && !j.holdsTurn() { // an earlier run may have had no shape
		p.returnCredit(j)
	}
	if !needsCredit {
		j.nature.flow = 0
	} else if j.credit == nil {
		j.nature.flow = cmp.Or(f.hot, j.nature.flow, flowOf(j.tx.To))
	}
	forLane = forLane || p.becomesSample(j, &f)
	// The lane must be sure of the nonce, or all that it builds on the attempt would be lost.
	needsNonce := forLane && !j.sender.known && j.tx.Nonce > 0
	if needsNonce {
		p.probe(j.sender)
	}
	mayAssume := forLane && !f.absent && !j.isSlow()

	switch {
	case !mayAssume && s.assumptions != nil:
		s.assumptions, s.assumesNothing = nil, true
		p.awaitCore(j)
	case f.absent && f.astrayAt < 0 && len(f.fetches) == 0:
		p.parkIfSure(j, &f)
	case needsCredit && !p.takeCredit(j):
		p.awaitCredit(j)
	case mayAssume && !s.assumesNothing && s.assumptions.AssumeCount(j.tx, d):
		p.awaitCore(j)
	case len(f.fetches) > 0:
		p.awaitFetches(j, f.fetches)
	case f.astrayAt >= 0 && (s.getsFurther(&f) || f.absent || !d.Run.IsWhole()):
		p.searchOn(j, &f)
	case d.Run.Lacks != protocol.CodeRef{}:
		p.awaitCode(j, d.Run.Lacks)
	case !d.Run.IsWhole():
		s.rounds++
		p.awaitCore(j)
	case needsNonce:
		p.awaitProbe(j)
	case signers.NeedCheck(j.tx) && !j.signers.IsRight():
		p.counts.RoundTrips++
		p.setState(j, fetching)
		j.signers.Await(p.waker(j))
	case p.isTooEarly(j), !forLane && !j.sender.isNext(j) && !p.goesAhead(j):
		p.awaitNonce(j)
	case forLane && p.doubtsAuthorities(j):
		p.askAuthorities(j)
	case forLane && !s.mayBeTorn(d, &f):
		d.IsAstray = f.astrayAt >= 0 || f.assumes
		p.admit(j, p.offer)
	case f.written != 0 && !s.listened && !forLane:
		p.awaitWrite(j, &f)
	case f.overtaken && s.overtaken < maxOvertaken:
		s.overtaken++
		p.awaitCore(j)
	default:
		p.submitInTime(j, &f)
	}
}

// mayBeTorn reports whether a run is to be repeated because it may have failed only for a write that fell between its reads.
// A swap fails if it sees a pool's new reserves with its old balances. The lane would have to predict it, and fetch its other keys.
func (s *search) mayBeTorn(d *draft.Draft, f *findings) bool {
	return d.Run.Result.Err != nil && d.Run.Gas <= lightGas && f.overtaken && s.overtaken < maxOvertaken
}

func (p *Pool) awaitFetches(j *job, fetches []*fetch.Fetch) {
	p.counts.RoundTrips++
	p.setState(j, fetching)
	p.fetcher.Await(fetches, p.waker(j))
}

// getsFurther reports whether a run's first or last wrong guess came later than in any run before it. One key
// that moves with the state says nothing about those after it, which may be the links of a list.
func (s *search) getsFurther(f *findings) bool {
	return f.astrayAt >= s.certain || f.lastWrong >= s.reached
}

// searchOn runs a job again after a wrong guess. That is done only as long as each run gets further.
// Otherwise its keys move with the state, and only the lane can catch up with them.
func (p *Pool) searchOn(j *job, f *findings) {
	s, accesses := &j.search, j.prepared.Run.Result.Accesses
	s.rounds++
	s.certain, s.reached = max(s.certain, f.astrayAt+1), max(s.reached, f.lastWrong+1)
	for _, i := range [...]int{f.astrayAt, f.lastWrong} {
		if k := &accesses[i].Key; s.rounds > usualRounds && k.Kind == entry.Storage {
			p.fetcher.Load(j.client.name, k.Address)
		}
	}
	if accesses[f.astrayAt].Key.Kind == entry.Code {
		p.lackedCode(j)
	}
	p.awaitCore(j)
}

// manyCodes is more than an ordinary transaction lacks, even at a gateway that has just started.
const manyCodes = 32

// lackedCode counts a round that a job has spent on one code, or on its hash.
//
// A prediction can't wait amid its run, so it may find only one more code each time. A dry run can, and so finds them all. That is
// tried once, and only fills the cache. The job searches on meanwhile, so it loses nothing if the dry run fails or meets a group that is down.
func (p *Pool) lackedCode(j *job) {
	if j.nature.lackedCodes++; j.nature.lackedCodes != manyCodes {
		return
	}
	p.world.DryRun(j.client.name, j.tx, func(run DryRun, err error) {
		if err != nil || j.state == ended {
			return
		}
		for i := range run.Accesses {
			k := &run.Accesses[i].Key
			if _, isAbsent := p.fetcher.Absent(k.Address); k.Kind == entry.Code && !isAbsent {
				p.fetcher.Want(k, 0)
			}
		}
	})
}

func (p *Pool) awaitCode(j *job, code protocol.CodeRef) {
	f := p.fetcher.WantCode(code)
	switch group, absent := p.fetcher.Absent(code.Address); {
	case f == nil:
		p.awaitCore(j)
	case absent && j.search.askedFor == code.Hash: // no relay has it
		p.awaitGroup(j, group)
	default:
		if j.search.askedFor != code.Hash {
			p.lackedCode(j)
		}
		j.search.askedFor = code.Hash
		p.fetcher.Load(j.client.name, code.Address)
		p.awaitFetches(j, []*fetch.Fetch{f})
	}
}

// submitInTime submits a job's attempt, if that would reach the block that its run was for.
//
// What a run did after a wrong guess must not reach the log. Clients can read an attempt's claims,
// and a guess may be what another run has found with the mix of a block that has not begun.
func (p *Pool) submitInTime(j *job, f *findings) {
	run, aim, now := j.prepared.Run, max(j.search.aim, p.clock.Now()), p.clock.Now()
	switch timing := p.log.Timing(run, aim, now); {
	case timing == predict.Early:
		j.search.spared = max(j.search.spared, aim-now)
		p.setState(j, awaitingBlock)
		p.clock.After(p.log.UntilNextBlock(), p.waker(j))
	case timing == predict.Late || p.log.Timing(run, aim, now+blockMargin) == predict.Late:
		if j.search.lead == mostLead {
			j.nature.hot, j.nature.setbacks = true, max(j.nature.setbacks, setbacksToLane)
		}
		p.missedBlock(j)
		p.awaitCore(j)
	case f.astrayAt < 0:
		p.admit(j, p.submit)
	case j.exposure == saved: // its attempt will be void, and so counts towards those after which the lane makes sure of it
		j.prepared.CutAfter(f.astrayAt)
		p.admit(j, p.submit)
	default: // it goes on as after a void
		j.nature.hot = true
		j.nature.setbacks++
		p.awaitCore(j)
	}
}

// admit sends a job on its way, unless it is not saved, and its run shows that it must be refused or has to wait.
func (p *Pool) admit(j *job, send func(*job)) {
	result := j.prepared.Run.Result
	switch {
	case result.Crashed() && j.exposure == saved: // it can't be refused, and may run on a later state
		p.rest(j, forDryRun)
		return
	case result.Crashed():
		p.confirmRefusal(j)
		return
	case j.exposure != unsent:
	case j.wish.isRefused():
		p.end(j, ErrRefusedElsewhere)
		return
	case p.mayBeRefusedElsewhere(j):
		p.rest(j, forCopies)
		return
	case p.hasTooManyVoids(j):
		p.refuse(j, &protocol.Refusal{Message: "too many of this client's saved transactions are unfinished: try again later", Retry: true})
		return
	case errors.Is(result.Err, evm.ErrTooMuchCode), errors.Is(result.Err, evm.ErrInsufficientFunds) && !j.nature.funded:
		p.confirmRefusal(j)
		return
	case p.awaitLatch(j):
		return
	}
	if p.awaitHosts(j) {
		return
	}
	switch refusal := p.askQuota(j); {
	case refusal == nil && j.isWithdrawn():
		p.refuse(j, protocol.Withdrawn)
	case refusal == nil:
		p.judgeRivals(j)
		p.counts.RoundTrips++
		j.timeline.Prepared = p.age(j)
		send(j)
	case refusal == protocol.Postponed:
		p.postpone(j)
	case refusal.OfRun:
		refusal.Counted.Withdraw()
		p.confirmRefusal(j)
	default:
		j.overQuota = refusal
		p.refuse(j, refusal)
	}
}

// writes holds the keys whose value somebody here is about to change, or waits for.
//
// A job waits for a write that is under way outside the log, and only once. If it were ordered behind that
// write, it would probably be void, and a crowd of such jobs would make a chain that crosses the network at each link.
type writes struct{ byTag map[uint64]*write }

type write struct {
	own       int // unfinished attempts of this gateway
	listeners []jobRef
}

func (p *Pool) isOwnWrite(tag uint64) bool {
	return *p.interests.of(tag) > 0 && p.writes.byTag[tag] != nil && p.writes.byTag[tag].own > 0
}

func (p *Pool) writeOf(tag uint64) *write {
	w := p.writes.byTag[tag]
	if w == nil {
		w = new(write)
		p.writes.byTag[tag] = w
		*p.interests.of(tag)++
	}
	return w
}

// hostsTake is how long a healthy host may take to read an entry from the log, if it takes its entries in batches.
const hostsTake = 100 * time.Millisecond

// awaitWrite waits for as long as a write takes: a few trips to the log and, if its outcome has to come from hosts, hostsTake more.
func (p *Pool) awaitWrite(j *job, f *findings) {
	key, tag := j.prepared.Run.Result.Accesses[f.writtenAt].Key, f.written
	p.counts.RoundTrips++
	p.setState(j, awaitingWrite)
	j.search.listened = true
	w := p.writeOf(tag)
	w.listeners = append(w.listeners, j.ref())
	if len(w.listeners) > 1 {
		return
	}
	first := w.listeners[0]
	giveUp := func() {
		if len(w.listeners) > 0 && w.listeners[0] == first {
			p.counts.TimeOuts++
			p.wakeListeners(tag)
		}
	}
	p.clock.After(2*p.log.Overdue(), func() {
		if known := p.cache.Look(&key, tag); known.IsBeingWritten() || p.isOwnWrite(tag) {
			p.clock.After(hostsTake, giveUp)
		} else { // the write is over, so more time would only hide that nothing has woken the job
			giveUp()
		}
	})
}

func (p *Pool) wakeListeners(tag uint64) {
	w := p.writes.byTag[tag]
	if w == nil {
		return
	}
	for _, ref := range w.listeners {
		p.runnable.Push(ref)
	}
	w.listeners = nil
	if w.own == 0 {
		delete(p.writes.byTag, tag)
		*p.interests.of(tag)--
	}
}
