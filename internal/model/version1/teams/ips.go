package teams

import (
	"maps"
	"slices"

	"weft.dev/weft/internal/model/version1"
)

// This file keeps what IP addresses have taken of a quota that they share, so that gateways can hold
// each to its share (see package quota). There is no end to IP addresses, so only the large users are kept.

const (
	// A debt is listed under its IP address while it is at least the burst divided by listedDebts.
	// So about that many are listed at most.
	listedDebts = 256
	// keptIPs is how many counts of state are left when a team's table has grown to twice that.
	keptIPs = 128
)

// countStateOfIPs takes a report's part for a team, and the bytes that this cleared which the team had not paid for.
// Those free none of its quota, so they must earn no IP address any room. It is not known who cleared them, so each that may have goes without.
//
// The counts are a Misra-Gries summary: when there are too many, all are lowered by the
// same amount. That makes a count too low by at most 1/keptIPs of all that was added.
func (t *record) countStateOfIPs(used []version1.IPUsage, uncoveredBytes int64) {
	if len(used) == 0 && len(t.StateByIP) == 0 {
		return
	}
	counts := make(map[string]int64, len(t.StateByIP))
	maps.Copy(counts, t.StateByIP)
	for _, ip := range used {
		counts[ip.IP] += ip.StateBytes + min(ip.ClearedBytes, uncoveredBytes)
	}
	var lowering int64
	if len(counts) > 2*keptIPs {
		ascending := slices.Sorted(maps.Values(counts))
		lowering = max(ascending[len(ascending)-1-keptIPs], 0)
	}
	for ip, bytes := range counts {
		if bytes > lowering {
			counts[ip] = bytes - lowering
		} else {
			delete(counts, ip)
		}
	}
	t.StateByIP = counts
}

// capStateOfIPs lowers the counts that are above the team's total, which happens when others clear what an IP address added.
// It must be called before the total rises.
func (t *record) capStateOfIPs() {
	capped := false
	for ip, bytes := range t.StateByIP {
		if bytes <= t.Total.StateBytes {
			continue
		}
		if !capped {
			t.StateByIP, capped = maps.Clone(t.StateByIP), true
		}
		t.StateByIP[ip] = t.Total.StateBytes
	}
}
