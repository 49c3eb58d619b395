package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/genesis"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/restore"
)

// saveImport gives the backup all the parts that are left. It fails only for those that a restore needs.
func (p *plan) saveImport(ctx context.Context) error {
	for g, s := range p.starts {
		if s.isGenesis() && int(g) < p.Cluster.Groups {
			p.imports.Want(g)
		}
	}
	lack := p.imports.Save(ctx)
	if lack == nil {
		return nil
	}
	p.Log.Warn("the backup lacks some of the import", "error", lack)
	err := p.Imported().Check(ctx, genesis.SharedPart)
	for g, s := range p.starts {
		if s.isGenesis() && int(g) < p.Cluster.Groups {
			err = cmp.Or(err, p.Imported().Check(ctx, genesis.GroupPart(g)))
		}
	}
	return err
}

// carryQuarantines gives the new log those of the last log that ran, and returns the nodes that stay stopped.
func (p *plan) carryQuarantines(former backup.Identity) (stopped []string, _ error) {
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
	return stopped, p.SaveQuarantines(p.quarantines)
}

// commit passes the backup and the stores to the new log.
func (p *plan) commit(ctx context.Context, former backup.Identity, tries []backup.Identity, teams backup.SavedTeams) (_ *Result, err error) {
	head := p.ledger.Head
	r := &Result{Position: head.Position, Block: head.Block, Time: time.Unix(int64(head.Time), 0), TeamsTime: teams.Time, Gaps: p.sealed.Gaps()}
	if r.SavedPosition, r.SavedBlock, err = p.named(former, tries); err != nil {
		return nil, err
	}
	if r.Keyless = teams.Keyless; p.mayHaveRival() {
		r.Unvouched = askFirst()
	}
	r.UnconfirmedEnds = p.survivors.of(former.Log).unconfirmedEnds(p.listed.WithRole(cluster.Sequencer))
	for _, g := range p.groups() {
		if p.starts[g].isGenesis() && p.ledger.LastEntries[g] > 0 {
			r.Replayed = append(r.Replayed, g)
		}
	}
	r.WholeBlock = min(r.SavedBlock, r.Block-1)
	for _, unfinished := range p.ledger.Unfinished {
		r.Unfinished += len(unfinished)
	}
	file := *p.Cluster
	if file.History, err = p.historySettings(ctx); err != nil {
		return nil, err
	}
	r.Gaps = slices.DeleteFunc(r.Gaps, func(gap catalog.Gap) bool { return gap.Last < file.History.DroppedBeforeBlock })
	if err := errors.Join(p.MarkVersion(), p.MarkRules(head.Rules)); err != nil {
		return nil, err
	}
	if err := p.setLedgerAside(); err != nil {
		return nil, err
	}
	if p.rescued != nil {
		if err := p.Root().Numbered(backup.RescuedPrefix, p.newLog).WriteCheckedTwice(p.rescued); err != nil {
			return nil, err
		}
	}
	if r.Known, err = p.setSnapshotsAside(ctx); err != nil {
		return nil, err
	}
	if err := p.adoptHosts(ctx); err != nil {
		return nil, err
	}
	if err := p.Root().In(backup.WorkFolder).Remove(); err != nil { // saving the identity syncs that
		return nil, err
	}
	marks, err := p.Root().Numbers(backup.MarkPrefix)
	for _, log := range marks {
		err = errors.Join(err, p.Root().Numbered(backup.MarkPrefix, log).Remove()) // saving the teams syncs that, before the identity changes
	}
	if err != nil {
		return nil, err
	}
	for _, o := range p.all.InUse() {
		r.Known = max(r.Known, o.Ref.Last)
	}
	r.Known, r.Logs = max(r.Known, p.ledgerReached, p.reached[p.base.Log], p.reached[former.Log]), len(p.survivors)
	for _, run := range p.unsealed {
		r.Known = max(r.Known, run[len(run)-1].Last)
	}
	for _, survivor := range p.remnants {
		r.Known = max(r.Known, survivor.archive.Head().Position)
	}
	if err := p.SaveTeams(teams); err != nil {
		return nil, err
	}
	r.Overruled = slices.Compact(slices.Sorted(slices.Values(p.overruled)))
	if r.Quarantined, err = p.carryQuarantines(former); err != nil {
		return nil, err
	}
	next := backup.Identity{Settings: p.base.Settings, Log: p.newLog, FirstBlock: head.Block + 1, FirstSeq: head.Seq + 1, Past: p.next().Past, Former: &former, Tries: tries}
	if err := p.SaveIdentity(next); err != nil {
		return nil, err
	}
	if r.Nodes, file.Machines = p.Nodes, p.Machines; r.Nodes == nil {
		r.Nodes, file.Machines = p.listed.Nodes, p.listed.Machines
	}
	file.Version, r.NodesFrom = p.listed.Version, p.listedBy
	r.Nodes, r.NewGroups = withHostsFor(p.groups(), r.Nodes)
	r.Nodes = slices.DeleteFunc(r.Nodes, func(n cluster.Node) bool { return n.Role == cluster.Host && slices.Contains(p.emptied, n.Group) })
	r.Emptied = slices.DeleteFunc(slices.Clone(p.emptied), func(g entry.Group) bool { return slices.Contains(p.listed.RemovedGroups, g) })
	r.RemovedGroups = slices.DeleteFunc(slices.Concat(p.listed.RemovedGroups, r.Emptied), func(g entry.Group) bool { return slices.Contains(r.NewGroups, g) })
	file.RemovedGroups = r.RemovedGroups
	if file.History != p.Cluster.History || file.Version != p.Cluster.Version || !slices.Equal(r.Nodes, p.Cluster.Nodes) || len(r.Emptied) > 0 { // so that checkStopped finds them
		p.Cluster = new(file)
		file.Nodes = r.Nodes
		err = p.SaveCluster(&file)
	}
	for i := 0; i < len(p.takenOver) && err == nil; i++ {
		err = next.TakeOver(ctx, p.takenOver[i])
	}
	if err != nil {
		return nil, fmt.Errorf(`the old log is ended, but the new one is not ready: run "weft recover" again: %w`, err)
	}
	return r, nil
}

// saveUnchecked includes those of earlier tries, whose segments may stay.
func (r *recovery) saveUnchecked(id backup.Identity) error {
	return r.Root().In(restore.UncheckedFile).WriteChecked(min(restore.FirstUnchecked(r.Backup, id), r.unchecked))
}
