package node

import (
	"strconv"

	"weft.dev/weft/internal/model/entry"
)

// HasLabel reports whether a folder has a node's label, even a damaged one.
func HasLabel(c Config) bool {
	_, err := c.FS.Stat(c.FS.PathJoin(c.Dir, labelFile))
	return err == nil
}

// StateOfFolder says whose state a stopped host's folder has, by the store's own marks or else by the label. The log is 0 if nothing says.
// It changes nothing.
func StateOfFolder(c Config) (g entry.Group, log uint64, isKnown bool) {
	found, _ := (&Env{FS: c.FS, Dir: c.Dir, Log: c.Log}).readLabel() // the marks may do
	if found != nil {
		g, log, isKnown = found.Group, found.Roster.Log, found.Genesis == c.Cluster.GenesisHash()
	}
	marks, _ := marksIn(c.FS, c.FS.PathJoin(c.Dir, StateStore)) // whoever opens the store reports that
	for _, m := range marks {
		if number, err := strconv.ParseUint(m.value, 10, 16); m.kind == "group" && err == nil {
			g, isKnown = entry.Group(number), true
		} else if number, err := strconv.ParseUint(m.value, 16, 64); m.kind == logKind && err == nil {
			log = number
		}
	}
	own := &Env{Cluster: c.Cluster}
	own.Self.Group = g
	return g, log, isKnown && checkMarks(c.Dir, marks, own.ownerMarks(StateStore, log)) == nil
}
