package host

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A store that has been set aside may be the last copy of something, and an operator may be able to mend it.
// So a host deletes one only if it has seen another store take its place.

// replacedMark is an empty file in the AsideFolder, which says that the host has seen that.
const replacedMark = "REPLACED"

// moveAside moves the closed store to the AsideFolder.
func (h *host) moveAside() error {
	disk := h.env.FS
	if err := disk.RemoveAll(disk.PathJoin(h.path(StateFolder), replacedMark)); err != nil { // an operator may have put this store back
		return err
	}
	if _, err := disk.Stat(disk.PathJoin(h.path(AsideFolder), replacedMark)); err != nil {
		if err := h.keepAside(); err != nil {
			return err
		}
	}
	h.replacing = true
	return h.move(StateFolder, AsideFolder)
}

// keepAside gives the AsideFolder, if there is one, the first free number.
func (h *host) keepAside() error {
	for n := 2; ; n++ {
		folder := fmt.Sprintf("%s-%d", AsideFolder, n)
		if _, err := h.env.FS.Stat(h.path(folder)); errors.Is(err, fs.ErrNotExist) {
			return h.move(AsideFolder, folder)
		} else if err != nil {
			return err
		}
	}
}

// noteReplaced is for a store that keeps up with the log. An archive must also have all of the past.
func (r *replica) noteReplaced() {
	if !r.replacing || r.env.Self.Archive && r.store.Oldest() > 0 {
		return
	}
	mark, err := r.env.FS.Create(r.env.FS.PathJoin(r.path(AsideFolder), replacedMark), vfs.WriteCategoryUnspecified)
	if err == nil {
		_ = mark.Close() // without the mark, the folder is only kept for longer
	}
	r.replacing = false
}
