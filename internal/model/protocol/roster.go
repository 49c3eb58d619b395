package protocol

import (
	"fmt"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
)

var (
	// ChangeNodes is answered by the leader, once the change is in the log. A
	// refusal is rpc.Invalid. A change that is in effect already succeeds.
	ChangeNodes = rpc.Define[ChangeRequest, Roster](15, "ChangeNodes", operator)
	// Upgrade is answered by the leader, once the log follows the rules. A refusal is rpc.Invalid.
	Upgrade = rpc.Define[UpgradeRequest, Head](16, "Upgrade", operator)
	// LatestRoster is answered by the leader, with a roster that has every change that was saved before the call.
	LatestRoster = rpc.Define[None, Roster](107, "LatestRoster", relay, host, gateway, lane, forerunner, history)
	// WatchRoster returns what a node knows: at once if that is news to the
	// caller, and otherwise in a few seconds. Nodes is left out unless it is newer.
	// A host that does not know its log yet lists itself, and is refused if the node has it in another group.
	// An operator who gives the serial number of its own certificate as OldestOperator has the node refuse all older ones.
	// It is the only call that is left to a removed node, which finds out by it.
	WatchRoster = rpc.Define[Roster, Roster](115, "WatchRoster", sequencer, relay, host, gateway, lane, forerunner, history, operator, cluster.Agent).ForAnyCertificate()
	// FindOlder has a sequencer ask all the nodes on its list which release they run. Callers share a search, but only one that began after their call arrived.
	FindOlder = rpc.Define[None, OlderNodes](178, "FindOlder", relay, host, gateway, lane, forerunner, history)
)

// OlderNodes are those that have answered in an earlier wire protocol.
type OlderNodes struct {
	Asked uint64 // a hash of the names of all that were asked
	Count int
	First string // by name
}

// A Roster is the list of nodes, as the log has it.
type Roster struct {
	Log uint64 // drawn at random when the log began; 0 if not yet known
	// Past has the logs that recoveries have made this one from. It never changes, and whoever takes Log must take it too.
	Past []PastLog `msg:",omitempty" json:",omitempty"`

	Version       uint64 // counts the changes; see cluster.File
	Nodes         []cluster.Node
	RemovedGroups []entry.Group `msg:",omitempty" json:",omitempty"` // whoever takes Nodes must take these too
	Retired       []string      // former nodes, whose names may not be used again
	// OldestOperator revokes the operator's certificates with lower serial numbers, and those that were counted on another log.
	// It only grows. Quarantines.Version counts its changes, since cluster files do not hold it either.
	OldestOperator uint64

	Quarantines Quarantines
	// Fleet is only in the log's own roster, like Retired. It is nil there until it first changes. Version does not count it.
	Fleet *Fleet `msg:",omitempty" json:"-"`
	// Names is a hash of the nodes' names. It is set only where WatchRoster leaves out Nodes.
	Names uint64 `msg:",omitempty" json:"-"`
	// AgeMs is how long the leader has gone by this roster. It is set only in the answer to ChangeNodes, and not by the second release.
	AgeMs int64 `msg:",omitempty" json:"-"`
}

// A PastLog is one that a recovery has ended. Its blocks up to LastBlock are those of the later log too.
type PastLog struct {
	Log, LastBlock uint64
}

// Revision grows whenever the nodes or the operator's certificates that may be trusted change.
func (r *Roster) Revision() uint64 { return r.Version + r.Quarantines.Version }

// CopyTo gives a cluster file the roster's nodes, and its machines if it has the fleet.
func (r *Roster) CopyTo(file *cluster.File) {
	file.Version, file.Nodes, file.RemovedGroups = r.Version, r.Nodes, r.RemovedGroups
	if r.Fleet != nil {
		file.Machines = r.Fleet.Listed()
	}
}

// RosterOf returns a cluster file's list of nodes.
func RosterOf(file *cluster.File) *Roster {
	return &Roster{Version: file.Version, Nodes: file.Nodes, RemovedGroups: file.RemovedGroups}
}

// CheckNoArchive refuses to give up a group whose old state an archive host keeps.
func (r *Roster) CheckNoArchive(g entry.Group) error {
	for _, n := range r.Nodes {
		if n.Archive && n.Group == g {
			return fmt.Errorf("%s keeps the old state of group %d, which no other group can serve. If you can do without that, remove the node first", n.Name, g)
		}
	}
	return nil
}

// A ChangeRequest removes a node, adds some, or does both to give a node other addresses.
// An empty one only reads the roster.
type ChangeRequest struct {
	Remove string
	Add    []cluster.Node
	Force  bool // remove a host or a history node even though no other that could replace it is ready
	// Keeper names the history node that has read its copy through for the one that is removed. No other then counts.
	// For an archive host it names the node that has the old state, or can build it.
	Keeper string
	// Known, if set, has the version and the nodes of the caller's list. The request is refused if that contradicts the leader's,
	// as either may come from a damaged file. A gateway's removal is rpc.Outdated, unless forced, if the leader's is newer.
	Known *Roster
	// RevokeOperators comes alone. It revokes every operator's certificate that is older than the caller's own,
	// so whoever has stolen one can't shut out the holder of the authority's key.
	RevokeOperators bool
}

// An UpgradeRequest names a version of the log's rules.
type UpgradeRequest struct {
	Rules compat.Version
}

//msgp:tuple RosterLease

// A node that hears nothing can't know what the operator has revoked. So it goes by its API keys
// and its list of nodes only under a lease, which the operator can wait out.
const (
	// Lease is how long that lasts, from the question that the leader has last answered.
	Lease = 10 * time.Second
	// LeaseMargin is what the operator waits beyond that: clocks differ in pace, and idle connections are closed a little later.
	LeaseMargin = 500 * time.Millisecond
)

// ShareLease tells at once what is left of a relay's lease on its list of nodes. It is for a node that can't reach the leader.
var ShareLease = rpc.Define[None, RosterLease](173, "ShareLease", sequencer, relay, host, forerunner, history)

// PassHead is Latest by way of a relay, which asks the leader once for many callers, and only after their calls have arrived.
var PassHead = rpc.Define[None, PassedHead](174, "PassHead", host)

// A PassedHead also names the sequencer that the relay takes for the leader, so that the caller can keep away from that.
type PassedHead struct {
	Head   Head
	Leader string
}

// A RosterLease says that the roster had no later Revision when a lease began that has LeftMs to run.
type RosterLease struct {
	Revision uint64
	LeftMs   int64
}
