package monitoring

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/deploy"
	"weft.dev/weft/internal/ops/roles"
	"weft.dev/weft/internal/ops/teamadmin"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func get(t *testing.T, ops, path string) string {
	t.Helper()
	response, err := http.Get("http://" + ops + path)
	must(t, err)
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	must(t, err)
	return string(page)
}

// tokensOf returns the token that prometheus.json has for each ops address.
func tokensOf(t *testing.T, c *nodetest.Cluster) map[string]string {
	must(t, deploy.Refresh(c.Path))
	data, err := os.ReadFile(filepath.Join(filepath.Dir(c.Path), "prometheus.json"))
	must(t, err)
	var targets []struct {
		Targets []string
		Labels  map[string]string
	}
	must(t, json.Unmarshal(data, &targets))
	tokens := map[string]string{}
	for _, target := range targets {
		tokens[target.Targets[0]] = target.Labels["__param_token"]
	}
	return tokens
}

func TestOnlyTheOperatorsScrapeShowsTeamsAndContracts(t *testing.T) {
	if clocktest.Run(t, TestOnlyTheOperatorsScrapeShowsTeamsAndContracts) {
		return
	}
	const team = "secret-project"
	c := nodetest.New(t, cluster.Shape{Relays: 1, Gateways: 1, Lanes: 1, History: 1})
	large := cluster.Account{Code: []byte{0}, Storage: map[common.Hash]common.Hash{}}
	for slot := (common.Hash{}); len(large.Storage) < 10_000; slot = crypto.Keccak256Hash(slot[:]) {
		large.Storage[slot] = crypto.Keccak256Hash(slot[:], slot[:])
	}
	c.File.Genesis[common.Address{0x80}] = large
	for _, n := range c.File.Nodes {
		c.Start(n.Name, roles.Run)
	}
	_, err := teamadmin.Change(t.Context(), c.Dial(certs.Operator), &protocol.TeamChange{Name: team, Add: true, NewKeys: []common.Hash{{1}}})
	must(t, err)
	tokens := tokensOf(t, c)
	leader, host := c.File.WithRole(cluster.Sequencer)[0].Ops, c.File.WithRole(cluster.Host)[0].Ops
	for ops, want := range map[string]string{leader: `weft_team_state_quota_bytes{team="` + team, host: `weft_host_contract_bytes{address="0x`} {
		page := ""
		for tries := 0; !strings.Contains(page, want); tries++ { // contracts are measured once somebody looks, and once they are on the disk
			if tries == 120 {
				t.Fatalf("the operator's scrape lacks %s", want)
			}
			time.Sleep(time.Second)
			page = get(t, ops, "/metrics?token="+tokens[ops])
		}
		if !strings.Contains(page, "\nweft_node_private_metrics_hidden 0") {
			t.Error("the operator's scrape does not say that it is whole")
		}
	}

	private := regexp.MustCompile(team + `|weft_team_|weft_host_contract_|0x[0-9a-fA-F]{40}`)
	for i, n := range c.File.Nodes {
		another := tokens[c.File.Nodes[(i+1)%len(c.File.Nodes)].Ops]
		for _, path := range []string{"/metrics", "/metrics?token=", "/metrics?token=" + another, "/readyz", "/livez", "/"} {
			page := get(t, n.Ops, path)
			if leak := private.FindString(page); leak != "" {
				t.Errorf("%s of %s shows %s", path, n.Name, leak)
			}
			if strings.HasPrefix(path, "/metrics") && !(strings.Contains(page, "\nweft_node_ready 1") && strings.Contains(page, "\nweft_node_private_metrics_hidden 1")) {
				t.Errorf("%s of %s lacks the public metrics", path, n.Name)
			}
		}
	}
}
