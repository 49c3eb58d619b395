package node

import (
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
)

// A sequencer whose disk goes back to before others were added must still wait for those, or it would lead a second log.
// Its cluster file need not name them. So it keeps the list of nodes a second time, away from its disk: see cluster.GrowthNote.

func (e *Env) growthNote() (folder *Env, name string) {
	dir, name := filepath.Split(cluster.GrowthNote(e.Home, e.Self.Name))
	return &Env{FS: vfs.Default, Dir: filepath.Clean(dir), Log: e.Log}, name
}

// recallGrowth gives a sequencer's roster the noted list, if that is a newer one of the log.
func (e *Env) recallGrowth(r *protocol.Roster, log uint64) {
	if e.Self.Role != cluster.Sequencer {
		return
	}
	var noted protocol.Roster
	folder, name := e.growthNote()
	if err := folder.LoadNote(name, &noted); err != nil {
		e.Log.Warn("can't read the list of nodes beside the cluster file", "err", err)
	}
	if noted.Log == log && noted.Version > r.Version {
		r.Version, r.Nodes = noted.Version, noted.Nodes
	} else if noted.Log != log || noted.Version < r.Version { // as after an upgrade
		e.noteGrowth(r)
	}
}

// noteGrowth must come before the sequencer calls one that its cluster file lacks, since that may then get a vote.
func (e *Env) noteGrowth(r *protocol.Roster) {
	if e.Self.Role != cluster.Sequencer || r.Log == 0 {
		return
	}
	filed := e.Cluster.WithRole(cluster.Sequencer)
	grown := slices.ContainsFunc(r.Nodes, func(n cluster.Node) bool {
		return n.Role == cluster.Sequencer && !slices.ContainsFunc(filed, func(m cluster.Node) bool { return m.Name == n.Name })
	})
	folder, name := e.growthNote()
	if _, absent := folder.FS.Stat(cluster.GrowthNote(e.Home, e.Self.Name)); !grown && absent != nil {
		return
	}
	err := makeFolder(folder.FS, folder.Dir)
	if err == nil {
		err = folder.SaveNote(name, protocol.Roster{Log: r.Log, Version: r.Version, Nodes: r.Nodes})
	}
	if err != nil { // the folder may be read-only on purpose
		e.Log.Warn("can't note the added sequencers beside the cluster file, so give this machine the present file", "err", err)
	}
}
