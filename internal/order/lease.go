package order

import (
	"weft.dev/weft/internal/entry"
	"weft.dev/weft/internal/protocol"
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
		case m.clockMs < l.RestUntilMs:
			return protocol.LeaseReply{}
		}
	}
	reply := protocol.LeaseReply{Holder: gateway}
	for _, k := range request.Keys {
		m.leases[k] = next
		reply.Writers = append(reply.Writers, m.writers.last(k))
	}
	return reply
}

func (m *Machine) checkLeases(claims entry.Claims) protocol.Admission {
	var denial protocol.Admission
	if len(m.leases) == 0 {
		return denial
	}
	for i := range claims {
		if !claims[i].Write {
			continue
		}
		l, ok := m.leases[claims[i].Key]
		if ok && m.clockMs < l.UntilMs && (denial.Holder == "" || denial.Holder == l.Holder) {
			denial.Status, denial.Holder = protocol.Leased, l.Holder
			denial.Keys = append(denial.Keys, claims[i].Key)
		}
	}
	return denial
}
