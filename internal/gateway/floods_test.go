//go:build slow

package gateway_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/lab/hostile"
	nodes "weft.dev/weft/lab/probe"
)

// count sums one of the gateways' counters.
func count(t *testing.T, metric string) (sum float64) {
	for _, gateway := range network().File.WithRole(cluster.Gateway) {
		var metrics nodes.Metrics
		for metrics == nil && t.Context().Err() == nil {
			metrics = nodes.Scrape(t.Context(), gateway)
		}
		sum += metrics["weft_gateway_"+metric+"_total"]
	}
	return sum
}

const listNodes = 7000

// newList builds a list through the gateway that users read from.
func newList(t *testing.T) *common.Address {
	builder := newUser(t)
	builder.sends = builder.reads
	list := builder.create(hostile.List())
	for _, data := range hostile.Nodes(listNodes) {
		builder.succeed(list, data)
	}
	return list
}

func TestAWalkOverUnseenStateTakesFewRoundTrips(t *testing.T) {
	list := newList(t)
	before := count(t, "round_trips")
	gas := number(newUser(t).succeed(list, nil).Get("gasUsed"))
	if trips := count(t, "round_trips") - before; gas < 2100*listNodes || trips > listNodes/50 {
		t.Errorf("%d gas took %v round trips", gas, trips)
	} else {
		t.Log(trips, "round trips")
	}
}
