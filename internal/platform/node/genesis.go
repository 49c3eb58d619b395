package node

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/genesis"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

const (
	importCacheBytes   = 64 << 20
	importChunkBytes   = 256 << 10
	importChunkTimeout = 5 * time.Second
)

// Genesis returns the nonces and code that the network began with. Only sequencers, relays and history nodes may ask.
func (e *Env) Genesis() genesis.Shared {
	if e.Cluster.Import == "" {
		return genesis.Listed(e.Cluster)
	}
	if e.Imported == nil {
		panic("node: the network has an import, which has not been opened")
	}
	return e.Imported
}

// ImportFolder returns where "weft init" has put the machine's parts of the import. A machine that has joined later has none.
func (e *Env) ImportFolder() genesis.Folder { return genesis.In(vfs.Default, e.Home, e.Cluster) }

// OpenImport sets Imported, if the node needs the shared part, and offers that part to other nodes.
// If the machine has no whole copy, it fetches one into the node's own folder, however long that takes.
func (e *Env) OpenImport(ctx context.Context) (release func(), err error) {
	if name, _ := genesis.PartOf(e.Cluster, e.Self); name != genesis.SharedPart {
		return func() {}, nil
	}
	own := genesis.In(e.FS, e.Dir, e.Cluster)
	for ctx.Err() == nil {
		var lack error
		for _, folder := range []genesis.Folder{own, e.ImportFolder()} {
			if release, lack = e.useImport(ctx, folder); lack == nil {
				return release, nil
			}
		}
		e.SetNotReady(fmt.Sprintf(`asking other nodes for the imported nonces and code; if none has them, bring the file from the folder that "weft init" wrote: %v`, lack))
		gives := func(m *peers.Member) bool {
			err := own.Fetch(ctx, genesis.SharedPart, importAt(m))
			if err != nil {
				e.Log.Warn("can't copy the imported nonces and code", "from", m.Name, "error", err, "own", lack)
			}
			return err == nil
		}
		if !slices.ContainsFunc(e.Network.Others(slices.Concat(e.Network.History(), e.Network.Relays())), gives) {
			wait.For(ctx, time.Second)
		}
	}
	return nil, ctx.Err()
}

// useImport keeps the files open, so the node can give them to others even if they are deleted meanwhile.
func (e *Env) useImport(ctx context.Context, folder genesis.Folder) (release func(), _ error) {
	part, err := folder.Open(ctx, genesis.SharedPart, importCacheBytes)
	if err != nil {
		return nil, err
	}
	files := map[string]vfs.File{}
	release = func() {
		part.Close()
		for _, file := range files {
			file.Close()
		}
	}
	for _, name := range []string{genesis.Manifest, genesis.SharedPart} {
		file, err := folder.FS.Open(folder.Path(name))
		if err != nil {
			release()
			return nil, err
		}
		files[name] = file
	}
	e.Imported, part.Failed = part, e.Stop // the next start finds the damage, and fetches a copy
	protocol.ReadImport.Handle(e.Server, func(_ context.Context, request *protocol.ChunkRequest) (*protocol.Chunk, error) {
		file, isOffered := files[request.Name]
		if !isOffered || request.Offset < 0 {
			return nil, rpc.Errorf(rpc.Invalid, "the node offers no such part of the import")
		}
		data, err := io.ReadAll(io.NewSectionReader(file, request.Offset, importChunkBytes))
		return &protocol.Chunk{Data: data}, err
	})
	return release, nil
}

func importAt(m *peers.Member) genesis.Source {
	return func(ctx context.Context, name string, to io.Writer) error {
		for request := (protocol.ChunkRequest{Name: name}); ; {
			call, cancel := context.WithTimeout(ctx, importChunkTimeout)
			chunk, err := protocol.ReadImport.Call(call, m.Peer, &request)
			if cancel(); err != nil || len(chunk.Data) == 0 {
				return err
			}
			if _, err := to.Write(chunk.Data); err != nil {
				return err
			}
			request.Offset += int64(len(chunk.Data))
		}
	}
}
