package txpool

import (
	"container/heap"
	"encoding/binary"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/gateway/fair"
	"weft.dev/weft/internal/model/entry"
)

const (
	// A run is cut short after this many new keys, four times as many each round, so
	// that a wrong guess at the length of an array does not fetch thousands of them.
	firstGuesses = 128

	// Jobs that hold locks go first, since others wait for them. But they leave the rest one part in unlockedShare of the cores' time.
	unlockedShare = 4
)

// work holds what waits for a core.
type work struct {
	repairs   repairs
	repairing bool
	urgent    fair.Queue[jobRef] // jobs that hold locks
	owed      time.Duration      // to those that hold none: see countCore
	chained   fifo[*Task]        // whose chain's worker had just stopped
	answers   fifo[*attempt]     // exact ones, whose outcome is computed here
	fast      line
	slow      fifo[*client] // whose turn it is for a slow run
	evicted   []*cell       // to forget
	slowCores int           // in use
}

// A Task is work for a core: a signature check, a prediction, the run of an attempt, or clearing the cache.
type Task struct {
	job     jobRef
	tx      *evm.Tx
	cache   *cache
	evicted []*cell

	// For a prediction:
	check   bool
	slow    *client // whose turn it takes
	guesses int
	run     *run
	invalid error
	chainLink

	// For an attempt:
	attempt *attempt
	version uint32
	work    entry.Work
	answers bool
	outcome *entry.Outcome
}

// A run is one execution of a job's transaction on the overlay.
type run struct {
	env     evm.Env
	aimMs   int64
	started time.Duration
	locked  bool // it was made under the locks that the job holds now
	outline bool // it has only keys, from another gateway's run or an old one, so it never stands
	shrunk  bool // and of those only the leased ones
	inTime  bool // it ended before its block did, and has only waited for witnesses since

	result  *evm.Result
	cells   []*cell // for each access; nil for a first transaction's "has sent"
	guessed []bool
	order   []int32      // of the accesses that have cells, with each contract's together
	extra   entry.Claims // those that need no witness

	// If it was cut short, how far it had come, and why:
	spent    uint64 // gas
	lacks    Code
	overflow *cell
}

// Work returns the next task, or nil.
func (p *Pool) Work() *Task {
	w := &p.work
	if !p.log.heard {
		return nil
	}
	for !w.repairing && len(w.repairs) > 0 {
		if a := heap.Pop(&w.repairs).(*attempt); a.stale {
			w.repairing = true
			return p.attemptTask(a, false)
		}
	}
	if w.chained.len() > 0 {
		return w.chained.pop()
	}
	if w.owed > fair.SlowRun {
		if t := p.unlockedTask(); t != nil {
			return t
		}
		w.owed = 0
	}
	for w.urgent.Ready() {
		if j := w.urgent.Pop().job(); j != nil {
			t := p.predictionTask(j)
			p.startChain(t)
			return t
		}
	}
	return p.unlockedTask()
}

// countCore takes the time of a task that was not a repair.
func (w *work) countCore(t *Task, took time.Duration) {
	if t.run == nil || !t.run.locked {
		w.owed = max(w.owed-(unlockedShare-1)*took, 0)
	} else if w.fast.len()+w.slow.len()+w.answers.len() > 0 {
		w.owed = min(w.owed+took, lockBurst)
	}
}

// isWanted reports whether other work has a claim to a chain's core.
func (w *work) isWanted() bool { return w.urgent.Ready() || w.owed > fair.SlowRun }

func (p *Pool) unlockedTask() *Task {
	w := &p.work
	if w.answers.len() > 0 {
		return p.attemptTask(w.answers.pop(), true)
	}
	if evicted := w.evicted; evicted != nil {
		w.evicted = nil
		return &Task{evicted: evicted}
	}
	if fresh, _ := p.roomFor(newcomer); !fresh {
		return nil
	}
	slowCores := p.config.Cores / 2
	if slowCores == 0 && !w.fast.fresh.Ready() { // the only core goes to new light jobs first
		slowCores = 1
	}
	for n := w.slow.len(); n > 0 && w.slowCores < slowCores; n-- {
		c := w.slow.pop()
		if fresh, _ := p.roomFor(c); !fresh {
			w.slow.push(c)
			continue
		}
		j := c.slow.pop(true)
		if c.slowTaken = j != nil; j != nil {
			w.slowCores++
			t := p.predictionTask(j)
			t.slow = c
			return t
		}
	}
	if j := p.nextFast(); j != nil {
		return p.predictionTask(j)
	}
	return nil
}

// schedule has a job run, at once if it holds locks.
func (p *Pool) schedule(j *job) {
	if j.isHeavy() && !j.holding && j.sender != nil { // a run before its turn would be wasted, and overload would feed on that
		if turn, _ := j.sender.turnOf(j, j.tx.Nonce > 0); turn == notYet {
			p.awaitNonce(j)
			return
		}
	}
	p.setState(j, queued)
	switch c := j.client; {
	case j.holding:
		p.work.urgent.Push(&fair.Item[jobRef]{Value: j.ref()}, c.id, 0, int64(p.nextSerial()), int64(j.cost))
	case j.isHeavy():
		if c.slow.push(j, flowOf(j.tx.To)); !c.slowTaken {
			c.slowTaken = true
			p.work.slow.push(c)
		}
	default:
		p.work.fast.push(j, flowOf(j.tx.To))
	}
}

func (j *job) isHeavy() bool { return j.slow || j.client.cost > fair.SlowRun }

func (p *Pool) predictionTask(j *job) *Task {
	if p.setState(j, running); j.sender == nil && j.isHeavy() {
		return &Task{job: j.ref(), tx: j.tx, check: true}
	}
	r := &run{started: p.now, locked: j.holding}
	r.env, r.aimMs = p.aimFor(j)
	if r.env.Budget = fair.GasBudget; j.slow {
		r.env.Budget = evm.NoLimit
	}
	return &Task{
		job: j.ref(), tx: j.tx, cache: p.cache, run: r,
		check: j.sender == nil, guesses: firstGuesses << min(2*j.rounds, 10),
	}
}

func (p *Pool) attemptTask(a *attempt, answers bool) *Task {
	e := &entry.Entry{Place: a.place, Attempt: entry.Attempt{Claims: a.claims, GasClaim: a.gas}}
	t := &Task{tx: a.job.tx, cache: p.cache, attempt: a, version: a.version, answers: answers}
	t.work = entry.Work{Entry: e, Inputs: make([]common.Hash, len(a.claims)), Doomed: a.doomed()}
	for i := range a.uses {
		if t.work.Inputs[i] = a.uses[i].in; answers {
			t.work.Inputs[i] = a.claims[i].Value
		}
	}
	return t
}

// Done takes a task that has been run, and the time that it took.
func (p *Pool) Done(t *Task, took time.Duration) {
	if t.evicted != nil {
		return
	}
	if t.attempt != nil {
		if p.Counts.Runs++; t.answers {
			p.work.countCore(t, took)
		}
		p.attemptRan(t)
		return
	}
	j := t.job.j // nothing else moves a job that is running
	if t.chain != nil && t.run.result == nil {
		p.chainRan(t, nil)
		return
	}
	gas, _ := t.Gas()
	took = fair.Cost(took, gas)
	if p.work.countCore(t, took); t.chain != nil {
		t.chain.took += took
	}
	c := j.client
	if t.run != nil || t.invalid != nil {
		c.cost += (took - c.cost) / 8
	}
	if took > 2*j.cost {
		p.work.fast.queueOf(j).Charge(c.id, int64(took-j.cost))
		p.work.urgent.Charge(c.id, int64(took-j.cost))
	}
	if t.run != nil && t.run.locked && took > fair.SlowRun {
		p.chargeLocks(j, took)
	}
	if t.slow != nil {
		p.work.slowCores--
		if took < fair.SlowRun {
			p.work.slow.push(c)
		} else {
			p.after(took*time.Duration(max(p.participants(t.run)/2, 1)), func() { p.work.slow.push(c) })
		}
	}
	if t.invalid != nil {
		p.end(j, Invalid{t.invalid})
		return
	}
	if t.run != nil {
		p.Counts.Runs++
		p.listCells(t.run)
	}
	if t.check {
		if j.tx = t.tx; p.hasTooManyRivals(j) {
			p.end(j, errRivals)
			return
		}
		p.joinSender(j)
	}
	if t.run == nil {
		p.advance(j)
		return
	}
	if p.mayKeep(j, t.run) {
		if t.chain != nil {
			p.chainRan(t, func() { p.ran(j, t.run, took) })
			return
		}
		p.ran(j, t.run, took)
	}
	p.weigh(j)
}

// participants counts the groups that will repeat a run. Its client's rest pays for them too.
func (p *Pool) participants(r *run) int {
	if r == nil {
		return 0
	}
	groups := map[entry.Group]bool{}
	for i := range r.result.Accesses {
		if access := &r.result.Accesses[i]; isWrite(access) {
			groups[p.world.GroupOf(access.Key.Address)] = true
		}
	}
	for i := range r.extra {
		groups[p.world.GroupOf(r.extra[i].Address)] = true
	}
	return len(groups)
}

// Gas returns what the task's run used, for a simulation to charge.
func (t *Task) Gas() (gas uint64, checkedSignature bool) {
	switch {
	case t.outcome != nil:
		gas = t.outcome.GasUsed
	case t.run == nil || t.run.result == nil:
	case t.run.result.OverBudget:
		gas = fair.GasBudget
	case t.run.result.Aborted:
		gas = t.run.spent
	default:
		gas = t.run.result.PeakGas
	}
	return gas, t.check
}

// IsSlow reports whether the task may take milliseconds.
func (t *Task) IsSlow() bool { return t.slow != nil || t.run != nil && t.run.env.Budget == evm.NoLimit }

// A Worker runs one task at a time. It serves only one pool, since it remembers cells of its cache.
type Worker struct {
	// Interprets keeps predictions from using compiled traces. What a run that is cut short has read and spent
	// depends a little on which traces the process has, so a simulation needs this to replay.
	Interprets bool

	chainID  uint64
	machine  *evm.Machine
	executor *execute.Executor
	task     *Task
	cells    []*cell
	codes    map[common.Address]uint64 // the start of the hash of each contract's code that the run has met
	siteOf   func(*entry.Key) uint32

	recentCells recentCells
	recentCode  [128]struct {
		hash common.Hash
		code []byte
	}
}

// NewWorker returns a worker.
func NewWorker(chainID uint64) *Worker {
	w := &Worker{chainID: chainID, machine: evm.NewMachine(chainID), executor: execute.New(chainID), codes: map[common.Address]uint64{}}
	w.siteOf = w.site
	return w
}

// Run does a task's work. It may be called on any goroutine, while the pool steps.
func (w *Worker) Run(t *Task) {
	if t.evicted != nil {
		for _, c := range t.evicted {
			c.forget()
		}
		return
	}
	if t.attempt != nil {
		t.outcome = w.executor.Run(&t.work, &t.tx.Message, t.cache.codes.Get)
		return
	}
	if t.check {
		if t.tx, t.invalid = evm.Check(t.tx.Raw, w.chainID); t.invalid != nil || t.run == nil {
			return
		}
	}
	if t.chain != nil && t.chain.broken.Load() {
		t.after = nil
		return
	}
	r := t.run
	w.task = t
	if w.Interprets {
		r.result = w.machine.Trace(r.env, &t.tx.Message, (*overlayState)(w), nil)
	} else {
		r.result = w.machine.Run(r.env, &t.tx.Message, (*overlayState)(w))
	}
	r.cells, r.spent = slices.Clone(w.cells), w.machine.Spent()
	clear(w.cells)
	clear(w.codes)
	if w.task, w.cells = nil, w.cells[:0]; !r.result.Aborted && !r.result.OverBudget {
		r.prepareClaims()
	}
	for i := 0; t.chain != nil && i < len(r.result.Accesses); i++ {
		if access := &r.result.Accesses[i]; isWrite(access) && i < len(r.cells) {
			t.writes = append(t.writes, write{r.cells[i], access.After})
		}
	}
	t.after = nil
	r.result.Output, r.result.Logs = nil, nil // they can be megabytes, and the job may wait for long
	for _, code := range r.result.Code {
		t.cache.codes.Add(crypto.Keccak256Hash(code), code)
	}
}

// overlayState is the state of a run that never waits.
type overlayState Worker

// isFirstSend reports whether the key is the "has sent" of a sender's first transaction. That is 0, so it needs no word from the sender's group.
func isFirstSend(tx *evm.Tx, k *entry.Key) bool {
	return k.Kind == entry.Nonce && tx.Nonce == 0 && k.Address == tx.From
}

func (s *overlayState) Get(k entry.Key) (common.Hash, bool) {
	t := s.task
	if isFirstSend(t.tx, &k) {
		s.cells = append(s.cells, nil)
		return common.Hash{}, true
	}
	c, isNew := t.cache.readThrough(&s.recentCells, &k, s.siteOf)
	if isNew {
		t.guesses--
	}
	var value common.Hash
	if written := t.written(c); written != nil {
		value = *written
	} else {
		value = c.visible.load()
	}
	if t.guesses < 0 {
		t.run.overflow = c
		return common.Hash{}, false
	}
	if s.cells = append(s.cells, c); k.Kind == entry.Code {
		s.codes[k.Address] = binary.LittleEndian.Uint64(value[:])
	}
	return value, true
}

func (s *overlayState) Code(address common.Address, hash common.Hash) ([]byte, bool) {
	code, ok := (*Worker)(s).code(hash)
	if !ok {
		s.task.run.lacks = Code{address, hash}
	}
	return code, ok
}

// code spares the shared cache's lock for the code that runs most.
func (w *Worker) code(hash common.Hash) ([]byte, bool) {
	kept := &w.recentCode[int(hash[0])%len(w.recentCode)]
	if kept.hash != hash {
		code, ok := w.task.cache.codes.Get(hash)
		if !ok {
			return nil, false
		}
		kept.hash, kept.code = hash, code
	}
	return kept.code, true
}

func (w *Worker) site(k *entry.Key) uint32 {
	var selector [8]byte
	copy(selector[:4], w.task.tx.Data)
	contract, nth := binary.LittleEndian.Uint64(k.Address[12:]), uint64(0)
	if code, ok := w.codes[k.Address]; ok {
		contract = code
	}
	for _, c := range w.cells[max(len(w.cells)-firstGuesses, 0):] {
		if c != nil && c.key.Address == k.Address {
			nth++
		}
	}
	return uint32(entry.Mix(entry.Mix(binary.LittleEndian.Uint64(selector[:])|uint64(k.Kind)<<32, contract), nth))
}

// prepareClaims does the part of making an attempt that needs no lock.
func (r *run) prepareClaims() {
	accesses := r.result.Accesses
	r.order = make([]int32, 0, len(accesses))
	for i, c := range r.cells {
		if c != nil {
			r.order = append(r.order, int32(i))
		} else {
			r.extra = append(r.extra, entry.Claim{Key: accesses[i].Key, Write: true, Witness: entry.Witness{AsOf: entry.Forever}})
		}
	}
	// Claims on one address encode smaller side by side.
	slices.SortStableFunc(r.order, func(a, b int32) int { return accesses[a].Key.Address.Cmp(accesses[b].Key.Address) })

	// A contract that logs takes part, so that its group has all its events. A key that was set back,
	// as a reentrancy guard is, counts as only read: otherwise all a router's users would be in one line.
	logs := r.result.Logs
	for i := range logs {
		address := logs[i].Address
		if i > 0 && address == logs[i-1].Address {
			continue
		}
		first, _ := slices.BinarySearchFunc(r.order, address, func(i int32, a common.Address) int { return accesses[i].Key.Address.Cmp(a) })
		writes := false
		for ; !writes && first < len(r.order) && accesses[r.order[first]].Key.Address == address; first++ {
			writes = isWrite(&accesses[r.order[first]])
		}
		if k := (entry.Key{Address: address, Kind: entry.Logs}); !writes && r.extra.Find(k) == nil {
			r.extra = append(r.extra, entry.Claim{Key: k, Witness: entry.Witness{AsOf: entry.Forever}})
		}
	}
}

func isWrite(a *evm.Access) bool { return a.After != a.Before }
