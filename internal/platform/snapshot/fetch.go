package snapshot

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/durable"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

const (
	// Each stream has one chunk under way. Together that fills a fast link, yet
	// is only about 10 ms of one, so other calls do not queue long behind it.
	// Each has a connection of its own, because one would be encrypted on one core.
	chunkBytes = 192 << 10
	streams    = 12

	takeTimeout = 20 * time.Second
	// A source that sends no part of a chunk for so long is left, even if it answers pings: its disk may hang.
	chunkTimeout = 10 * time.Second
	retryPause   = 100 * time.Millisecond
	// A lost source is awaited for as long as copying its part again would take, at this rate.
	assumedBytesPerSecond = 50 << 20

	planName   = "plan.json"
	partSuffix = ".part"
)

// ErrNoSource means that no source would give a whole snapshot just now.
var ErrNoSource = errors.New("no node gives a snapshot")

// Progress describes a copy under way.
type Progress struct {
	Source      string
	Done, Total int64         // bytes
	Left        time.Duration // at the rate so far
	Checking    bool          // all has arrived, and is being read through
}

func (p Progress) String() string {
	if p.Checking {
		return fmt.Sprintf("checking the %d MiB that it has copied from %s", p.Total>>20, p.Source)
	}
	return fmt.Sprintf("copying from %s: %d of %d MiB, about %v left", p.Source, p.Done>>20, p.Total>>20, p.Left.Round(time.Second))
}

// A plan is what a receiver must remember in order to resume.
type plan struct {
	Source string
	protocol.Snapshot
	Sum uint64 // of the rest: an empty file, whose name says something, is made without asking the source
}

func (p plan) sum() uint64 {
	p.Sum = 0
	text, _ := json.Marshal(p) // it holds only names and numbers
	return xxhash.Sum64(text)
}

// A sourceError is a failure that another source might not have.
type sourceError struct{ error }

// Fetch copies the snapshot of the first willing source to dir, which must not
// exist. It needs only env's FS. progress, if any, is called often, by one
// goroutine at a time. After an error, calling again goes on where it stopped.
//
// A copy that would not leave the disk's floor free is not begun, and one that runs out of room is removed. The next source may have
// a smaller snapshot. If none fits, database.IsFull is true of the error.
//
// dir appears only once the copy has passed database.Verify. If one fails, its source is told, and the next is tried.
func Fetch(ctx context.Context, env *node.Env, sources []*peers.Member, dir string, progress func(Progress)) error {
	return FetchWith(ctx, env, sources, dir, progress, nil)
}

// A Verifier reads a copy through, as database.Verify does.
type Verifier func(ctx context.Context, disk vfs.FS, dir string) error

// FetchWith is Fetch for a folder that has other files beside the database. Without a verifier it is Fetch.
func FetchWith(ctx context.Context, env *node.Env, sources []*peers.Member, dir string, progress func(Progress), verify Verifier) error {
	defer env.SetProgress(0)
	r := &receiver{fs: env.FS, verify: verify, dir: dir + partSuffix, report: func(p Progress) {
		env.SetProgress(float64(p.Done) / float64(max(p.Total, 1)))
		if progress != nil {
			progress(p)
		}
	}}
	unfinished := r.loadPlan()
	var refusals []string
	var noRoom error
	attempt := func(source *peers.Member, resumed *plan) (final bool, err error) {
		err = r.fetch(ctx, source, resumed, dir)
		if database.IsFull(err) && ctx.Err() == nil {
			noRoom = err
			return false, nil
		}
		if _, ok := errors.AsType[sourceError](err); !ok || ctx.Err() != nil {
			return true, err
		}
		refusals = append(refusals, err.Error())
		return false, nil
	}
	if i := slices.IndexFunc(sources, func(m *peers.Member) bool { return m.Name == unfinished.Source }); i >= 0 {
		if final, err := attempt(sources[i], &unfinished); final {
			return err
		}
		sources = slices.Concat(sources[:i], sources[i+1:], sources[i:i+1]) // it has just failed
	}
	for _, source := range sources {
		if final, err := attempt(source, nil); final {
			return err
		}
	}
	return cmp.Or(noRoom, fmt.Errorf("%w (%s)", ErrNoSource, strings.Join(refusals, "; ")))
}

type receiver struct {
	fs      vfs.FS
	dir     string
	report  func(Progress)
	verify  Verifier
	checked *database.Checked // of the files in dir

	mu       sync.Mutex
	progress Progress
	began    time.Time
	moved    int64 // since began
}

func (r *receiver) fetch(ctx context.Context, source *peers.Member, p *plan, dir string) error {
	peer := source.Peer.Apart()
	defer peer.Close()
	if p == nil {
		var err error
		if p, err = take(ctx, peer, source.Name); err != nil {
			return sourceError{err}
		}
		if err := r.begin(p); err != nil {
			return errors.Join(err, r.giveUp(ctx, peer, p)) // nobody can resume it, and the source offers only a few at once
		}
	}
	r.checked, r.began, r.moved = new(database.Checked), time.Now(), 0
	if err := r.copyInRounds(ctx, peer, p); database.IsFull(err) {
		return errors.Join(err, r.giveUp(ctx, peer, p))
	} else if err != nil {
		if failure, ok := errors.AsType[sourceError](err); ok && rpc.CodeOf(failure.error) == rpc.Failed && ctx.Err() == nil {
			doubt(ctx, peer, p) // it can't read its own file
		}
		return err
	}
	if err := r.check(ctx, peer, p); err != nil {
		return err
	}
	// Without its plan the folder is whole. A crash before the rename only wastes it.
	if err := errors.Join(r.fs.Remove(r.path(planName)), durable.SyncFolder(r.fs, r.dir)); err != nil {
		return err
	}
	if err := r.fs.Rename(r.dir, dir); err != nil {
		return err
	}
	release(ctx, peer, p)
	return durable.SyncFolder(r.fs, r.fs.PathDir(dir))
}

// take has a source make a snapshot.
func take(ctx context.Context, peer *rpc.Peer, source string) (*plan, error) {
	ctx, cancel := context.WithTimeout(ctx, takeTimeout)
	defer cancel()
	snapshot, err := protocol.TakeSnapshot.Call(ctx, peer, &protocol.None{})
	if err != nil {
		return nil, err
	}
	p := &plan{Source: source, Snapshot: *snapshot}
	if slices.ContainsFunc(p.Files, func(f protocol.SnapshotFile) bool { return !plain(f.Name) }) {
		release(ctx, peer, p)
		return nil, fmt.Errorf("%s offers a file outside its snapshot", source)
	}
	return p, nil
}

// release tells the source that a snapshot is no longer needed. If that is not heard, its lease ends.
func release(ctx context.Context, peer *rpc.Peer, p *plan) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, _ = protocol.DropSnapshot.Call(ctx, peer, &protocol.SnapshotID{ID: p.ID})
}

// check reads the copy through. The chunks' sums cover only the transfer: the source makes them from whatever its disk returns.
func (r *receiver) check(ctx context.Context, peer *rpc.Peer, p *plan) error {
	r.progress.Checking = true
	r.report(r.progress)
	verify := r.verify
	if verify == nil {
		verify = r.checked.Verify
	}
	err := verify(ctx, r.fs, r.dir)
	if !errors.Is(err, database.ErrDamaged) {
		return err
	}
	doubt(ctx, peer, p)
	if err := r.fs.RemoveAll(r.dir); err != nil {
		return err
	}
	return sourceError{fmt.Errorf("the copy from %s: %w", p.Source, err)}
}

// doubt gives up a snapshot, and has its source check its files. If that is not heard, the source's own scrub will get there.
func doubt(ctx context.Context, peer *rpc.Peer, p *plan) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	_, _ = protocol.DoubtSnapshot.Call(ctx, peer, &protocol.None{})
	_, _ = protocol.DropSnapshot.Call(ctx, peer, &protocol.SnapshotID{ID: p.ID})
}

func (r *receiver) path(name string) string { return r.fs.PathJoin(r.dir, name) }

// loadPlan returns the plan of an unfinished copy, or an empty one.
func (r *receiver) loadPlan() (p plan) {
	file, err := r.fs.Open(r.path(planName))
	if err != nil {
		return plan{}
	}
	defer file.Close()
	if json.NewDecoder(file).Decode(&p) != nil || p.Sum != p.sum() {
		return plan{}
	}
	return p
}

// begin makes the folder anew, with only a plan in it.
func (r *receiver) begin(p *plan) error {
	if err := errors.Join(r.fs.RemoveAll(r.dir), r.fs.MkdirAll(r.dir, 0o755), durable.SyncFolder(r.fs, r.fs.PathDir(r.dir))); err != nil {
		return err
	}
	return r.writePlan(p)
}

func (r *receiver) writePlan(p *plan) error {
	p.Sum = p.sum()
	return WriteFile(r.fs, r.path(planName), func(w io.Writer) error { return json.NewEncoder(w).Encode(p) })
}

// missing returns the plan's files that the folder lacks, and counts the others as progress.
func (r *receiver) missing(p *plan) (missing []protocol.SnapshotFile) {
	r.progress = Progress{Source: p.Source}
	for _, f := range p.Files {
		r.progress.Total += f.Bytes
		if info, err := r.fs.Stat(r.path(f.Name)); err == nil && info.Size() == f.Bytes {
			r.progress.Done += f.Bytes
		} else if !isOrigin(f) {
			missing = append(missing, f)
		}
	}
	return missing
}

func (r *receiver) copyFiles(ctx context.Context, peer *rpc.Peer, id uint64, missing []protocol.SnapshotFile) error {
	// Largest first, so that the streams end together.
	slices.SortFunc(missing, func(a, b protocol.SnapshotFile) int { return int(b.Bytes - a.Bytes) })
	queue := make(chan protocol.SnapshotFile, len(missing))
	for _, f := range missing {
		queue <- f
	}
	close(queue)
	group, ctx := errgroup.WithContext(ctx)
	for range streams {
		group.Go(func() error {
			link := peer.Apart()
			defer link.Close()
			for f := range queue {
				if err := WriteFile(r.fs, r.path(f.Name), func(w io.Writer) error { return r.copyFile(ctx, link, id, f, w) }); err != nil {
					return err
				}
				if r.verify == nil {
					r.checked.Check(ctx, r.fs, r.path(f.Name))
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func (r *receiver) copyFile(ctx context.Context, peer *rpc.Peer, id uint64, f protocol.SnapshotFile, w io.Writer) error {
	for offset := int64(0); offset < f.Bytes; offset += chunkBytes {
		data, err := r.readChunk(ctx, peer, &protocol.ChunkRequest{ID: id, Name: f.Name, Offset: offset, Bytes: int(min(chunkBytes, f.Bytes-offset))})
		if err != nil {
			return sourceError{err}
		}
		if _, err := w.Write(data); err != nil {
			return err
		}
		r.advance(len(data))
	}
	return nil
}

func (r *receiver) readChunk(ctx context.Context, peer *rpc.Peer, request *protocol.ChunkRequest) ([]byte, error) {
	r.mu.Lock()
	patience := 2*time.Second + time.Duration(r.progress.Done/assumedBytesPerSecond)*time.Second
	r.mu.Unlock()
	patience = min(patience, lease/4)
	for deadline := time.Now().Add(patience); ; {
		call, cancel := peer.WhileArriving(ctx, max(chunkTimeout, patience))
		chunk, err := protocol.ReadSnapshot.Call(call, peer, request)
		if cancel(); err != nil && errors.Is(context.Cause(call), context.DeadlineExceeded) {
			return nil, rpc.Errorf(rpc.NotReady, "%s gives no chunk of %s: %v", peer.Name, request.Name, context.Cause(call))
		}
		if err == nil && (len(chunk.Data) != request.Bytes || xxhash.Sum64(chunk.Data) != chunk.Sum) {
			err = rpc.Errorf(rpc.NotReady, "a chunk of %s from %s is damaged", request.Name, peer.Name)
		}
		if err == nil {
			return chunk.Data, nil
		}
		if code := rpc.CodeOf(err); code != rpc.Unreachable && code != rpc.NotReady || time.Now().After(deadline) {
			return nil, err
		}
		time.Sleep(retryPause)
	}
}

func (r *receiver) advance(bytes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := &r.progress
	p.Done += int64(bytes)
	r.moved += int64(bytes)
	p.Left = time.Duration(float64(time.Since(r.began)) * float64(p.Total-p.Done) / float64(r.moved))
	r.report(*p)
}
