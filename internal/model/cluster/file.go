package cluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/durable"
)

// FileName is the cluster file's usual name.
const FileName = "cluster.json"

// Load reads and validates a cluster file.
func Load(path string) (*File, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("cluster file: %w", err)
	}
	return Decode(path, data)
}

// Decode is Load for what has been read from a path.
func Decode(path string, data []byte) (*File, error) {
	f, err := parse(data)
	if err == nil {
		err = cmp.Or(f.checkSeal(), f.Validate())
	}
	if err != nil {
		return nil, fmt.Errorf("cluster file %s: %w", path, err)
	}
	f.VersionSeal = ""
	if f.History.Store != "" || f.Import != "" {
		f.folder = filepath.Dir(path)
	}
	return f, nil
}

// Save validates the file and writes it, all or nothing.
func (f *File) Save(path string) error {
	if err := f.Validate(); err != nil {
		return err
	}
	data, err := json.MarshalIndent(f, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(path, append(data, '\n'), 0o666)
}

// Node returns the named node.
func (f *File) Node(name string) (Node, error) {
	for _, n := range f.Nodes {
		if n.Name == name {
			return n, nil
		}
	}
	return Node{}, fmt.Errorf("the cluster file has no node named %q", name)
}

// NextGroup returns the lowest number that no group has had.
func (f *File) NextGroup() entry.Group {
	next := entry.Group(f.Groups)
	for _, n := range f.WithRole(Host) {
		next = max(next, n.Group+1)
	}
	for _, g := range f.RemovedGroups {
		next = max(next, g+1)
	}
	return next
}

// Validate returns the first reason why a network could not run from the file.
func (f *File) Validate() error {
	switch {
	case f.ChainID == 0:
		return errors.New("chainId must not be 0")
	case f.Groups < 1 || f.Groups > math.MaxUint16:
		return fmt.Errorf("groups is %d; it must be from 1 to %d", f.Groups, math.MaxUint16)
	case f.RetentionSeconds < 1:
		return errors.New("retentionSeconds must be at least 1")
	case f.DrainSeconds < 0 || f.DrainSeconds > 50: // systemd kills after 90 s, and the last calls may take 30
		return errors.New("drainSeconds must be from 0 to 50")
	case f.Limits.negative():
		return errors.New("limits must not be negative")
	case f.SimulatedRTTMicros < 0 || f.SimulatedRTTMicros > maxSimulatedRTT.Microseconds():
		return fmt.Errorf("a simulated round trip must be from 0 to %v", maxSimulatedRTT)
	case f.SimulatedRTTMicros > 0 && !f.OnOneMachine():
		return errors.New("a round trip can be simulated only between nodes on one machine")
	case f.AnonymousQuota().Validate() != nil:
		return fmt.Errorf("anonymous: %w", f.AnonymousQuota().Validate())
	case f.GatewayTLS != nil && !(filepath.IsAbs(f.GatewayTLS.CertFile) && filepath.IsAbs(f.GatewayTLS.KeyFile)):
		return errors.New("gatewayTLS needs a certFile and a keyFile, each an absolute path")
	case f.DiskWarningPercent < 0 || f.DiskWarningPercent > 100:
		return errors.New("diskWarningPercent must be from 0 to 100")
	case len(f.WithRole(Sequencer)) == 0:
		return errors.New("there is no sequencer")
	case f.GenesisBlock > maxGenesisBlock:
		return fmt.Errorf("the first block's number must be at most %d", uint64(maxGenesisBlock+1))
	case f.Import != "" && len(f.Genesis) > 0:
		return errors.New("the genesis is an import, so no account can be added to it here")
	case len(f.Genesis[entry.Emitter].Code) > 0:
		return fmt.Errorf("the genesis has code at %s, which is reserved for the emitter of blocks' opening logs", entry.Emitter)
	}
	if err := f.checkDelegators(); err != nil {
		return err
	}
	if err := CheckStore(f.History.Store); err != nil {
		return fmt.Errorf("history's store: %w", err)
	}
	if err := ValidateMachines(f.Machines); err != nil {
		return err
	}
	names, listeners := map[string]bool{}, map[string]string{}
	hosted, groups := map[entry.Group]bool{}, f.Groups
	for _, n := range f.Nodes {
		if err := n.Validate(); err != nil {
			return err
		}
		if names[n.Name] {
			return fmt.Errorf("two nodes are named %s", n.Name)
		}
		names[n.Name] = true
		for _, addr := range n.Addrs() {
			if other, taken := listeners[addr]; taken {
				return fmt.Errorf("nodes %s and %s both listen on %s", other, n.Name, addr)
			}
			listeners[addr] = n.Name
		}
		if n.Role == Host {
			hosted[n.Group], groups = true, max(groups, int(n.Group)+1)
		}
	}
	for g := range groups {
		if !hosted[entry.Group(g)] && !slices.Contains(f.RemovedGroups, entry.Group(g)) {
			return fmt.Errorf("group %d has no host", g)
		}
	}
	return nil
}

// maxSimulatedRTT stays well below the time after which nodes suspect each other.
const maxSimulatedRTT = 20 * time.Millisecond

// A name is also a folder's name and the DNS name in a certificate. It may end in the name of the machine that signs that.
var validName = regexp.MustCompile(`^[a-z]([a-z0-9-]{0,61}[a-z0-9])?(\.m[0-9]+)?$`)

// Validate checks what can be checked without the other nodes.
func (n Node) Validate() error {
	switch {
	case !validName.MatchString(n.Name):
		return fmt.Errorf("node name %q: use lower-case letters, digits and hyphens, starting with a letter", n.Name)
	case n.Name == string(Operator) || n.Name == "ca" || n.Name == "all" || n.Name == "leader":
		return fmt.Errorf("node name %q is reserved", n.Name)
	case !slices.Contains(NodeRoles, n.Role):
		return fmt.Errorf("node %s: role %q is not sequencer, relay, host, gateway, lane, forerunner or history", n.Name, n.Role)
	case (n.Role == Gateway) != (n.RPC != ""):
		return fmt.Errorf("node %s: gateways, and only they, have an rpc address", n.Name)
	case n.Role == Sequencer && strings.Contains(n.Name, "."):
		return fmt.Errorf("node %s: no machine may sign for a sequencer, so its name can't end in a machine's", n.Name)
	case n.Archive && n.Role != Host:
		return fmt.Errorf("node %s: only a host can be an archive", n.Name)
	}
	for _, addr := range n.Addrs() {
		host, port, _ := net.SplitHostPort(addr)
		if number, err := strconv.ParseUint(port, 10, 16); host == "" || err != nil || number == 0 {
			return fmt.Errorf("node %s: address %q is not host:port", n.Name, addr)
		}
	}
	return nil
}

// Addrs returns every address on which the node listens.
func (n Node) Addrs() []string {
	if n.RPC == "" {
		return []string{n.Addr, n.Ops}
	}
	return []string{n.Addr, n.Ops, n.RPC}
}

// URLs returns each gateway's JSON-RPC endpoint.
func (f *File) URLs() []string {
	var urls []string
	scheme := "http://"
	if f.GatewayTLS != nil {
		scheme = "https://"
	}
	for _, n := range f.WithRole(Gateway) {
		urls = append(urls, scheme+n.RPC)
	}
	return urls
}
