// Package sharing divides the runs of a group's entries among its replicas. Its types are step functions.
//
// Every replica follows the log, and has each entry and its settlement. A Rota says which replica runs an entry. That one tells
// the others the outcome, and they take it in place of a run if its digest is the agreed settlement's. A settlement has its entry's
// inputs, so no run waits for another replica's, however long a chain is. Rounds says when a replica has waited long enough.
//
// All this affects only cost. Replicas need not agree on their shares, and each can run any entry.
package sharing

import (
	"slices"

	"weft.dev/weft/internal/model/entry"
)

const (
	// SliceGas is what some 150 payments claim. A group with less in each block has one runner, and so few messages.
	SliceGas = 18_000_000

	// Once in so many blocks, each replica but the usual one begins the blocks of one turn. So each is known to be able, and has the code at hand.
	cycleBlocks = 300 * uint64(entry.BlocksPerSecond)
	turnBlocks  = 3 * uint64(entry.BlocksPerSecond)
	// staggerBlocks lie between two groups' turns.
	staggerBlocks = 7 * uint64(entry.BlocksPerSecond)
)

// A Set has a bit for each of a Rota's replicas.
type Set = uint64

// A Rota is one replica's view of who runs what. It cuts the group's entries of each block into slices of equal gas, and deals those out
// in turn. That depends only on the log, so replicas agree without a message. Each slice has an order of all the replicas, and
// belongs to the first that takes part. A replica takes part from where it is heard to run entries, until it leaves one to this replica.
// So a host that starts, or is far behind, waits for nobody.
type Rota struct {
	self     string
	group    entry.Group
	sliceGas uint64

	replicas []string
	ordinary int              // how many of them, from the first, get slices while they are there
	since    []entry.Position // for each: where it began to take part, or entry.Forever

	block, gas uint64 // of the entries that it has dealt out in the newest block
}

// NewRota returns the rota of the named replica. It runs everything until SetReplicas.
func NewRota(self string, g entry.Group, sliceGas uint64) *Rota {
	return &Rota{self: self, group: g, sliceGas: sliceGas}
}

// SetReplicas takes the group's hosts, in an order that all share. The first is the usual runner of a quiet group. The spares come last for every slice.
func (r *Rota) SetReplicas(ordinary, spares []string) {
	if all := slices.Concat(ordinary, spares); !slices.Equal(all, r.replicas) {
		r.replicas, r.since = all, slices.Repeat([]entry.Position{entry.Forever}, len(all))
	}
	r.ordinary = len(ordinary)
}

// Deal takes the group's next entry, and returns the replicas that are to run it sooner than this one.
func (r *Rota) Deal(e *entry.Place, gas uint64) (ahead Set) {
	if e.Block != r.block {
		r.block, r.gas = e.Block, 0
	}
	slice := r.gas / r.sliceGas
	r.gas += min(gas, r.sliceGas)
	for place := range r.replicas {
		i := r.replicaAt(place, slice)
		if r.replicas[i] == r.self {
			return ahead
		}
		if r.since[i] <= e.Position {
			ahead |= 1 << i
		}
	}
	return 0
}

// replicaAt returns which replica has a place in the order of a slice. Every other lap goes backwards, so two replicas split an absent one's share.
func (r *Rota) replicaAt(place int, slice uint64) int {
	n := uint64(r.ordinary)
	if uint64(place) >= n {
		return place
	}
	first, step := slice, uint64(1)
	if turn := (r.block + uint64(r.group)*staggerBlocks) % cycleBlocks / turnBlocks; turn+n > cycleBlocks/turnBlocks {
		first += cycleBlocks/turnBlocks - turn
	}
	if slice/n%2 == 1 {
		step = n - 1
	}
	return int((first + uint64(place)*step) % n)
}

// Missed notes that these replicas have not told of an entry in time.
func (r *Rota) Missed(late Set) {
	for i := range r.since {
		if late&(1<<i) != 0 {
			r.since[i] = entry.Forever
		}
	}
}

// Heard notes that a replica has just run an entry. That must be one that Rounds.IsRecent.
func (r *Rota) Heard(name string, p entry.Position) {
	if i := slices.Index(r.replicas, name); i >= 0 {
		r.since[i] = min(r.since[i], p)
	}
}
