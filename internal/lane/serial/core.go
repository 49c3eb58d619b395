package serial

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
)

// A core runs jobs on the map, one at a time, and changes no cell.
type core struct {
	runner *predict.Runner
	table  *table
	last   prediction // of the loop's core

	// Of a core that runs a batch:
	written map[*cell]common.Hash // on top of the map, by the runs of its set so far
	spent   time.Duration

	// Of the run at hand:
	expected []*cell // the rest of those that the gateway's run used, in its order
	read     []*cell
}

// A prediction is a run on the map.
type prediction struct {
	*predict.Run
	cells    []*cell       // one for each of its accesses
	accesses []evm.Access  // their memory, which outlasts the run
	took     time.Duration // if it was made ahead
}

func (l *Lane) newCore() *core {
	c := &core{runner: predict.NewRunner(l.config.ChainID, l.config.Cache), table: &l.table}
	c.runner.Interprets, c.runner.InChain = l.config.Interprets, true
	return c
}

// run makes a prediction, in the memory of one that is of no more use.
func (c *core) run(j *job, env evm.Env, p *prediction) {
	c.expected, c.read = j.cells, p.cells[:0]
	c.runner.Reuse(p.accesses)
	p.Run = c.runner.Run(j.Tx, env, c, j.rounds, j.Heavy)
	p.cells, p.accesses = c.read, p.Result.Accesses
}

// Read makes a core a predict.Source.
func (c *core) Read(k *entry.Key, guesser *predict.Runner) common.Hash {
	var found *cell
	if len(c.expected) > 0 && c.expected[0].key == *k {
		found, c.expected = c.expected[0], c.expected[1:]
	} else {
		found = c.table.cellOf(k, guesser)
	}
	c.read = append(c.read, found)
	if value, isWritten := c.written[found]; isWritten {
		return value
	}
	return found.value
}

// stands reports whether the run had the values that the map has now. If so, it is as if the loop had just made it.
func (p *prediction) stands() bool {
	for i := range p.Result.Accesses {
		if p.cells[i].value != p.Result.Accesses[i].Before {
			return false
		}
	}
	return true
}
