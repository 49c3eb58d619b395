package txpool

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/gateway/draft"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/fair"
)

const (
	// A core is given tasks for at least leastBatch at once, since waking it takes as long as one. See batchFor.
	leastBatch = 400 * time.Microsecond
	mostBatch  = 8 * time.Millisecond
	// Their costs are only estimates. So once it has worked for mostOverrun longer, it gives the rest back.
	mostOverrun = 4 * leastBatch
)

// cores holds the jobs that wait for one, in the two classes of package fair. Even the signature check waits there.
//
// A client's jobs go in the order of their arrival, whatever they call, since that is as a rule the order of each sender's nonces.
// If contracts took turns, every sender would soon wait for a call of the busiest, and the cores would check only nonces that can't run.
type cores struct {
	fast, slow     fair.Queue[*job]
	busy, busySlow int
	idleFor        time.Duration // a core's usual wait between two batches
	spares         draft.Spares

	// A job whose keys follow the block needs several runs before one block. If each waited in a long queue, all jobs would be late, and
	// the queue would stay long. So a few that have missed their blocks keep their turn until the next: their runs go before all others.
	urgent []*job
	ahead  fair.Queue[*job] // those of them that wait for a core
}

// urge lets a job whose runs are about to be aimed keep its turn, if there is room. That is for as many as the slow
// class has cores, and a client rests after each slow run. So they leave half of that class to the others.
func (p *Pool) urge(j *job) {
	c := &p.cores
	c.urgent = slices.DeleteFunc(c.urgent, func(other *job) bool {
		s := &other.search
		s.isUrgent = s.isUrgent && other.state >= queued && other.state <= awaitingWrite && p.clock.Now() < s.aim+entry.BlockInterval
		return !s.isUrgent
	})
	if len(c.urgent) < max(p.config.Cores/2, 1) && !slices.ContainsFunc(c.urgent, func(other *job) bool { return other.client == j.client }) {
		j.search.isUrgent, c.urgent = true, append(c.urgent, j)
	}
}

// flowOf names a contract.
func flowOf(address *common.Address) uint64 {
	if address == nil {
		return 1
	}
	return binary.LittleEndian.Uint64(address[12:]) | 1
}

// A streak is a client's run of calls to one contract. Such a flood must not hold up the client's other calls. So for each
// overtakeShare of the streak, one call of another contract gets a flow of its own. That bounds the work that is done out of order.
type streak struct {
	contract uint64
	length   int
}

const overtakeShare, longestStreak = 16, 1024

// flowFor takes a new call, and returns its flow for the cores.
func (s *streak) flowFor(to *common.Address) uint64 {
	switch contract := flowOf(to); {
	case contract == s.contract:
		s.length = min(s.length+1, longestStreak)
	case s.length >= overtakeShare:
		s.length -= overtakeShare
		return contract
	default:
		*s = streak{contract, 1}
	}
	return 0
}

func (j *job) isSlow() bool { return j.nature.heavy || j.client.cost > fair.SlowRun }

// Copies of what is in the log need only their signatures checked to be answered, so they pass their client's
// backlog. But they are only another flow. If they went first, those that clients keep repeating could take all the cores.
const copyFlow = math.MaxUint64 - 1

func (p *Pool) awaitCore(j *job) {
	q := &p.cores.fast
	if j.search.isUrgent {
		q = &p.cores.ahead
	} else if j.sender != nil && j.isSlow() {
		q = &p.cores.slow
	}
	// One that has waited for credit is older than those that have yet to find that they need it, and so goes before them.
	if j.state != queued {
		j.search.queuedAt = p.clock.Now()
	}
	flow := cmp.Or(j.nature.lateFlow, j.nature.coreFlow)
	if j.nature.isCopy {
		flow = copyFlow
	}
	p.enqueue(j, queued, q, flow)
}

// startTasks gives work to the free cores. The slow class gets half of them at most, and an only core last.
func (p *Pool) startTasks() {
	c := &p.cores
	for c.busy < p.config.Cores && !p.finisher.IsCongested() {
		maySlow := c.busySlow < p.config.Cores/2 || c.busySlow == 0 && !c.fast.Ready()
		switch {
		case c.busySlow < max(p.config.Cores/2, 1) && c.ahead.Ready():
			j := dequeue(&c.ahead)
			c.slow.Charge(j.client.id, int64(j.nature.cost))
			p.startSlow(j)
		case maySlow && c.slow.Ready():
			p.startSlow(dequeue(&c.slow))
		case c.fast.Ready():
			p.startFast()
		default:
			return
		}
	}
}

// batchFor returns how much work a core is given. The busier the pool's own loop is, the longer
// a core waits for its next batch. So that must grow too, as far as the queue has enough for all.
func (p *Pool) batchFor() time.Duration {
	c := &p.cores
	share := time.Duration(c.fast.Len()) * fair.UsualCost / time.Duration(p.config.Cores)
	return max(min(4*c.idleFor, share, mostBatch), leastBatch)
}

func (p *Pool) startFast() {
	c, batchFor, began := &p.cores, p.batchFor(), p.clock.Now()
	tasks := make([]*draft.Task, 0, 8)
	for cost := time.Duration(0); cost < batchFor && c.fast.Ready(); {
		j := dequeue(&c.fast)
		if j.sender != nil && j.isSlow() { // as has turned out while it waited
			p.awaitCore(j)
			continue
		}
		t := p.newTask(j)
		t.Within = batchFor + mostOverrun
		if len(tasks) > 0 {
			t.Before = tasks[len(tasks)-1]
		}
		tasks, cost = append(tasks, t), cost+max(j.nature.cost, j.client.cost)
	}
	if len(tasks) == 0 {
		return
	}
	c.busy++
	p.world.Work(tasks, func() {
		last := tasks[len(tasks)-1]
		c.busy--
		c.idleFor += (p.clock.Now() - began - last.Waited - last.Took - c.idleFor) / 16
		for _, t := range tasks {
			p.taskDone(t, &c.fast)
			c.spares.DropTask(t)
		}
	})
}

// startSlow gives a client one core, and then has it rest for as long as the run took. Each group that will repeat the run adds half of that.
func (p *Pool) startSlow(j *job) {
	c, client, t := &p.cores, j.client, p.newTask(j)
	c.busy, c.busySlow, client.takesTurn = c.busy+1, c.busySlow+1, true
	p.pace(client)
	p.world.Work([]*draft.Task{t}, func() {
		c.busy, c.busySlow = c.busy-1, c.busySlow-1
		var rest time.Duration
		if took := t.Draft.Run.Cost(t.Took); took >= fair.SlowRun {
			rest = took * time.Duration(max(len(p.participants(t.Draft.Run))/2, 1))
		}
		p.taskDone(t, &c.slow)
		p.clock.After(rest, func() {
			client.takesTurn = false
			p.pace(client)
			p.forgetClient(client)
		})
	})
}

func (p *Pool) newTask(j *job) *draft.Task {
	j.search.queuedFor += p.clock.Now() - j.search.queuedAt
	p.setState(j, running)
	if s := &j.search; s.aim == 0 && s.misses >= missesToUrge {
		p.urge(j)
	}
	t := p.cores.spares.NewTask(draft.Task{Owner: j, Tx: j.tx, Checks: j.sender == nil, Heavy: j.nature.heavy, Rounds: j.search.rounds})
	t.Runs = !t.Checks || !j.isSlow()
	t.Env, t.Assumptions = p.log.EnvAt(p.aim(j)), j.search.assumptions
	return t
}

func (p *Pool) taskDone(t *draft.Task, q *fair.Queue[*job]) {
	j := t.Owner.(*job) // nothing else moves a job that is running
	if t.IsGivenBack() {
		q.Charge(j.client.id, -int64(j.nature.cost))
		p.cores.spares.Drop(t.Draft)
		p.advance(j)
		return
	}
	gas, _ := t.Gas()
	took := fair.Cost(t.Took, gas)
	q.Charge(j.client.id, int64(took-j.nature.cost))
	if t.Runs {
		j.client.cost += (took - j.client.cost) / 8
	}
	if t.Checks && p.config.Checked != nil && !j.isSlow() && len(j.requests) > 0 {
		p.config.Checked(j.requests[0].Queued + p.age(j) - t.Took)
	}
	if t.Invalid != nil {
		p.refuseInvalid(j, t.Invalid)
		return
	}
	if j.tx = t.Tx; t.Draft.Run != nil {
		p.ran(j, t.Draft, took)
	} else {
		p.cores.spares.Drop(t.Draft)
	}
	if owner := p.shards.owner(j.tx.From); owner != p {
		p.handOver(j, owner)
	} else if !t.Checks || p.joinSender(j) {
		p.advance(j)
	}
}

// dropDraft has a job give up its run, if it has one.
func (p *Pool) dropDraft(j *job) {
	if d := j.prepared; d != nil {
		j.prepared = nil
		p.cores.spares.Drop(d)
	}
}
