package backup

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
)

// The list of nodes and the teams change through Raft's records but in no entry, so history does not have them.
// The backup asks the leader instead.

const teamsFile = "teams"

// savedTeams is the content of teamsFile.
type savedTeams struct {
	Time   time.Time
	Export *protocol.TeamsExport
}

// saveSettings writes the cluster file, with the nodes that the network has now, and the teams. From then on the backup asks those nodes.
func (k *keeper) saveSettings(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience/3)
	defer cancel()
	roster, _, err := peers.AskLeader(ctx, k.net, protocol.ChangeNodes, &protocol.ChangeRequest{})
	if err != nil {
		return fmt.Errorf("asking for the list of nodes: %w", err)
	}
	k.net.SetNodes(roster.Nodes) // the next snapshots may be too far off to wait for
	file := *k.Cluster
	file.Version, file.Nodes = roster.Version, roster.Nodes
	if file.History.Store != "" && k.copiesHistory() { // it may be relative to the original
		if file.History.Store, err = filepath.Abs(k.Cluster.HistoryStore()); err != nil {
			return err
		}
	}
	if err := k.root().in(cluster.FileName).writeJSON(&file); err != nil {
		return err
	}
	teams := savedTeams{Time: time.Now()}
	if teams.Export, _, err = peers.AskLeader(ctx, k.net, protocol.ExportTeams, &protocol.None{}); err != nil {
		return fmt.Errorf("asking for the teams: %w", err)
	}
	return k.root().in(teamsFile).writeChecked(teams)
}

func (b *Backup) loadTeams() (teams savedTeams, _ error) {
	if err := b.root().in(teamsFile).readChecked(&teams); err != nil {
		return teams, fmt.Errorf("the backup's teams: %w", err)
	}
	return teams, nil
}
