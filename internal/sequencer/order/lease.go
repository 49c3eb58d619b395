package order

import (
	"maps"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

const (
	// gatewayLifeMs is how long a gateway counts as alive after its last request. Its leases end with it.
	gatewayLifeMs = 400
	// maxLeases bounds the table. A key that gets no lease is only slower.
	maxLeases = 1 << 18
	// Two gateways whose leases each take this many thousandths of a core are not merged, since one could not carry both.
	heavyLoad = 500
	// mergeAfterVoids is when a transaction merges them all the same.
	mergeAfterVoids = 2
	// A contract's lease merges two holders only if one carries less than this.
	lightLoad = 50

	// A key that is this hot, some 60 writes a second, is leased to its last writer's gateway
	// if another's attempt follows within raceMs: that one can't have seen the write.
	leaseHeat = 12
	raceMs    = 10
)

// A lease sends a key's writers to one gateway, which can then predict each on top of the one before.
type lease struct {
	Holder  string
	UntilMs int64
}

// A gateway is what the log knows of one.
type gateway struct {
	HeardMs int64
	Load    uint32 // as it last said
	// Heat counts its attempts under leases, as a key's heat counts writes. It knows sooner than Load who is busiest.
	Heat uint32
}

func (m *Machine) hear(request *protocol.SubmitRequest) {
	g := m.gateways[request.Gateway]
	g.Heat >>= min(m.clockMs/heatMs-g.HeardMs/heatMs, 32)
	if g.HeardMs = m.clockMs; request.Load != 0 {
		g.Load = request.Load
	}
	m.gateways[request.Gateway] = g
}

func (m *Machine) alive(name string) bool {
	g, known := m.gateways[name]
	return known && m.clockMs-g.HeardMs <= gatewayLifeMs
}

func (m *Machine) liveGateways() (names []string, loads []uint32) {
	names = slices.DeleteFunc(slices.Sorted(maps.Keys(m.gateways)), func(name string) bool { return !m.alive(name) })
	for _, name := range names {
		loads = append(loads, m.gateways[name].Load)
	}
	return names, loads
}

// forgetLeases drops the leases and gateways that have ended.
func (m *Machine) forgetLeases() {
	maps.DeleteFunc(m.leases, func(k entry.Key, _ lease) bool { return m.holder(k) == "" })
	maps.DeleteFunc(m.gateways, func(name string, _ gateway) bool { return !m.alive(name) })
}

func (m *Machine) holder(k entry.Key) string {
	if l, ok := m.leases[k]; ok && m.clockMs < l.UntilMs && m.alive(l.Holder) {
		return l.Holder
	}
	return ""
}

func (m *Machine) grant(k entry.Key, holder string) {
	m.leases[k] = lease{holder, m.clockMs + protocol.LeaseTerm.Milliseconds()}
}

func (m *Machine) describeLease(k entry.Key) protocol.Lease {
	w := m.writers.last(k)
	return protocol.Lease{Key: k, Holder: m.holder(k), Busy: w.heatAt(m.clockMs) >= busyHeat, Writer: w.position}
}

func (m *Machine) changeLease(caller string, r *protocol.LeaseRequest) protocol.Lease {
	switch holder := m.holder(r.Key); {
	case r.Action == protocol.TakeLease && holder == "" && len(m.leases) < maxLeases:
		m.grant(r.Key, caller)
	case r.Action == protocol.AskLease || holder != caller:
	case r.Action == protocol.GiveLease:
		m.grant(r.Key, r.To)
	default:
		m.grant(r.Key, caller)
	}
	return m.describeLease(r.Key)
}

// gatewayID stands for a gateway's name in the window of writers.
func gatewayID(name string) uint32 { return uint32(xxhash.Sum64String(name)) }

// leaseOnRace grants the lease on a key for which two gateways are racing, before that makes a storm of voids.
func (m *Machine) leaseOnRace(k entry.Key, w writer, caller uint32) {
	if w.gateway == caller || m.clockMs-w.atMs > raceMs || w.heatAt(m.clockMs) < leaseHeat || m.holder(k) != "" || len(m.leases) >= maxLeases {
		return
	}
	names, _ := m.liveGateways()
	if i := slices.IndexFunc(names, func(name string) bool { return gatewayID(name) == w.gateway }); i >= 0 {
		m.grant(k, names[i])
	}
}

// A meeting is the leases that one attempt falls under.
type meeting struct {
	keys    []entry.Key
	winner  string // the busiest holder
	lighter uint32 // the most that another of them carries
}

func (m *Machine) meet(k entry.Key, unlessBothCarry uint32) {
	met, holder := &m.meeting, m.holder(k)
	if holder == "" {
		return
	}
	if met.winner != "" && holder != met.winner {
		other, winner := m.gateways[holder], m.gateways[met.winner]
		if min(other.Load, winner.Load) >= unlessBothCarry {
			return
		}
		if met.lighter = max(met.lighter, min(other.Load, winner.Load)); other.Heat <= winner.Heat {
			holder = met.winner
		}
	}
	met.keys, met.winner = append(met.keys, k), holder
}

// passesLeases reports whether the caller may submit an attempt. The leases that count are those of its sender, of
// the keys and contracts that it writes, and of the keys that it reads if they are busy or it must be exact.
//
// No gateway can predict an attempt that falls under the leases of several. So these
// merge, at the busiest holder: fewer transactions have to move that way.
func (m *Machine) passesLeases(caller string, a *entry.Attempt, voids int, reply *protocol.SubmitReply) bool {
	met, id := &m.meeting, gatewayID(caller)
	*met = meeting{keys: met.keys[:0]}
	m.meet(protocol.SenderKey(a.Sender), math.MaxUint32)
	for i := range a.Claims {
		c, w := &a.Claims[i], m.lastWriters[i]
		if c.Write && w.position > c.AsOf {
			m.leaseOnRace(c.Key, w, id)
		}
		if c.AsOf != entry.Forever && (c.Write || voids >= maxVoids || w.heatAt(m.clockMs) >= busyHeat) {
			m.meet(c.Key, math.MaxUint32)
		}
	}
	var last *common.Address
	for i := range a.Claims {
		if c := &a.Claims[i]; c.Write && c.Kind == entry.Storage && (last == nil || *last != c.Address) {
			last = &c.Address
			m.meet(protocol.ContractKey(c.Address), lightLoad)
		}
	}
	merge := met.lighter < heavyLoad || voids >= mergeAfterVoids
	if met.winner == "" || !merge && slices.ContainsFunc(met.keys, func(k entry.Key) bool { return m.holder(k) == caller }) {
		return true
	}
	for _, k := range met.keys {
		moves := merge && m.holder(k) != met.winner
		if moves {
			m.grant(k, met.winner)
		}
		if moves || met.winner != caller {
			reply.Leases = append(reply.Leases, m.describeLease(k))
		}
	}
	g := m.gateways[met.winner]
	g.Heat++
	m.gateways[met.winner] = g
	return met.winner == caller
}
