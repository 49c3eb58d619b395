package sim

import (
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
)

// checkLogIndices demands that the indices of each block's logs rise from 1, and that no entry leaves a large gap.
func (w *world) checkLogIndices() {
	var block, next uint64
	for _, e := range w.log.entries {
		if e.Block != block {
			block, next = e.Block, 1
		}
		o := w.history.outcomes[e.Position]
		gap := int(e.LogClaim) - len(o.Logs)
		if e.FirstLog != next || gap < 0 {
			failf("log indices: entry %d has %d logs, and room for %d from %d on; the next free index is %d", e.Position, len(o.Logs), e.LogClaim, e.FirstLog, next)
		}
		next += uint64(e.LogClaim)
		if gap > limits.InexactLogs && w.mispredictions == 0 {
			failf("log indices: entry %d leaves a gap of %d", e.Position, gap)
		}
		if gap > 0 && o.Verdict != entry.Void {
			w.mark("entry has fewer logs than it claimed", e.Position)
		}
		if e.LogClaim > limits.InexactLogs {
			w.mark("entry claims very many logs", e.Position)
		}
		if last := w.log.attempt(e.Hash, e.Position-1); last != nil && e.LogClaim > last.LogClaim && len(e.Claims) == len(last.Claims) {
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
