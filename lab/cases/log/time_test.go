//go:build slow

package log_test

import (
	"strings"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/fault"
	"weft.dev/weft/lab/testnet"
)

func TestANetworkThatWasStoppedForADayWaitsForTheOperatorsWord(t *testing.T) {
	const day = 24 * time.Hour
	sequencers := []string{"sequencer-0", "sequencer-1", "sequencer-2"}
	setClocks := func(n *testnet.Net, ahead time.Duration) {
		n.Links.Set(sequencers, func(c *fault.Condition) { c.ClockError = ahead })
	}
	yesterday := func(n *testnet.Net) { setClocks(n, -day) }
	n := testnet.Start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 3, Gateways: 1, Groups: 1, Replicas: 1}}, testnet.WithLinks, yesterday)
	restartWithClocks := func(ahead time.Duration) {
		n.Do(launch.Kill, sequencers...)
		setClocks(n, ahead)
		n.Do(launch.Start, sequencers...)
		n.Until("the status asks for the operator's word", func() bool {
			status, _ := n.TryWeft("status", "--dir", n.Dir)
			return strings.Contains(status, "weft time confirm")
		})
	}

	restartWithClocks(365 * day)
	if _, err := n.TryOperate("time", "confirm"); err == nil || !strings.Contains(err.Error(), "set the wrong ones right") {
		t.Fatalf("with the sequencers' clocks a year ahead, the command says: %v", err)
	}
	restartWithClocks(0)
	n.Operate("time", "confirm")
	n.AwaitReady(launch.All)
	head, err := n.Operator.Latest(t.Context())
	n.Must(err)
	if off := time.Since(time.Unix(int64(head.Time), 0)); off.Abs() > time.Minute {
		t.Errorf("the log's time is off by %v", off)
	}
}

// The operator does at once what the status asks for, while the sequencers still go by their clocks as they were.
func TestTheOperatorsWordCountsRightAfterTheClocksWereSet(t *testing.T) {
	t.Parallel()
	const slow = 50 * time.Second // less than the sequencers' clocks may differ from the operator's
	setClocks := func(n *testnet.Net, ahead time.Duration) {
		n.Links.Set([]string{"sequencer-0"}, func(c *fault.Condition) { c.ClockError = ahead })
	}
	n := testnet.Start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Gateways: 1, Groups: 1, Replicas: 1}}, testnet.WithLinks, func(n *testnet.Net) { setClocks(n, -slow) })
	setClocks(n, 0)
	n.Until("the status fails, and asks for the operator's word", func() bool {
		status, err := n.TryWeft("status", "--dir", n.Dir)
		return err != nil && strings.Contains(status, "weft time confirm")
	})
	n.Operate("time", "confirm")
	confirmed := time.Now()
	head, err := n.Operator.Latest(t.Context())
	n.Must(err)
	if behind := confirmed.Sub(time.Unix(int64(head.Time), 0)); behind > slow/2 {
		t.Errorf("the command has succeeded, and the log's time is %v behind", behind)
	}
}
