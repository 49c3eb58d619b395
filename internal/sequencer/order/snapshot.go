package order

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/teams"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:tuple valueImage attemptImage wholeWriter wholeAttempt
//msgp:vartuple gatewayImage
//msgp:replace common.Address with:[20]byte
//msgp:replace common.Hash with:[32]byte
//msgp:replace entry.MixSeed with:[32]byte
//msgp:replace entry.Position with:uint64
//msgp:replace entry.Group with:uint16
//msgp:replace entry.Verdict with:uint8

// An image is a machine whose recent writers have just begun a generation, as it is stored.
type image struct {
	Head            protocol.Head
	Seed            entry.MixSeed
	WallMs, ClockMs int64
	Floor           entry.Position
	TakenLogs       uint64
	TakenLogsBy     map[string]int `msg:",omitempty"`
	TakenBytes      int            `msg:",omitempty"`
	TakenBytesBy    map[string]int `msg:",omitempty"`
	RiskedLogs      map[string]int
	PackedWriters   []byte       // see generation.encode
	Table           []valueImage // empty once the table has been moved
	PackedPending   []attemptImage
	Lane            protocol.Lane
	Division        *protocol.Division `msg:",omitempty"`
	Gateways        map[string]gatewayImage
	Placements      []entry.Placement
	Moves           []protocol.MoveState
	Teams           teams.State
	Filters         map[string]protocol.InstalledFilter
	FiltersSweptAt  uint64

	// Versions 2 and 3 stored these in place of the packed lists.
	Writers []wholeWriter  `msg:",omitempty"`
	Pending []wholeAttempt `msg:",omitempty"`
}

type wholeWriter struct {
	Key      entry.Key
	Position entry.Position
	Lead     entry.Group
	Heat     uint16
	AtMs     int64
}

type wholeAttempt struct {
	Entry    *entry.Entry
	Verdict  entry.Verdict
	PlacedMs int64
	SavedMs  int64
	Retries  int
	Tag      uint64
	Node     string
	Payer    protocol.Payer
}

type valueImage struct {
	Key   common.Hash
	Value uint64
}

type attemptImage struct {
	Block    entry.BlockInfo
	Entry    []byte // an entry.PackedEntry
	Verdict  entry.Verdict
	PlacedMs int64
	SavedMs  int64
	Retries  int
	Tag      uint64
	Node     string
	Payer    protocol.Payer
}

type gatewayImage struct {
	HeardMs  int64
	LaneOnly bool
	AwayMs   int64
	Fitful   bool
	// Versions 2 and 3 lack the rest.
	WaitedMs       uint32
	OutpacedMs     int64
	PassedBy       string
	PassedMs       int64
	ShunnedUntilMs int64
}

// Snapshot returns a function, safe to call from any goroutine, that encodes the
// machine as it is now. It returns nil unless a generation of writers has just begun: only
// then are the large parts immutable.
func (m *Machine) Snapshot() (encode func() []byte) {
	if !m.writers.fresh {
		return nil
	}
	im := &image{
		Head: m.head, Seed: m.seed, WallMs: m.wallMs, ClockMs: m.clockMs, Floor: m.writers.floor, Lane: m.lane,
		Gateways:   map[string]gatewayImage{},
		Placements: m.placement.Placements(), Moves: slices.Clone(m.moves), Teams: m.teams.State(),
		Filters: maps.Clone(m.filters.byID), FiltersSweptAt: m.filters.sweptAt,
	}
	m.logs.save(im)
	if m.division.Version != 0 {
		im.Division = m.division
	}
	for _, pending := range m.senders.pending.all() {
		for _, a := range pending {
			im.PackedPending = append(im.PackedPending, attemptImage{*a.Block, a.packed(), a.Verdict, a.PlacedMs, a.SavedMs, a.Retries, a.Tag, a.Node, a.Payer})
		}
	}
	for name, g := range m.gateways {
		im.Gateways[name] = gatewayImage{g.HeardMs, g.LaneOnly, g.AwayMs, g.Fitful, g.WaitedMs, g.OutpacedMs, g.PassedBy, g.PassedMs, g.ShunnedUntilMs}
	}
	held, _ := m.code.Table.(memory)
	for key, value := range held {
		im.Table = append(im.Table, valueImage{key, value})
	}
	writers := m.writers.old
	return func() []byte {
		im := *im
		im.PackedWriters = writers.encode()
		data, _ := im.MarshalMsg(nil) // nothing in an image can fail to encode
		return data
	}
}

// Restore returns the machine that a snapshot encoded.
func Restore(file *cluster.File, data []byte) (*Machine, error) {
	var im image
	if _, err := im.UnmarshalMsg(data); err != nil {
		return nil, fmt.Errorf("order: malformed snapshot: %w", err)
	}
	m := New(file)
	m.head, m.wallMs, m.clockMs = im.Head, im.WallMs, im.ClockMs
	m.seed = im.Seed
	m.writers.floor, m.writers.turn, m.writers.turnedMs = im.Floor, im.Head.Position, im.ClockMs
	if err := m.writers.old.restore(&im); err != nil {
		return nil, fmt.Errorf("order: the snapshot's writers: %w", err)
	}
	m.setTable(memory{}) // without the genesis, whose nonces may have moved on
	for _, v := range im.Table {
		m.code.Set(v.Key, v.Value)
	}
	for _, a := range im.Pending {
		restored := &attempt{Verdict: a.Verdict, PlacedMs: a.PlacedMs, SavedMs: a.SavedMs, Retries: a.Retries, Tag: a.Tag, Node: a.Node, Payer: a.Payer}
		m.senders.add(restored.keep(*a.Entry))
	}
	for _, a := range im.PackedPending {
		e, err := entry.PackedEntry(a.Entry).Unpack(&a.Block)
		if err != nil {
			return nil, fmt.Errorf("order: an attempt in the snapshot: %w", err)
		}
		restored := &attempt{Verdict: a.Verdict, PlacedMs: a.PlacedMs, SavedMs: a.SavedMs, Retries: a.Retries, Tag: a.Tag, Node: a.Node, Payer: a.Payer}
		m.senders.add(restored.keep(*e))
	}
	m.lane, m.division = im.Lane, cmp.Or(im.Division, m.division)
	m.logs.restore(&im)
	for name, g := range im.Gateways {
		m.gateways[name] = gateway{g.HeardMs, g.LaneOnly, g.WaitedMs, g.OutpacedMs, g.PassedBy, g.PassedMs, g.ShunnedUntilMs, g.AwayMs, g.Fitful}
	}
	m.teams = teams.Restore(im.Teams)
	m.filters = newFilters(im.Filters, im.FiltersSweptAt)
	m.placement, m.moves = m.placement.With(im.Placements...), im.Moves
	return m, nil
}

func (g *generation) restore(im *image) error {
	if len(im.PackedWriters) > 0 { // as it is even without a writer
		return g.decode(im.PackedWriters)
	}
	*g = *newGeneration(len(im.Writers))
	for _, w := range im.Writers {
		*g.Add(hashOf(&w.Key), &w.Key) = slotOf(w.Lead, w.Heat, heatTick(w.AtMs), w.Position-im.Floor)
	}
	return nil
}
