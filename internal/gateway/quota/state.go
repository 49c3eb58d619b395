package quota

import (
	"maps"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
)

// checkState judges a transaction that is expected to add so many bytes.
//
// A team that is at its quota may go on using and clearing the state that it has. But a transaction
// can be made to add more than was expected, so a team that has got well past its quota may send nothing.
// An IP address's share is as much as is free, and so shrinks as others add state. One that is well past
// it is therefore stopped only once it has added much more than was expected there.
func (p payer) checkState(bytes int64) *protocol.Refusal {
	quota := p.Quota.StateBytes
	if quota == cluster.Unlimited {
		return nil
	}
	used := max(p.total.StateBytes, 0)
	free, held := quota-used, p.stateByIP[p.ip]
	quotaIsFull := bytes > 0 && bytes > free || -free > toleranceOf(quota)
	ceiling, hasCeiling := p.ceilings[p.ip]
	shareIsFull := bytes > 0 && held+bytes > free-bytes || hasCeiling && held > ceiling && p.isWellPastShare()
	switch {
	case quotaIsFull && p.ip == "":
		return p.refusal("has added %d bytes of state, and its quota of %d has no room for this transaction", used, quota)
	case quotaIsFull:
		return p.refusal("has no room in its quota of state for this transaction")
	case p.ip != "" && shareIsFull:
		return p.overShare("the state that clients without a key may add, and no room is left in it for this transaction")
	}
	return nil
}

// isAheadOfAccounts reports whether an IP address must wait until the accounts have what it has added here. Other gateways can't see that yet,
// so each gives it only its own part of what is left of its share. One transaction may always go, beside those that linger behind a group that is down.
func (p payer) isAheadOfAccounts(bytes, gateways int64) bool {
	if gateways == 1 || bytes <= 0 || p.Quota.StateBytes == cluster.Unlimited {
		return false
	}
	held := p.stateByIP[p.ip]
	unseen := held - p.account.StateByIP[p.ip]
	left := (p.Quota.StateBytes-p.total.StateBytes-held)/2 + unseen
	return unseen > p.lingering[p.ip] && unseen+bytes > left/(2*gateways) // gateways read the accounts at different times, so two rounds may overlap
}

func (p payer) isWellPastShare() bool {
	quota := p.Quota.StateBytes
	free := max(quota-max(p.total.StateBytes, 0), 0)
	return quota != cluster.Unlimited && p.stateByIP[p.ip]-free > min(toleranceOf(quota), quota/4)
}

// An honest transaction adds more than was expected if it loses a race, so an IP address has the quota divided by leewayParts to spare.
const leewayParts = 256

// noteExcess follows a transaction that has added so many bytes more than was expected. The first that is well past its share sets its address's ceiling.
func (p payer) noteExcess(bytes int64) {
	p.liftCeilings()
	if _, has := p.ceilings[p.ip]; !has && p.isWellPastShare() {
		p.ceilings[p.ip] = p.stateByIP[p.ip] - bytes + p.Quota.StateBytes/leewayParts
	}
}

func (t *team) liftCeilings() {
	maps.DeleteFunc(t.ceilings, func(ip string, _ int64) bool { return !payer{t, ip}.isWellPastShare() })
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
