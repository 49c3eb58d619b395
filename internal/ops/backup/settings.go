package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/peers"
)

// History has neither the list of nodes nor the teams' accounts, so the backup asks the leader for those.
// A recovery adds the changes of teams that came later: see recovery/teams.go.

const (
	TeamsFile = "teams"
	// groupsFile has each host's group. So has the cluster file, but that has no checksum, and a recovery has no node to compare it with.
	groupsFile = "groups"
)

// SavedTeams is the content of teamsFile.
type SavedTeams struct {
	Time   time.Time
	Export *protocol.TeamsExport
	// Log is whose they are, or 0 in an old file. End is that of the survivor's Raft log from which a recovery took them, or zero if the leader gave them.
	Log uint64
	End protocol.LogEnd
	// Passed, if any, is an earlier export that history has passed. A recovery that ends before Export takes the accounts from it.
	Passed *protocol.TeamsExport
	// Later has the settings that a recovery has added to Export. If that is repeated, it may begin from another export, and with fewer survivors.
	Later []entry.TeamSettings
	// ChangesFrom is the first position that the backup's own export lacked, or 0 if Export is still that. A recovery moves
	// Export's position on, perhaps past changes that it could not read. If it is repeated, it must look for those again.
	ChangesFrom entry.Position
	// CountedFor is the log to whose start a recovery has brought Export's accounts, or 0. Uncounted are the exports that it had for that.
	// If it is repeated, the log may end elsewhere or otherwise, so it begins with those again.
	CountedFor uint64
	Uncounted  []*protocol.TeamsExport
	// LastNumber is the highest of a team that a recovery has seen to pay for anything. Export lacks that team if its addition is lost.
	LastNumber uint16
	// Keyless says that a recovery had to go without the teams. A later one looks for them again.
	Keyless bool
}

// saveSettings writes the cluster file, with the nodes that the network has now, and the teams. From then on the backup asks those nodes.
func (k *keeper) saveSettings(ctx context.Context) error {
	k.findSequencers(ctx)
	ctx, cancel := context.WithTimeout(ctx, patience/3)
	defer cancel()
	roster, _, err := peers.AskLeader(ctx, k.net, protocol.ChangeNodes, &protocol.ChangeRequest{})
	if err != nil {
		if err = fmt.Errorf("asking for the list of nodes: %w", err); !k.Root().In(cluster.FileName).Exists() { // a recovery takes any newer list from survivors
			err = errors.Join(err, k.SaveGiven(k.edited))
		}
		return err
	}
	k.useNodes(roster)
	if head, err := k.net.Latest(ctx); err == nil { // or else the next ledger shows the rules
		if err := k.MarkRules(head.Rules); err != nil {
			return err
		}
	}
	stale := k.rereadSettings()
	file := *k.edited
	roster.CopyTo(&file)
	file.Nodes = k.withServedPorts(roster.Nodes)
	if file.Validate() != nil { // the leader may have another node at such a port
		file.Nodes = roster.Nodes
	}
	if err := errors.Join(k.SaveGiven(&file), k.SaveQuarantines(QuarantinesByLog{k.id.Log: roster.Quarantines})); err != nil {
		return err
	}
	teams := SavedTeams{Time: time.Now(), Log: k.id.Log}
	if teams.Export, _, err = peers.AskLeader(ctx, k.net, protocol.ExportTeams, &protocol.None{}); err != nil {
		return fmt.Errorf("asking for the teams: %w", err)
	}
	if before, err := k.LoadTeams(); err == nil {
		teams.Passed = LastUpTo(k.sealed.End().Last, before.Passed, before.Export)
	}
	return errors.Join(k.SaveTeams(teams), stale)
}

// withServedPorts gives each gateway the port that its clients use. The leader does not know of an edit that only the gateway's file has.
func (k *keeper) withServedPorts(listed []cluster.Node) []cluster.Node {
	nodes, running := slices.Clone(listed), health.AskAll(k.net.WithRole(cluster.Gateway), protocol.Health, &protocol.None{})
	for i, n := range nodes {
		edited, err := k.edited.Node(n.Name)
		if n.RPC = edited.RPC; err == nil && running[n.Name] != nil && slices.Equal(running[n.Name].Addrs, n.Addrs()) && k.edited.Version == k.nodesVersion {
			nodes[i] = n
		}
	}
	return nodes
}

// SaveGiven is saveCluster for a file that lies elsewhere.
func (b *Backup) SaveGiven(given *cluster.File) error {
	file, err := withWholePath(given)
	if err != nil {
		return err
	}
	return errors.Join(b.saveInside(given), b.SaveCluster(file))
}

// withWholePath returns a cluster file that names the same store of history, wherever it is put.
func withWholePath(given *cluster.File) (_ *cluster.File, err error) {
	file := *given
	if file.History.Store != "" && !strings.Contains(file.History.Store, "://") {
		file.History.Store, err = filepath.Abs(given.HistoryStore())
	}
	return &file, err
}

// SaveCluster writes the backup's own cluster file, and what vouches for it.
func (b *Backup) SaveCluster(file *cluster.File) error {
	groups := map[string]entry.Group{}
	for _, n := range file.WithRole(cluster.Host) {
		groups[n.Name] = n.Group
	}
	if err := b.Root().In(groupsFile).WriteChecked(groups); err != nil {
		return err
	}
	return b.Root().In(cluster.FileName).writeTwice(func(f Folder) error { return f.WriteJSON(file) })
}

// CheckGroups refuses a cluster file that has a host in another group than the network had. No host ever changes its group.
func (b *Backup) CheckGroups() error {
	var groups map[string]entry.Group
	saved := b.Root().In(groupsFile)
	if err := saved.ReadChecked(&groups); err != nil {
		if b.Root().In(cluster.FileName).Exists() { // otherwise there was no backup
			b.Log.Warn("nothing vouches for the hosts' groups in the cluster file", "error", err.Error())
		}
		return nil
	}
	for _, n := range b.Cluster.WithRole(cluster.Host) {
		if g, known := groups[n.Name]; known && g != n.Group {
			return fmt.Errorf("the backup's cluster file has %s in group %d, but it was in group %d: mend the file or, if that is meant, delete %s", n.Name, n.Group, g, saved.Path)
		}
	}
	return nil
}

// rereadSettings takes up the operator's edits of the cluster file, so that a recovery does not undo them.
func (k *keeper) rereadSettings() error {
	if k.ClusterFile == "" {
		return nil
	}
	file, err := cluster.Load(k.ClusterFile)
	switch {
	case err != nil:
	case (&Backup{Cluster: file}).SettingsHash() != k.SettingsHash():
		err = errors.New("it is now that of another network")
	case file.History.Store != k.Cluster.History.Store: // the saved file tells a restore where this backup's segments are
		err = errors.New("it names another store for history: start the backup again")
	default:
		k.edited = file
		return nil
	}
	return fmt.Errorf("the settings are saved as they were before %s changed: %w", k.ClusterFile, err)
}

// findSequencers takes a newer list of nodes from any node that answers. All the sequencers on the backup's own may have been replaced.
func (k *keeper) findSequencers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, patience/10)
	defer cancel()
	// A question that names no log is answered at once. If none is, asking the leader will fail and say why.
	if roster, err := peers.Ask(ctx, k.net.Members(), protocol.WatchRoster, &protocol.Roster{}, peers.Patience); err == nil {
		k.useNodes(roster)
	}
}

func (k *keeper) useNodes(roster *protocol.Roster) {
	if roster.Nodes != nil && roster.Version >= k.nodesVersion {
		k.nodesVersion = roster.Version
		k.net.SetNodes(roster.Nodes)
	}
}

func (b *Backup) SaveTeams(teams SavedTeams) error {
	return b.Root().In(TeamsFile).WriteCheckedTwice(teams)
}

// KnownTeams is loadTeams for a recovery.
func (b *Backup) KnownTeams() (SavedTeams, error) {
	teams, err := b.LoadTeams()
	if teams.Keyless {
		return SavedTeams{}, fmt.Errorf("the backup's teams: an earlier recovery went without them: %w", fs.ErrNotExist)
	}
	return teams, err
}

func (b *Backup) LoadTeams() (teams SavedTeams, _ error) {
	if err := b.Root().In(TeamsFile).ReadEither(func(f Folder) error { return f.ReadChecked(&teams) }); err != nil {
		return teams, fmt.Errorf("the backup's teams: %w", err)
	}
	return teams, nil
}

// LastUpTo returns the furthest export that is not beyond a position, or nil. Of equals it takes the later.
func LastUpTo(end entry.Position, exports ...*protocol.TeamsExport) (last *protocol.TeamsExport) {
	for _, export := range exports {
		if export != nil && export.Position <= end && (last == nil || export.Position >= last.Position) {
			last = export
		}
	}
	return last
}

// InsideFile is there if history's store lies inside the network's own folder, as a dev network's does. It has the store's name in that folder.
// The backup's cluster file has the whole path instead, so that a recovery finds the store.
const InsideFile = "store-inside"

func (b *Backup) saveInside(file *cluster.File) error {
	store := file.History.Store
	if filepath.IsLocal(store) && store == filepath.Base(store) && file.OnOneMachine() && file.Nodes[0].Machine() == "127.0.0.1" {
		return b.Root().In(InsideFile).WriteJSON(store)
	}
	return b.Root().In(InsideFile).Remove()
}

// quarantinesFile exists only once some node has been put in quarantine.
const quarantinesFile = "quarantines"

// QuarantinesByLog has the newest quarantines that are known of each log.
type QuarantinesByLog map[uint64]protocol.Quarantines

// LoadQuarantines fails only if a second try may succeed: a damaged file must not stop a recovery.
func (b *Backup) LoadQuarantines() (QuarantinesByLog, error) {
	known := QuarantinesByLog{}
	err := b.Root().In(quarantinesFile).ReadEither(func(f Folder) error { return f.ReadChecked(&known) })
	if errors.Is(err, fs.ErrPermission) {
		return nil, err
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		b.Log.Warn("the backup no longer says which nodes were in quarantine", "error", err)
	}
	return known, nil
}

func (b *Backup) SaveQuarantines(known QuarantinesByLog) error {
	for _, q := range known {
		if q.Version > 0 {
			return b.Root().In(quarantinesFile).writeTwice(func(f Folder) error { return f.WriteChecked(known) })
		}
	}
	return nil
}
