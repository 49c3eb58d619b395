package database

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/platform/durable"
)

// orderedMarkers syncs a folder before one of Pebble's markers is made or removed there.
//
// Pebble 2.1 makes a catalog, makes its marker, removes the old marker, and only then syncs the folder.
// A loss of power could keep any of those changes without the one before, and the database would not open.
type orderedMarkers struct{ vfs.FS }

func (o orderedMarkers) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := o.syncBefore(name); err != nil {
		return nil, err
	}
	return o.FS.Create(name, category)
}

func (o orderedMarkers) Remove(name string) error {
	if err := o.syncBefore(name); err != nil {
		return err
	}
	return o.FS.Remove(name)
}

func (o orderedMarkers) syncBefore(name string) error {
	if !strings.HasPrefix(o.PathBase(name), "marker.") {
		return nil
	}
	return durable.SyncFolder(o.FS, o.PathDir(name))
}
