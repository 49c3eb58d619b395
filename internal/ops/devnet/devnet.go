// Package devnet runs a whole network on loopback, each node a process of its own.
//
//	n, err := devnet.Start(ctx, devnet.Config{Dir: dir, Shape: cluster.Shape{Groups: 8}})
//	defer n.Stop()
//	n.Do(ctx, launch.Pause, launch.Group(2))
//	n.Do(ctx, launch.Kill, launch.Leader)
//
// Starting in a folder that holds a network resumes it.
package devnet

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/memo"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/ports"
)

// DefaultShape is what a new network is like where its Config is silent.
var DefaultShape = cluster.Shape{Sequencers: 3, Gateways: 1, Groups: 4, Replicas: 3, History: 1}

// HistoryFolder is history's store in a network's folder, where wiping a node does not reach it.
const HistoryFolder = "history"

// A Config describes a network. A zero means "as before", or else the default.
type Config struct {
	Dir       string
	Binary    string // weft; by default, this process's executable
	Shape     cluster.Shape
	Port      int // the first gateway's, and the others follow; by default, any that are free
	Retention time.Duration
	// HistoryStore is as in cluster.HistorySettings; by default, a new network's one history node has HistoryFolder, and several have one each.
	HistoryStore string
	RTT          time.Duration                      // added to the round trip between any two nodes, until the network stops
	Genesis      map[common.Address]cluster.Account // added to a new network's dev genesis
	Env          []string                           // added to each node's environment
	OnCrash      func(launch.Process)
}

// A Network is a running network, and the means to break it.
type Network struct {
	*launch.Control
	File *cluster.File

	stop func()
}

// ClusterFile returns the path of the cluster file in a network's folder.
func ClusterFile(dir string) string { return filepath.Join(dir, cluster.FileName) }

// Start launches a network and waits until every node is ready. The context
// bounds only that wait: the network runs until Stop, or until this process ends.
func Start(ctx context.Context, config Config) (*Network, error) {
	n, err := Launch(config)
	if err != nil {
		return nil, err
	}
	if err := n.WaitReady(ctx, launch.All); err != nil {
		n.Stop()
		return nil, err
	}
	return n, nil
}

// Launch is Start without the wait.
func Launch(config Config) (*Network, error) {
	path := ClusterFile(config.Dir)
	launcher, err := launch.Lock(launch.Config{Binary: config.Binary, ClusterFile: path, Dir: config.Dir, Env: config.Env, OnCrash: config.OnCrash})
	if err != nil {
		return nil, err
	}
	var reserved ports.Reservation
	n := &Network{stop: func() { launcher.Stop(); reserved.Release() }}
	if n.File, err = prepare(path, config, &reserved); err == nil {
		n.Control, err = launcher.Start()
	}
	if err != nil {
		n.Stop()
		return nil, err
	}
	return n, nil
}

// Attach finds a network that another process started. Its Stop does nothing.
func Attach(dir string) (*Network, error) {
	control, err := launch.Attach(dir)
	if err != nil {
		return nil, err
	}
	file, err := cluster.Load(control.ClusterFile)
	if err != nil {
		return nil, err
	}
	return &Network{Control: control, File: file, stop: func() {}}, nil
}

// Stop ends every process, and leaves the folder to be resumed.
func (n *Network) Stop() { n.stop() }

// URLs returns each gateway's JSON-RPC endpoint.
func (n *Network) URLs() []string { return n.File.URLs() }

// prepare writes the cluster file and the certificates, or brings them up to date.
func prepare(path string, config Config, reserved *ports.Reservation) (*cluster.File, error) {
	file, err := cluster.Load(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		shape := orElse(config.Shape, DefaultShape)
		file = &cluster.File{ChainID: cluster.DevChainID, Instance: rand.Text(), Groups: shape.Groups, Nodes: shape.Nodes(), Genesis: cluster.DevGenesis()}
		maps.Copy(file.Genesis, config.Genesis)
		file.Limits.AllowUnprotectedTxs = true // as anvil does, for factories that are deployed by a presigned transaction
		if shape.History == 1 {                // only now: later, the nodes' own stores would hold the past
			file.History.Store = HistoryFolder
		}
		file.History.Store = cmp.Or(config.HistoryStore, file.History.Store)
	case err != nil:
		return nil, err
	case isDeployed(config.Dir, file):
		return nil, fmt.Errorf("%s has the cluster file of a network that \"weft dev\" did not make, and was left as it is: choose another --dir", config.Dir)
	default:
		catchUp(config.Dir, file)
		before := *file
		if err := reshape(file, config.Shape); err != nil {
			return nil, fmt.Errorf("the network in %s %w: delete that folder, or choose another --dir", config.Dir, err)
		}
		awaitPorts(file.Nodes)
		file.History.Store = cmp.Or(config.HistoryStore, file.History.Store)
		if err := inheritHistory(config.Dir, &before, file); err != nil {
			return nil, err
		}
	}
	file.RetentionSeconds = cmp.Or(int(config.Retention.Seconds()), file.RetentionSeconds, cluster.DevRetentionSeconds)
	file.SimulatedRTTMicros = config.RTT.Microseconds()
	if err := assignPorts(file.Nodes, config.Port, reserved); err != nil {
		return nil, err
	}
	if err := file.Save(path); err != nil {
		return nil, err
	}
	if isUnused(config.Dir, file) {
		if err := cluster.AllowFounding(config.Dir, file.Nodes); err != nil {
			return nil, err
		}
	}
	// The folder has all the nodes, so to start it from an older copy is a choice, and no fault.
	for _, n := range file.Nodes {
		memo.DropProof(memo.Path(certs.Beside(path), n.Name))
	}
	return file, certs.Make(certs.Beside(path), file.Nodes)
}

// catchUp gives a file the newest list of nodes that its sequencers know. The file is behind
// if "weft node" was interrupted or was given a copy, or if an old one has been put back.
func catchUp(dir string, file *cluster.File) {
	newest := &protocol.Roster{Version: file.Version}
	var log uint64
	for _, n := range file.Nodes {
		known := (node.Config{Cluster: file, FS: vfs.Default, Dir: launch.NodeFolder(dir, n.Name), Log: slog.Default()}).Folder().Roster()
		if known == nil || known.Log == 0 {
			continue
		}
		if log = cmp.Or(log, known.Log); log != known.Log {
			return // some folder is another network's, and its list must not spread. Its node will say so
		}
		if n.Role == cluster.Sequencer && known.Version > newest.Version {
			newest = known
		}
	}
	if newest.Version > file.Version {
		newest.CopyTo(file)
		catchUp(dir, file) // that list may have other sequencers
	}
}

// isDeployed reports whether a file is that of a real network. To resume it would overwrite its addresses, and run a second network with its keys.
func isDeployed(dir string, file *cluster.File) bool {
	if slices.ContainsFunc(file.Nodes, func(n cluster.Node) bool { return n.Machine() != "127.0.0.1" && n.Machine() != "localhost" }) {
		return true
	}
	// Only "weft init" gives a machine tokens, which leave notes when they are used. A recovered dev network has a folder for its machine too.
	files, _ := fs.Glob(os.DirFS(dir), "machines/*/"+cluster.FoundingFolder+"/*") // the pattern is valid
	return slices.ContainsFunc(files, func(path string) bool { return !strings.HasSuffix(path, cluster.FoundingReadme) })
}

// isUnused reports whether a network has never run, whoever wrote its cluster file. No node runs without a certificate.
func isUnused(dir string, file *cluster.File) bool {
	exists := func(path string) bool {
		_, err := os.Stat(path)
		return !errors.Is(err, fs.ErrNotExist)
	}
	return !exists(certs.Beside(ClusterFile(dir))) && !slices.ContainsFunc(file.Nodes, func(n cluster.Node) bool { return exists(launch.NodeFolder(dir, n.Name)) })
}

func orElse(s, other cluster.Shape) cluster.Shape {
	return cluster.Shape{
		Sequencers:  cmp.Or(s.Sequencers, other.Sequencers),
		Relays:      cmp.Or(s.Relays, other.Relays),
		Gateways:    cmp.Or(s.Gateways, other.Gateways),
		Lanes:       cmp.Or(s.Lanes, other.Lanes),
		Forerunners: cmp.Or(s.Forerunners, other.Forerunners),
		Groups:      cmp.Or(s.Groups, other.Groups),
		Replicas:    cmp.Or(s.Replicas, other.Replicas),
		History:     cmp.Or(s.History, other.History, DefaultShape.History),
	}
}

// Overruled reports whether a network that is resumed has other numbers of nodes than were asked for.
func (n *Network) Overruled(want cluster.Shape) bool {
	have := n.File.Shape()
	wanted := orElse(want, have)
	wanted.History = cmp.Or(want.History, have.History)
	return wanted != have
}

// reshape changes the numbers of gateways, lanes, forerunners, relays and history nodes.
// Once "weft node" has made a change the list is the log's, and stays as it is: nodes refuse another list under the same version.
func reshape(file *cluster.File, want cluster.Shape) error {
	have := file.Shape()
	switch want = orElse(want, have); {
	case want == have:
		return nil
	case want.Groups != have.Groups:
		return fmt.Errorf("has %d groups, not %d", have.Groups, want.Groups)
	case file.Version > 0:
		return nil
	case want.Sequencers != have.Sequencers:
		return fmt.Errorf("has %d sequencers, not %d", have.Sequencers, want.Sequencers)
	case want.Replicas != have.Replicas:
		return fmt.Errorf("has %d hosts in a group, not %d", have.Replicas, want.Replicas)
	}
	nodes := cluster.Shape{Relays: want.Relays, Gateways: want.Gateways, Lanes: want.Lanes, Forerunners: want.Forerunners}.Nodes()
	for i, n := range nodes {
		if old, err := file.Node(n.Name); err == nil {
			nodes[i] = old
		}
	}
	// History nodes may have stores of their own, so those that there are stay, whatever their names.
	keepers := file.WithRole(cluster.History)
	for _, n := range (cluster.Shape{History: want.History}).Nodes() {
		if _, err := file.Node(n.Name); err != nil {
			keepers = append(keepers, n)
		}
	}
	file.Nodes = slices.Concat(file.WithRole(cluster.Sequencer), nodes, keepers[:want.History], file.WithRole(cluster.Host))
	return nil
}

// awaitPorts gives the nodes of a launcher that has just been killed time to die.
func awaitPorts(nodes []cluster.Node) {
	deadline := time.Now().Add(3 * time.Second)
	for _, n := range nodes {
		for n.Addr != "" && !ports.IsFree(n.Addr) && time.Now().Before(deadline) {
			time.Sleep(20 * time.Millisecond)
		}
	}
}

func assignPorts(nodes []cluster.Node, port int, reserved *ports.Reservation) error {
	asked := map[int]string{}
	for i := range nodes {
		if nodes[i].Role == cluster.Gateway && port != 0 {
			nodes[i].RPC = ports.Loopback(port + len(asked))
			asked[i] = nodes[i].RPC
		}
	}
	if err := reserved.Assign(nodes); err != nil {
		return err
	}
	for i, addr := range asked {
		if nodes[i].RPC != addr && !ports.IsFree(addr) {
			return fmt.Errorf("cannot listen on %s: choose another --port, or 0 for any", addr)
		}
		nodes[i].RPC = addr
	}
	return nil
}
