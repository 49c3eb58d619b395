package quota

import (
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
)

// checkState judges a transaction that is expected to add so many bytes.
//
// A team that is at its quota may go on using and clearing the state that it has. But a transaction
// can be made to add more than was expected, so a team that has got well past its quota may send nothing.
// The same goes for an IP address and its share, which is as much as is free.
func (p payer) checkState(bytes int64) *protocol.Refusal {
	quota := p.Quota.StateBytes
	if quota == cluster.Unlimited {
		return nil
	}
	exceeds := func(excessAfter, excessBefore, tolerated int64) bool {
		return bytes > 0 && excessAfter > 0 || excessBefore > tolerated
	}
	used := max(p.total.StateBytes, 0)
	free, held := quota-used, p.stateByIP[p.ip]
	quotaIsFull := exceeds(bytes-free, -free, toleranceOf(quota))
	switch {
	case quotaIsFull && p.ip == "":
		return p.refusal("has added %d bytes of state, and its quota of %d has no room for this transaction", used, quota)
	case quotaIsFull:
		return p.refusal("has no room in its quota of state for this transaction")
	case p.ip != "" && exceeds((held+bytes)-(free-bytes), held-max(free, 0), min(toleranceOf(quota), quota/4)):
		return p.overShare("the state that clients without a key may add, and no room is left in it for this transaction")
	}
	return nil
}

// toleranceOf returns how far past a quota of state is well past it.
func toleranceOf(quota int64) int64 { return quota/10 + 1<<20 }

// hasRoomFor reports whether checkState would admit so many bytes, which are more than none.
func (p payer) hasRoomFor(bytes int64) bool {
	left := p.Quota.StateBytes - max(p.total.StateBytes, 0) - bytes
	return p.Quota.StateBytes == cluster.Unlimited || left >= 0 && (p.ip == "" || p.stateByIP[p.ip]+bytes <= left)
}

// addStateOf counts state against an IP address's share, unless ip is empty.
func (t *team) addStateOf(ip string, bytes int64) {
	if ip == "" || bytes == 0 {
		return
	}
	if t.stateByIP == nil {
		t.stateByIP = map[string]int64{}
	}
	t.stateByIP[ip] = max(t.stateByIP[ip]+bytes, 0)
}
