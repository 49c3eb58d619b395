package relay

import (
	"slices"
	"testing"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

func TestAHostWithNothingDurableHoldsAllOfItsGroupsLog(t *testing.T) {
	all := []protocol.Restart{{Durable: 0, Block: 10}, {Durable: 500, Block: 10}}
	for range 2 {
		if got := RestartPositions(all, 1); got[0] != 0 {
			t.Errorf("of %v, the lowest is %d", all, got[0])
		}
		slices.Reverse(all)
	}
}

func TestAGroupRestartsWhereItsSlowestLiveHostWould(t *testing.T) {
	a, b := newRecent(), newRecent()
	for now := uint64(100); now <= 200; now++ {
		at, block := entry.Position(now*1000), now*entry.BlocksPerSecond
		a.reports.note(0, at, block)
		if now <= 150 { // group 1 stops, one host behind the other
			a.reports.note(1, at, block)
			b.reports.note(1, 120_000, block)
		}
		if now == 100 || now == 200 { // a host of group 0 asks another relay now and then
			b.reports.note(0, at, block)
		}
		if a.reports.note(2, at, block); now <= 150 { // one host of group 2 dies
			b.reports.note(2, at, block)
		}
	}
	got, want := RestartPositions(slices.Concat(a.restarts(), b.restarts()), 4), []entry.Position{195_000, 120_000, 195_000, 0}
	if !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestPruningGoesOnWhileTheLogsTimeStandsStill(t *testing.T) {
	m := newRecent()
	m.restart(protocol.Head{}, nil)
	const blocks = 30 * entry.BlocksPerSecond
	for block := uint64(1); block <= blocks; block++ {
		m.append(pack(&entry.Batch{Seq: block, Block: block, Time: 1 << 40}))
		request := &protocol.FollowRequest{Durable: entry.Position(block)}
		m.follow(&poll{FollowRequest: request, reply: func(*protocol.FollowReply, error) {}})
	}
	if got := RestartPositions(m.restarts(), 1)[0]; got < entry.Position(blocks-2*graceBlocks) {
		t.Errorf("the log is kept from position %d, though the group's disk has %d", got, blocks)
	}
}
