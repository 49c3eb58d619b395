package ownership

import (
	"bytes"
	"log/slog"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/note"
)

// A homeNote is what a sequencer keeps away from its disk, at cluster.HomeNote, once it has had a log.
// If the disk is empty, it then founds no second one, though its token may have been copied to the machine again.
type homeNote struct {
	Authority string // a hash of the certificate of the network's authority. The machine may be used for another network later
}

// A Home is the folder of a node's cluster file, on the real disk.
type Home struct {
	Dir       string
	Self      cluster.Node
	Authority string // as in a homeNote
	Log       *slog.Logger
}

func (h Home) notePath() (dir, name string) {
	dir, name = filepath.Split(cluster.HomeNote(h.Dir, h.Self.Name))
	return filepath.Clean(dir), name
}

func (h Home) readHomeNote() (noted homeNote) {
	dir, name := h.notePath()
	if err := note.Load(vfs.Default, dir, name, &noted, h.Log); err != nil {
		h.Log.Warn("can't read this sequencer's note beside the cluster file", "err", err)
	}
	return noted
}

// TakesToken reports whether a founding token with this content counts. It does not if the sequencer has had a log of this network
// on this machine, whatever became of its disk. Nor if it names another authority, as one from before a recovery does.
func (h Home) TakesToken(content []byte) bool {
	named := string(bytes.TrimSpace(content)) // one that was made by hand is empty
	return h.readHomeNote().Authority != h.Authority && (named == "" || named == h.Authority)
}

// NoteLog voids the token of a sequencer that has a log.
func (h Home) NoteLog(log uint64) {
	if h.Self.Role != cluster.Sequencer || log == 0 || h.readHomeNote().Authority == h.Authority {
		return
	}
	dir, name := h.notePath()
	if makeFolder(vfs.Default, dir) == nil {
		_ = note.Save(vfs.Default, dir, name, homeNote{h.Authority}) // where it can't write, it can use no token either
	}
}
