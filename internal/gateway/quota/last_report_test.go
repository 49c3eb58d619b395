package quota

import (
	"context"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
)

// One report is on its way as the gateway is stopped, and more has been charged since.
func TestAGatewayThatStopsReportsAllItsCharges(t *testing.T) {
	n := newNetwork(1, cluster.NoQuota)
	n.change(t, protocol.TeamChange{Name: "a", Add: true})
	r := reporter{meter: n.meters[0], report: protocol.UsageReport{Life: 2}}
	r.deliver = func(context.Context, *protocol.UsageReport) error { return context.Canceled }
	n.runs("a", nil, use{gas: 1})
	if r.send(t.Context()) == nil {
		t.Fatal("the first report was answered")
	}
	n.runs("a", nil, use{gas: 10})
	r.deliver = func(_ context.Context, report *protocol.UsageReport) error {
		n.registry.Report(report, n.ms)
		return nil
	}
	r.finish(t.Context())
	n.meters[0] = n.newMeter()
	if gas := n.total(t, "a").Gas; gas != 11 {
		t.Errorf("the team is charged for %d gas of 11", gas)
	}
}
