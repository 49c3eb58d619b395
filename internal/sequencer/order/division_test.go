package order

import (
	"fmt"
	"slices"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/protocol"
)

// A dividing is a log in which the nodes speak every 100 ms. It goes on from each of its snapshots.
type dividing struct {
	*testing.T
	m        *Machine
	rules    compat.Version
	wallMs   int64
	speaking map[string]*protocol.SubmitRequest
}

var threeShares = []protocol.LaneShare{
	{Family: 1, Seat: protocol.Seat{Node: "lane-0", Loop: 1}},
	{Family: 2, Seat: protocol.Seat{Node: "lane-1"}},
	{Family: 3, Seat: protocol.Seat{Node: "lane-2"}, IsMoving: true},
}

func startDividing(t *testing.T, rules compat.Version) *dividing {
	d := &dividing{T: t, m: New(&cluster.File{Groups: 1}), rules: rules, speaking: map[string]*protocol.SubmitRequest{}}
	for i := range 3 {
		lane, gateway := fmt.Sprint("lane-", i), fmt.Sprint("gateway-", i)
		d.speaking[lane], d.speaking[gateway] = &protocol.SubmitRequest{Gateway: lane, LaneOnly: true}, &protocol.SubmitRequest{Gateway: gateway}
	}
	d.pass(100)
	d.propose("lane-0", d.m.division.Version, threeShares)
	return d
}

func (d *dividing) apply(requests ...*protocol.SubmitRequest) []*protocol.SubmitReply {
	_, replies := d.m.Apply(&protocol.Proposal{Rules: d.rules, WallMs: d.wallMs, Requests: requests})
	if encode := d.m.Snapshot(); encode != nil {
		var err error
		if d.m, err = Restore(&cluster.File{Groups: 1}, encode()); err != nil {
			d.Fatal(err)
		}
	}
	return replies
}

func (d *dividing) pass(ms int64) {
	for end := d.wallMs + ms; d.wallMs < end; {
		d.wallMs += 100
		var requests []*protocol.SubmitRequest
		for _, request := range d.speaking {
			requests = append(requests, request)
		}
		d.apply(requests...)
	}
}

func (d *dividing) propose(lane string, version uint64, shares []protocol.LaneShare) {
	d.apply(&protocol.SubmitRequest{Gateway: lane, LaneOnly: true, Proposed: &protocol.Division{Version: version, Shares: shares}})
}

func (d *dividing) passes(gateway, lane string) {
	d.apply(&protocol.SubmitRequest{Gateway: gateway, Passed: []string{lane}})
}

// expect takes the named lane, those that may have shares, and the shares.
func (d *dividing) expect(want string) {
	d.Helper()
	reply := d.apply(&protocol.SubmitRequest{Division: 1 << 60})[0]
	got := fmt.Sprint(reply.Lane.Node, " ", reply.Division.Lanes)
	for _, share := range reply.Division.Shares {
		if got += fmt.Sprint(" ", share.Family); share.IsMoving {
			got += "-moving"
		}
	}
	if got != want {
		d.Errorf("at %d ms: %s, want %s", d.wallMs, got, want)
	}
}

const divided = "lane-0 [lane-0 lane-1 lane-2] 1 2 3-moving"

func TestOnlyTheNamedLaneChangesTheDivisionAndOnlyToAWellFormedOne(t *testing.T) {
	d := startDividing(t, compat.Rules.Newest)
	d.expect(divided)
	version, fine := d.m.division.Version, threeShares[:1]
	d.propose("lane-1", version, fine)
	d.propose("lane-0", version-1, fine)
	d.propose("lane-0", version, []protocol.LaneShare{threeShares[1], threeShares[0]})
	d.propose("lane-0", version, []protocol.LaneShare{{Seat: protocol.Seat{Node: "gateway-0"}}})
	d.propose("lane-0", version, []protocol.LaneShare{{Seat: protocol.Seat{Node: "lane-0", Loop: protocol.MostLoops}}})
	d.propose("lane-0", version, slices.Repeat(fine, protocol.MostFamilies+1))
	d.pass(10_000)
	d.expect(divided)
	if reply := d.apply(&protocol.SubmitRequest{Division: version})[0]; reply.Division != nil {
		t.Error("a node is sent the division that it has")
	}
	d.propose("lane-0", version, fine)
	d.expect("lane-0 [lane-0 lane-1 lane-2] 1")
}

func TestALaneThatIsSilentLosesOnlyItsOwnShares(t *testing.T) {
	d := startDividing(t, compat.Rules.Newest)
	second := d.speaking["lane-1"]
	delete(d.speaking, "lane-1")
	d.pass(400)
	d.expect("lane-0 [lane-0 lane-2] 1 3-moving")
	d.speaking["lane-1"] = second
	delete(d.speaking, "lane-0")
	d.pass(400)
	d.expect("lane-1 [lane-1 lane-2] 3")
	delete(d.speaking, "lane-1")
	delete(d.speaking, "lane-2")
	d.pass(400)
	d.expect("gateway-0 []")
}

func TestALaneThatIsSlowerThanTheOthersLosesItsShares(t *testing.T) {
	d := startDividing(t, compat.Rules.Newest)
	d.speaking["lane-1"].WaitedMs = 200
	d.pass(200)
	for _, request := range d.speaking {
		request.WaitedMs = 200
	}
	d.pass(1000)
	d.expect(divided)
	d.speaking["lane-0"].WaitedMs = 0
	d.speaking["lane-2"].WaitedMs = 0
	d.pass(400)
	d.expect("lane-0 [lane-0 lane-2] 1 3-moving")
	d.speaking["lane-1"].WaitedMs = 40
	d.pass(1000)
	d.expect("lane-0 [lane-0 lane-2] 1 3-moving")
	d.speaking["lane-1"].WaitedMs = 5
	d.pass(100)
	d.expect("lane-0 [lane-0 lane-1 lane-2] 1 3-moving")
}

func TestALaneThatTwoGatewaysHavePassedIsShunnedForAWhile(t *testing.T) {
	d := startDividing(t, compat.Rules.Newest)
	d.passes("gateway-0", "lane-1")
	d.passes("gateway-0", "lane-1")
	d.passes("gateway-1", "lane-2")
	d.passes("gateway-1", "nobody")
	d.expect(divided)
	d.passes("gateway-1", "lane-1")
	d.expect("lane-0 [lane-0 lane-2] 1 3-moving")
	d.passes("gateway-0", "lane-0")
	d.passes("gateway-1", "lane-0")
	d.pass(shunnedForMs - 100)
	d.expect("lane-2 [lane-2] 3")
	d.pass(200)
	d.expect("lane-2 [lane-0 lane-1 lane-2] 3")
}

func TestOldRulesDivideNothing(t *testing.T) {
	d := startDividing(t, compat.Version3)
	d.passes("gateway-0", "lane-0")
	d.passes("gateway-1", "lane-0")
	d.expect("lane-0 []")
}
