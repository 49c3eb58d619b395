package sequencer

import (
	"context"

	pb "go.etcd.io/raft/v3/raftpb"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/relay"
	"weft.dev/weft/internal/sequencer/consensus"
	"weft.dev/weft/internal/sequencer/order"
)

// A Recount is an order.Recount, for the tools that recover a network.
type Recount = order.Recount

// NewRecount is order.NewRecount, likewise.
func NewRecount(settings, accounts *protocol.TeamsExport) (*Recount, error) {
	return order.NewRecount(settings, accounts)
}

// FirstTeams returns those of a log that has no record yet.
func FirstTeams(file *cluster.File) *protocol.TeamsExport { return order.New(file).ExportTeams()() }

// UpdateTeams is order.UpdateTeams, likewise.
func UpdateTeams(exported *protocol.TeamsExport, later []entry.TeamSettings) (_ *protocol.TeamsExport, leftOut []string, _ error) {
	return order.UpdateTeams(exported, later)
}

// ReserveTeams is order.ReserveTeams, likewise.
func ReserveTeams(exported *protocol.TeamsExport, last uint16) (*protocol.TeamsExport, error) {
	return order.ReserveTeams(exported, last)
}

// Seed replaces a stopped sequencer's data with the start of a new Raft log, whose first snapshot continues
// a ledger where it ends. All the sequencers of the cluster file are its voters, and must get the same seed or none.
func Seed(ctx context.Context, own *node.Folder, l *ledger.Ledger, teams *protocol.TeamsExport, quarantines protocol.Quarantines) error {
	env := own.Env
	machine, err := order.Resume(env.Cluster, l, teams)
	if err != nil {
		return err
	}
	for _, name := range []string{raftFolder, tableFolder, notesFile} {
		if err := env.FS.RemoveAll(env.FS.PathJoin(env.Dir, name)); err != nil {
			return err
		}
	}
	if err := env.SaveNote(notesFile, notes{Keepers: &[]string{}}); err != nil { // nobody has followed the new log
		return err
	}
	if err := relay.Seed(ctx, own, l); err != nil {
		return err
	}
	log, table, _, err := openDisk(ctx, env)
	if err != nil {
		return err
	}
	defer log.Close()
	defer table.Close()

	machine.MoveTable(table)
	files, err := table.Freeze()(ctx)
	if err != nil {
		return err
	}
	first := consensus.Record{LogEnd: protocol.LogEnd{Term: 1, Index: 1}, Members: &protocol.Membership{}}
	for _, n := range env.Cluster.WithRole(cluster.Sequencer) {
		first.Members.Voters = append(first.Members.Voters, idOf(n.Name))
	}
	roster, _ := env.Roster()
	roster.Quarantines = quarantines
	seed := snapshot{machine: machine.Snapshot(), roster: roster}
	return log.SaveSnapshot(&pb.Snapshot{Metadata: first.Metadata(), Data: seed.encode(files)})
}
