package teams

// MayDeploy reports whether the transactions that a team pays for may leave new contracts. Those that no team pays for may.
func (r *Registry) MayDeploy(team string) bool {
	i, known := r.byName[team]
	return !known || r.state.Teams[i].Team.Quota.Deploy
}
