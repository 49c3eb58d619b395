package node

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/sector"
	"weft.dev/weft/internal/platform/wait"
)

// labelFile holds a label as one line of JSON, and then that line's checksum.
const labelFile = "label"

// labelPatience is how long a node that can do without its label waits for that to be saved.
const labelPatience = 250 * time.Millisecond

// A label says whose a folder is, and what the node last knew of the others.
type label struct {
	Format  compat.Version
	Genesis string // a hash of the settings that never change
	Name    string `json:",omitempty"` // empty from the restore of a group, which is for any of its hosts
	Role    cluster.Role
	Group   entry.Group
	Roster  protocol.Roster
}

func (e *Env) label(r protocol.Roster) label {
	return label{compat.Written, e.genesisHash(), e.Self.Name, e.Self.Role, e.Self.Group, r}
}

func checksum(line []byte) []byte { return fmt.Appendf(nil, "%08x\n", crc32.ChecksumIEEE(line)) }

// openLabel makes sure that the folder is this node's, and returns the newer of its roster and the cluster file's.
func (e *Env) openLabel() (protocol.Roster, error) {
	roster := *protocol.RosterOf(e.Cluster)
	found, err := e.readLabel()
	switch want := e.label(roster); {
	case err != nil || found == nil:
		return roster, err
	case found.Genesis != want.Genesis:
		return roster, fmt.Errorf("%s belongs to a network with another chain id, genesis or number of groups than the cluster file's", e.Dir)
	case found.Role != want.Role:
		return roster, fmt.Errorf("%s is the folder of a %s, not of a %s", e.Dir, found.Role, want.Role)
	case found.Group != want.Group:
		return roster, fmt.Errorf("%s holds group %d, not %d", e.Dir, found.Group, want.Group)
	case want.Name != "" && found.Name != want.Name && found.isListed(roster):
		// One that has been removed needs its folder no more, and that may hold a last copy.
		return roster, fmt.Errorf("%s is the folder of %s, not of %s", e.Dir, found.Name, want.Name)
	case found.Roster.Version > roster.Version:
		return found.Roster, nil
	}
	roster.Log, roster.Past = found.Roster.Log, found.Roster.Past
	roster.Quarantines, roster.OldestOperator = found.Roster.Quarantines, found.Roster.OldestOperator
	return roster, nil
}

// isListed reports whether the label's node is on its own list or a file's. Only a newer list shows that it was removed.
func (l *label) isListed(file protocol.Roster) bool {
	has := func(r protocol.Roster) bool {
		return slices.ContainsFunc(r.Nodes, func(n cluster.Node) bool { return n.Name == l.Name })
	}
	return has(file) && file.Version >= l.Roster.Version || has(l.Roster) && l.Roster.Version >= file.Version
}

// raiseLabel takes over a folder of an older release, unless inspect refuses it. From then on that release refuses the folder.
func (e *Env) raiseLabel(inspect func(*Env) error) error {
	found, err := e.readLabel()
	if err != nil || found == nil || found.Format >= compat.Written {
		return err
	}
	if err := inspect(e); err != nil {
		return fmt.Errorf("%s was left as it is: %w", e.Dir, err)
	}
	if err := e.saveLabel(found.Roster); err != nil { // the disk may be full. Each database is marked too, before it is written
		e.Log.Warn("the folder's label still has the old version", "why", err)
	}
	return nil
}

// checkVersion refuses a cluster file that was made by hand from an earlier one, and so got a version that the log has given to another list.
// A leader that ran with it would undo the log's last change with the next.
func (e *Env) checkVersion() error {
	found, err := e.readLabel()
	if err != nil || found == nil || found.Roster.Version != e.Cluster.Version {
		return err
	}
	if e.Cluster.Version == 0 { // that list may be edited
		return cluster.CheckHistoryKept(found.Roster.Nodes, e.Cluster.Nodes)
	}
	if hashNames(found.Roster.Nodes) == hashNames(e.Cluster.Nodes) {
		return nil
	}
	return fmt.Errorf("the cluster file has version %d, but this node has learned another list of nodes under that version: the file was edited from an "+
		"out-of-date copy, or is another network's. Edit the present one; its list is in %s", e.Cluster.Version, e.FS.PathJoin(e.Dir, labelFile))
}

// hashNames tells lists apart that name different nodes. Addresses may differ under one version, as a dev network may have to change its ports.
func hashNames(nodes []cluster.Node) (sum uint64) {
	for _, n := range nodes {
		sum += xxhash.Sum64String(n.Name)
	}
	return sum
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
	if err := makeFolder(c.FS, c.Dir); err != nil {
		return nil, err
	}
	lock, err := c.FS.Lock(c.FS.PathJoin(c.Dir, lockName))
	if err != nil {
		return nil, fmt.Errorf("stop the %s that uses %s first: %w", c.Self.Role, c.Dir, err)
	}
	env := &Env{Self: c.Self, Cluster: c.Cluster, FS: c.FS, Dir: c.Dir, Log: c.Log}
	roster, err := env.openLabel()
	found := roster.Log
	if err == nil && c.Self.Role != cluster.Host { // a host's store is set aside, or checked against history
		found, err = env.checkStores(found)
	}
	if err == nil && found != 0 && found != log {
		err = fmt.Errorf("%s belongs to log %016x, and the backup to another log, %016x: nothing was changed", c.Dir, found, log)
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	own := &Folder{Env: env, WasBound: roster.Log == log, lock: lock}
	roster.Log, roster.Past = log, past
	env.roster.current = roster
	return own, nil
}

// Bind labels the folder with the log that it was opened for, so that its node will follow no other.
// Data that does not name its log must not be in place before that.
func (f *Folder) Bind() error {
	if err := f.Env.claimStores(f.Env.roster.current.Log); err != nil {
		return err
	}
	return f.Env.saveLabel(f.Env.roster.current)
}

// Close lets the node start.
func (f *Folder) Close() error { return f.lock.Close() }

func (e *Env) readLabel() (*label, error) {
	f, err := sector.AsZeros(e.FS).Open(e.FS.PathJoin(e.Dir, labelFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer f.Close()
	data, err := io.ReadAll(f)
	if err != nil {
		return nil, err
	}
	var marked struct{ Format compat.Version }
	line, sum, _ := bytes.Cut(data, []byte("\n"))
	if !bytes.Equal(sum, checksum(line)) || json.Unmarshal(line, &marked) != nil {
		e.Log.Warn("the folder's label is damaged, so only its stores say whose it is")
		return nil, nil
	}
	if err := compat.Label.Check(marked.Format); err != nil {
		return nil, fmt.Errorf("%s was left as it is: %w", e.Dir, err)
	}
	found := new(label)
	return found, compat.UnknownShape(json.Unmarshal(line, found))
}

// A labelSaver brings a running node's label up to date, though its disk may be full or hang.
type labelSaver struct {
	wanted atomic.Pointer[protocol.Roster]

	mu    wait.Mutex // held while the disk works
	saved *protocol.Roster
}

// remember saves a roster. Unless that is needed, it waits only for labelPatience, and leaves a failure to keepLabel.
func (e *Env) remember(r protocol.Roster, needed bool) error {
	if e.roster.label.wanted.Store(&r); needed {
		return e.updateLabel()
	}
	done := make(chan error, 1)
	go func() { done <- e.updateLabel() }()
	err := errors.New("the disk is slow")
	select {
	case err = <-done:
	case <-time.After(labelPatience):
	}
	if err != nil {
		e.Log.Warn("the node goes by a list of nodes that it has yet to save", "why", err)
	}
	return nil
}

func (e *Env) updateLabel() error {
	l := &e.roster.label
	l.mu.Lock()
	defer l.mu.Unlock()
	wanted := l.wanted.Load()
	if wanted == l.saved {
		return nil
	}
	err := e.saveLabel(*wanted)
	if err == nil {
		l.saved = wanted
	}
	return err
}

// keepLabel tries again to save what could not be, a last time once the context has ended.
func (e *Env) keepLabel(ctx context.Context) {
	for more := true; more; {
		more = wait.For(ctx, time.Second)
		_ = e.updateLabel() // remember has said so
	}
}

func (e *Env) saveLabel(r protocol.Roster) error {
	if err := e.SaveNote(labelFile, e.label(r)); err != nil {
		return fmt.Errorf("remember the list of nodes: %w", err)
	}
	return nil
}

// LogOfFolder returns the log that a node's folder is labelled with, or 0 if it has no label that can be read. It changes nothing.
func LogOfFolder(c Config) (uint64, error) {
	found, err := (&Env{FS: c.FS, Dir: c.Dir, Log: c.Log}).readLabel()
	if found == nil || err != nil {
		return 0, err
	}
	return found.Roster.Log, nil
}

// NameOfFolder returns the name of the node that a folder belongs to, or "" if its label does not say.
func NameOfFolder(c Config) string {
	found, err := (&Env{FS: c.FS, Dir: c.Dir, Log: c.Log}).readLabel()
	if found == nil || err != nil {
		return ""
	}
	return found.Name
}

// RosterOfFolder returns the list of nodes that a stopped node last knew, or nil if its folder has no label of this network that can be read.
func RosterOfFolder(c Config) *protocol.Roster {
	found, err := (&Env{FS: c.FS, Dir: c.Dir, Log: c.Log}).readLabel()
	if found == nil || err != nil || found.Genesis != c.Cluster.GenesisHash() {
		return nil
	}
	return &found.Roster
}
