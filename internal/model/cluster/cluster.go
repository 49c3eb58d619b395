// Package cluster describes a network: its nodes, its settings and its genesis.
// Every node starts from the same cluster file.
package cluster

import (
	"cmp"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"weft.dev/weft/internal/model/entry"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:ignore File Account TLS HistorySettings
//msgp:maps binkeys
//msgp:replace entry.Group with:uint16

// A Role is what a node does. It is also in the node's certificate.
type Role string

const (
	Sequencer Role = "sequencer" // also serves as a relay
	Relay     Role = "relay"
	Host      Role = "host"
	Gateway   Role = "gateway"
	Lane      Role = "lane" // each gateway also has one, which stands by
	History   Role = "history"
	// A Forerunner runs every entry as soon as it is saved, and stores nothing.
	Forerunner Role = "forerunner"
	Operator   Role = "operator" // a person's tools, not a node
	Agent      Role = "agent"    // "weft up", which runs a machine's nodes
	Guest      Role = "guest"    // a machine that has a token, and has yet to join
)

// NodeRoles are the roles that a node can have.
var NodeRoles = []Role{Sequencer, Relay, Gateway, Lane, Forerunner, Host, History}

// A Node is one process.
type Node struct {
	Name  string      `json:"name"`
	Role  Role        `json:"role"`
	Group entry.Group `json:"group"` // hosts only
	Zone  string      `json:"zone,omitempty"`
	Addr  string      `json:"addr"`          // for other nodes, with mutual TLS
	Ops   string      `json:"ops"`           // metrics, pprof and health, over HTTP
	RPC   string      `json:"rpc,omitempty"` // gateways only: for clients
	// Archive makes a host keep its group's state at every position since the genesis, so that calls and forks work at any block.
	// It is off because the disk then grows for ever: by 687 bytes a transaction on steady and 6,429 on uniswap-v3, summed over the groups.
	// Turn it on for an added host of each group if indexers or forks read state older than the retention. See journal/archive-hosts.md.
	Archive bool `json:"archive,omitempty"`
}

// A Machine is somewhere to run nodes.
type Machine struct {
	// Name is "m" and a number that no other machine of the network has had. The machine has a key of its own,
	// which can sign the certificates of nodes whose names end in a dot and this name, and no others.
	Name    string `json:"name"`
	Address string `json:"address"` // the host name or IP address by which the others reach it
	Zone    string `json:"zone,omitempty"`
	// Weights are its shares of each role's nodes. It is given no role that is not here.
	Weights map[Role]float64 `json:"weights"`
}

// A File is the cluster file.
type File struct {
	ChainID uint64 `json:"chainId"`
	// Instance tells apart dev networks, which all have one chain ID.
	Instance string `json:"instance,omitempty"`
	// Groups is how many groups share addresses by hash. It never changes.
	Groups int `json:"groups"`
	// RetentionSeconds is how long relays keep the log, and hosts receipts and old state, at least.
	RetentionSeconds int             `json:"retentionSeconds"`
	Limits           Limits          `json:"limits,omitzero"`
	History          HistorySettings `json:"history,omitzero"`
	// AbsentHostMiB bounds the entries that a relay keeps beyond the retention for hosts that are away, in a network without history.
	AbsentHostMiB *uint32 `json:"absentHostMiB,omitempty"`
	// Anonymous is the first quota of the clients that show no API key. Without it they have none.
	// Only the first leader reads it, and puts it in the log. "weft certs" puts a later edit there.
	Anonymous *Quota `json:"anonymous,omitempty"`
	// GatewayTLS has the gateways serve HTTPS and WSS, and nothing else, which keeps API keys from eavesdroppers. Its cost was not measured.
	// It is off because it needs a certificate. Without it, gateways take API keys only from their own machine and from trusted proxies.
	// See journal/bug-538-keys-in-the-clear.md.
	GatewayTLS *TLS `json:"gatewayTLS,omitempty"`
	// DrainSeconds is how long a gateway that is told to stop goes on taking calls, while it fails its health check. The default is 5.
	DrainSeconds float64 `json:"drainSeconds,omitempty"`
	// OpenProfiles serves /debug/pprof to other machines too, so that one can collect every node's profile. Nothing was measured of it.
	// It is off because the page has no login, shows what a node is doing, and slows it.
	// Turn it on for a benchmark on a private network. The journal has no entry on it.
	OpenProfiles bool `json:"openProfiles,omitempty"`
	// DiskWarningPercent is how full a node's disk may be before status calls it a problem; 0 for never.
	// It gives notice before a full disk stops a node; there is no gain to measure. "weft init" sets it to 80. A dev network leaves it off,
	// since its disk is mostly filled by other things. Set it wherever nodes have disks of their own. The journal has no entry on it.
	DiskWarningPercent int `json:"diskWarningPercent,omitempty"`
	// SimulatedRTTMicros is added to the round trip between any two nodes, which must then all be on one machine.
	// It shows the round trips that loopback hides: 2 ms took hot-pool's p50 from 6 to 8 ms to 14. It is off because it only slows
	// a network. Set it for every measurement on one machine. See journal/measuring.md.
	SimulatedRTTMicros int64 `json:"simulatedRttMicros,omitempty"`
	// Version counts the changes that "weft node" has made to Nodes. A node that
	// learns of a higher one from the log uses that list instead.
	Version uint64 `json:"version,omitempty"`
	// VersionSeal shows whether Version is damaged. It is only in the file: see checkSeal.
	VersionSeal string `json:"versionSeal,omitempty"`
	Nodes       []Node `json:"nodes"`
	// RemovedGroups have no hosts, and host nothing. Version counts them with the nodes.
	RemovedGroups []entry.Group `json:"removedGroups,omitempty"`
	// Machines are those that run whatever the log assigns to them. Once the log has a list of its own, this is only a copy.
	// Nodes may also be on other machines, where the operator starts and replaces them.
	Machines []Machine                  `json:"machines,omitempty"`
	Genesis  map[common.Address]Account `json:"genesis"`
	// GenesisDelegates makes code in Genesis that has the form of a delegation (EIP-7702) one, as go-ethereum does. Every new file has it.
	// Without it that code is a contract's, as it was for the releases before version 4, whose networks must keep their state.
	GenesisDelegates bool `json:"genesisDelegates,omitempty"`
	// Import is the hash of a genesis that is too large for this file, whose Genesis is then empty. See package genesis.
	Import string `json:"import,omitempty"`
	// GenesisBlock is the number of the block that the genesis is the state after. The log's first block is the next.
	// Until that has begun, the log's head is at block 0, which everywhere stands for "no block yet". The blocks in between do not exist.
	GenesisBlock uint64 `json:"genesisBlock,omitempty"`

	folder string // that History.Store and the import are relative to
}

// A TLS names PEM files on each gateway's machine.
type TLS struct {
	CertFile string `json:"certFile"` // the certificate, and then its chain
	KeyFile  string `json:"keyFile"`
}

// An Account is an address's state at position 0.
type Account struct {
	Balance *hexutil.Big                `json:"balance,omitempty"`
	Nonce   uint64                      `json:"nonce,omitempty"`
	Code    hexutil.Bytes               `json:"code,omitempty"`
	Storage map[common.Hash]common.Hash `json:"storage,omitempty"`
}

// foreverSeconds is a century. A time.Duration overflows at three.
const foreverSeconds = 100 * 365 * 24 * 60 * 60

// Retention is RetentionSeconds as a duration, up to foreverSeconds.
func (f *File) Retention() time.Duration {
	return time.Duration(min(f.RetentionSeconds, foreverSeconds)) * time.Second
}

// AbsentHostBytes is AbsentHostMiB, or its default. That is less with a short retention, since each pruning copies those entries.
func (f *File) AbsentHostBytes() uint64 {
	if f.AbsentHostMiB != nil {
		return uint64(*f.AbsentHostMiB) << 20
	}
	return min(max(2*uint64(f.Retention().Seconds()), 64), 1024) << 20
}

// Retains reports whether a block is within the retention, when the log has reached another.
func (f *File) Retains(block, head uint64) bool {
	return head <= block+uint64(f.RetentionSeconds)*entry.BlocksPerSecond
}

// DrainNotice is DrainSeconds, or its default, as a duration.
func (f *File) DrainNotice() time.Duration {
	return time.Duration(cmp.Or(f.DrainSeconds, 5) * float64(time.Second))
}

// SimulatedDelay is half of SimulatedRTTMicros.
func (f *File) SimulatedDelay() time.Duration {
	return time.Duration(f.SimulatedRTTMicros) * time.Microsecond / 2
}

// WithRole returns the nodes that have the role, in the file's order.
func (f *File) WithRole(role Role) []Node {
	var nodes []Node
	for _, n := range f.Nodes {
		if n.Role == role {
			nodes = append(nodes, n)
		}
	}
	return nodes
}
