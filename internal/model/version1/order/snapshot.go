package order

import (
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/version1"
	"weft.dev/weft/internal/model/version1/teams"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:tuple writerImage valueImage gatewayImage attemptImage
//msgp:replace common.Hash with:[32]byte

// An image is a machine whose recent writers have just begun a generation, as it is stored. Its Cursors are not read.
type image struct {
	Head            version1.Head
	WallMs, ClockMs int64
	Floor           version1.Position
	Writers         []writerImage
	Table           []valueImage // empty once the table has been moved
	Pending         []attemptImage
	Lane            version1.Lane
	Gateways        map[string]gatewayImage
	Placements      []version1.Placement
	Moves           []version1.MoveState
	Teams           teams.State
}

type writerImage struct {
	Key      version1.Key
	Position version1.Position
	Lead     version1.Group
	Heat     uint16
	AtMs     int64
}

type valueImage struct {
	Key   common.Hash
	Value uint64
}

type attemptImage struct {
	Entry    *version1.Entry
	Verdict  version1.Verdict
	PlacedMs int64
	SavedMs  int64
	Retries  int
	Tag      uint64
	Node     string
	Payer    version1.Payer
}

type gatewayImage struct {
	HeardMs  int64
	LaneOnly bool
	AwayMs   int64
	Fitful   bool
}

// Restore returns the machine that a snapshot encoded. The table must be as it was at the snapshot.
func Restore(groups int, table Table, data []byte) (*Machine, error) {
	var im image
	if _, err := im.UnmarshalMsg(data); err != nil {
		return nil, err
	}
	m := newMachine(groups, table, teams.Restore(im.Teams))
	m.head, m.wallMs, m.clockMs, m.lane = im.Head, im.WallMs, im.ClockMs, im.Lane
	m.writers.floor, m.writers.turn, m.writers.turnedMs = im.Floor, im.Head.Position, im.ClockMs
	m.writers.old = make(map[version1.Key]Writer, len(im.Writers))
	for _, w := range im.Writers {
		m.writers.old[w.Key] = Writer{w.Position, w.Lead, w.Heat, w.AtMs}
	}
	for _, v := range im.Table {
		table.Set(v.Key, v.Value)
	}
	for _, a := range im.Pending {
		m.senders.add((*attempt)(&a))
	}
	for name, g := range im.Gateways {
		m.gateways[name] = gateway(g)
	}
	m.placement, m.moves = m.placement.With(im.Placements...), im.Moves
	return m, nil
}
