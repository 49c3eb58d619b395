package teams

import (
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
)

// MayDeploy reports whether a transaction with this payer may leave new contracts. A transaction that no team pays for may.
func (r *Registry) MayDeploy(payer *protocol.Payer) bool {
	return r.mayDeploy(payer.Team) || payer.IsTentative && r.mayDeploy(cluster.Anonymous)
}

func (r *Registry) mayDeploy(team string) bool {
	i, known := r.byName[team]
	return !known || r.state.Teams[i].Team.Quota.Deploy
}
