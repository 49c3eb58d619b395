package txpool

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"weft.dev/weft/internal/gateway/admission"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/fair"
	"weft.dev/weft/internal/platform/step"
)

const (
	// backlogAge is when a job that still waits is refused, unless there is room for it to stay. It outlasts a change of leader.
	backlogAge = time.Second
	// Room is in bytes, but a few hundred expensive jobs are a minute of work. So a job is also refused once it has waited for
	// longestWait in an overload, unless its client has only leastKept in the gateway's backlog: so few may be slow for reasons of their own.
	longestWait = 15 * time.Second
	leastKept   = 64
	// A client whose jobs have just been refused for that keeps only floodKept expensive jobs, and the rest are refused without so long a wait.
	floodKept = 16
	// A slow run counts as bytes too, so that a client has only about activeWork waiting at the hosts.
	activeWork = time.Second

	// Every sequencer keeps a void attempt until its transaction has run, which may take as long as a group is down, and they have one bound
	// for all clients, beyond which busy keys are slow for all. So a client that has voidBytes of them here gets no more saved.
	voidBytes    = 16 << 20
	attemptBytes = 512 // what they count for a void attempt besides its transaction

	keyBytes = 384 // what a job takes for each key of its run
	// maxSenderJobs keeps one sender from taking all of a client's room.
	maxSenderJobs = 8192
)

var (
	// ErrFull is the answer to a transaction that is shed. It promises nothing, since the sender may not be known.
	ErrFull     = errors.New("the gateway is full")
	tooMuchWork = &protocol.Refusal{Message: "this client has more transactions waiting than can be run soon: try again later", Retry: true}
)

// A room is the pool's clients, and the jobs whose turn it is to be given room to stay, or to be shed.
type room struct {
	admission.Room
	clients  map[string]*client
	shards   int // of the gateway
	mostVoid int // this shard's part of voidBytes

	lookedAt   step.FIFO[arrival] // each job, to be looked at once in each backlogAge; nil if it has left
	looks      int                // how many have been taken out of that
	overdue    step.FIFO[jobRef]  // those of them that are past backlogAge, and have come to wait again
	backlog    int
	behind     int                 // jobs. See isBehind
	backlogs   *admission.Backlogs // of all shards
	troubledAt time.Duration       // when a job last reached backlogAge, unless that may have been for a gap in its nonces
	outageAt   time.Duration       // when a group was last seen to be down
}

type arrival struct {
	j  *job
	at time.Duration
}

// A client is a team, or else an IP address. It is forgotten with its last job.
type client struct {
	name      string
	id        uint64
	room      *room
	footprint admission.Footprint
	inState   [ended]int
	cost      time.Duration // of its recent runs
	backlog   int           // its jobs there
	behind    int           // its part of room.behind
	inbox     inbox
	streak    streak
	void      int // the sum of its jobs' voidBytes

	// Until lateUntil, other gateways may still be working off its backlog, since this one has just finished a late job.
	lateUntil time.Duration

	postponed map[string]*step.FIFO[jobRef] // by payer, each with a timer. See postpone

	floodsUntil time.Duration // longestWait after a job of its present backlog was last too old. See floodKept

	takesTurn bool // in the slow class: it has a core, or rests after that
	isPaused  bool // it has its share of the active bytes
}

func (r *room) init(waiting, shards int, all *admission.Backlogs) {
	r.Room, r.shards, r.mostVoid = admission.NewRoom(waiting, shards), shards, voidBytes/shards
	r.clients, r.backlogs, r.troubledAt, r.outageAt = map[string]*client{}, all, -time.Hour, -time.Hour
}

func (r *room) change(j *job, by admission.Footprint) {
	r.Change(&j.client.footprint, &j.footprint, by)
}

func (p *Pool) takeRoom(j *job, c *client) {
	j.client = c
	p.room.change(j, admission.Footprint{All: admission.JobBytes + j.tx.Bytes()})
	p.room.lookLater(j, p.clock.Now())
}

func (r *room) lookLater(j *job, now time.Duration) {
	j.arrival = r.looks + r.lookedAt.Len()
	r.lookedAt.Push(arrival{j, now})
}

func (p *Pool) freeRoom(j *job) {
	r, c := &p.room, j.client
	r.change(j, admission.Footprint{All: -j.footprint.All})
	c.void -= j.voidBytes
	r.lookedAt.All()[j.arrival-r.looks].j = nil
	r.leaveBacklog(j)
	r.setSpare(j, 0)
	p.forgetClient(c)
}

func (r *room) leaveBacklog(j *job) {
	if c := j.client; j.footprint.Staying > 0 {
		r.change(j, admission.Footprint{Staying: -j.footprint.Staying, Stranded: -j.footprint.Stranded})
		r.backlog, c.backlog = r.backlog-1, c.backlog-1
		r.backlogs.Add(c.id, -1)
		if c.backlog == 0 {
			c.floodsUntil = 0
		}
	}
}

func (r *room) setSpare(j *job, bytes int) {
	r.change(j, admission.Footprint{Spare: bytes - j.footprint.Spare})
}

func (p *Pool) forgetClient(c *client) {
	if c.footprint.All == 0 && c.footprint.Stored == 0 && !c.takesTurn && p.room.clients[c.name] == c {
		delete(p.room.clients, c.name)
		p.catchUps.Leave(c.name, p.clock.Now())
	}
}

// measure brings a job's active bytes up to date, after a change of state.
func (p *Pool) measure(j *job) {
	bytes := 0
	switch {
	case j.offer != nil:
		bytes = j.footprint.All + keyBytes*len(j.offer.Keys) + cap(j.offer.Verified)
	case j.prepared != nil:
		bytes = j.footprint.All + keyBytes*len(j.prepared.Reads) + cap(j.prepared.Run.Verified)
		if j.isSlow() { // gas that the run lost in an instant, as a failed frame does, may be real work at the hosts
			bytes = max(bytes, int(admission.ActiveBytes*fair.LongestRun(j.prepared.Run.Gas)/activeWork))
		}
	}
	if change := bytes - j.footprint.Active; change != 0 {
		p.room.change(j, admission.Footprint{Active: change})
		if c := j.client; c.isPaused == p.mayStart(c) {
			p.pace(c)
		}
	}
}

// mayStart reports whether a client may have more jobs under way. One that has none always may.
func (p *Pool) mayStart(c *client) bool {
	return c.footprint.Active == 0 || p.room.AdmitsActive(c.footprint.Active)
}

// pace has the cores pass over a client's jobs, or serve them again.
func (p *Pool) pace(c *client) {
	c.isPaused = !p.mayStart(c)
	if c.isPaused {
		p.cores.fast.Pause(c.id)
	} else {
		p.cores.fast.Resume(c.id)
	}
	if c.isPaused || c.takesTurn {
		p.cores.slow.Pause(c.id)
		p.cores.ahead.Pause(c.id)
	} else {
		p.cores.slow.Resume(c.id)
		p.cores.ahead.Resume(c.id)
	}
}

// shedExcess deals with the jobs that have reached backlogAge.
func (p *Pool) shedExcess() {
	r, now := &p.room, p.clock.Now()
	for r.lookedAt.Len() > 0 && now-r.lookedAt.Peek().at >= backlogAge {
		r.looks++
		if j := r.lookedAt.Pop().j; j != nil {
			r.lookLater(j, now)
			p.lookAt(j)
		}
	}
	for r.overdue.Len() > 0 {
		if j := r.overdue.Pop().job(); j != nil && j.isOverdue && j.footprint.Spare == 0 && !p.awaitsRival(j) {
			p.keepOrShed(j)
		}
	}
}

// lookAt is called once in each backlogAge of a job's life.
func (p *Pool) lookAt(j *job) {
	if p.isLate(j) && j.mayExpireNow() {
		p.wake(j)
	}
	if j.sender == nil {
		p.noteUnchecked(j.client.name)
	}
	j.nature.inOutage = j.nature.inOutage || j.hasWaitedForGroup() || j.client.footprint.Stranded > 0 && p.fetcher.Suspects()
	if j.sender != nil && j.waitsForCapacity() && !p.finisher.IsCongested() {
		j.overloadedFor += backlogAge
	}
	switch {
	case j.footprint.Staying == 0:
		p.keepOrShed(j)
	case p.isTooOld(j):
		p.shedWithLaterNonces(j)
	}
}

// waitsForCapacity reports whether a job's present wait counts as an overload.
//
// A cheap job's wait for an earlier nonce does not. To refuse it would free next to no work, and leave gaps all through its sender's nonces
// at other gateways. An expensive one's does, since the nonces before it are then the overload.
func (j *job) waitsForCapacity() bool {
	onlyWaitsItsTurn := j.waitsForSender() && !j.isExpensive()
	return !j.nature.inOutage && !j.isStranded() && !onlyWaitsItsTurn
}

func (j *job) isExpensive() bool { return j.isSlow() || j.nature.cost > fair.SlowRun }

// mayExpireNow reports whether a job's wait can be broken off. It can't if a core, a lane or the log has the job, or its answer is being sought already.
func (j *job) mayExpireNow() bool {
	if j.sender == nil || j.state == running || j.state >= atLane {
		return false
	}
	return j.state != checking || !j.isRefusing && !j.sender.hasPassed(j)
}

func (p *Pool) hasTooManyVoids(j *job) bool { return j.client.void >= p.room.mostVoid }

// isTooOld reports whether a job is to be refused for its long wait. A fault only delays (P5), so a wait for a group or for the log does not count.
// An unchecked job is kept: it may be next in line, with any number of later nonces behind it.
func (p *Pool) isTooOld(j *job) bool {
	mayRefuse := j.sender != nil && j.exposure != saved && (j.state.isWaiting() || j.state == queued) && !p.awaitsRival(j)
	patience, kept := longestWait, leastKept
	if j.isExpensive() && p.clock.Now() < j.client.floodsUntil {
		patience, kept = backlogAge, floodKept
	}
	return mayRefuse && (j.followsShed || j.overloadedFor >= patience && p.room.backlogs.Of(j.client.id) > kept)
}

// shedWithLaterNonces also has the client's later nonces of the same sender refused, as soon as they wait. They could only wait for the gap.
func (p *Pool) shedWithLaterNonces(j *job) {
	if !j.followsShed {
		for _, later := range j.sender.jobs.From(j.tx.Nonce + 1) {
			later.followsShed = later.followsShed || later.client == j.client && !later.nature.inOutage
		}
	}
	j.client.floodsUntil = p.clock.Now() + longestWait
	p.refuse(j, tooMuchWork)
}

// keepOrShed gives a late job room to stay, or else refuses it.
func (p *Pool) keepOrShed(j *job) {
	r, c := &p.room, j.client
	if j.state != awaitingNonce && j.state != atLane { // that may wait for a nonce too
		r.troubledAt = p.clock.Now()
	}
	switch {
	case j.exposure == saved:
	case j.state > queued: // it can't be taken back now, but may come to wait again
		j.isOverdue = true
		return
	case j.isBeyondSendersBound():
		p.refuse(j, j.tooMany())
		return
	case r.AdmitsStaying(&c.footprint):
	case p.awaitsRival(j):
		j.isOverdue = true
		return
	case r.maySpare(j):
		r.setSpare(j, j.footprint.All)
		j.isOverdue = true
		return
	case j.sender == nil: // a refusal would need its sender, and there is no core to spare for that
		p.end(j, ErrFull)
		return
	case j.state != awaitingGroup && p.displaceLaterNonces(j): // the later ones are kept for a rival that avoids the group
	default:
		p.refuse(j, &protocol.Refusal{Message: p.reasonForWait(j) + ": try again later", Retry: true})
		return
	}
	kept := admission.Footprint{Staying: j.footprint.All}
	if j.isStranded() {
		kept.Stranded = kept.Staying
	}
	r.change(j, kept)
	j.isOverdue = false
	r.setSpare(j, 0)
	r.backlog, c.backlog = r.backlog+1, c.backlog+1
	r.backlogs.Add(c.id, +1)
	if !j.isAnnounced {
		p.announce(j.tx.Hash, j.rank, !j.hasWaitedForGroup()) // another gateway may hear that group
	}
	j.noteDisplaceable()
	p.displaceBeyondSendersBound(j)
}

func (j *job) tooMany() *protocol.Refusal {
	return &protocol.Refusal{Message: fmt.Sprintf("too many transactions of %s are waiting: try again later", j.tx.From), Retry: true}
}

func (j *job) isBeyondSendersBound() bool {
	return j.sender != nil && len(j.sender.jobs.Between(0, j.tx.Nonce)) >= maxSenderJobs
}

// displaceBeyondSendersBound refuses the sender's furthest nonce in the backlog, if lower ones that came later have put it beyond the bound.
func (p *Pool) displaceBeyondSendersBound(j *job) {
	if j.sender == nil || len(j.sender.jobs.From(0)) <= maxSenderJobs {
		return
	}
	if later := j.sender.furthestBehind(j); later != nil && later.isBeyondSendersBound() {
		p.displace(later, later.tooMany())
	}
}

// applySendersBound follows the check of a job's signature. It takes back room that was given while the sender was unknown,
// so the next look at the job refuses it.
func (p *Pool) applySendersBound(j *job) {
	if j.footprint.Staying > 0 && j.isBeyondSendersBound() {
		p.room.leaveBacklog(j)
	}
}

func (j *job) isDisplaceable() bool {
	return j.footprint.Staying > 0 && j.state == awaitingNonce && j.exposure != saved
}

func (j *job) noteDisplaceable() {
	if j.isDisplaceable() {
		j.sender.furthest = max(j.sender.furthest, j.tx.Nonce)
	}
}

// displaceLaterNonces refuses the sender's furthest nonces in the backlog, and reports whether that has made room for the job.
//
// They can't run before it. If they kept their room, it could get in only by coming again within backlogAge of its turn,
// and so would each nonce after it. So a sender's room goes to its lowest nonces, in whatever order they come.
func (p *Pool) displaceLaterNonces(j *job) bool {
	r, s, c := &p.room, j.sender, j.client
	for needed := j.footprint.All; needed > 0 && !r.AdmitsStaying(&c.footprint); {
		later := s.furthestBehind(j)
		if later == nil {
			return false
		}
		needed -= later.footprint.Staying
		p.displace(later, &protocol.Refusal{Message: p.reasonForWait(later) + ": try again later", Retry: true})
	}
	return true
}

func (p *Pool) displace(j *job, refusal *protocol.Refusal) {
	p.room.leaveBacklog(j)
	p.refuse(j, refusal)
	j.isOverdue = true // it goes on if the log turns out to have its nonce
}

// furthestBehind returns the last job of the same client that waits in the backlog for this one's nonce and can be refused, or nil.
func (s *sender) furthestBehind(j *job) *job {
	for _, later := range slices.Backward(s.jobs.Between(j.tx.Nonce+1, s.furthest+1)) {
		if later.isDisplaceable() && later.client == j.client {
			s.furthest = later.tx.Nonce
			return later
		}
	}
	s.furthest = min(s.furthest, j.tx.Nonce)
	return nil
}

// isStranded reports whether a job waits for a group, or for a nonce that does, here or perhaps at another gateway.
func (j *job) isStranded() bool {
	if j.state == awaitingNonce {
		j = j.sender.first()
	}
	return j.state == awaitingNonce || j.hasWaitedForGroup() || j.state == resting && j.nature.restsFor == forLaneGroup
}

// maySpare is asked again in each backlogAge. So no stranded job keeps any of that, and those who came first keep no more than their share.
func (r *room) maySpare(j *job) bool {
	return !j.isStranded() && r.AdmitsSpare(&j.client.footprint, &j.footprint)
}

// awaitsRival reports whether the lane has just said that it has a job with this nonce, as a rule the same transaction from another gateway.
// That one is under way, and its end decides this one's answer, so this one needs no room to stay either.
// The lane must say so again within backlogAge, so a job that comes to wait for something else is not spared for long.
func (p *Pool) awaitsRival(j *job) bool { return p.clock.Now() < j.rivalUntil }

// reasonForWait returns nothing if the job is under way, and can't be taken back.
// It says only what the pool knows: a group that is suspected may be down, or merely slow, or this gateway may be.
func (p *Pool) reasonForWait(j *job) string {
	state := j.state
	if state == queued && j.hasWaitedForGroup() {
		state = awaitingGroup
	}
	switch state {
	case awaitingGroup:
		if !p.fetcher.IsSuspected(j.nature.group) {
			return fmt.Sprintf("group %d is working off a backlog and too many transactions wait for it", j.nature.group)
		}
		return fmt.Sprintf("group %d is not answering in time and too many transactions wait for it", j.nature.group)
	case awaitingHosts:
		return fmt.Sprintf("group %d is overloaded", j.nature.lagging)
	case awaitingNonce:
		if first := j.sender.first(); first.state == awaitingGroup {
			return p.reasonForWait(first)
		}
		return fmt.Sprintf("the gateway is nearly full, and an earlier transaction of %s is held up", j.tx.From)
	case awaitingCredit:
		return "a contract that this transaction uses is overloaded"
	case resting:
		return string(j.nature.restsFor)
	case queued:
		return "the gateway is overloaded"
	}
	return ""
}
