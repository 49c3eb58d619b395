package order

import (
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/model/stored"
	"weft.dev/weft/internal/model/version1"
	order1 "weft.dev/weft/internal/model/version1/order"
	"weft.dev/weft/internal/sequencer/teams"
)

// From1 returns a machine that goes on where version 1's stands, with the same table. It changes nothing of that machine,
// and gives the same result on every sequencer. What is not named here is as New makes it.
// A sequencer that restarts soon after the switch converts again, so this function is among the rules of version 2.
func From1(old *order1.State) *Machine {
	m := New(&cluster.File{Groups: old.Groups})
	m.setTable(old.Table)
	m.head, m.wallMs, m.clockMs = stored.HeadFrom1(&old.Head), old.WallMs, old.ClockMs
	m.placement, m.moves = m.placement.With(stored.Each(old.Placements, stored.PlacementFrom1)...), stored.Each(old.Moves, stored.MoveStateFrom1)
	m.writers = recentWriters{
		young: writersFrom1(old.Young, old.Turn), old: writersFrom1(old.Old, old.Floor),
		floor: entry.Position(old.Floor), turn: entry.Position(old.Turn), turnedMs: old.TurnedMs,
	}
	for _, pending := range old.Pending {
		for _, a := range pending {
			m.senders.add((&attempt{
				Verdict: entry.Verdict(a.Verdict), PlacedMs: a.PlacedMs, SavedMs: a.SavedMs,
				Retries: a.Retries, Tag: a.Tag, Node: a.Node, Payer: stored.PayerFrom1(&a.Payer),
			}).keep(stored.EntryFrom1(a.Entry)))
		}
	}
	for name, g := range old.Gateways {
		m.gateways[name] = gateway{HeardMs: g.HeardMs, LaneOnly: g.LaneOnly, AwayMs: g.AwayMs, Fitful: g.Fitful}
	}
	m.lane = protocol.Lane{Node: old.Lane.Node, Term: old.Lane.Term}
	m.teams = teams.Restore(teams.StateFrom1(old.Teams, old.ClockMs))
	return m
}

// writersFrom1 converts a generation that began after a position.
func writersFrom1(old map[version1.Key]order1.Writer, before version1.Position) *generation {
	g := newGeneration(len(old))
	for k, w := range old {
		key := stored.KeyFrom1(&k)
		*g.Add(hashOf(&key), &key) = slotOf(entry.Group(w.Lead), w.Heat, heatTick(w.AtMs), entry.Position(w.Position-before))
	}
	return g
}

// Genesis1 returns what version 1's machine takes from a cluster file.
func Genesis1(file *cluster.File) order1.Genesis {
	quota, nonces := file.AnonymousQuota(), file.GenesisNonces()
	for address, account := range file.Genesis {
		if len(account.Code) > 0 {
			nonces[address] = version1.ContractNonce
		}
	}
	anonymous := version1.Quota{GasPerSecond: quota.GasPerSecond, StateBytes: quota.StateBytes, Deploy: quota.Deploy}
	return order1.Genesis{Groups: file.Groups, Anonymous: anonymous, Nonces: nonces}
}
