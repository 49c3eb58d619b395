package chaos

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"weft.dev/weft/internal/model/cluster"
)

// Counts show that a run reached the rare paths. They are a little low: a node
// is asked for its own just before it is ended.
type Counts struct {
	Voids, Offers, LanesStruck, Adopted, Recomputed, LeaderChanges, OldReceipts int
	// VoidsInFaults are those known to have been in the log, with no new attempt yet, when a fault struck a node that they needed.
	VoidsInFaults int
	// Compared are the settlements that hosts compared with their own results. A run fails if any was Differing.
	Compared, Differing int
}

// Add adds another run's.
func (c *Counts) Add(other Counts) {
	c.Voids, c.Adopted = c.Voids+other.Voids, c.Adopted+other.Adopted
	c.Offers, c.LanesStruck = c.Offers+other.Offers, c.LanesStruck+other.LanesStruck
	c.Recomputed, c.LeaderChanges = c.Recomputed+other.Recomputed, c.LeaderChanges+other.LeaderChanges
	c.OldReceipts, c.VoidsInFaults = c.OldReceipts+other.OldReceipts, c.VoidsInFaults+other.VoidsInFaults
	c.Compared, c.Differing = c.Compared+other.Compared, c.Differing+other.Differing
}

func (c Counts) String() string {
	return fmt.Sprintf("%d voids (%d held for a fault), %d offers to lanes, %d lanes struck, %d orphans adopted, %d recomputed, %d leader changes, %d receipts from history, %d settlements compared",
		c.Voids, c.VoidsInFaults, c.Offers, c.LanesStruck, c.Adopted, c.Recomputed, c.LeaderChanges, c.OldReceipts, c.Compared)
}

type counter struct {
	mu sync.Mutex
	Counts
}

func (c *counter) add(more Counts) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.Add(more)
}

// A scraper reads nodes' ops ports.
type scraper struct{ timeout time.Duration }

var (
	// hasty is for use during faults, which must not wait for a node that is paused.
	hasty = scraper{300 * time.Millisecond}
	// patient is for the end of a run, whose counts a busy machine must not lose.
	patient = scraper{20 * time.Second}
)

// page returns one of a node's ops port, or nothing if it does not answer.
func (s scraper) page(n cluster.Node, path string) []byte {
	client := http.Client{Timeout: s.timeout, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := client.Get("http://" + n.Ops + path)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body) // what came will do
	return text
}

// dump keeps what each node is doing beside its log, for whoever studies a failure.
func (s *stage) dump() {
	for _, n := range s.File.Nodes {
		text := slices.Concat(hasty.page(n, "/readyz"), hasty.page(n, "/metrics"), hasty.page(n, "/debug/pprof/goroutine?debug=1"))
		_ = os.WriteFile(filepath.Join(s.dir, "logs", n.Name+".state"), text, 0o644) // the failure is reported anyway
	}
}

func (s scraper) metrics(n cluster.Node) map[string]int {
	metrics := map[string]int{}
	for line := range strings.Lines(string(s.page(n, "/metrics"))) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		if number, err := strconv.ParseFloat(value, 64); err == nil {
			metrics[name] = int(number)
		}
	}
	return metrics
}

// voidsIn adds up those of a gateway's own attempts and of its lane's.
func voidsIn(metrics map[string]int) int {
	return metrics["weft_gateway_voids_total"] + metrics["weft_lane_voids_total"]
}

// collect adds the counts of nodes that are about to end.
func (c *counter) collect(from scraper, file *cluster.File, names []string) {
	var scrapes sync.WaitGroup
	defer scrapes.Wait()
	for _, n := range file.Nodes {
		if !slices.Contains(names, n.Name) || n.Role == cluster.Sequencer || n.Role == cluster.Relay {
			continue
		}
		scrapes.Go(func() {
			m := from.metrics(n)
			c.add(Counts{
				Voids: voidsIn(m), Offers: m["weft_lane_offers_total"],
				Adopted: m["weft_gateway_adopted_total"], Recomputed: m["weft_host_recomputed_total"],
				OldReceipts: m["weft_history_receipts_total"],
				Compared:    m["weft_host_settlements_compared_total"], Differing: m["weft_host_settlements_differing_total"],
			})
		})
	}
}

var newLeader = regexp.MustCompile(`a sequencer leads.* term=(\d+)`)

// leaderChanges goes by the sequencers' logs, which outlast their processes.
func leaderChanges(dir string) int {
	terms := map[string]bool{}
	logs, _ := filepath.Glob(filepath.Join(dir, "logs", "*.log"))
	for _, path := range logs {
		text, _ := os.ReadFile(path) // no log, no leaders
		for _, match := range newLeader.FindAllSubmatch(text, -1) {
			terms[string(match[1])] = true
		}
	}
	return max(len(terms)-1, 0)
}
