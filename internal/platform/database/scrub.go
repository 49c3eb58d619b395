package database

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/platform/durable"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// A scrub reads scrubBytes in each scrubStep. Then it rests for ten times as long as it took, within these bounds.
	scrubBytes   = 1 << 20
	scrubStep    = 250 * time.Millisecond
	shortestRest = 20 * time.Second
	longestRest  = 10 * time.Minute

	// damageNote is a file in the database's folder that says what was found. With it, a restart does not forget.
	damageNote = "damage.txt"
)

// A Scrubber knows whether one database is damaged. It looks for damage in what is never read, while
// other nodes still have that whole. The database stays in use: a read of a damaged block fails, and others do not.
type Scrubber struct {
	disk vfs.FS
	dir  string
	log  *slog.Logger

	hurried atomic.Bool
	wake    chan struct{}
	found   chan struct{}
	badFile string // belongs to Run, as does noted
	noted   bool

	mu      sync.Mutex
	damage  error
	reports int
	// Passes count from 1. These are the last that has begun, that has ended, and that Prove has hurried.
	begun, ended, awaited uint64
	outcome               error // of the last that has ended
}

// NewScrubber returns one for the database in a folder, which need not be open yet.
func NewScrubber(disk vfs.FS, dir string, log *slog.Logger) *Scrubber {
	s := &Scrubber{disk: disk, dir: dir, log: log, wake: make(chan struct{}, 1), found: make(chan struct{}, 1)}
	if note, err := disk.Open(disk.PathJoin(dir, damageNote)); err == nil {
		defer note.Close()
		why, _ := io.ReadAll(io.LimitReader(note, 1<<10)) // the file's name says enough
		s.noted = true
		s.Report(errors.New("before the last start: " + string(why)))
	}
	return s
}

// Report notes damage that a read has met. It does not block.
func (s *Scrubber) Report(damage error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.reports++; s.damage == nil {
		s.damage = damage
		signal(s.found)
		signal(s.wake)
	}
}

// Damage returns what is known. It becomes nil again only after a whole pass has found nothing, as when the damage has been pruned.
func (s *Scrubber) Damage() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.damage
}

// AwaitDamage returns what is known, once there is some. It returns nil when the context ends. One caller at a time.
func (s *Scrubber) AwaitDamage(ctx context.Context) error {
	for ctx.Err() == nil {
		if damage := s.Damage(); damage != nil {
			return damage
		}
		select {
		case <-s.found:
		case <-ctx.Done():
		}
	}
	return nil
}

// Hurry has all files read now, at full speed, because there is reason to doubt them. It does not block.
func (s *Scrubber) Hurry() {
	s.hurried.Store(true)
	signal(s.wake)
}

// Prove has all files read anew, at full speed. It does not block. Call it with 0, and then with the pass that it has
// returned, until it says that this or a later one has found them whole, or has failed.
func (s *Scrubber) Prove(pass uint64) (_ uint64, isWhole bool, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if pass == 0 || pass > s.awaited { // the latter is from before a restart
		pass, s.awaited = s.begun+1, s.begun+1
		s.Hurry()
	}
	if s.ended < pass {
		return pass, false, nil
	}
	return pass, s.outcome == nil, s.outcome
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// A Check reads some files through, and returns ErrDamaged if they are. It calls pace with the size of each read, and ends if that fails.
type Check func(pace func(bytes int) error) error

// Run makes one pass after another until the context ends. The database must stay open until then.
// Each pass ends with the checks of the folder's other files.
func (s *Scrubber) Run(ctx context.Context, db *pebble.DB, others ...Check) {
	for ctx.Err() == nil {
		s.keepNote()
		s.mu.Lock()
		began, reports := time.Now(), s.reports
		s.begun++
		s.mu.Unlock()
		err := s.pass(ctx, db, others...)
		switch {
		case ctx.Err() != nil:
		case errors.Is(err, ErrDamaged):
			s.Report(err)
		case err != nil:
			s.log.Warn("a scrub could not read all files", "folder", s.dir, "error", err)
		default:
			s.mu.Lock()
			if s.reports == reports {
				s.damage = nil
			}
			s.mu.Unlock()
		}
		s.mu.Lock()
		s.ended, s.outcome = s.begun, err
		s.mu.Unlock()
		s.keepNote()
		select {
		case <-time.After(min(max(10*time.Since(began), shortestRest), longestRest)):
		case <-s.wake:
		case <-ctx.Done():
		}
	}
}

// keepNote makes the folder say whether damage is known. If the disk refuses, the next start has to find it again.
func (s *Scrubber) keepNote() {
	path := s.disk.PathJoin(s.dir, damageNote)
	switch damage := s.Damage(); {
	case damage == nil && s.noted:
		s.noted = s.disk.Remove(path) != nil
	case damage != nil && !s.noted:
		if note, err := s.disk.Create(path, vfs.WriteCategoryUnspecified); err == nil {
			_, _ = io.WriteString(note, damage.Error())
			s.noted = errors.Join(note.Sync(), note.Close(), durable.SyncFolder(s.disk, s.dir)) == nil
		}
	}
}

// pass reads the files that are live as it begins. It ends at the first damage, but not at another failure.
func (s *Scrubber) pass(ctx context.Context, db *pebble.DB, others ...Check) (failure error) {
	hurried, unpaused := s.hurried.Swap(false), 0
	pace := func(bytes int) error {
		if unpaused += bytes; unpaused >= scrubBytes && !hurried && !s.hurried.Load() {
			unpaused = 0
			wait.For(ctx, scrubStep)
		}
		return ctx.Err()
	}
	// In random order, so that a node which restarts often still gets to each.
	names, sizes := liveFilesAndSizes(db)
	rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	if i := slices.Index(names, s.badFile); i > 0 {
		names[0], names[i] = names[i], names[0]
	}
	for _, name := range names {
		s.keepNote()
		switch err := asDamage(name, checkLive(s.disk, s.disk.PathJoin(s.dir, name), sizes, pace)); {
		case ctx.Err() != nil:
			return ctx.Err()
		case err == nil || !slices.Contains(liveFiles(db), name): // compacted away meanwhile
		case errors.Is(err, ErrDamaged):
			s.badFile = name
			return err
		default:
			failure = err
		}
	}
	// The catalog's last record may be half written. One that stays so is damaged.
	if place, err := checkCatalog(s.disk, s.dir); err != nil && wait.For(ctx, time.Second) {
		if again, err := checkCatalog(s.disk, s.dir); err != nil && again == place {
			return asDamage(place, err)
		}
	}
	for _, check := range others {
		failure = errors.Join(check(pace), failure)
	}
	return failure
}
