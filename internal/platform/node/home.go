package node

import (
	"bytes"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
)

// A homeNote is what a sequencer keeps away from its disk, at cluster.HomeNote, so that it begins no second log.
// If the disk goes back to before other sequencers were added, it still waits for those, though its cluster file need not name them.
// And if the disk is empty, it founds no log, though its token may have been copied to the machine again.
type homeNote struct {
	Authority string // a hash of the certificate of the network's authority. The machine may be used for another network later
	Log       uint64
	Version   uint64
	Nodes     []cluster.Node
}

func (e *Env) homeFolder() (folder *Env, note string) {
	dir, note := filepath.Split(cluster.HomeNote(e.Home, e.Self.Name))
	return &Env{FS: vfs.Default, Dir: filepath.Clean(dir), Log: e.Log}, note
}

func (e *Env) readHomeNote() (noted homeNote) {
	folder, name := e.homeFolder()
	if err := folder.LoadNote(name, &noted); err != nil {
		e.Log.Warn("can't read the list of nodes beside the cluster file", "err", err)
	}
	return noted
}

// TakesToken reports whether a founding token with this content counts. It does not if the sequencer has had a log of this network
// on this machine, whatever became of its disk. Nor if it names another authority, as one from before a recovery does.
func (e *Env) TakesToken(content []byte) bool {
	named := string(bytes.TrimSpace(content)) // one that was made by hand is empty
	return e.readHomeNote().Authority != e.authority && (named == "" || named == e.authority)
}

// recallGrowth gives a sequencer's roster the noted list, if that is a newer one of the log, with other sequencers.
func (e *Env) recallGrowth(r *protocol.Roster, log uint64) {
	if e.Self.Role != cluster.Sequencer {
		return
	}
	switch noted := e.readHomeNote(); {
	case noted.Log != log || noted.Version < r.Version: // as after an upgrade or a restore
		e.noteAtHome(r)
	case noted.Version > r.Version && addsSequencer(noted.Nodes, r.Nodes):
		r.Version, r.Nodes = noted.Version, noted.Nodes
	}
}

func addsSequencer(later, earlier []cluster.Node) bool {
	return slices.ContainsFunc(later, func(n cluster.Node) bool {
		return n.Role == cluster.Sequencer && !slices.ContainsFunc(earlier, func(m cluster.Node) bool { return m.Name == n.Name })
	})
}

// noteAtHome must come before the sequencer calls one that its cluster file lacks, since that may then get a vote.
func (e *Env) noteAtHome(r *protocol.Roster) {
	if e.Self.Role != cluster.Sequencer || r.Log == 0 {
		return
	}
	folder, name := e.homeFolder()
	err := makeFolder(folder.FS, folder.Dir)
	if err == nil {
		err = folder.SaveNote(name, homeNote{e.authority, r.Log, r.Version, r.Nodes})
	}
	if err != nil && addsSequencer(r.Nodes, e.Cluster.Nodes) { // the folder may be read-only on purpose, and then no token can be used either
		e.Log.Warn("can't note the added sequencers beside the cluster file, so give this machine the present file", "err", err)
	}
}
