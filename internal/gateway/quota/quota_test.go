package quota

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/teams"
)

// A network is the real meters and the real accounts, on a clock that the test turns.
type network struct {
	ms       int64
	reports  uint64
	registry *teams.Registry
	meters   []*Meter
}

func newNetwork(gateways int, anonymous cluster.Quota) *network {
	n := &network{registry: teams.New(anonymous)}
	for range gateways {
		m := NewMeter(anonymous)
		m.now = func() time.Time { return time.UnixMilli(n.ms) }
		n.meters = append(n.meters, m)
		n.sync(m)
	}
	return n
}

func (n *network) sync(m *Meter) {
	n.reports++
	n.registry.Report(&protocol.UsageReport{Life: 1, Number: n.reports, Teams: m.takeUnsent()}, n.ms)
	m.update(n.registry.Read(&protocol.TeamsRequest{After: m.knownVersion()}, n.ms))
}

const stranger = "192.0.2.1"

func TestGasIsHeldToTheQuotaOverAllGateways(t *testing.T) {
	const quota, seconds = 10_000_000, 120
	for _, c := range []struct {
		gateways    int
		offered     uint64
		least, most float64 // of the quota
	}{
		{1, quota * 20, 0.98, 1.03},
		{10, quota * 20, 0.95, 1.1},
		{10, quota * 9 / 10, 0.9, 0.9}, // none is refused
	} {
		n, taken := newNetwork(c.gateways, cluster.Quota{GasPerSecond: quota, StateBytes: cluster.Unlimited}), uint64(0)
		for ; n.ms < seconds*1000; n.ms++ {
			m, actual := n.meters[n.ms%int64(c.gateways)], Use{Gas: c.offered / 1000}
			if expected := (Use{Gas: actual.Gas / 2}); m.admit(stranger, expected) == nil {
				m.charge(stranger, expected, actual)
				taken += actual.Gas
			}
			for i, m := range n.meters {
				if (n.ms+int64(i)*47)%syncInterval.Milliseconds() == 0 {
					n.sync(m)
				}
			}
		}
		if share := float64(taken) / (quota * seconds); share < c.least || share > c.most {
			t.Errorf("%+v: the team took %.3f of its quota", c, share)
		}
	}
}

func TestStateAndDeployments(t *testing.T) {
	n := newNetwork(2, cluster.Quota{GasPerSecond: cluster.Unlimited, StateBytes: 1000})
	for i, step := range []struct {
		expected, actual Use
		refusal          string
	}{
		{expected: Use{Deploys: true}, refusal: "may not deploy"},
		{expected: Use{StateBytes: 900}}, // it reverted
		{expected: Use{StateBytes: 900}, actual: Use{StateBytes: 900}},
		{expected: Use{StateBytes: 200}, refusal: "has added 900 bytes"},
		{expected: Use{Gas: 1}, actual: Use{Gas: 1}},
		{expected: Use{StateBytes: -100}, actual: Use{StateBytes: -100}},
		{expected: Use{StateBytes: 200}, actual: Use{StateBytes: 200}},
		{actual: Use{StateBytes: 2 << 20}}, // it was made to look harmless
		{refusal: "no room"},
	} {
		m := n.meters[i%2]
		n.sync(m)
		err := m.admit(stranger, step.expected)
		if err == nil {
			m.charge(stranger, step.expected, step.actual)
		}
		if (err == nil) != (step.refusal == "") || err != nil && !strings.Contains(err.Error(), step.refusal) {
			t.Fatalf("step %d: got %v, want %q", i, err, step.refusal)
		}
		n.sync(m)
	}
	if err := n.meters[0].admit("", Use{Deploys: true}); err != nil {
		t.Errorf("work that no client asked for: %v", err)
	}
}

func TestKeys(t *testing.T) {
	n := newNetwork(1, cluster.NoQuota)
	m, old, next := n.meters[0], protocol.KeyDigest("old"), protocol.KeyDigest("next")
	if grant, err := m.Grant(t.Context(), "old"); grant != nil || err != nil {
		t.Fatalf("with no teams: %v, %v", grant, err)
	}
	n.registry.Change(&protocol.TeamChange{Name: "a", Add: true, NewKeys: []common.Hash{old, next}, CallsPerSecond: new(int64(1))}, 0)
	n.sync(m)
	first, _ := m.Grant(t.Context(), "old")
	second, _ := m.Grant(t.Context(), "next")
	if now := time.Now(); first.Team != "a" || !first.Calls.AllowN(now, 2) || second.Calls.AllowN(now, 1) {
		t.Errorf("the keys do not share a burst of two calls")
	}
	n.registry.Change(&protocol.TeamChange{Name: "a", RevokedKeys: []common.Hash{old}}, 0)
	n.sync(m)
	if _, err := m.Grant(t.Context(), "old"); !errors.Is(err, identity.ErrUnknownKey) || first.Valid.Err() == nil || second.Valid.Err() != nil {
		t.Errorf("after revoking one key: %v, %v, %v", err, first.Valid.Err(), second.Valid.Err())
	}
}

func TestExpect(t *testing.T) {
	one := common.Hash{1}
	r := &evm.Result{GasUsed: 7, Code: [][]byte{make([]byte, 1000)}, Accesses: []evm.Access{
		{After: one}, {After: one}, {Before: one}, {Before: one, After: common.Hash{2}}, {},
		{Key: entry.Key{Kind: entry.Code}, After: one},
	}}
	if got, want := Expect(r), (Use{Gas: 7, StateBytes: 1200, Deploys: true}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
