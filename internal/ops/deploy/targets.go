package deploy

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"net/http"
	"strconv"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/durable"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
)

// rosterPatience is how long a question of Prometheus waits for the leader.
const rosterPatience = 3 * time.Second

func writeTargets(path, keys string, file *cluster.File) error {
	data, err := encodeTargets(file, func(n cluster.Node) (string, error) { return certs.MetricsToken(keys, file, n) })
	if err != nil {
		return err
	}
	return durable.WriteFile(path, data, 0o644)
}

// encodeTargets gives each node's token as a label, which Prometheus turns into ?token=… and does not store.
func encodeTargets(file *cluster.File, tokenOf func(cluster.Node) (string, error)) ([]byte, error) {
	type target struct {
		Targets []string          `json:"targets"`
		Labels  map[string]string `json:"labels"`
	}
	targets := make([]target, len(file.Nodes))
	for i, n := range file.Nodes {
		token, err := tokenOf(n)
		if err != nil {
			return nil, err
		}
		targets[i] = target{[]string{n.Ops}, map[string]string{"node": n.Name, "role": string(n.Role), "zone": n.Zone, "__param_token": token}}
		if n.Role == cluster.Host {
			targets[i].Labels["group"] = strconv.Itoa(int(n.Group))
		}
	}
	return json.MarshalIndent(targets, "", "  ")
}

// Targets serves Prometheus the nodes that the log lists. While no sequencer leads, which is when
// alerts matter most, it serves the last list that it has had. It writes no file.
type Targets struct {
	keys    string
	network *peers.Network

	mu   wait.Mutex
	file *cluster.File
}

// NewTargets begins with the list in a cluster file. The network must be the operator's.
func NewTargets(clusterFile string, network *peers.Network) (*Targets, error) {
	file, err := cluster.Load(clusterFile)
	return &Targets{keys: certs.Beside(clusterFile), network: network, file: file}, err
}

func (t *Targets) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	t.mu.Lock()
	defer t.mu.Unlock()
	ctx, cancel := context.WithTimeout(r.Context(), rosterPatience)
	defer cancel()
	if now, _, err := peers.AskLeader(ctx, t.network, protocol.ChangeFleet, &protocol.FleetRequest{}); err == nil {
		now.Roster.CopyTo(t.file)
		t.network.SetNodes(now.Roster.Nodes)
	}
	data, err := encodeTargets(t.file, t.tokenOf)
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_, _ = w.Write(data) // Prometheus asks again
}

// tokenOf has no token for a node whose key is not in this folder. That node is still scraped, and an alert says that it hides some metrics.
func (t *Targets) tokenOf(n cluster.Node) (string, error) {
	token, err := certs.MetricsToken(t.keys, t.file, n)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return token, err
}
