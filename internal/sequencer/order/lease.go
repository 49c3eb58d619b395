package order

import (
	"cmp"
	"maps"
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
	// One that carries enoughLoad gets no new leases but those that it asks for.
	enoughLoad = 600
	// mergeAfterVoids is when a transaction merges them all the same.
	mergeAfterVoids = 2

	// A key that is this hot, some 60 writes a second, is leased to its last writer's gateway
	// if another's attempt follows within raceMs: that one can't have seen the write.
	leaseHeat = 12
	raceMs    = 10

	// A lease's heat halves every coolMs. That outlasts a stall, in which a pool would else look as idle as its users.
	coolMs     = 512
	strongHeat = 64
)

// A lease sends a key's writers to one gateway, which can then predict each on top of the one before.
type lease struct {
	Holder  string
	UntilMs int64
	// Rank decides between strong leases. It is minus the time of its first grant, or plus that of its last gift.
	Rank int64
	// Heat counts the recent attempts under it.
	Heat   uint32
	UsedMs int64
}

// halved returns what is left of a count that halves at each multiple of a period.
func halved[T uint16 | uint32](count T, periodMs, sinceMs, clockMs int64) T {
	return count >> min(clockMs/periodMs-sinceMs/periodMs, 32)
}

// A gateway is what the log knows of one.
type gateway struct {
	HeardMs int64
	Load    uint32 // as it last said
	// Heat is that of all its leases. It knows sooner than Load who is busiest.
	Heat uint32
}

func (m *Machine) hear(request *protocol.SubmitRequest) {
	g := m.gateways[request.Gateway]
	g.Heat = halved(g.Heat, coolMs, g.HeardMs, m.clockMs)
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
	l, old := m.leases[k], m.holder(k)
	if holder != old {
		m.moved = append(m.moved, k)
	}
	if old == "" {
		l.Rank = -m.clockMs
	}
	l.Holder, l.UntilMs = holder, m.clockMs+protocol.LeaseTerm.Milliseconds()
	m.leases[k] = l
}

func (m *Machine) moveLease(k entry.Key, to string, rank int64) {
	m.grant(k, to)
	l := m.leases[k]
	l.Rank = rank
	m.leases[k] = l
}

// Moved describes the leases that have changed hands in the last proposal.
func (m *Machine) Moved() (leases []protocol.Lease) {
	for _, k := range m.moved {
		leases = append(leases, m.describeLease(k))
	}
	return leases
}

func (m *Machine) describeLease(k entry.Key) protocol.Lease {
	w := m.writers.last(k)
	return protocol.Lease{Key: k, Holder: m.holder(k), Busy: w.heatAt(m.clockMs) >= busyHeat, Writer: w.position}
}

func (m *Machine) changeLease(caller string, r *protocol.LeaseRequest) protocol.Lease {
	switch holder := m.holder(r.Key); {
	case r.Action == protocol.TakeLease && holder == "" && len(m.leases) < maxLeases:
		if m.gateways[caller].Heat < strongHeat { // or else the key probably belongs with those that it has
			caller = m.collector(caller)
		}
		m.grant(r.Key, caller)
	case r.Action == protocol.AskLease || holder != caller:
	case r.Action == protocol.GiveLease:
		m.moveLease(r.Key, r.To, m.clockMs)
	default:
		m.grant(r.Key, caller)
	}
	return m.describeLease(r.Key)
}

// collector returns the gateway for a new lease: the busiest that has room for more. Nobody knows yet which leases
// belong together, and it is far cheaper to split a holder's later than to merge them one by one while their transactions wait.
func (m *Machine) collector(name string) string {
	names, _ := m.liveGateways()
	for _, other := range names {
		if g := m.gateways[other]; g.Load < enoughLoad && g.Heat > m.gateways[name].Heat {
			name = other
		}
	}
	m.countHeat(name)
	return name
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
		m.grant(k, m.collector(names[i]))
	}
}

// A met is one of the leases that an attempt falls under.
type met struct {
	key entry.Key
	lease
}

// isStrong is never true of a contract's lease, since the users of a token have nothing else in common. It is always
// true of a sender's: only fast senders have one, and it could not get hot while it went to and fro between gateways.
func (l *met) isStrong() bool {
	return l.Heat >= strongHeat && !protocol.IsContractKey(l.key) || l.key == protocol.SenderKey(l.key.Address)
}

// above reports whether a lease draws another to its holder.
//
// A weak lease follows the hotter, so a user's goes to the pool that they trade on. Between strong ones, heat would move them to and fro.
// So they go by rank, and the loser takes the winner's. That can only end with all of them at one gateway.
func (l *met) above(other *met) bool {
	switch {
	case l.isStrong() != other.isStrong():
		return l.isStrong()
	case l.isStrong():
		return cmp.Or(cmp.Compare(l.Rank, other.Rank), cmp.Compare(l.Holder, other.Holder)) > 0
	}
	return l.Heat > other.Heat
}

// warm counts a use of a key's lease, if it has one.
func (m *Machine) warm(k entry.Key) lease {
	l, ok := m.leases[k]
	if ok {
		l.Heat, l.UsedMs = halved(l.Heat, coolMs, l.UsedMs, m.clockMs)+1, m.clockMs
		m.leases[k] = l
	}
	return l
}

// meet adds a key's lease to the meeting, if it has one.
func (m *Machine) meet(k entry.Key) {
	if m.holder(k) != "" {
		m.meeting = append(m.meeting, met{k, m.warm(k)})
	}
}

// passesLeases reports whether the caller may submit an attempt. The leases that count are those of its sender, of
// the keys and contracts that it writes, and of the keys that it reads if they are busy, if it must be exact,
// or if it has been void and another gateway has written them lately.
//
// No gateway can predict an attempt that falls under the leases of several, so these merge.
func (m *Machine) passesLeases(caller string, a *entry.Attempt, voids int, reply *protocol.SubmitReply) bool {
	id := gatewayID(caller)
	m.meeting = m.meeting[:0]
	m.meet(protocol.SenderKey(a.Sender))
	for i := range a.Claims {
		c, w := &a.Claims[i], m.lastWriters[i]
		if c.Write && w.position > c.AsOf {
			m.leaseOnRace(c.Key, w, id)
		}
		misled := voids > 0 && w.position != 0 && w.gateway != id
		if c.AsOf != entry.Forever && (c.Write || misled || voids >= maxVoids || w.heatAt(m.clockMs) >= busyHeat) {
			m.meet(c.Key)
		} else if w.position != 0 {
			m.warm(c.Key)
		}
	}
	var last *common.Address
	for i := range a.Claims {
		if c := &a.Claims[i]; c.Write && c.Kind == entry.Storage && (last == nil || *last != c.Address) {
			last = &c.Address
			m.meet(protocol.ContractKey(c.Address))
		}
	}
	return len(m.meeting) == 0 || m.merge(caller, voids, reply)
}

// merge moves the leases of the meeting to the holder of the highest, and reports whether the caller may submit.
func (m *Machine) merge(caller string, voids int, reply *protocol.SubmitReply) bool {
	winner := &m.meeting[0]
	for i := range m.meeting {
		if m.meeting[i].above(winner) {
			winner = &m.meeting[i]
		}
	}
	isHeavy := func(l *met) bool { return l.isStrong() && m.gateways[l.Holder].Load >= heavyLoad }
	merges := voids >= mergeAfterVoids || !isHeavy(winner) || !slices.ContainsFunc(m.meeting, func(l met) bool { return l.Holder != winner.Holder && isHeavy(&l) })
	if !merges && slices.ContainsFunc(m.meeting, func(l met) bool { return l.Holder == caller }) {
		return true
	}
	for _, l := range m.meeting {
		// A contract's lease stays with the leases of its keys.
		moves := merges && l.Holder != winner.Holder && (!protocol.IsContractKey(l.key) ||
			slices.ContainsFunc(m.meeting, func(other met) bool { return other.key != l.key && other.key.Address == l.key.Address }))
		if moves {
			m.moveLease(l.key, winner.Holder, winner.Rank)
		}
		if moves || winner.Holder != caller {
			reply.Leases = append(reply.Leases, m.describeLease(l.key))
		}
	}
	m.countHeat(winner.Holder)
	return winner.Holder == caller
}

func (m *Machine) countHeat(name string) {
	g := m.gateways[name]
	g.Heat++
	m.gateways[name] = g
}
