package serial

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A run may leave out a few of the keys that its gateway's run used. So each key is sought among the next lookAhead of those, before the table is asked.
const lookAhead = 4

// A core runs jobs on the map, one at a time, and changes no cell. The loop has one, and so has each worker.
type core struct {
	runner     *predict.Runner
	table      *table
	mispredict func(*predict.Run)

	// Of the run at hand:
	view     view
	expected []*cell // the rest of those that the gateway's run used, in its order
	read     []*cell
	unsure   []*cell // those of them whose value may have been a guess or a prediction
	order    []int32
}

// A view gives a run the values at one place in the chain.
type view interface{ valueOf(*cell) common.Hash }

// chainsEnd is the view of a run that is to be appended at once.
type chainsEnd struct{}

func (chainsEnd) valueOf(c *cell) common.Hash { return c.value.load() }

// A prediction is a run on the map, with all of its attempt that can be made outside the loop.
type prediction struct {
	*predict.Run
	cells []*cell // that it has read, in the order of its accesses
	// These have an element for each access, in the order of the claims. claims and inputs go on with Run.Extra.
	uses   []use        // not yet in their cells' lists
	claims entry.Claims // with only the offer's witnesses
	inputs []common.Hash

	offeredAsOf   entry.Position    // the oldest of those witnesses
	needs         protocol.Addition // if its job has a quota
	structure     *common.Address   // see finish.Attempt
	fit           fit
	isRescue      bool             // see chargeRescue
	failedAlike   bool             // as its gateway's run did, after the same keys
	steeredBy     []common.Address // if it misses
	missedOnLoose bool
	took          time.Duration
}

func (l *Lane) newCore() *core {
	c := &core{runner: predict.NewRunner(l.config.ChainID, l.config.Cache), table: &l.table, mispredict: l.config.Mispredict}
	c.runner.Interprets, c.runner.InChain = l.config.Interprets, true
	return c
}

// run makes a prediction. uses is memory for that. It may be nil.
func (c *core) run(j *job, env evm.Env, at view, uses []use) prediction {
	memory := j.memory
	j.memory = runMemory{}
	c.runner.Reuse(memory.accesses)
	p := prediction{cells: j.cells, offeredAsOf: entry.Forever}
	c.view, c.expected, c.read, c.unsure = at, j.cells, c.read[:0], c.unsure[:0]
	p.Run = c.runner.Run(j.Tx, env, c, j.rounds, j.Heavy)
	if !slices.Equal(c.read, j.cells) {
		p.cells = slices.Clone(c.read)
		p.structure = c.structureOf(j, &p)
	} else {
		p.failedAlike = p.Result.Err != nil && !j.Run.Succeeded && !j.wasPredicted
	}
	if j.Admitted != nil && p.IsWhole() {
		p.needs = protocol.AdditionOf(p.FullResult().Growth())
	}
	p.isRescue = !j.wasPredicted && !j.Run.Succeeded && p.IsWhole() && p.Result.Err == nil
	if p.fit = j.fitOf(&p); p.fit == misses {
		p.steeredBy, p.missedOnLoose = c.table.steering.steeredBy(j, &p)
	}

	c.view, c.order = nil, p.Order(c.order[:0])
	n := len(c.order) + len(p.Extra)
	p.uses, p.claims, p.inputs = sized(uses, len(c.order)), sized(memory.claims, n), sized(memory.inputs, n)
	for at, i := range c.order {
		access, u, claim := &p.Result.Accesses[i], &p.uses[at], &p.claims[at]
		u.cell, u.in, u.out, u.write = p.cells[i], access.Before, access.After, predict.Writes(access)
		claim.Key, claim.Write, p.inputs[at] = access.Key, u.write, access.Before
		if w := j.offeredWitness(int(i), u); w != nil {
			claim.Witness, u.isOffered, p.offeredAsOf = *w, true, min(p.offeredAsOf, w.AsOf)
		}
	}
	copy(p.claims[len(c.order):], p.Extra)
	c.markLoose(j, &p)
	if c.mispredict != nil {
		c.mispredict(p.Run)
		for at, i := range c.order {
			p.uses[at].out = p.Result.Accesses[i].After
		}
	}
	for i := 0; j.mayNotDeploy && len(p.Result.Code) > 0 && i < len(p.uses); i++ { // see evm.ErrMayNotDeploy
		p.uses[i].out = p.uses[i].in
	}
	return p
}

// offeredWitness returns the offer's witness for an access of a job's first run, or nil if the cell's may be better.
// That is so if the value has changed: a newer witness might spare the entry a writer.
func (j *job) offeredWitness(access int, u *use) *entry.Witness {
	if j.wasPredicted || j.Exact || access >= len(j.cells) || j.cells[access] != u.cell || j.Keys[access].Value != u.in {
		return nil
	}
	return &j.Keys[access].Witness
}

// sized returns n zero values: in the zeroed memory that it is given, if that is enough.
func sized[T any](memory []T, n int) []T {
	if cap(memory) < n {
		return make([]T, n)
	}
	return memory[:n]
}

// Read makes a core a predict.Source.
func (c *core) Read(k *entry.Key, guesser *predict.Runner) common.Hash {
	var found *cell
	for i := range min(len(c.expected), lookAhead) {
		if c.expected[i].key == *k {
			found, c.expected = c.expected[i], c.expected[i+1:]
			break
		}
	}
	if found == nil {
		found = c.table.cellOf(k, guesser)
	}
	c.read = append(c.read, found)
	wasFinal := found.witnessAsOf.Load() != 0 && !found.isPredicted.Load()
	value := c.view.valueOf(found)
	if !wasFinal || found.isPredicted.Load() || value != found.value.load() {
		c.unsure = append(c.unsure, found)
	}
	return value
}

// structureOf compares a job's first run with that of its gateway. If it has gone on to another slot of a contract, and only
// that contract's values have changed on the way, they have led it there. It returns that contract, or nil if it is loose.
func (c *core) structureOf(j *job, p *prediction) *common.Address {
	accesses, same := p.Result.Accesses, 0
	both := min(len(accesses), len(j.cells))
	for same < both && p.cells[same] == j.cells[same] {
		same++
	}
	if j.wasPredicted || same == both || accesses[same].Key.Kind != entry.Storage {
		return nil
	}
	contract, changed := accesses[same].Key.Address, false
	for i := range accesses[:same] {
		if a := &accesses[i]; a.Key.Kind == entry.Storage && a.Before != j.Keys[i].Value {
			if changed = true; a.Key.Address != contract {
				return nil
			}
		}
	}
	if code := (entry.Key{Address: contract, Kind: entry.Code}); !changed || c.table.steering.isLoose(contract) || c.table.cache.Look(&code, c.table.cache.Tag(&code)).Hot {
		return nil
	}
	return new(contract)
}

// markLoose finds the loose uses of a run.
func (c *core) markLoose(j *job, p *prediction) {
	if j.Exact || !p.IsWhole() || len(p.uses) > keptUses {
		return
	}
	isLoose := false
	for i := range p.uses {
		claim := &p.claims[i]
		if i == 0 || claim.Address != p.claims[i-1].Address {
			isLoose = c.table.steering.isLoose(claim.Address)
		}
		u := &p.uses[i]
		u.isLooseOnceSent = isLoose && claim.Kind != entry.Code
		u.isLoose = u.isLooseOnceSent && !slices.Contains(c.unsure, u.cell)
	}
}

// stands reports whether the run had the values that the map has now, but for loose ones. If so, it is as if the loop had just made it.
// A run that failed where its gateway's did not must have had all of them: it may have seen only a part of another's writes.
func (p *prediction) stands() bool {
	failed := p.Result.Err != nil && !p.failedAlike
	for i := range p.uses {
		if u := &p.uses[i]; (failed || !u.isLoose) && u.cell.value.load() != u.in {
			return false
		}
	}
	return true
}
