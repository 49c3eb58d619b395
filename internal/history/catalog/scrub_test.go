package catalog_test

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/objects"
)

// A worn store fails to read one object until that is written again.
type worn struct {
	objects.Store
	name   string
	err    error
	mended atomic.Bool
}

func (w *worn) Read(ctx context.Context, name string, offset int64, bytes int) ([]byte, error) {
	if name == w.name && !w.mended.Load() {
		return nil, w.err
	}
	return w.Store.Read(ctx, name, offset, bytes)
}

func (w *worn) Put(ctx context.Context, name string, data io.Reader, size int64) error {
	w.mended.CompareAndSwap(false, name == w.name)
	return w.Store.Put(ctx, name, data, size)
}

func always() bool { return true }

func TestAScrubGoesPastWhatItCannotReadAndThatIsMended(t *testing.T) {
	if clocktest.Run(t, TestAScrubGoesPastWhatItCannotReadAndThatIsMended) {
		return
	}
	for _, failure := range []error{syscall.EIO, objects.ErrShort, syscall.Errno(117)} {
		store := &worn{Store: newStore(t), err: failure}
		c, whole := open(t, store), open(t, newStore(t))
		var refs []segment.Ref
		for first := uint64(1); first < 30; first += 10 {
			small.seal(t, whole, first, first+9)
			refs = append(refs, small.seal(t, c, first, first+9))
		}
		flip(t, store, refs[2], 100)
		store.name = refs[0].Name()
		err := c.Scrub(t.Context(), always)
		if found := c.Damaged(); err != nil || len(found) != 2 || slices.Contains(found, refs[1]) || c.Intact().LastBlock != 0 {
			t.Fatalf("with %v, a scrub finds %v, and ends with %v", failure, found, err)
		}
		if must(t, copyFrom(t, c, whole)); c.Intact() != refs[2] {
			t.Fatalf("with %v, a copy leaves %v", failure, c.Damaged())
		}
		small.check(t, c, rand.New(rand.NewPCG(1, 1)), 30)
	}
}

func TestWhatAStoreDoesNotGiveIsNeitherDamagedNorWhole(t *testing.T) {
	for _, failure := range []error{errors.New("503 SlowDown"), io.ErrUnexpectedEOF, syscall.EMFILE, context.DeadlineExceeded} {
		store := &worn{Store: newStore(t), err: failure}
		c := open(t, store)
		withheld, flipped := small.seal(t, c, 1, 10), small.seal(t, c, 11, 20)
		flip(t, store, flipped, 100)
		store.name = withheld.Name()
		if err := c.Scrub(t.Context(), always); !errors.Is(err, failure) || !slices.Equal(c.Damaged(), []segment.Ref{flipped}) {
			t.Errorf("with %v, a scrub finds %v, and ends with %v", failure, c.Damaged(), err)
		}
		if _, err := c.ReadThrough(t.Context(), 1, time.Minute); err == nil || errors.Is(err, segment.ErrDamaged) {
			t.Errorf("with %v, reading the segment through gives %v", failure, err)
		}
	}
}

func TestADamagedSegmentIsMendedFromSegmentsOfOtherBounds(t *testing.T) {
	if clocktest.Run(t, TestADamagedSegmentIsMendedFromSegmentsOfOtherBounds) {
		return
	}
	store := newStore(t)
	c, other := open(t, store), open(t, newStore(t))
	flip(t, store, small.seal(t, c, 1, 20), 100)
	small.seal(t, other, 1, 7)
	small.seal(t, other, 8, 20)
	must(t, c.Scrub(t.Context(), always))
	if must(t, copyFrom(t, c, other)); c.Damaged() != nil || c.Intact().LastBlock != 20 {
		t.Fatalf("a copy leaves %v, and the store whole up to block %d", c.Damaged(), c.Intact().LastBlock)
	}
	small.check(t, c, rand.New(rand.NewPCG(1, 1)), 20)
}

func TestDamageIsKnownToAllWhoUseTheStoreUntilItIsPutRight(t *testing.T) {
	store := newStore(t)
	finder := open(t, store)
	good, bad := small.seal(t, finder, 1, 10), small.seal(t, finder, 11, 20)
	flip(t, store, bad, 100)
	if _, err := finder.ReadThrough(t.Context(), 11, time.Minute); !errors.Is(err, segment.ErrDamaged) {
		t.Fatalf("reading a damaged segment through gives %v", err)
	}
	must(t, finder.ShareDamage(t.Context()))
	other := open(t, store) // or the same after a restart
	must(t, other.ShareDamage(t.Context()))
	if other.Recheck(t.Context()); other.Intact() != good {
		t.Fatalf("another node calls the store whole up to block %d", other.Intact().LastBlock)
	}

	flip(t, store, bad, 100)
	other.Recheck(t.Context())
	must(t, finder.ShareDamage(t.Context()))
	must(t, other.ShareDamage(t.Context()))
	if finder.Intact() != bad || other.Intact() != bad {
		t.Fatalf("with a good copy in place, there are still %v and %v", finder.Damaged(), other.Damaged())
	}
}

func TestASegmentThatTheStoreWithholdsIsCopiedAgain(t *testing.T) {
	if clocktest.Run(t, TestASegmentThatTheStoreWithholdsIsCopiedAgain) {
		return
	}
	store := &worn{Store: newStore(t), err: syscall.EACCES}
	c, other := open(t, store), open(t, newStore(t))
	small.seal(t, other, 1, 10)
	store.name = small.seal(t, c, 1, 10).Name()
	if err := c.Scrub(t.Context(), always); !errors.Is(err, store.err) {
		t.Fatalf("the scrub ends with %v", err)
	}
	must(t, copyFrom(t, c, other))
	must(t, c.Scrub(t.Context(), always))
}
