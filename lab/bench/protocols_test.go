package bench

import (
	"context"
	"errors"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/roles/rolestest"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/lab/workload/protocols"
)

func TestANetworkRunsEveryProtocolAsTheOracleDoes(t *testing.T) {
	if _, err := protocols.Fetch(""); errors.Is(err, protocols.ErrNoNPM) {
		t.Skip(err)
	}
	if clocktest.Run(t, TestANetworkRunsEveryProtocolAsTheOracleDoes) { // only now, since it can't wait for npm
		return
	}
	config, setUp := Defaults(), false
	config.Network = clocktest.Sockets()
	config.RPC = rolestest.Start(t, cluster.Shape{Gateways: 2, Groups: 3}).File.URLs()
	load := &config.Load
	load.Workload, load.Senders, load.Contracts, load.OldSlots = "market", 1000, 100, 0
	load.Rate, load.Duration = 500, 2*time.Second
	config.AfterSetup = func(context.Context) error {
		setUp = true
		return nil
	}
	r := run(t, config)
	// Smart accounts sign the chain's ID, so a sixteenth of the load would revert if they had the wrong one.
	if !setUp || r.Mismatches.Count > 0 || r.Waits.Failed > 0 || r.Checked.Receipts < 500 || r.Reverted*30 > r.Checked.Receipts {
		t.Errorf("%s; %d reverted; %v", r.Summary(), r.Reverted, r.Mismatches.First)
	}
}
