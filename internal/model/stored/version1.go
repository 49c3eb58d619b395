package stored

import (
	"maps"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/model/version1"
)

// This file converts version 1's frozen types to the live ones. A field that is not named here is zero in old data.
// The results share their bytes with the originals.

// Each converts a list. An empty list gives nil.
func Each[Old, Live any](old []Old, convert func(*Old) Live) []Live {
	if len(old) == 0 {
		return nil
	}
	live := make([]Live, len(old))
	for i := range old {
		live[i] = convert(&old[i])
	}
	return live
}

// EachPointer converts a list of pointers.
func EachPointer[Old, Live any](old []*Old, convert func(*Old) Live) []*Live {
	return Each(old, func(p **Old) *Live { return new(convert(*p)) })
}

// BatchFrom1 converts a batch. Its Hash stays that of version 1's encoding.
func BatchFrom1(b *version1.Batch) entry.Batch {
	return entry.Batch{
		Seq: b.Seq, Block: b.Block, Time: b.Time, Ancestry: entry.Ancestry(b.Ancestry), Last: entry.Position(b.Last),
		Entries: EachPointer(b.Entries, EntryFrom1), Settled: Each(b.Settled, settlementFrom1), Code: b.Code,
		Rules: compat.Version(b.Rules), Tenure: b.Tenure, Checked: b.Checked, Parent: b.Parent, Hash: b.Hash,
	}
}

// EntryFrom1 converts an entry.
func EntryFrom1(e *version1.Entry) entry.Entry {
	return entry.Entry{
		Place: entry.Place{
			Position: entry.Position(e.Position), Block: e.Block, Time: e.Time, Ancestry: entry.Ancestry(e.Ancestry), Index: e.Index,
			Rules: compat.Version(e.Rules), Groups: Each(e.Groups, groupFrom1),
		},
		Attempt:  entry.Attempt{Hash: e.Hash, Sender: e.Sender, Nonce: e.Nonce, Raw: e.Raw, Claims: Each(e.Claims, claimFrom1), GasClaim: e.GasClaim},
		Previous: entry.Position(e.Previous), PreviousGroup: entry.Group(e.PreviousGroup), Moves: Each(e.Moves, moveFrom1), Payer: e.Payer,
	}
}

func groupFrom1(g *version1.Group) entry.Group { return entry.Group(*g) }

// KeyFrom1 converts a key.
func KeyFrom1(k *version1.Key) entry.Key {
	return entry.Key{Address: k.Address, Kind: entry.Kind(k.Kind), Slot: k.Slot}
}

func claimFrom1(c *version1.Claim) entry.Claim {
	return entry.Claim{
		Key: KeyFrom1(&c.Key), Write: c.Write, Witness: entry.Witness{Value: c.Value, AsOf: entry.Position(c.AsOf)},
		Group: entry.Group(c.Group), Writer: entry.Position(c.Writer), Lead: entry.Group(c.Lead),
	}
}

func moveFrom1(m *version1.Move) entry.Move {
	return entry.Move{Range: rangeFrom1(m.Range), To: entry.Group(m.To), Step: entry.Step(m.Step), Keys: Each(m.Keys, KeyFrom1)}
}

func settlementFrom1(s *version1.Settlement) entry.Settlement {
	return entry.Settlement{
		Position: entry.Position(s.Position), Sender: s.Sender, Nonce: s.Nonce, Verdict: entry.Verdict(s.Verdict), GasUsed: s.GasUsed, Receipt: s.Receipt,
		Inputs: s.Inputs, Outputs: s.Outputs, Writes: s.Writes, Source: entry.NodeID(s.Source), Answerer: entry.NodeID(s.Answerer),
	}
}

// PlacementFrom1 converts a placement.
func PlacementFrom1(p *version1.Placement) entry.Placement {
	return entry.Placement{Range: rangeFrom1(p.Range), Group: entry.Group(p.Group), Since: entry.Position(p.Since)}
}

// MoveStateFrom1 converts a move that is under way.
func MoveStateFrom1(s *version1.MoveState) protocol.MoveState {
	return protocol.MoveState{
		Range: rangeFrom1(s.Range), To: entry.Group(s.To), Phase: protocol.MovePhase(s.Phase), Last: entry.Position(s.Last),
		Groups: Each(s.Groups, groupFrom1), Scanned: s.Scanned, Next: KeyFrom1(&s.Next), Keys: s.Keys,
	}
}

// TenureFrom1 converts a tenure.
func TenureFrom1(t *version1.Tenure) entry.Tenure { return entry.Tenure{Seq: t.Seq, ID: t.ID} }

// HeadFrom1 converts a head.
func HeadFrom1(h *version1.Head) protocol.Head {
	return protocol.Head{
		Seq: h.Seq, Position: entry.Position(h.Position), Block: h.Block, Time: h.Time, Ancestry: entry.Ancestry(h.Ancestry), Sealed: entry.Position(h.Sealed),
		Placements: h.Placements, Hash: h.Hash, Tenure: h.Tenure, Rules: compat.Version(h.Rules), RulesFrom: entry.Position(h.RulesFrom), Roster: h.Roster,
	}
}

// PayerFrom1 converts a payer.
func PayerFrom1(p *version1.Payer) protocol.Payer {
	return protocol.Payer{Team: p.Team, IP: p.IP}
}

func proofFrom1(p *version1.Proof) protocol.Proof {
	return protocol.Proof{Log: p.Log, Seq: p.Seq, Hash: p.Hash, Tenure: p.Tenure, Position: entry.Position(p.Position), Block: p.Block, Time: p.Time, Roster: p.Roster}
}

func resultFrom1(r *version1.Result) protocol.Result {
	record := &r.Record
	live := protocol.Result{
		Record: protocol.Record{
			Position: entry.Position(record.Position), Block: record.Block, BlockHash: record.BlockHash, Time: record.Time, Index: record.Index, Hash: record.Hash,
		},
		Moved: Each(r.Moved, changeFrom1),
	}
	if r.Outcome != nil {
		live.Outcome = new(outcomeFrom1(r.Outcome))
	}
	return live
}

func outcomeFrom1(o *version1.Outcome) entry.Outcome {
	return entry.Outcome{
		Position: entry.Position(o.Position), Verdict: entry.Verdict(o.Verdict), GasUsed: o.GasUsed, Logs: Each(o.Logs, LogFrom1), Output: o.Output,
		Growth: GrowthFrom1(&o.Growth), Changes: Each(o.Changes, changeFrom1), Code: o.Code, Inputs: o.Inputs, Outputs: o.Outputs,
		Digest: o.Digest, Answerer: entry.NodeID(o.Answerer),
	}
}

func changeFrom1(c *version1.Change) entry.Change {
	return entry.Change{Key: KeyFrom1(&c.Key), Group: entry.Group(c.Group), Before: c.Before, After: c.After}
}

// LogFrom1 converts an event.
func LogFrom1(l *version1.Log) entry.Log {
	return entry.Log{Address: l.Address, Topics: l.Topics, Data: l.Data, Group: entry.Group(l.Group)}
}

// GrowthFrom1 converts a growth.
func GrowthFrom1(g *version1.Growth) entry.Growth {
	clearable := Each(g.Clearable, func(c *version1.ContractBytes) entry.ContractBytes {
		return entry.ContractBytes{Contract: c.Contract, Bytes: c.Bytes}
	})
	return entry.Growth{Permanent: g.Permanent, Clearable: clearable, Created: g.Created}
}

// OutcomeTo1 converts the other way. The Digest of an outcome under version 1's rules covers version 1's encoding,
// so that a host which runs an old entry again agrees with the hosts that ran it on the release.
func OutcomeTo1(o *entry.Outcome) *version1.Outcome {
	return &version1.Outcome{
		Position: version1.Position(o.Position), Verdict: version1.Verdict(o.Verdict), GasUsed: o.GasUsed, Output: o.Output, Code: o.Code,
		Logs: Each(o.Logs, func(l *entry.Log) version1.Log {
			return version1.Log{Address: l.Address, Topics: l.Topics, Data: l.Data, Group: version1.Group(l.Group)}
		}),
		Growth: version1.Growth{
			Permanent: o.Growth.Permanent, Created: o.Growth.Created,
			Clearable: Each(o.Growth.Clearable, func(c *entry.ContractBytes) version1.ContractBytes {
				return version1.ContractBytes{Contract: c.Contract, Bytes: c.Bytes}
			}),
		},
		Changes: Each(o.Changes, func(c *entry.Change) version1.Change {
			key := version1.Key{Address: c.Key.Address, Kind: version1.Kind(c.Key.Kind), Slot: c.Key.Slot}
			return version1.Change{Key: key, Group: version1.Group(c.Group), Before: c.Before, After: c.After}
		}),
		Inputs: o.Inputs, Outputs: o.Outputs, Digest: o.Digest, Answerer: version1.NodeID(o.Answerer),
	}
}

func rosterFrom1(r *version1.Roster) protocol.Roster {
	return protocol.Roster{
		Log: r.Log, Version: r.Version, Retired: r.Retired, OldestOperator: r.OldestOperator, Names: r.Names,
		Past: Each(r.Past, func(p *version1.PastLog) protocol.PastLog {
			return protocol.PastLog{Log: p.Log, LastBlock: p.LastBlock}
		}),
		Nodes: Each(r.Nodes, func(n *version1.Node) cluster.Node {
			return cluster.Node{Name: n.Name, Role: cluster.Role(n.Role), Group: entry.Group(n.Group), Zone: n.Zone, Addr: n.Addr, Ops: n.Ops, RPC: n.RPC, Archive: n.Archive}
		}),
		Quarantines: protocol.Quarantines{
			Version: r.Quarantines.Version,
			List: Each(r.Quarantines.List, func(q *version1.Quarantine) protocol.Quarantine {
				return protocol.Quarantine{Node: q.Node, Why: q.Why, Cleared: q.Cleared, Position: entry.Position(q.Position)}
			}),
		},
	}
}

// LedgerFrom1 converts a backup's ledger. None of its maps is nil.
func LedgerFrom1(l *version1.Ledger) ledger.Ledger {
	live := ledger.New(&cluster.File{Groups: l.Groups})
	live.Head, live.Tenures = HeadFrom1(&l.Head), Each(l.Tenures, TenureFrom1)
	live.Placements, live.Moves = Each(l.Placements, PlacementFrom1), Each(l.Moves, MoveStateFrom1)
	maps.Copy(live.Nonces, l.Nonces)
	maps.Copy(live.Code, l.Code)
	for sender, attempts := range l.Unfinished {
		live.Unfinished[sender] = EachPointer(attempts, EntryFrom1)
	}
	for g, p := range l.FirstEntries {
		live.FirstEntries[entry.Group(g)] = entry.Position(p)
	}
	for g, p := range l.LastEntries {
		live.LastEntries[entry.Group(g)] = entry.Position(p)
	}
	return *live
}

// TeamsExportFrom1 converts an export, or nil. Its State stays in the version that its Format names.
func TeamsExportFrom1(e *version1.TeamsExport) *protocol.TeamsExport {
	if e == nil {
		return nil
	}
	return &protocol.TeamsExport{
		Format: compat.Version(e.Format), ClockMs: e.ClockMs, State: e.State, Position: entry.Position(e.Position),
		Unsettled: Each(e.Unsettled, func(p *version1.Position) entry.Position { return entry.Position(*p) }),
	}
}

func rangeFrom1(r version1.Range) entry.Range { return entry.Range{First: r.First, Last: r.Last} }
