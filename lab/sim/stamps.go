package sim

import (
	"slices"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
)

// checkLogIndices demands that the indices of each block's logs rise from 1, and that entries can leave only small gaps.
func (w *world) checkLogIndices() {
	var block, next uint64
	var claimed, atRisk int // of the block's indices, beyond limits.OrdinaryLogs for each entry
	allowance := limits.InexactLogs
	if !w.quotas { // so there is one payer
		allowance /= 2
	}
	for _, e := range w.log.entries {
		if e.Block != block {
			block, next, claimed, atRisk = e.Block, 1, 0, 0
		}
		o := w.history.outcomes[e.Position]
		gap := int(e.LogRoom()) - len(o.Logs)
		if e.FirstLog != next || gap < 0 {
			failf("log indices: entry %d has %d logs, and room for %d from %d on; the next free index is %d", e.Position, len(o.Logs), e.LogRoom(), e.FirstLog, next)
		}
		next += uint64(e.LogRoom())
		beyond := max(int(e.LogRoom())-limits.OrdinaryLogs, 0)
		claimed += beyond
		if e.Previous != 0 || slices.ContainsFunc(e.Claims, func(c entry.Claim) bool { return c.Writer != 0 }) || gap > 0 && w.mispredictions == 0 {
			atRisk += beyond
		}
		if atRisk > allowance {
			failf("log indices: by entry %d, its block has put %d at risk", e.Position, atRisk)
		}
		if gap > 0 && o.Verdict != entry.Void {
			w.mark("entry has fewer logs than it claimed", e.Position)
		}
		if beyond > 0 && claimed > allowance {
			w.mark("block claims very many logs", e.Position)
		}
		if last := w.log.attempt(e.Hash, e.Position-1); last != nil && entry.ClaimedLogs(e.LogClaim) > entry.ClaimedLogs(last.LogClaim) && len(e.Claims) == len(last.Claims) {
			w.mark("retry claims more logs", e.Position)
		}
	}
}

// checkDeployments demands that a transaction whose first attempt may not deploy never does.
func (w *world) checkDeployments() {
	for _, e := range w.log.entries {
		if e.IsStep() {
			continue
		}
		first, o := w.log.attempts[e.Hash][0], w.history.outcomes[e.Position]
		if e.NoDeploy != first.NoDeploy || e.NoDeploy && len(o.Growth.Created) > 0 {
			failf("entry %d may deploy: %v, and its first attempt: %v; it has created %v", e.Position, !e.NoDeploy, !first.NoDeploy, o.Growth.Created)
		}
		if e.NoDeploy && e != first && o.Verdict == entry.Reverted && o.GasUsed == txGas {
			w.mark("retry fails because it may not deploy", e.Position)
		}
	}
}
