package node

import (
	"errors"
	"fmt"
	"io"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/ownership"
)

// Folder returns the node's, for questions about whose it is.
func (c Config) Folder() ownership.Folder {
	return ownership.Folder{FS: c.FS, Dir: c.Dir, Log: c.Log, Self: c.Self, Cluster: c.Cluster, Genesis: c.Cluster.GenesisHash}
}

// A Folder is that of a stopped node, for a tool that puts data into it.
type Folder struct {
	// Env has the node's disk, cluster file and roster, but no sockets and no metrics.
	Env *Env
	// WasBound says that the folder was labelled with the log before it was opened.
	WasBound bool

	lock io.Closer
}

// OpenFolder makes a node's folder if need be, and keeps the node from starting until Close.
// It refuses a folder that belongs to another node or to another log. The config needs no certificates.
func OpenFolder(c Config, log uint64, past []protocol.PastLog) (*Folder, error) {
	if err := c.Folder().Make(); err != nil {
		return nil, err
	}
	lock, err := c.Folder().Lock()
	if err != nil {
		return nil, fmt.Errorf("stop the %s that uses %s first: %w", c.Self.Role, c.Dir, err)
	}
	env := &Env{Self: c.Self, Cluster: c.Cluster, FS: c.FS, Dir: c.Dir, Log: c.Log}
	roster, err := env.folder().OpenLabel()
	found := roster.Log
	if err == nil && c.Self.Role != cluster.Host { // a host's store is set aside, or checked against history
		found, err = env.folder().CheckStores(found, env.logOfOldData)
	}
	if err == nil && found != 0 && found != log {
		err = fmt.Errorf("%s belongs to log %016x, and the backup to another log, %016x: nothing was changed", c.Dir, found, log)
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	own := &Folder{Env: env, WasBound: roster.Log == log, lock: lock}
	roster.Log, roster.Past = log, past
	env.roster.Assume(roster)
	return own, nil
}

// Bind labels the folder with the log that it was opened for, so that its node will follow no other.
// Data that does not name its log must not be in place before that.
func (f *Folder) Bind() error {
	r, _ := f.Env.Roster()
	if err := f.Env.folder().ClaimStores(r.Log); err != nil {
		return err
	}
	return f.Env.folder().SaveLabel(r)
}

// Close lets the node start.
func (f *Folder) Close() error { return f.lock.Close() }

// MarkAdopted marks a host's store with the folder's log, in place of any other. The caller has checked the store against that log's history.
func (f *Folder) MarkAdopted(dir string) error {
	r, _ := f.Env.Roster()
	return f.Env.folder().MarkAdopted(dir, r.Log)
}
