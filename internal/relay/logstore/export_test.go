package logstore

import (
	"github.com/cockroachdb/pebble/v2"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// Visited returns how many keys and attempts the view's scans have yielded.
func (v *View) Visited() int { return v.visited }

// DB returns the catalog.
func (a *Archive) DB() *pebble.DB { return a.db }

// SetSegmentEntries makes segments end sooner.
func (a *Archive) SetSegmentEntries(n entry.Position) { a.segmentEntries = n }

// Write is Append for batches that are not packed.
func (a *Archive) Write(log []*entry.Batch) error {
	packed := make([]*Batch, len(log))
	for i, b := range log {
		packed[i] = NewBatch(b.Pack(), nil)
	}
	return a.Append(packed)
}

// Follow is Cut, decoded.
func (v *View) Follow(g entry.Group, after entry.Position) ([]*entry.Entry, entry.Position, error) {
	var part entry.Part
	watermark, err := v.Cut(&protocol.FollowRequest{Group: g, After: after}, &part)
	if err != nil {
		return nil, 0, err
	}
	entries, _, _, err := entry.UnpackPart(part.Data)
	return entries, watermark, err
}
