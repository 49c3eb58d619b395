package verify

import (
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
)

// A series runs steps that depend on each other ahead of their turn, one after another, and guesses that each finds what
// the ones before it wrote. Such guesses are checked like any others.
type series struct {
	waiting  chan *attempt
	finished *atomic.Int64 // the pipeline's: what these steps wrote is in the world, which knows better
	accounts map[common.Address]written[account]
	slots    map[slotKey]written[common.Hash]
}

type written[V any] struct {
	value V
	by    int64 // the step's number
}

// seriesOf returns a series, and starts it if it is new.
func (p *Pipeline) seriesOf(number int) *series {
	if s := p.series[number]; s != nil {
		return s
	}
	s := &series{
		waiting: make(chan *attempt, MaxInPipeline), finished: &p.finished,
		accounts: map[common.Address]written[account]{}, slots: map[slotKey]written[common.Hash]{},
	}
	p.series[number] = s
	p.help(s.waiting)
	return s
}

func (s *series) note(a *attempt) {
	for _, v := range a.wrote.accounts {
		// Reads of code are not checked, so nobody may see an account before the world has its code.
		if v.code == nil {
			s.accounts[v.address] = written[account]{v.account, a.number}
		}
	}
	for _, v := range a.wrote.slots {
		s.slots[v.key] = written[common.Hash]{v.value, a.number}
	}
}

func (s *series) account(address common.Address) (account, bool) {
	w, found := s.accounts[address]
	return w.value, found && w.by >= s.finished.Load()
}

func (s *series) slot(key slotKey) (common.Hash, bool) {
	w, found := s.slots[key]
	return w.value, found && w.by >= s.finished.Load()
}

// forget needs the series to be idle.
func (s *series) forget() {
	clear(s.accounts)
	clear(s.slots)
}
