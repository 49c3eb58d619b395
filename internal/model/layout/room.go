package layout

import (
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

const (
	// A disk is tight if less than this share of it is free, which is when status warns by default.
	tightShare = 5
	// A host that takes less than this share of a tight disk is not worth moving off it.
	worthShiftingShare = 1000
)

// Measure gives the machines' disks, by name, and the size of each group's store. It comes once, before any planning.
// A machine whose disk is unknown has room for anything.
func (l *Layout) Measure(disks map[string]protocol.Disk, stores map[entry.Group]uint64) {
	l.stores = stores
	for _, s := range l.sites {
		s.disk = disks[s.Name]
	}
}

// Expect counts a node that the layout has as one that has yet to copy its data.
func (l *Layout) Expect(n cluster.Node) {
	if s := l.siteOf(n); s != nil {
		s.disk.Free -= min(s.disk.Free, l.bytesOf(n))
	}
}

func (l *Layout) bytesOf(n cluster.Node) uint64 {
	if n.Role != cluster.Host {
		return 0
	}
	return l.stores[n.Group]
}

// fits reports whether a new host would leave its reserve free. Room that other hosts are to leave does not count, since they go last.
func (l *Layout) fits(s *site, n cluster.Node) bool {
	bytes := l.bytesOf(n)
	return n.Role != cluster.Host || s.disk.Bytes == 0 || s.disk.Free >= bytes+s.disk.Reserve(bytes)
}

func (l *Layout) wouldBeTight(s *site, n cluster.Node) bool {
	return n.Role == cluster.Host && s.disk.Bytes > 0 && s.disk.Free < l.bytesOf(n)+s.disk.Bytes/tightShare
}

func (s *site) staysTight() bool { return s.disk.Free+s.leaving < s.disk.Bytes/tightShare }

// LacksRoom reports whether one of the layout's hosts is within its reserve, even after the nodes that are to leave its machine have.
func (l *Layout) LacksRoom(n cluster.Node) bool {
	s := l.siteOf(n)
	return s != nil && n.Role == cluster.Host && s.disk.Free+s.leaving < s.disk.Reserve(l.bytesOf(n))
}
