package catalog

import (
	"context"
	"errors"
	"io/fs"

	"github.com/cespare/xxhash/v2"

	"weft.dev/weft/internal/history/segment"
)

const scrubBytes = 1 << 20

// Scrub reads every segment and merged index and compares them with their checksums, so that damage is found while another node
// still has a good copy. It calls rest after each megabyte, and stops if that returns false.
func (c *Catalog) Scrub(ctx context.Context, rest func() bool) error {
	for _, ref := range c.Segments(0) {
		sum, object := xxhash.New(), &source{c, ref, ref.Name()}
		for offset := int64(0); offset < ref.Bytes; offset += scrubBytes {
			data, err := object.Read(ctx, offset, int(min(scrubBytes, ref.Bytes-offset)))
			if err != nil || !rest() {
				return c.blame(ref, err)
			}
			_, _ = sum.Write(data) // a hash takes everything
		}
		if sum.Sum64() != ref.ID {
			_ = c.blame(ref, segment.ErrDamaged) // Damaged tells of it
		}
	}
	for _, ref := range c.current.Load().merged {
		// Damaged tells of damage, and an index may have been merged away meanwhile.
		if err := c.verifyIndex(ctx, ref, rest); err != nil && !errors.Is(err, segment.ErrDamaged) && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// verifyIndex reads an object's whole index from the store, and notes any damage. rest is as for Scrub, or nil.
func (c *Catalog) verifyIndex(ctx context.Context, ref segment.Ref, rest func() bool) error {
	return c.blame(ref, segment.VerifyIndex(ctx, &source{c, ref, ref.Name()}, ref.Bytes, rest))
}
