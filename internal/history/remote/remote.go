// Package remote reads history's segments through its nodes, for a tool that can't reach their store itself.
package remote

import (
	"context"
	"errors"
	"io"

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
func Store(network *peers.Network) objects.Store { return store{network} }

type store struct{ network *peers.Network }

func (s store) String() string { return "on the history nodes" }

func (s store) Create(context.Context) error                        { return errReadOnly }
func (s store) Put(context.Context, string, io.Reader, int64) error { return errReadOnly }
func (s store) Delete(context.Context, string) error                { return errReadOnly }

func (s store) List(ctx context.Context, directory, after string) (listed []objects.Object, _ error) {
	if directory != segment.Segments {
		return nil, nil
	}
	last, _ := segment.ParseRef(after, 0) // zero if there is no name
	for {
		reply, err := peers.AskHistory(ctx, s.network, protocol.ListSegments, &protocol.SegmentsRequest{AfterBlock: last.LastBlock})
		if err != nil || len(reply.Segments) == 0 {
			return listed, err
		}
		for _, file := range reply.Segments {
			listed = append(listed, objects.Object{Name: file.Name, Bytes: file.Bytes})
			last, _ = segment.ParseRef(file.Name, 0) // a node lists only what it has parsed
		}
	}
}

func (s store) Read(ctx context.Context, name string, offset int64, bytes int) ([]byte, error) {
	data := make([]byte, 0, bytes)
	for start := 0; start < bytes; start += chunkBytes {
		request := &protocol.ChunkRequest{Name: name, Offset: offset + int64(start), Bytes: min(chunkBytes, bytes-start)}
		chunk, err := peers.AskHistory(ctx, s.network, protocol.ReadSegment, request)
		if err != nil {
			return nil, err
		}
		data = append(data, chunk.Data...)
	}
	return data, nil
}
