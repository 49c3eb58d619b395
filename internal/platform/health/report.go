// Package health asks every node how it is, and sums the answers up for people:
// the console and "weft status" show the same Report. It does nothing unless asked.
package health

import (
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A State is the health of a node or a group, in a word.
type State string

const (
	OK         State = "ok"
	Degraded   State = "degraded"   // a group: it works, but one of its hosts is not ready
	Lagging    State = "lagging"    // a host, or a group's best host, is over LagLimitMs behind
	Rebuilding State = "rebuilding" // a node: it is copying a snapshot
	NotReady   State = "not ready"  // a node: it answers, and says why it does not work
	Down       State = "down"       // a node does not answer; a group has no host that works
	Removed    State = "removed"    // a group: only its number is left
)

// LagLimitMs is how long an entry may wait for a host before that is worth telling.
const LagLimitMs = 800

// A Report is the network at one moment. Rates are for a second.
type Report struct {
	UnixMs   int64          `json:"unixMs"`
	Position entry.Position `json:"position"`
	Block    uint64         `json:"block"`
	Leader   string         `json:"leader"`
	Full     string         `json:"full,omitempty"` // why the leader refuses new transactions

	Rate     float64  `json:"rate"` // transactions, without void attempts
	VoidRate float64  `json:"voidRate"`
	Latency  *Latency `json:"latency"` // nil if no receipt has left since the last look
	InFlight int      `json:"inFlight"`
	ForLanes int      `json:"atGate"`  // those that wait for a lane's credit or its answer
	Backlog  int      `json:"backlog"` // those that have waited for over a second
	Waits    []Wait   `json:"waits"`   // the commonest first
	Lanes    []Lane   `json:"lanes"`

	Forerunners []Forerunner `json:"forerunners"`

	Progress Progress `json:"progress"`
	Versions Versions `json:"versions"`
	Backup   *Backup  `json:"backup"` // nil if no history node knows of one

	Problems  []Problem  `json:"problems"` // the worst first
	Questions []Question `json:"questions,omitempty"`
	Nodes     []Node     `json:"nodes"` // all but the hosts
	Groups    []Group    `json:"groups"`
	Moves     []Move     `json:"moves"` // under way
	Contracts []Heat     `json:"contracts"`
	Keys      []Heat     `json:"keys"`
	Latest    []Sighting `json:"latest"`

	TeamCount int            `json:"teamCount"` // without the anonymous one
	Teams     []Team         `json:"teams"`     // the busiest and the largest
	Largest   []ContractSize `json:"largest"`
}

// A Move is a range of addresses on its way to another group.
type Move struct {
	Range string      `json:"range"`
	To    entry.Group `json:"to"`
	Doing string      `json:"doing"`
}

// A Latency is the time from a send to its receipt, as the gateways see it.
type Latency struct {
	P50Ms float64 `json:"p50Ms"`
	P99Ms float64 `json:"p99Ms"`
}

// A Problem is something that an operator should know.
type Problem struct {
	Severe bool   `json:"severe"` // transactions or sealing are held up, or results may be wrong
	Text   string `json:"text"`
}

// A Node is one node's health.
type Node struct {
	Name     string         `json:"name"`
	Role     cluster.Role   `json:"role"`
	Zone     string         `json:"zone,omitempty"`
	State    State          `json:"state"`
	Release  string         `json:"release,omitempty"`
	Why      string         `json:"why,omitempty"`
	Progress float64        `json:"progress,omitempty"`
	Position entry.Position `json:"position,omitempty"`
	// LagMs is the age of the oldest entry that a host has yet to run, in steps of
	// one block. Beyond a relay's memory it is too low.
	LagMs     int    `json:"lagMs,omitempty"`
	MemoryMiB uint64 `json:"memoryMiB,omitempty"`
	UptimeS   int64  `json:"uptimeS,omitempty"`
	// DiskPercent says how full the file system of the node's folder is.
	DiskPercent int    `json:"diskPercent,omitempty"`
	FreeMiB     uint64 `json:"freeMiB,omitempty"`
}

// A Group is one group's health.
type Group struct {
	Number  entry.Group `json:"number"`
	State   State       `json:"state"`
	Rate    float64     `json:"rate"`    // entries that it takes part in
	LagMs   int         `json:"lagMs"`   // of its best host
	Waiting int         `json:"waiting"` // transactions that it holds up, at all gateways
	Hosts   []Node      `json:"hosts"`
	// LacksLog marks a group that is down while no sequencer leads, though a host answers. That says nothing of its own health.
	LacksLog bool `json:"lacksLog,omitempty"`
	// IsFull marks a group that takes no more state.
	IsFull bool `json:"full,omitempty"`

	// These are of the host with the fewest bytes, which is the best compacted, among those that are ready and have measured themselves.
	Bytes      uint64                  `json:"bytes"`
	Largest    []protocol.ContractSize `json:"-"`
	IsMeasured bool                    `json:"-"`
}

// A Heat is how often a contract is called, or a key written.
type Heat struct {
	Address common.Address `json:"address"`
	Key     string         `json:"key,omitempty"` // a slot, "balance", "nonce" or "code"
	Group   entry.Group    `json:"group"`
	Rate    float64        `json:"rate"`
}

// A Sighting is one of the log's last entries.
type Sighting struct {
	Position entry.Position `json:"position"`
	Hash     common.Hash    `json:"hash"`
	Groups   []entry.Group  `json:"groups"`
}
