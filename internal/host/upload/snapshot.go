// Package upload has a host store its group's state in a folder or a bucket, for a backup. It writes only what differs from the backup's
// last snapshot, which any replica may have made. The backup keeps the Snapshot that describes it, and never sees the state itself.
package upload

import (
	"cmp"
	"context"
	"errors"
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

// Turns is the directory of the series' layers.Turn, which each round renews.
func (p Place) Turns() string { return fmt.Sprintf("%016x-turns", p.Series) }

// ErrAway says nothing of the snapshots in the store: it may be lost, or only out of this machine's reach.
var ErrAway = errors.New("can't be used here")

// Open returns the store, if that has the label, or else any object in the series' turns or in some of its other directories.
// The label is the series' oldest object, so a rule that expires old objects takes it first.
func (p Place) Open(ctx context.Context, network sockets.Network, directories ...string) (objects.Store, error) {
	s, err := objects.OpenOver(network, p.Address)
	if err != nil {
		return nil, err
	}
	s = objects.WithDeadlines(s)
	isThere, err := p.IsLabelled(ctx, s)
	for _, directory := range append([]string{p.Turns()}, directories...) {
		if !isThere && err == nil {
			var listed []objects.Object
			listed, err = s.List(ctx, directory, "")
			isThere = len(listed) > 0
		}
	}
	if err == nil && !isThere {
		err = fmt.Errorf("it lacks the object %s", p.Label())
	}
	if err != nil {
		return nil, cmp.Or(ctx.Err(), fmt.Errorf("the uploads' store, %v, %w: %v. Every machine needs the same folder mounted there, or the bucket's credentials", s, ErrAway, err))
	}
	return s, nil
}

// IsLabelled reports whether a store has the label.
func (p Place) IsLabelled(ctx context.Context, s objects.Store) (bool, error) {
	labels, err := s.List(ctx, objects.Labels, "")
	return slices.ContainsFunc(labels, func(o objects.Object) bool { return o.Name == p.Label() }), err
}

// A Snapshot is a group's state at one position, without its past. Backups store it, so its fields keep their names.
type Snapshot struct {
	Place  Place
	Origin store.Origin
	Stack  layers.Stack
}

// Open returns the store that has its layers.
func (s *Snapshot) Open(ctx context.Context, network sockets.Network) (objects.Store, error) {
	return s.Place.Open(ctx, network, s.Stack.Directory)
}

// Download makes a host's store of it, in a new folder. It calls progress with each record's size. Damage is a *layers.DamageError.
func (s *Snapshot) Download(ctx context.Context, network sockets.Network, disk vfs.FS, dir string, progress func(bytes int)) error {
	from, err := s.Open(ctx, network)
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
