package peers

import "weft.dev/weft/internal/model/entry"

// A list names some nodes by what they do, and so outlasts a change of the nodes. The zero list never changes.
type list struct {
	network *Network
	kind    listKind
	group   entry.Group
	last    *Member
	asOf    *directory
}

type listKind uint8

const (
	hostsOfGroup listKind = iota
	archivesOfGroup
	allRelays
	allHistory
	listKinds
)

// listOf recognises a list that a Network has given out, by its memory. Members that a caller has
// chosen are meant as they are, even if they happen to be all of their kind. There must be some.
func listOf(members []*Member) list {
	n := members[0].network
	if n == nil {
		return list{}
	}
	// The nodes may have changed since the caller got the list.
	for _, d := range [...]*directory{n.directory.Load(), n.previous.Load()} {
		for kind := range listKinds {
			l := list{n, kind, members[0].Group, members[len(members)-1], d}
			if listed := l.members(); len(listed) == len(members) && &listed[0] == &members[0] {
				return l
			}
		}
	}
	return list{}
}

func (l *list) members() []*Member {
	switch l.kind {
	case hostsOfGroup:
		return l.asOf.groups[l.group]
	case archivesOfGroup:
		return l.asOf.archives[l.group]
	case allRelays:
		return l.asOf.relaysEndingIn(l.last)
	}
	return l.asOf.history
}

// update returns the list's present members, if the nodes have changed since it was last asked.
func (l *list) update() (members []*Member, changed bool) {
	if l.network == nil || l.asOf == l.network.directory.Load() {
		return nil, false
	}
	l.asOf = l.network.directory.Load()
	return l.members(), true
}
