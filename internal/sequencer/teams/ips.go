package teams

import (
	"maps"
	"slices"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
)

// This file keeps what IP addresses have taken of a quota that they share, so that gateways can hold
// each to its share (see package quota). There is no end to IP addresses, so only the large users are kept.

const (
	// A debt is listed under its IP address while it is at least the burst divided by listedDebts.
	// So about that many are listed at most.
	listedDebts = 256
	// keptIPs is how many counts of state are left when a team's table has grown to twice that.
	keptIPs = 128
	// A gateway is told of an IP address's state once that is the quota's free room divided by nearShare.
	nearShare = 16
)

// chargeIP counts a transaction's state against an IP address.
//
// What it cleared may be another team's, which frees none of this quota and must earn the address no room.
// So that waits in ClearedByIP until the team is credited. No address has more there than in StateByIP.
func (t *record) chargeIP(ip string, growth *entry.Growth) {
	if added := growth.Added(); added > 0 {
		if t.StateByIP == nil {
			t.StateByIP = map[string]int64{}
		}
		t.StateByIP[ip] += added
	}
	if cleared := min(t.ClearedByIP[ip]+growth.Cleared(), t.StateByIP[ip]); cleared > 0 {
		if t.ClearedByIP == nil {
			t.ClearedByIP = map[string]int64{}
		}
		t.ClearedByIP[ip] = cleared
	}
	// The counts are a Misra-Gries summary: when there are too many, all are lowered by the
	// same amount. That makes a count too low by at most 1/keptIPs of all that was added.
	if len(t.StateByIP) > 2*keptIPs {
		ascending := slices.Sorted(maps.Values(t.StateByIP))
		for ip, bytes := range t.StateByIP {
			t.lowerStateOf(ip, bytes-ascending[len(ascending)-1-keptIPs])
		}
	}
}

// creditIPs follows a credit to the team. The IP addresses that have cleared state share the credit, in proportion.
// No address keeps a count above the team's total, as it would when others clear what it has added.
// It returns the part that an address might yet claim.
func (t *record) creditIPs(bytes int64) (unclaimed int64) {
	if len(t.StateByIP) == 0 {
		return 0
	}
	var cleared int64
	for _, own := range t.ClearedByIP {
		cleared += own
	}
	for ip, held := range t.StateByIP {
		if own := t.ClearedByIP[ip]; own > 0 && bytes > 0 {
			part := scale(min(bytes, cleared), own, cleared)
			held, t.ClearedByIP[ip] = held-part, own-part
		}
		t.lowerStateOf(ip, min(held, t.Total.StateBytes))
	}
	return max(bytes-cleared, 0)
}

// lowerStateOf sets an IP address's count, and keeps no element that is 0.
func (t *record) lowerStateOf(ip string, bytes int64) {
	if bytes > 0 {
		t.StateByIP[ip] = bytes
	} else {
		delete(t.StateByIP, ip)
	}
	if cleared := min(t.ClearedByIP[ip], bytes); cleared > 0 {
		t.ClearedByIP[ip] = cleared
	} else {
		delete(t.ClearedByIP, ip)
	}
}

// largeIPs returns the counts of state that a gateway needs. While the quota has much room, there are none.
func (t *record) largeIPs() (large map[string]int64) {
	least := (t.Team.Quota.StateBytes - t.Total.StateBytes) / nearShare
	if t.Team.Quota.StateBytes == cluster.Unlimited || t.Total.StateBytes < least {
		return nil
	}
	for ip, bytes := range t.StateByIP {
		if bytes < least {
			continue
		}
		if large == nil {
			large = map[string]int64{}
		}
		large[ip] = min(bytes, t.Total.StateBytes)
	}
	return large
}
