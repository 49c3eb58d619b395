package order_test

import (
	"reflect"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/order"
)

// TestAResumedMachineAnswersAsTheOriginal holds package ledger, which sees only entries and verdicts, to the rules.
func TestAResumedMachineAnswersAsTheOriginal(t *testing.T) {
	file := &cluster.File{Groups: 3}
	original, l := order.New(file), ledger.New(file)
	code := []byte{1, 2, 3}
	apply := func(m *order.Machine, request *protocol.SubmitRequest) (*entry.Batch, *protocol.SubmitReply) {
		batch, replies := m.Apply(&protocol.Proposal{WallMs: 1000, Requests: []*protocol.SubmitRequest{request}})
		return batch, replies[0]
	}
	record := func(verdict entry.Verdict, request *protocol.SubmitRequest) {
		t.Helper()
		batch, reply := apply(original, request)
		if len(batch.Entries) == 0 {
			t.Fatalf("the request got no position: %+v", reply)
		}
		for _, e := range batch.Entries {
			l.Add(e, verdict)
			apply(original, &protocol.SubmitRequest{Settled: []entry.Settlement{{Position: e.Position, Sender: e.Sender, Nonce: e.Nonce, Verdict: verdict}}})
		}
	}
	send := func(sender common.Address, nonce uint64, claims ...entry.Claim) *protocol.SubmitRequest {
		attempt := entry.Attempt{Hash: common.Hash{sender[0], byte(nonce)}, Sender: sender, Nonce: nonce, Claims: claims}
		return &protocol.SubmitRequest{Submissions: []protocol.Submission{{Attempt: attempt}}}
	}
	alice, bob, carol, created := common.Address{1}, common.Address{2}, common.Address{3}, common.Address{4}
	calls := entry.Claim{Key: entry.Key{Address: common.Address{5}, Kind: entry.Code}, Witness: entry.Witness{Value: crypto.Keccak256Hash(code), AsOf: entry.Forever}}

	apply(original, &protocol.SubmitRequest{Team: &protocol.TeamChange{Name: "payments", Add: true, Sponsor: []common.Address{created}}})
	upload, _ := apply(original, &protocol.SubmitRequest{Code: [][]byte{code}})
	l.AddCode(upload.Code)
	record(entry.Committed, send(alice, 0, calls, entry.Claim{Key: entry.Key{Address: created, Kind: entry.Code}, Write: true}))
	record(entry.Void, send(alice, 1))
	record(entry.Reverted, send(alice, 1))
	record(entry.Void, send(bob, 0))
	record(entry.Void, send(bob, 0))

	// One move is left copying, one cancelling and one dropping, and one has ended.
	lastPage := func(request protocol.MoveRequest) *protocol.SubmitRequest {
		moves := original.Moves(&protocol.MovesRequest{}).Moves
		request.Page = &protocol.MovePage{After: moves[len(moves)-1].Last, Start: moves[len(moves)-1].Next}
		return &protocol.SubmitRequest{Move: &request}
	}
	for i := range 4 {
		address := common.Address{0xa0, byte(i)}
		move := protocol.MoveRequest{Range: entry.Range{First: address, Last: address}, To: (placement.ByHash(address, file.Groups) + 1) % 3}
		record(entry.Void, &protocol.SubmitRequest{Move: &move})
		if i == 1 {
			record(entry.Void, &protocol.SubmitRequest{Move: &protocol.MoveRequest{Range: move.Range, Cancel: true}})
		}
		for range i - 1 {
			record(entry.Void, lastPage(move))
		}
	}

	l.EndBlock(original.Head())
	resumed, err := order.Resume(file, l, original.ExportTeams()())
	if err == nil {
		resumed, err = order.Restore(file, resumed.Snapshot()())
	}
	if err != nil {
		t.Fatal(err)
	}
	for name, ask := range map[string]func(*order.Machine) any{
		"head":    func(m *order.Machine) any { return m.Head() },
		"moves":   func(m *order.Machine) any { return m.Moves(&protocol.MovesRequest{}) },
		"teams":   func(m *order.Machine) any { return m.Teams(&protocol.TeamsRequest{}).Teams[1] },
		"orphans": func(m *order.Machine) any { return m.Orphans(&protocol.OrphansRequest{}).Entries[0].Position },
		"nonces": func(m *order.Machine) any {
			return m.Nonces(&protocol.NoncesRequest{Senders: []common.Address{alice, bob, carol, created}})
		},
	} {
		if got, want := ask(resumed), ask(original); !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %+v, want %+v", name, got, want)
		}
	}
	old := entry.Claim{Key: entry.Key{Address: created}, Witness: entry.Witness{AsOf: l.Head.Position - 1}}
	for want, request := range map[protocol.Status]*protocol.SubmitRequest{
		protocol.NonceUsed: send(alice, 1), protocol.Placed: send(alice, 2, calls), protocol.Stale: send(carol, 0, old),
	} {
		if batch, reply := apply(resumed, request); reply.Admissions[0].Status != want || batch.Block != l.Head.Block+1 {
			t.Errorf("got %+v in block %d, want status %d in a new block", reply.Admissions[0], batch.Block, want)
		}
	}
}

// Batches of rules 1 have no changes of teams, so a backup from then may have a key that only the sequencers know to be revoked.
func TestTheFirstBatchAfterRules1HasEveryTeam(t *testing.T) {
	file, key := &cluster.File{Groups: 1}, []common.Hash{{1}}
	old := order.New(file)
	change := func(c protocol.TeamChange) {
		old.Apply(&protocol.Proposal{WallMs: 1000, Requests: []*protocol.SubmitRequest{{Team: &c}}})
	}
	change(protocol.TeamChange{Name: "payments", Add: true, NewKeys: key})
	backup := old.ExportTeams()()
	change(protocol.TeamChange{Name: "payments", RevokedKeys: key})
	resume := func(rules compat.Version, teams *protocol.TeamsExport) *order.Machine {
		l := ledger.New(file)
		l.Head = old.Head()
		l.Head.Rules = rules
		m, err := order.Resume(file, l, teams)
		if err != nil {
			t.Fatal(err)
		}
		return m
	}
	upgraded := resume(compat.Version1, old.ExportTeams()())
	first, _ := upgraded.Apply(&protocol.Proposal{WallMs: 2000})
	if second, _ := upgraded.Apply(&protocol.Proposal{WallMs: 3000}); second.Teams != nil {
		t.Errorf("the second batch has the teams %v", second.Teams)
	}
	updated, _, err := order.UpdateTeams(backup, first.Teams)
	if err != nil {
		t.Fatal(err)
	}
	if team := resume(compat.Written, updated).Teams(&protocol.TeamsRequest{}).Teams[1]; len(team.Keys) > 0 {
		t.Errorf("the recovered team is %+v", team)
	}
}

func TestAResumedMachineGoesOnCountingVoidAttempts(t *testing.T) {
	file := &cluster.File{Groups: 1}
	l := ledger.New(file)
	for p := range entry.Position(3) {
		l.Add(&entry.Entry{Place: entry.Place{Position: p + 1, Rules: compat.Version3, Groups: []entry.Group{0}}}, entry.Void)
	}
	l.EndBlock(protocol.Head{Position: 3, Rules: compat.Version3})
	for _, want := range []int{3, limits.Voids} {
		m, err := order.Resume(file, l, order.New(file).ExportTeams()())
		if err != nil {
			t.Fatal(err)
		}
		if got := m.Backlog().MostVoid.Voids; got != want {
			t.Errorf("it counts %d void attempts, not %d", got, want)
		}
		l.Voids = nil // as in an earlier release's ledger
	}
}
