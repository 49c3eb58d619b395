package order

import (
	"slices"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

const maxLeaseMs = 2000

// A lease keeps everyone but its holder from writing a key. It only helps
// predictions come true: no outcome depends on it.
type lease struct {
	Holder      string
	UntilMs     int64
	RestUntilMs int64
}

func (m *Machine) lease(gateway string, request protocol.LeaseRequest) protocol.LeaseReply {
	untilMs := m.clockMs + min(int64(request.ForMs), maxLeaseMs)
	next := lease{gateway, untilMs, untilMs + min(int64(request.RestMs), maxLeaseMs)}
	if request.ForMs == 0 {
		for _, k := range request.Keys {
			if m.leases[k].Holder == gateway {
				m.leases[k] = next
			}
		}
		return protocol.LeaseReply{}
	}
	for _, k := range request.Keys {
		switch l, ok := m.leases[k]; {
		case !ok:
		case m.clockMs < l.UntilMs:
			if l.Holder != gateway && !request.Steal {
				return protocol.LeaseReply{Holder: l.Holder}
			}
			// Keys change hands only towards the first name. If each gateway could take
			// them from the other, every theft would cause the voids that call for the next.
			if l.Holder < next.Holder {
				next = l
			}
		case m.clockMs < l.RestUntilMs:
			return protocol.LeaseReply{}
		}
	}
	reply := protocol.LeaseReply{Holder: next.Holder}
	for _, k := range request.Keys {
		if l := m.leases[k]; l.Holder != next.Holder || l.UntilMs < next.UntilMs {
			m.leases[k] = next
		}
		if next.Holder == gateway {
			reply.Writers = append(reply.Writers, m.writers.last(k).position)
		}
	}
	return reply
}

// checkLeases turns down a write to a leased key, unless it was predicted in the lane of
// the holder. lane is that gateway, or nothing. No lane could predict a write to the
// keys of several holders, so that gathers them at the first by name.
func (m *Machine) checkLeases(claims entry.Claims, lane string) protocol.Admission {
	if len(m.leases) == 0 {
		return protocol.Admission{}
	}
	var first lease
	var keys []entry.Key
	several := false
	for i := range claims {
		if !claims[i].Write {
			continue
		}
		if l := m.leases[claims[i].Key]; m.clockMs < l.UntilMs {
			several = several || keys != nil && l.Holder != first.Holder
			if keys = append(keys, claims[i].Key); len(keys) == 1 || l.Holder < first.Holder {
				first = l
			}
		}
	}
	if keys == nil || !several && first.Holder == lane {
		return protocol.Admission{}
	}
	for _, k := range keys {
		if m.leases[k].Holder != first.Holder {
			m.leases[k] = first
		}
	}
	return protocol.Admission{Status: protocol.Leased, Holder: first.Holder, Keys: keys}
}

// A lane is one request's submissions that were predicted in order under leases. If one
// of them gets no position, those that counted on its writes would only be void.
type lane struct {
	gateway string
	spoiled map[entry.Key]bool
}

func (l *lane) spoil(claims entry.Claims) {
	if l.spoiled == nil {
		l.spoiled = map[entry.Key]bool{}
	}
	for i := range claims {
		if claims[i].Write {
			l.spoiled[claims[i].Key] = true
		}
	}
}

func (l *lane) spoils(claims entry.Claims) bool {
	return l.spoiled != nil && slices.ContainsFunc(claims, func(c entry.Claim) bool { return l.spoiled[c.Key] })
}
