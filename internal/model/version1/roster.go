package version1

// A Roster is the list of nodes, as the log has it.
type Roster struct {
	Log uint64 // drawn at random when the log began; 0 if not yet known
	// Past has the logs that recoveries have made this one from. It never changes, and whoever takes Log must take it too.
	Past []PastLog `msg:",omitempty"`

	Version uint64 // counts the changes
	Nodes   []Node
	Retired []string // former nodes, whose names may not be used again
	// OldestOperator revokes the operator's certificates with lower serial numbers, and those that were counted on another log.
	// It only grows, and Version does not count it.
	OldestOperator uint64

	Quarantines Quarantines
	// Names is a hash of the nodes' names. It is set only where WatchRoster leaves out Nodes.
	Names uint64 `msg:",omitempty"`
}

// A PastLog is one that a recovery has ended. Its blocks up to LastBlock are those of the later log too.
type PastLog struct {
	Log, LastBlock uint64
}

// A Node is one process.
type Node struct {
	Name    string
	Role    string
	Group   Group // hosts only
	Zone    string
	Addr    string // for other nodes, with mutual TLS
	Ops     string // metrics, pprof and health, over HTTP
	RPC     string // gateways only: for clients
	Archive bool
}

// Quarantines is the part of the roster that says which nodes have settled an entry wrongly. It has
// a version of its own, because cluster files do not hold it. Its list is never changed in place.
type Quarantines struct {
	Version uint64
	List    []Quarantine // at most one for each node
}

// A Quarantine keeps a node from doing its job, and from calling any other, until an operator clears it.
type Quarantine struct {
	Node     string
	Why      string
	Cleared  bool
	Position Position // the end of the log when it was cleared: objections up to there are past
}
