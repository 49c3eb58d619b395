package monitoring

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/deploy"
	"weft.dev/weft/internal/ops/roles/rolestest"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/peers"
)

func TestTheTargetsFollowTheLogAndOutlastIt(t *testing.T) {
	if clocktest.Run(t, TestTheTargetsFollowTheLogAndOutlastIt) {
		return
	}
	c := rolestest.Start(t, cluster.Shape{Gateways: 1, Relays: 1, History: 1})
	tokens := tokensOf(t, c)
	targets, err := deploy.NewTargets(c.Path, c.Dial(certs.Operator))
	must(t, err)
	expect := func(when string, nodes []cluster.Node) {
		t.Helper()
		answer := httptest.NewRecorder()
		targets.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil))
		body, _ := io.ReadAll(answer.Body)
		var got []struct {
			Targets []string
			Labels  map[string]string
		}
		if json.Unmarshal(body, &got) != nil || len(got) != len(nodes) || answer.Header().Get("Content-Type") != "application/json" {
			t.Fatalf("%s: %s", when, body)
		}
		for i, n := range nodes {
			if got[i].Targets[0] != n.Ops || got[i].Labels["node"] != n.Name || got[i].Labels["__param_token"] != tokens[n.Ops] {
				t.Errorf("%s, %s is %v", when, n.Name, got[i])
			}
		}
	}
	expect("at first", c.File.Nodes)
	added := cluster.Node{Name: "extra", Role: cluster.Relay, Addr: "127.0.0.9:7100", Ops: "127.0.0.9:7101"} // whose key is elsewhere
	_, _, err = peers.AskLeader(t.Context(), c.Dial(certs.Operator), protocol.ChangeNodes, &protocol.ChangeRequest{Add: []cluster.Node{added}})
	must(t, err)
	expect("with another node", append(slices.Clone(c.File.Nodes), added))
	c.Stop("sequencer-0")
	expect("without a leader", append(slices.Clone(c.File.Nodes), added))
}
