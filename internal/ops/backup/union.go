package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/platform/aside"
	"weft.dev/weft/internal/platform/objects"
)

// A Replica is one store's copy of an object.
type Replica struct {
	Store objects.Store
	Ref   segment.Ref
	Whole bool // it has been read through
}

// A Union is several stores seen as one, so that a recovery can check its plan before it changes any of them.
// What is put into it goes to a store of drafts.
type Union struct {
	objects.Store // the drafts

	mu       sync.Mutex
	Replicas map[string][]*Replica // by name; the first is the one in use
	Damaged  []*Replica
}

// Add takes in those of a store's objects that are part of a log's history.
func (u *Union) Add(ctx context.Context, store objects.Store, lineage catalog.Lineage) error {
	refs, err := ListRefs(ctx, lineage.In(store), segment.Segments, segment.Indexes)
	for _, ref := range refs {
		u.Replicas[ref.Name()] = append(u.Replicas[ref.Name()], &Replica{Store: store, Ref: ref})
	}
	return err
}

// InUse returns a replica of each object, in the order of their names.
func (u *Union) InUse() (all []*Replica) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(u.Replicas)) {
		all = append(all, u.Replicas[name][0])
	}
	return all
}

// LastBlock returns that of the last segment.
func (u *Union) LastBlock() (last uint64) {
	for _, r := range u.InUse() {
		if r.Ref.Level == 0 {
			last = max(last, r.Ref.LastBlock)
		}
	}
	return last
}

// List leaves out an index that reaches beyond the segments.
func (u *Union) List(_ context.Context, directory, after string) (listed []objects.Object, _ error) {
	last := u.LastBlock()
	for _, r := range u.InUse() {
		if name := r.Ref.Name(); path.Dir(name) == directory && name > after && r.Ref.LastBlock <= last {
			listed = append(listed, objects.Object{Name: name, Bytes: r.Ref.Bytes})
		}
	}
	return listed, nil
}

func (u *Union) Read(ctx context.Context, name string, offset int64, bytes int) ([]byte, error) {
	u.mu.Lock()
	replicas := u.Replicas[name]
	u.mu.Unlock()
	if replicas == nil {
		return nil, fs.ErrNotExist
	}
	return replicas[0].Store.Read(ctx, name, offset, bytes)
}

func (u *Union) Put(ctx context.Context, name string, data io.Reader, size int64) error {
	ref, isObject := segment.ParseRef(name, size)
	if err := u.Store.Put(ctx, name, data, size); err != nil || !isObject {
		return err
	}
	if size < 0 {
		indexes, err := ListRefs(ctx, u.Store, segment.Indexes)
		i := slices.IndexFunc(indexes, func(index segment.Ref) bool { return index.Name() == name })
		if i < 0 {
			return cmp.Or(err, fs.ErrNotExist)
		}
		ref = indexes[i]
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.Replicas[name] = []*Replica{{Store: u.Store, Ref: ref, Whole: true}}
	return nil
}

func (u *Union) String() string { return "the backup's and the survivors' together" }

// DropAfter leaves out the segments that begin after a block.
func (u *Union) DropAfter(block uint64) {
	maps.DeleteFunc(u.Replicas, func(_ string, all []*Replica) bool { return all[0].Ref.Level == 0 && all[0].Ref.FirstBlock > block })
}

// ReadThrough checks the objects whose replica in use is wanted, and turns to another replica where one is damaged.
// It reports whether that happened.
func (u *Union) ReadThrough(ctx context.Context, wanted func(*Replica) bool) (changed bool, _ error) {
	for _, first := range u.InUse() {
		name := first.Ref.Name()
		for all := u.Replicas[name]; wanted(first) && len(all) > 0 && !all[0].Whole; {
			switch err := VerifyObject(ctx, all[0].Store, all[0].Ref); {
			case err == nil:
				all[0].Whole = true
			case IsDamage(err):
				u.Damaged, changed = append(u.Damaged, all[0]), true
				all = all[1:]
				if u.Replicas[name] = all; len(all) == 0 {
					delete(u.Replicas, name)
				}
			default:
				return false, fmt.Errorf("reading %s in %v: %w", name, all[0].Store, err)
			}
		}
	}
	return changed, nil
}

// SetObjectAside moves a damaged object to where no catalog sees it, with as much of it as can be read.
func SetObjectAside(ctx context.Context, r *Replica) error {
	name := r.Ref.Name()
	kept := aside.Objects + "/" + strings.ReplaceAll(name, "/", "-")
	err := r.Store.Put(ctx, kept, &objectReader{ctx: ctx, store: r.Store, ref: r.Ref}, r.Ref.Bytes)
	if IsDamage(err) {
		err = r.Store.Put(ctx, kept, bytes.NewReader(nil), 0)
	}
	if err != nil {
		return err
	}
	return r.Store.Delete(ctx, name)
}

// DropEndingAfter leaves out the segments that have any block after one.
func (u *Union) DropEndingAfter(block uint64) {
	maps.DeleteFunc(u.Replicas, func(_ string, all []*Replica) bool { return all[0].Ref.Level == 0 && all[0].Ref.LastBlock > block })
}
