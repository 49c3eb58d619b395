package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/objects"
	"weft.dev/weft/internal/history/segment"
)

// asideDirectory is where a store keeps damaged objects of which no good copy was found.
const asideDirectory = "set-aside"

// A replica is one store's copy of an object.
type replica struct {
	store objects.Store
	ref   segment.Ref
	whole bool // it has been read through
}

// A union is several stores seen as one, so that a recovery can check its plan before it changes any of them.
// What is put into it goes to a store of drafts.
type union struct {
	objects.Store // the drafts

	mu       sync.Mutex
	replicas map[string][]*replica // by name; the first is the one in use
	damaged  []*replica
}

func listRefs(ctx context.Context, store objects.Store, directories ...string) (refs []segment.Ref, _ error) {
	for _, directory := range directories {
		listed, err := store.List(ctx, directory, "")
		if err != nil {
			return nil, fmt.Errorf("history's store, %v: %w", store, err)
		}
		for _, object := range listed {
			if ref, ok := segment.ParseRef(object.Name, object.Bytes); ok {
				refs = append(refs, ref)
			}
		}
	}
	return refs, nil
}

// add takes in those of a store's objects that are part of a log's history.
func (u *union) add(ctx context.Context, store objects.Store, lineage catalog.Lineage) error {
	refs, err := listRefs(ctx, lineage.In(store), segment.Segments, segment.Indexes)
	for _, ref := range refs {
		u.replicas[ref.Name()] = append(u.replicas[ref.Name()], &replica{store: store, ref: ref})
	}
	return err
}

// inUse returns a replica of each object, in the order of their names.
func (u *union) inUse() (all []*replica) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(u.replicas)) {
		all = append(all, u.replicas[name][0])
	}
	return all
}

// lastBlock returns that of the last segment.
func (u *union) lastBlock() (last uint64) {
	for _, r := range u.inUse() {
		if r.ref.Level == 0 {
			last = max(last, r.ref.LastBlock)
		}
	}
	return last
}

// List leaves out an index that reaches beyond the segments.
func (u *union) List(_ context.Context, directory, after string) (listed []objects.Object, _ error) {
	last := u.lastBlock()
	for _, r := range u.inUse() {
		if name := r.ref.Name(); path.Dir(name) == directory && name > after && r.ref.LastBlock <= last {
			listed = append(listed, objects.Object{Name: name, Bytes: r.ref.Bytes})
		}
	}
	return listed, nil
}

func (u *union) Read(ctx context.Context, name string, offset int64, bytes int) ([]byte, error) {
	u.mu.Lock()
	replicas := u.replicas[name]
	u.mu.Unlock()
	if replicas == nil {
		return nil, fs.ErrNotExist
	}
	return replicas[0].store.Read(ctx, name, offset, bytes)
}

func (u *union) Put(ctx context.Context, name string, data io.Reader, size int64) error {
	ref, isObject := segment.ParseRef(name, size)
	if err := u.Store.Put(ctx, name, data, size); err != nil || !isObject {
		return err
	}
	if size < 0 {
		indexes, err := listRefs(ctx, u.Store, segment.Indexes)
		i := slices.IndexFunc(indexes, func(index segment.Ref) bool { return index.Name() == name })
		if i < 0 {
			return cmp.Or(err, fs.ErrNotExist)
		}
		ref = indexes[i]
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.replicas[name] = []*replica{{store: u.Store, ref: ref, whole: true}}
	return nil
}

func (u *union) String() string { return "the backup's and the survivors' together" }

// dropAfter leaves out the segments that begin after a block.
func (u *union) dropAfter(block uint64) {
	maps.DeleteFunc(u.replicas, func(_ string, all []*replica) bool { return all[0].ref.Level == 0 && all[0].ref.FirstBlock > block })
}

// readThrough checks the objects whose replica in use is wanted, and turns to another replica where one is damaged.
// It reports whether that happened.
func (u *union) readThrough(ctx context.Context, wanted func(*replica) bool) (changed bool, _ error) {
	for _, first := range u.inUse() {
		name := first.ref.Name()
		for all := u.replicas[name]; wanted(first) && len(all) > 0 && !all[0].whole; {
			switch err := verify(ctx, all[0].store, all[0].ref); {
			case err == nil:
				all[0].whole = true
			case isDamage(err):
				u.damaged, changed = append(u.damaged, all[0]), true
				all = all[1:]
				if u.replicas[name] = all; len(all) == 0 {
					delete(u.replicas, name)
				}
			default:
				return false, fmt.Errorf("reading %s in %v: %w", name, all[0].store, err)
			}
		}
	}
	return changed, nil
}

// verify reads a whole segment or merged index, and compares it with its checksums.
func verify(ctx context.Context, store objects.Store, ref segment.Ref) error {
	if ref.Level > 0 {
		return segment.VerifyIndex(ctx, uncached{store, ref}, ref.Bytes, nil)
	}
	_, err := readSegment(ctx, store, ref)
	return err
}

// isDamage tells an object that is bad from a store that is away.
func isDamage(err error) bool {
	return errors.Is(err, segment.ErrDamaged) || errors.Is(err, fs.ErrNotExist) || objects.IsUnreadable(err)
}

// uncached is an object as a segment.Source.
type uncached struct {
	store objects.Store
	ref   segment.Ref
}

func (o uncached) Read(ctx context.Context, offset int64, bytes int) ([]byte, error) {
	return o.store.Read(ctx, o.ref.Name(), offset, bytes)
}

func (uncached) Cached(ctx context.Context, _ int64, load func(context.Context) ([]byte, error)) ([]byte, error) {
	return load(ctx)
}

// setAside moves a damaged object to where no catalog sees it, with as much of it as can be read.
func setAside(ctx context.Context, r *replica) error {
	name := r.ref.Name()
	aside := asideDirectory + "/" + strings.ReplaceAll(name, "/", "-")
	err := r.store.Put(ctx, aside, &objectReader{ctx: ctx, store: r.store, ref: r.ref}, r.ref.Bytes)
	if isDamage(err) {
		err = r.store.Put(ctx, aside, bytes.NewReader(nil), 0)
	}
	if err != nil {
		return err
	}
	return r.store.Delete(ctx, name)
}
