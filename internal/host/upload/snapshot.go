// Package upload has a host store its group's state in a folder or a bucket, for a backup. It writes only what differs from the backup's
// last snapshot, which any replica may have made. The backup keeps the Snapshot that describes it, and never sees the state itself.
package upload

import (
	"context"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/platform/layers"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/sockets"
)

// A Place is where the snapshots of one backup go. Backups store it, so its fields keep their names.
type Place struct {
	Address string // as for objects.Open
	// Series is random, and begins the name of each of its directories. So backups can share a store.
	Series uint64
}

// Label names an object that the backup has written. Without it, a mount that is lost or not shared would pass for an empty store.
func (p Place) Label() string { return fmt.Sprintf(objects.UploadsLabelFormat, p.Series) }

// Open returns the store, if that has the label.
func (p Place) Open(ctx context.Context, network sockets.Network) (objects.Store, error) {
	s, err := objects.OpenOver(network, p.Address)
	if err != nil {
		return nil, err
	}
	s = objects.WithDeadlines(s)
	labels, err := s.List(ctx, objects.Labels, "")
	if err == nil && !slices.ContainsFunc(labels, func(o objects.Object) bool { return o.Name == p.Label() }) {
		err = fmt.Errorf("it lacks the object %s", p.Label())
	}
	if err != nil {
		return nil, fmt.Errorf("the uploads' store, %v, can't be used here: %v. Every machine needs the same folder mounted there, or the bucket's credentials", s, err)
	}
	return s, nil
}

// A Snapshot is a group's state at one position, without its past. Backups store it, so its fields keep their names.
type Snapshot struct {
	Place  Place
	Origin store.Origin
	Stack  layers.Stack
}

// Download makes a host's store of it, in a new folder. It calls progress with each record's size. Damage is a *layers.DamageError.
func (s *Snapshot) Download(ctx context.Context, network sockets.Network, disk vfs.FS, dir string, progress func(bytes int)) error {
	from, err := s.Place.Open(ctx, network)
	if err != nil {
		return err
	}
	return store.Import(disk, dir, func(yield func(key, value []byte) error) error {
		return s.Stack.Read(ctx, from)(func(key, value []byte) error {
			progress(len(key) + len(value))
			return yield(key, value)
		})
	})
}
