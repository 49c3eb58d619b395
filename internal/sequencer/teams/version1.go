package teams

import (
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/model/version1"
	teams1 "weft.dev/weft/internal/model/version1/teams"
)

// StateFrom1 converts the state of version 1. A field that is not named here is zero in the result.
// The accounts then have exactly what the log has settled, and nothing that a gateway has only expected.
// The two share no memory.
func StateFrom1(old *teams1.State, clockMs int64) State {
	old = old.WithBooksClosed(clockMs)
	state := State{Version: old.Version, Reports: map[string]lastReport{}}
	for _, t := range old.Teams {
		quota := cluster.Quota{GasPerSecond: t.Team.Quota.GasPerSecond, StateBytes: t.Team.Quota.StateBytes, Deploy: t.Team.Quota.Deploy}
		state.Teams = append(state.Teams, record{
			Team: protocol.Team{
				Name: t.Team.Name, Quota: quota, CallsPerSecond: t.Team.CallsPerSecond, Keys: t.Team.Keys,
				Sponsored: t.Team.Sponsored, Tentative: t.Team.Tentative,
			},
			Changed: t.Changed, Charged: t.Charged, Total: usageFrom1(t.Total), StateByIP: t.StateByIP,
			Created: t.Created, Indirect: t.Indirect,
			AtMs: t.AtMs, GasDebt: protocol.GasDebt{ByIP: t.GasDebt.ByIP, Rest: t.GasDebt.Rest}, Current: usageFrom1(t.Current), Previous: usageFrom1(t.Previous),
		})
	}
	for gateway, last := range old.Reports {
		state.Reports[gateway] = lastReport{Life: last.Life, Number: last.Number}
	}
	for _, c := range old.Contracts {
		converted := contract{Address: c.Address}
		for _, h := range c.Holders {
			converted.Holders = append(converted.Holders, holder{Team: h.Team, Bytes: h.Bytes})
		}
		state.Contracts = append(state.Contracts, converted)
	}
	return state
}

func usageFrom1(u version1.Usage) protocol.Usage {
	return protocol.Usage{Transactions: u.Transactions, Refused: u.Refused, Gas: u.Gas, StateBytes: u.StateBytes}
}
