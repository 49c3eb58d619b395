package raftstore

import (
	"context"

	pb "go.etcd.io/raft/v3/raftpb"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/relay"
	"weft.dev/weft/internal/sequencer/consensus"
	"weft.dev/weft/internal/sequencer/derive"
	"weft.dev/weft/internal/sequencer/order"
	"weft.dev/weft/internal/sequencer/raftloop"
	"weft.dev/weft/internal/sequencer/rejoin"
)

// FirstTeams returns those of a log that has no record yet.
func FirstTeams(file *cluster.File) *protocol.TeamsExport { return order.New(file).ExportTeams()() }

// Seed replaces a stopped sequencer's data with the start of a new Raft log, whose first snapshot continues
// a ledger where it ends. All the sequencers of the cluster file are its voters, and must get the same seed or none.
func Seed(ctx context.Context, own *node.Folder, l *ledger.Ledger, teams *protocol.TeamsExport, quarantines protocol.Quarantines) error {
	env := own.Env
	machine, err := order.Resume(env.Cluster, l, teams)
	if err != nil {
		return err
	}
	for _, name := range []string{RaftFolder, tableFolder, rejoin.NotesFile} {
		if err := env.FS.RemoveAll(env.FS.PathJoin(env.Dir, name)); err != nil {
			return err
		}
	}
	if err := env.SaveNote(rejoin.NotesFile, rejoin.Notes{Keepers: &[]string{}}); err != nil { // nobody has followed the new log
		return err
	}
	if err := relay.Seed(ctx, own, l); err != nil {
		return err
	}
	log, table, _, err := Open(ctx, env)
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
		first.Members.Voters = append(first.Members.Voters, raftloop.IDOf(n.Name))
	}
	roster, _ := env.Roster()
	roster.Quarantines = quarantines
	return log.SaveSnapshot(&pb.Snapshot{Metadata: first.Metadata(), Data: derive.EncodeSnapshot(files, machine.Snapshot()(), &roster)})
}
