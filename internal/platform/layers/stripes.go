package layers

import (
	"bytes"
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/cespare/xxhash/v2"

	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/wait"
)

// A stack has thousands of objects, so one refusal by the store must not end the work.
const (
	tries      = 4
	retryPause = time.Second
)

var errChecksum = errors.New("it has another checksum")

func isDamage(err error) bool {
	return errors.Is(err, errChecksum) || errors.Is(err, fs.ErrNotExist) || objects.IsUnreadable(err)
}

// A shelf reads and writes the objects of one directory.
type shelf struct {
	store     objects.Store
	directory string
	// mends says that a damaged object is written again, and that the XORs are checked too.
	mends bool
}

func persist(ctx context.Context, try func() error) error {
	err := try()
	for i := 1; i < tries && err != nil && !isDamage(err) && wait.For(ctx, retryPause); i++ {
		err = try()
	}
	return err
}

func (s shelf) get(ctx context.Context, name string, o Object) (data []byte, err error) {
	err = persist(ctx, func() error {
		if data, err = s.store.Read(ctx, name, 0, o.Bytes); err == nil && xxhash.Sum64(data) != o.Sum {
			return errChecksum
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("reading %s in %v: %w", name, s.store, err)
	}
	return data, ctx.Err()
}

// put returns once the object is durable, and has been read back.
func (s shelf) put(ctx context.Context, name string, data []byte) (Object, error) {
	o := Object{len(data), xxhash.Sum64(data)}
	if err := persist(ctx, func() error { return s.store.Put(ctx, name, bytes.NewReader(data), int64(len(data))) }); err != nil {
		return o, fmt.Errorf("writing %s to %v: %w", name, s.store, err)
	}
	_, err := s.get(ctx, name, o)
	return o, err
}

// member returns one object of a stripe. If that is damaged, it is made from all the others.
func (s shelf) member(ctx context.Context, l Layer, stripe, wanted int) ([]byte, error) {
	members, name := l.Stripes[stripe], l.name(s.directory, stripe, wanted)
	data, damage := s.get(ctx, name, members[wanted])
	if !isDamage(damage) {
		return data, damage
	}
	for i, o := range members {
		if i == wanted {
			continue
		}
		other, err := s.get(ctx, l.name(s.directory, stripe, i), o)
		if isDamage(err) {
			return nil, &DamageError{l.ID, fmt.Errorf("%v, and %v", damage, err)}
		} else if err != nil {
			return nil, err
		}
		data = xor(data, other)
	}
	if data = data[:members[wanted].Bytes]; !s.mends {
		return data, nil
	}
	_, err := s.put(ctx, name, data)
	return data, err
}

// xor adds to a sum, which grows as if both ended in zeros.
func xor(sum, data []byte) []byte {
	sum = append(sum, make([]byte, max(len(data)-len(sum), 0))...)
	subtle.XORBytes(sum, sum, data)
	return sum
}
