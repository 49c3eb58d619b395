// Package monitoring holds alerts for Prometheus and a dashboard for Grafana.
package monitoring

import (
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/roles/rolestest"
	"weft.dev/weft/internal/platform/clocktest"
)

func TestEveryMetricExists(t *testing.T) {
	if clocktest.Run(t, TestEveryMetricExists) {
		return
	}
	c := rolestest.Start(t, cluster.Shape{Gateways: 1, Lanes: 1, History: 1})
	// One limit has to be met for its counter to appear.
	if response, err := http.Post(c.File.URLs()[0], "application/json", strings.NewReader(strings.Repeat(" ", 6<<20))); err == nil {
		response.Body.Close()
	}
	if response, err := http.Post(c.File.URLs()[0], "application/json", strings.NewReader(`{"jsonrpc":"2.0","id":1,"method":"eth_chainId"}`)); err == nil {
		response.Body.Close()
	}
	// So does a subscription.
	socket, err := clocktest.DialRPC(strings.Replace(c.File.URLs()[0], "http", "ws", 1))
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	if _, err := ethclient.NewClient(socket).SubscribeNewHead(t.Context(), make(chan *types.Header, 100)); err != nil {
		t.Fatal(err)
	}
	var served strings.Builder
	tokens := tokensOf(t, c)
	for _, n := range c.File.Nodes {
		served.WriteString(get(t, n.Ops, "/metrics?token="+tokens[n.Ops]))
	}
	for _, file := range []string{"alerts.yml", "dashboard.json", "../docs/operators.md", "../docs/monitoring.md"} {
		text, err := os.ReadFile(file)
		if err != nil || file == "dashboard.json" && !json.Valid(text) {
			t.Fatalf("%s is unreadable: %v", file, err)
		}
		for _, name := range regexp.MustCompile(`\b(weft|process|go)_[a-z]+_[a-z_]+\b`).FindAllString(string(text), -1) {
			if !regexp.MustCompile(`(?m)^` + name + `[ {]`).MatchString(served.String()) {
				t.Errorf("%s uses %s, which no node serves", file, name)
			}
		}
	}
}

func TestAlertsFire(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not installed")
	}
	if output, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", "alerts_test.yml").CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}
