package quota

import (
	"slices"

	"weft.dev/weft/internal/evm"
)

// The sequencers can check a gateway's charges against the log only for a set of transactions that have all ended.
// So a team's admissions are dealt into rounds. Each report begins a new one, and the earlier ones run out, however busy the team stays.

// maxRounds bounds a team's part of a report while transactions linger. At the bound the newest round goes on, until an earlier one has run out.
const maxRounds = 8

// A round has all the charges of the transactions that were admitted in it, and whose submissions name it.
type round struct {
	number       uint64
	transactions int // that have an admission
	unsent       charges
}

// rounds are those of one team.
type rounds struct {
	open   []*round // oldest first; each has a transaction, or has yet to be reported
	newest *round   // takes new transactions; nil until the first
	begun  uint64
	// A transaction that is admitted again stays in its round, since its earlier submission may yet be placed.
	seats map[*evm.Tx]seat
}

type seat struct {
	*round
	admissions int
}

func (r *rounds) current() *round {
	if r.newest == nil {
		r.begun++
		r.newest = &round{number: r.begun}
		r.open = append(r.open, r.newest)
	}
	return r.newest
}

func (r *rounds) roundOf(tx *evm.Tx) *round {
	if s, admitted := r.seats[tx]; admitted {
		return s.round
	}
	return r.current()
}

// enter keeps a transaction's round open until leave has been called as often.
func (r *rounds) enter(tx *evm.Tx) *round {
	if r.seats == nil {
		r.seats = map[*evm.Tx]seat{}
	}
	s := seat{r.roundOf(tx), r.seats[tx].admissions + 1}
	if r.seats[tx] = s; s.admissions == 1 {
		s.transactions++
	}
	return s.round
}

func (r *rounds) leave(tx *evm.Tx) {
	s := r.seats[tx]
	if s.admissions--; s.admissions > 0 {
		r.seats[tx] = s
		return
	}
	s.transactions--
	delete(r.seats, tx)
}

// turn follows a report that has left nothing unsent.
func (r *rounds) turn() {
	r.open = slices.DeleteFunc(r.open, func(old *round) bool { return old.transactions == 0 })
	if len(r.open) < maxRounds {
		r.newest = nil
	}
}
