package node

import (
	"bytes"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
)

// A homeNote is what a sequencer keeps away from its disk, at cluster.HomeNote, once it has had a log.
// If the disk is empty, it then founds no second one, though its token may have been copied to the machine again.
type homeNote struct {
	Authority string // a hash of the certificate of the network's authority. The machine may be used for another network later
}

func (e *Env) homeFolder() (folder *Env, note string) {
	dir, note := filepath.Split(cluster.HomeNote(e.Home, e.Self.Name))
	return &Env{FS: vfs.Default, Dir: filepath.Clean(dir), Log: e.Log}, note
}

func (e *Env) readHomeNote() (noted homeNote) {
	folder, name := e.homeFolder()
	if err := folder.LoadNote(name, &noted); err != nil {
		e.Log.Warn("can't read this sequencer's note beside the cluster file", "err", err)
	}
	return noted
}

// TakesToken reports whether a founding token with this content counts. It does not if the sequencer has had a log of this network
// on this machine, whatever became of its disk. Nor if it names another authority, as one from before a recovery does.
func (e *Env) TakesToken(content []byte) bool {
	named := string(bytes.TrimSpace(content)) // one that was made by hand is empty
	return e.readHomeNote().Authority != e.authority && (named == "" || named == e.authority)
}

// noteAtHome voids the token of a sequencer that has a log.
func (e *Env) noteAtHome(log uint64) {
	if e.Self.Role != cluster.Sequencer || log == 0 || e.readHomeNote().Authority == e.authority {
		return
	}
	folder, name := e.homeFolder()
	if makeFolder(folder.FS, folder.Dir) == nil {
		_ = folder.SaveNote(name, homeNote{e.authority}) // where it can't write, it can use no token either
	}
}
