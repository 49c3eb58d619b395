package ownership

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cespare/xxhash/v2"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/note"
	"weft.dev/weft/internal/platform/sector"
)

// labelFile holds a label as one line of JSON, and then that line's checksum.
const labelFile = "label"

// A label says whose a folder is, and what the node last knew of the others.
type label struct {
	Format  compat.Version
	Genesis string // a hash of the settings that never change
	Name    string `json:",omitempty"` // empty from the restore of a group, which is for any of its hosts
	Role    cluster.Role
	Group   entry.Group
	Roster  protocol.Roster
}

func (f Folder) label(r protocol.Roster) label {
	return label{compat.Written, f.Genesis(), f.Self.Name, f.Self.Role, f.Self.Group, r}
}

// OpenLabel makes sure that the folder is this node's, and returns the newer of its roster and the cluster file's.
func (f Folder) OpenLabel() (protocol.Roster, error) {
	roster := *protocol.RosterOf(f.Cluster)
	found, err := f.readLabel()
	switch want := f.label(roster); {
	case err != nil || found == nil:
		return roster, err
	case found.Genesis != want.Genesis:
		return roster, fmt.Errorf("%s belongs to a network with another chain id, genesis or number of groups than the cluster file's", f.Dir)
	case found.Role != want.Role:
		return roster, fmt.Errorf("%s is the folder of a %s, not of a %s", f.Dir, found.Role, want.Role)
	case found.Group != want.Group:
		return roster, fmt.Errorf("%s holds group %d, not %d", f.Dir, found.Group, want.Group)
	case want.Name != "" && found.Name != want.Name && found.isListed(roster):
		// One that has been removed needs its folder no more, and that may hold a last copy.
		return roster, fmt.Errorf("%s is the folder of %s, not of %s", f.Dir, found.Name, want.Name)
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

// RaiseLabel takes over a folder of an older release, unless inspect refuses it. From then on that release refuses the folder.
func (f Folder) RaiseLabel(inspect func() error) error {
	found, err := f.readLabel()
	if err != nil || found == nil || found.Format >= compat.Written {
		return err
	}
	if err := inspect(); err != nil {
		return fmt.Errorf("%s was left as it is: %w", f.Dir, err)
	}
	if err := f.SaveLabel(found.Roster); err != nil { // the disk may be full. Each database is marked too, before it is written
		f.Log.Warn("the folder's label still has the old version", "why", err)
	}
	return nil
}

// CheckVersion refuses a cluster file that was made by hand from an earlier one, and so got a version that the log has given to another list.
// A leader that ran with it would undo the log's last change with the next.
func (f Folder) CheckVersion() error {
	found, err := f.readLabel()
	if err != nil || found == nil || found.Roster.Version != f.Cluster.Version {
		return err
	}
	if f.Cluster.Version == 0 { // that list may be edited
		return cluster.CheckHistoryKept(found.Roster.Nodes, f.Cluster.Nodes)
	}
	if HashNames(found.Roster.Nodes) == HashNames(f.Cluster.Nodes) {
		return nil
	}
	return fmt.Errorf("the cluster file has version %d, but this node has learned another list of nodes under that version: the file was edited from an "+
		"out-of-date copy, or is another network's. Edit the present one; its list is in %s", f.Cluster.Version, f.FS.PathJoin(f.Dir, labelFile))
}

// HashNames tells lists apart that name different nodes. Addresses may differ under one version, as a dev network may have to change its ports.
func HashNames(nodes []cluster.Node) (sum uint64) {
	for _, n := range nodes {
		sum += xxhash.Sum64String(n.Name)
	}
	return sum
}

func (f Folder) readLabel() (*label, error) {
	file, err := sector.AsZeros(f.FS).Open(f.FS.PathJoin(f.Dir, labelFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	var marked struct{ Format compat.Version }
	line, sum, _ := bytes.Cut(data, []byte("\n"))
	if !bytes.Equal(sum, note.Checksum(line)) || json.Unmarshal(line, &marked) != nil {
		f.Log.Warn("the folder's label is damaged, so only its stores say whose it is")
		return nil, nil
	}
	if err := compat.Label.Check(marked.Format); err != nil {
		return nil, fmt.Errorf("%s was left as it is: %w", f.Dir, err)
	}
	found := new(label)
	return found, compat.UnknownShape(json.Unmarshal(line, found))
}

func (f Folder) SaveLabel(r protocol.Roster) error {
	if err := note.Save(f.FS, f.Dir, labelFile, f.label(r)); err != nil {
		return fmt.Errorf("remember the list of nodes: %w", err)
	}
	return nil
}
