package layers

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"

	"weft.dev/weft/internal/platform/objects"
)

// Read returns a version's records. They end with an error unless they were all that Add was given. It changes nothing in the store.
func (s Stack) Read(ctx context.Context, store objects.Store) Records {
	return func(yield func(key, value []byte) error) error {
		m, sum := newMerger(shelf{store: store, directory: s.Directory}, s.Layers), newDigest()
		defer m.decoder.Close()
		for {
			if err := m.next(ctx); err != nil {
				return err
			} else if m.top == nil {
				break
			}
			sum.add(m.top.key, m.top.value)
			if err := yield(m.top.key, m.top.value); err != nil {
				return err
			}
		}
		if sum.Sum64() != s.Sum {
			return &DamageError{s.Layers[len(s.Layers)-1].ID, fmt.Errorf("the records in %s are not those that were stored", s.Directory)}
		}
		return nil
	}
}

// A digest sums up records.
type digest struct {
	*xxhash.Digest
	bytes   int64
	lengths [8]byte
}

func newDigest() *digest { return &digest{Digest: xxhash.New()} }

func (d *digest) add(key, value []byte) {
	binary.BigEndian.PutUint64(d.lengths[:], uint64(len(key))<<32|uint64(len(value)))
	for _, part := range [...][]byte{d.lengths[:], key, value} {
		_, _ = d.Write(part) // it has no way to fail
	}
	d.bytes += int64(len(key) + len(value))
}

// A cursor reads one layer. See writer.add for a record's bytes.
type cursor struct {
	Layer
	stripe, piece int    // the next to read
	plain, rest   []byte // the present piece, and what follows the present record in it

	key, value []byte
	isDeletion bool
	isDone     bool
}

// A merger reads some layers as one.
type merger struct {
	shelf
	decoder *zstd.Decoder
	cursors []*cursor // the newest layer's first
	// top has the present record. It is nil before the first and after the last.
	top *cursor
	// passed are the cursors that must move before the next record is chosen.
	passed []*cursor
}

func newMerger(s shelf, layers []Layer) *merger {
	m := &merger{shelf: s}
	m.decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1)) // the option is valid
	for i := range layers {
		m.cursors = append(m.cursors, &cursor{Layer: layers[len(layers)-1-i]})
	}
	m.passed = append(m.passed, m.cursors...)
	return m
}

func (m *merger) next(ctx context.Context) error {
	for {
		for _, c := range m.passed {
			if err := m.advance(ctx, c); err != nil {
				return err
			}
		}
		m.top, m.passed = nil, m.passed[:0]
		for _, c := range m.cursors {
			if c.isDone {
				continue
			}
			order := -1
			if m.top != nil {
				order = bytes.Compare(c.key, m.top.key)
			}
			if order < 0 {
				m.top, m.passed = c, m.passed[:0]
			}
			if order <= 0 {
				m.passed = append(m.passed, c)
			}
		}
		if m.top == nil || !m.top.isDeletion {
			return nil
		}
	}
}

func (m *merger) advance(ctx context.Context, c *cursor) error {
	if len(c.rest) == 0 {
		if c.isDone = c.stripe == len(c.Stripes); c.isDone {
			return nil
		}
		if err := m.load(ctx, c); err != nil {
			return err
		}
	}
	var numbers [3]uint64
	for i := range numbers {
		number, n := binary.Uvarint(c.rest)
		if n <= 0 {
			return &DamageError{c.ID, errMalformed}
		}
		numbers[i], c.rest = number, c.rest[n:]
	}
	shared, own, size := numbers[0], numbers[1], max(numbers[2], 1)-1
	if left := uint64(len(c.rest)); shared > uint64(len(c.key)) || own > left || size > left-own {
		return &DamageError{c.ID, errMalformed}
	}
	c.key, c.isDeletion = append(c.key[:shared], c.rest[:own]...), numbers[2] == 0
	c.value, c.rest = c.rest[own:][:size], c.rest[own+size:]
	return nil
}

var errMalformed = errors.New("a piece is malformed")

func (m *merger) load(ctx context.Context, c *cursor) error {
	data, err := m.member(ctx, c.Layer, c.stripe, c.piece)
	if err != nil {
		return err
	}
	if c.plain, err = m.decoder.DecodeAll(data, c.plain[:0]); err != nil {
		return &DamageError{c.ID, err}
	}
	if c.rest, c.piece = c.plain, c.piece+1; c.piece < len(c.Stripes[c.stripe])-1 {
		return nil
	}
	if m.mends {
		_, err = m.member(ctx, c.Layer, c.stripe, c.piece)
	}
	c.stripe, c.piece = c.stripe+1, 0
	return err
}
