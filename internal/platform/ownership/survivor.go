package ownership

import (
	"strconv"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// HasLabel reports whether a folder has a node's label, even a damaged one.
func (f Folder) HasLabel() bool {
	_, err := f.FS.Stat(f.FS.PathJoin(f.Dir, labelFile))
	return err == nil
}

// State says whose state a stopped host's folder has, by the store's own marks or else by the label. The log is 0 if nothing says.
// It changes nothing.
func (f Folder) State() (g entry.Group, log uint64, isKnown bool) {
	found, _ := f.readLabel() // the marks may do
	if found != nil {
		g, log, isKnown = found.Group, found.Roster.Log, found.Genesis == f.Genesis()
	}
	marks, _ := marksIn(f.FS, f.FS.PathJoin(f.Dir, StateStore)) // whoever opens the store reports that
	for _, m := range marks {
		if number, err := strconv.ParseUint(m.value, 10, 16); m.kind == "group" && err == nil {
			g, isKnown = entry.Group(number), true
		} else if number, err := strconv.ParseUint(m.value, 16, 64); m.kind == logKind && err == nil {
			log = number
		}
	}
	own := f
	own.Self.Group = g
	return g, log, isKnown && checkMarks(f.Dir, marks, own.ownerMarks(StateStore, log)) == nil
}

// LogName returns the log that a folder is labelled with, or 0 if it has no label that can be read. It changes nothing.
func (f Folder) LogName() (uint64, error) {
	found, err := f.readLabel()
	if found == nil || err != nil {
		return 0, err
	}
	return found.Roster.Log, nil
}

// NodeName returns the name of the node that a folder belongs to, or "" if its label does not say.
func (f Folder) NodeName() string {
	found, err := f.readLabel()
	if found == nil || err != nil {
		return ""
	}
	return found.Name
}

// Roster returns the list of nodes that a stopped node last knew, or nil if its folder has no label of this network that can be read.
func (f Folder) Roster() *protocol.Roster {
	found, err := f.readLabel()
	if found == nil || err != nil || found.Genesis != f.Genesis() {
		return nil
	}
	return &found.Roster
}

// IsOfEarlierRelease reports whether an earlier release has labelled a folder. It changes nothing.
func (f Folder) IsOfEarlierRelease() bool {
	found, _ := f.readLabel() // whoever opens the folder reports that
	return found != nil && found.Format < compat.Written
}
