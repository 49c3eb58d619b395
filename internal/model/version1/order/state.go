package order

import (
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/version1"
	"weft.dev/weft/internal/model/version1/teams"
)

// A State is all of a machine. It shares memory with the machine, so it must not be changed, and is good only until the next Apply.
type State struct {
	Head            version1.Head
	WallMs, ClockMs int64
	Groups          int // that share addresses by hash
	Placements      []version1.Placement
	Moves           []version1.MoveState

	// These are as in recentWriters.
	Young, Old  map[version1.Key]Writer
	Floor, Turn version1.Position
	TurnedMs    int64

	Pending  map[common.Address][]*attempt
	Table    Table
	Gateways map[string]gateway
	Lane     version1.Lane
	Teams    *teams.State
}

// State returns what the live machine takes over.
func (m *Machine) State() *State {
	return &State{
		Head: m.head, WallMs: m.wallMs, ClockMs: m.clockMs, Groups: m.placement.groups, Placements: m.placement.log, Moves: m.moves,
		Young: m.writers.young, Old: m.writers.old, Floor: m.writers.floor, Turn: m.writers.turn, TurnedMs: m.writers.turnedMs,
		Pending: m.senders.pending, Table: m.code.Table, Gateways: m.gateways, Lane: m.lane, Teams: m.teams.State(),
	}
}
