// Package remote reads history's segments through its nodes, for a tool that can't reach their store itself.
package remote

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/peers"
)

// chunkBytes is the most that a history node gives of a segment in one reply.
const chunkBytes = 256 << 10

var errReadOnly = errors.New("the history nodes' store can only be read from here")

// Store returns the segments that a network's history nodes have.
// It lists no merged indexes, so it suits reading the log in order, and not searching it.
func Store(network *peers.Network) objects.Store { return store{network, false} }

// WithIndexes is Store with the merged indexes of one node, which are all that is left of dropped blocks.
func WithIndexes(network *peers.Network) objects.Store { return store{network, true} }

type store struct {
	network    *peers.Network
	hasIndexes bool
}

func (s store) String() string { return "on the history nodes" }

func (s store) Create(context.Context) error                        { return errReadOnly }
func (s store) Put(context.Context, string, io.Reader, int64) error { return errReadOnly }
func (s store) Delete(context.Context, string) error                { return errReadOnly }

func (s store) List(ctx context.Context, directory, after string) (listed []objects.Object, _ error) {
	wantsIndexes := s.hasIndexes && directory == segment.Indexes
	if directory != segment.Segments && !wantsIndexes {
		return nil, nil
	}
	last, _ := segment.ParseRef(after, 0) // zero if there is no name
	for {
		reply, err := peers.AskHistory(ctx, s.network, protocol.ListSegments, &protocol.SegmentsRequest{AfterBlock: last.LastBlock, Indexes: wantsIndexes})
		if err != nil || len(reply.Segments) == 0 {
			return listed, err
		}
		for _, file := range reply.Segments {
			last, _ = segment.ParseRef(file.Name, 0) // a node lists only what it has parsed
			if isMerged := last.Level > 0; isMerged == wantsIndexes {
				listed = append(listed, objects.Object{Name: file.Name, Bytes: file.Bytes})
			}
		}
	}
}

func (s store) Read(ctx context.Context, name string, offset int64, bytes int) ([]byte, error) {
	data := make([]byte, 0, bytes)
	for start := 0; start < bytes; start += chunkBytes {
		request := &protocol.ChunkRequest{Name: name, Offset: offset + int64(start), Bytes: min(chunkBytes, bytes-start)}
		chunk, err := peers.AskHistory(ctx, s.network, protocol.ReadSegment, request)
		if err != nil {
			return nil, s.explain(ctx, name, err)
		}
		data = append(data, chunk.Data...)
	}
	return data, nil
}

// explain gives fs.ErrNotExist for an index that a merge has replaced, so that a catalog lists the store again.
func (s store) explain(ctx context.Context, name string, failure error) error {
	if ref, _ := segment.ParseRef(name, 0); ref.Level == 0 {
		return failure
	}
	listed, err := s.List(ctx, segment.Indexes, "")
	if err != nil || slices.ContainsFunc(listed, func(o objects.Object) bool { return o.Name == name }) {
		return failure
	}
	return fmt.Errorf("%s: %w", name, fs.ErrNotExist)
}
