package backup

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// quarantinesFile exists only once some node has been put in quarantine.
const quarantinesFile = "quarantines"

// quarantinesByLog has the newest quarantines that are known of each log.
type quarantinesByLog map[uint64]protocol.Quarantines

// loadQuarantines fails only if a second try may succeed: a damaged file must not stop a recovery.
func (b *Backup) loadQuarantines() (quarantinesByLog, error) {
	known := quarantinesByLog{}
	err := b.root().in(quarantinesFile).readEither(func(f folder) error { return f.readChecked(&known) })
	if errors.Is(err, fs.ErrPermission) {
		return nil, err
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		b.Log.Warn("the backup no longer says which nodes were in quarantine", "error", err)
	}
	return known, nil
}

func (b *Backup) saveQuarantines(known quarantinesByLog) error {
	for _, q := range known {
		if q.Version > 0 {
			return b.root().in(quarantinesFile).writeTwice(func(f folder) error { return f.writeChecked(known) })
		}
	}
	return nil
}

// hearQuarantines takes those of a survivor's label, if they are newer than the backup's.
func (r *recovery) hearQuarantines(from folder) {
	roster := r.configOf(from).Folder().Roster()
	if roster != nil && roster.Quarantines.Version > r.quarantines[roster.Log].Version {
		r.quarantines[roster.Log] = roster.Quarantines
	}
}

// isFaulty reports whether more than the recovery's own run speaks against a settlement: the hosts' verdict on its node, or the operator's word.
func (p *plan) isFaulty(e *entry.Entry, s *entry.Settlement) bool {
	wasStopped := slices.ContainsFunc(p.quarantines[p.base.Log].List, func(q protocol.Quarantine) bool {
		return entry.NodeIDOf(q.Node) == cmp.Or(s.Answerer, s.Source) && (!q.Cleared || e.Position <= q.Position)
	})
	return wasStopped || p.Recompute || e.Block < p.Cluster.History.DroppedBeforeBlock
}

// carryQuarantines gives the new log those of the last log that ran, and returns the nodes that stay stopped.
func (p *plan) carryQuarantines(former identity) (stopped []string, _ error) {
	carried := p.quarantines[former.Log]
	carried.List = slices.Clone(carried.List)
	nodes := p.Nodes
	if nodes == nil {
		nodes = p.Cluster.Nodes
	}
	for i := range carried.List {
		q := &carried.List[i]
		q.Position = min(q.Position, p.ledger.Head.Position) // later positions are given out again, and objections to those count
		if !q.Cleared && slices.ContainsFunc(nodes, func(n cluster.Node) bool { return n.Name == q.Node }) {
			stopped = append(stopped, q.Node)
		}
	}
	p.quarantines[p.newLog] = carried
	return stopped, p.saveQuarantines(p.quarantines)
}
