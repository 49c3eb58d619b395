package layers

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/klauspost/compress/zstd"

	"weft.dev/weft/internal/platform/objects"
)

// A layer's first stripe has small pieces, so that a small layer's XOR is small too. Each later stripe's are four times as large, up to the limit.
const (
	firstPieceBytes   = 32 << 10
	largestPieceBytes = 2 << 20
)

// Add stores a new version, and returns its stack. The receiver is any earlier version, or has only a Directory.
//
// If it succeeds, every object of the new stack is durable, and has just been read and found whole. Damage that parity covers is
// mended in place. After a *DamageError, call it again on the stack Below that layer. What a failure leaves behind is for Sweep.
func (s Stack) Add(ctx context.Context, store objects.Store, records Records) (Stack, error) {
	on, below := shelf{store: store, directory: s.Directory, mends: true}, s.foundation()
	old, w, sum := newMerger(on, below), newWriter(on), newDigest()
	defer old.decoder.Close()
	// deleteBefore passes the old records that the new version lacks. With a nil key those are all that are left.
	deleteBefore := func(key []byte) (err error) {
		for err == nil && old.top != nil && (key == nil || bytes.Compare(old.top.key, key) < 0) {
			if err = w.add(ctx, old.top.key, nil, true); err == nil {
				err = old.next(ctx)
			}
		}
		return err
	}
	if err := old.next(ctx); err != nil {
		return Stack{}, err
	}
	var last []byte
	err := records(func(key, value []byte) error {
		if bytes.Compare(key, last) <= 0 {
			return fmt.Errorf("the key %x comes after %x", key, last)
		}
		last = append(last[:0], key...)
		sum.add(key, value)
		if err := deleteBefore(key); err != nil {
			return err
		}
		if old.top != nil && bytes.Equal(old.top.key, key) {
			isSame := bytes.Equal(old.top.value, value)
			if err := old.next(ctx); err != nil || isSame {
				return err
			}
		}
		return w.add(ctx, key, value, false)
	})
	if err == nil {
		err = deleteBefore(nil)
	}
	if err == nil {
		err = w.finish(ctx)
	}
	if err != nil {
		return Stack{}, err
	}
	return Stack{s.Directory, append(slices.Clip(below), w.layer), sum.bytes, sum.Sum64()}, nil
}

// A writer makes one layer.
type writer struct {
	shelf
	encoder *zstd.Encoder
	layer   Layer    // with its finished stripes
	stripe  []Object // the open stripe's pieces
	parity  []byte   // their XOR
	plain   []byte   // the open piece
	last    []byte   // its last key
}

func newWriter(s shelf) *writer {
	w := &writer{shelf: s, layer: Layer{ID: rand.Uint64()}}
	w.encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20)) // the options are valid
	return w
}

// add writes three numbers: the bytes that the key shares with the one before, its other bytes, and the value's size plus one, or 0 for a deletion.
// Those other bytes and the value follow.
func (w *writer) add(ctx context.Context, key, value []byte, isDeletion bool) error {
	shared, size := 0, len(value)+1
	for shared < min(len(key), len(w.last)) && key[shared] == w.last[shared] {
		shared++
	}
	if isDeletion {
		size = 0
	}
	for _, number := range [...]int{shared, len(key) - shared, size} {
		w.plain = binary.AppendUvarint(w.plain, uint64(number))
	}
	w.plain, w.last = append(append(w.plain, key[shared:]...), value...), append(w.last[:0], key...)
	if len(w.plain) < min(firstPieceBytes<<(2*min(len(w.layer.Stripes), 8)), largestPieceBytes) {
		return nil
	}
	if err := w.endPiece(ctx); err != nil || len(w.stripe) < stripePieces {
		return err
	}
	return w.endStripe(ctx)
}

func (w *writer) endPiece(ctx context.Context) error {
	data := w.encoder.EncodeAll(w.plain, nil) // a Put that is given up may still read it
	w.plain, w.last, w.parity = w.plain[:0], w.last[:0], xor(w.parity, data)
	return w.putMember(ctx, data)
}

func (w *writer) endStripe(ctx context.Context) error {
	err := w.putMember(ctx, w.parity)
	w.layer.Stripes, w.stripe, w.parity = append(w.layer.Stripes, w.stripe), nil, nil
	return err
}

func (w *writer) putMember(ctx context.Context, data []byte) error {
	o, err := w.put(ctx, w.layer.name(w.directory, len(w.layer.Stripes), len(w.stripe)), data)
	w.stripe = append(w.stripe, o)
	return err
}

func (w *writer) finish(ctx context.Context) error {
	if len(w.plain) > 0 {
		if err := w.endPiece(ctx); err != nil {
			return err
		}
	}
	if len(w.stripe) == 0 {
		return nil
	}
	return w.endStripe(ctx)
}
