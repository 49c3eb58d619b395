package sequencer

import (
	"context"
	"encoding/binary"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

func largeSubmissions(first, count int) *protocol.SubmitRequest {
	request := &protocol.SubmitRequest{Gateway: "gateway-0"}
	for i := range count {
		a := attempt(first + i)
		a.Raw = incompressible(limits.TxBytes)
		request.Submissions = append(request.Submissions, protocol.Submission{Attempt: *a})
	}
	return request
}

// newHeavyGroup is for tests that copy tens of megabytes. They run alone, since under the race detector other tests slow them severalfold.
func newHeavyGroup(t *testing.T, sequencers int) *group {
	return startGroup(t, nodetest.New(t, cluster.Shape{Sequencers: sequencers, Gateways: 1}), Run)
}

func (g *group) patiently() context.Context {
	ctx, cancel := context.WithTimeout(g.t.Context(), patience)
	g.t.Cleanup(cancel)
	return ctx
}

func TestFollowersTakeWhateverTheLeaderDoes(t *testing.T) {
	if clocktest.Run(t, TestFollowersTakeWhateverTheLeaderDoes) {
		return
	}
	g := newHeavyGroup(t, 3)
	fits := limits.SubmitBytes/limits.TxBytes - 1
	if _, _, err := peers.AskLeader(g.patiently(), g.gateway, protocol.Submit, largeSubmissions(0, fits)); err != nil {
		t.Fatalf("the largest request: %v", err)
	}
	if _, _, err := peers.AskLeader(g.patiently(), g.gateway, protocol.Submit, largeSubmissions(fits, fits+2)); rpc.CodeOf(err) != rpc.Invalid {
		t.Fatalf("a request over the limit: %v", err)
	}
	reply, _, err := g.gateway.Submit(g.patiently(), largeSubmissions(fits, fits+2))
	if err != nil || len(reply.Admissions) != fits+2 {
		t.Fatalf("the same in pieces: %v", err)
	}
	for i, a := range reply.Admissions {
		if want := entry.Position(fits + i + 1); a.Place.Position != want {
			t.Fatalf("got %+v, want position %d", a, want)
		}
	}
}

func TestOrphansComeInPages(t *testing.T) {
	if clocktest.Run(t, TestOrphansComeInPages) {
		return
	}
	g := newHeavyGroup(t, 1)
	const count = limits.FrameBytes/limits.TxBytes + 10
	for request := largeSubmissions(0, count); len(request.Submissions) > 0; {
		reply, _, err := g.gateway.Submit(g.patiently(), request)
		if err != nil {
			t.Fatal(err)
		}
		again := &protocol.SubmitRequest{Gateway: request.Gateway}
		for i, a := range reply.Admissions {
			if a.Status == protocol.BlockFull {
				again.Submissions = append(again.Submissions, request.Submissions[i])
			}
		}
		request = again
		time.Sleep(entry.BlockInterval)
	}
	for adopted := 0; adopted < count; {
		page, _, err := peers.AskLeader(g.patiently(), g.gateway, protocol.Orphans, &protocol.OrphansRequest{})
		if err != nil || len(page.Entries) == 0 {
			t.Fatalf("no more orphans after %d of %d: %v", adopted, count, err)
		}
		request := &protocol.SubmitRequest{Gateway: "gateway-0"}
		for _, e := range page.Entries {
			request.Settled = append(request.Settled, entry.Settlement{Position: e.Position, Sender: e.Sender, Verdict: entry.Committed})
		}
		if _, _, err := g.gateway.Submit(g.patiently(), request); err != nil {
			t.Fatal(err)
		}
		adopted += len(page.Entries)
	}
}

func TestCodeReachesTheLogInPieces(t *testing.T) {
	if clocktest.Run(t, TestCodeReachesTheLogInPieces) {
		return
	}
	g := newHeavyGroup(t, 3)
	codes, request := map[common.Hash][]byte{}, largeSubmissions(0, 1)
	for i := range 2 * limits.SubmitBytes / params.MaxCodeSize {
		code := binary.BigEndian.AppendUint32(make([]byte, params.MaxCodeSize-4), uint32(i))
		claim := entry.Claim{Key: entry.Key{Address: attempt(i).Sender, Kind: entry.Code}, Witness: entry.Witness{Value: crypto.Keccak256Hash(code), AsOf: entry.Forever}}
		codes[claim.Value], request.Submissions[0].Attempt.Claims = code, append(request.Submissions[0].Attempt.Claims, claim)
	}
	reply, _, err := g.gateway.Submit(g.patiently(), request)
	if err != nil || len(reply.Admissions[0].Missing) != len(codes) {
		t.Fatalf("the log should lack all the code: %v", err)
	}
	var senders sync.WaitGroup
	for range 3 {
		senders.Go(func() {
			rest, err := g.gateway.SendCode(g.patiently(), reply.Admissions[0].Missing, func(hash common.Hash) ([]byte, error) { return codes[hash], nil })
			if err != nil || len(rest) > limits.CodePieceBytes/params.MaxCodeSize {
				t.Errorf("%d pieces of code are left: %v", len(rest), err)
				return
			}
			again := *request
			again.Code = rest
			if reply, _, err := g.gateway.Submit(g.patiently(), &again); err != nil || reply.Admissions[0].Place.Position != 1 {
				t.Errorf("after the code was sent: %+v, %v", reply, err)
			}
		})
	}
	senders.Wait()
}
