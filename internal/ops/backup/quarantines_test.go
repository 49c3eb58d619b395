package backup_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/remote"
	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/ops/restore"
	"weft.dev/weft/internal/ops/roles"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
)

// settleWrongly plays the gateway, calls a void attempt committed, and saves another after it. It waits for the quarantine.
func settleWrongly(t *testing.T, r *hosttest.Rig) (wrong, last entry.Position) {
	r.Until("all is sealed, and so settled", func() bool {
		sealed := catalog.New(remote.Store(r.Operator), r.File)
		return sealed.Refresh(t.Context(), true) == nil && sealed.End().Last >= r.Last()
	})
	r.Stop("gateway-0")
	gateway := r.Dial("gateway-0")
	submit := func(request protocol.SubmitRequest) *protocol.SubmitReply {
		request.Gateway = "gateway-0"
		reply, _, err := peers.AskLeader(t.Context(), gateway, protocol.Submit, &request)
		mustSucceed(t, err)
		return reply
	}
	raw, _ := types.NewTx(&types.LegacyTx{To: &common.Address{9}, Gas: 100_000}).MarshalBinary()
	save := func(id byte) entry.Position {
		attempt := entry.Attempt{Hash: common.Hash{id}, Sender: common.Address{id}, Raw: raw}
		return submit(protocol.SubmitRequest{Submissions: []protocol.Submission{{Attempt: attempt}}}).Admissions[0].Place.Position
	}
	wrong, last = save(1), save(2)
	given := entry.Outcome{Position: wrong, Verdict: entry.Committed, GasUsed: 21_000}
	submit(protocol.SubmitRequest{Settled: []entry.Settlement{given.Settlement(common.Address{1}, 0), {Position: last, Sender: common.Address{2}, Verdict: entry.Void}}})
	r.Until("the gateway is in quarantine", func() bool {
		roster, _ := r.Env("sequencer-0").Roster()
		return roster.Quarantines.Holds("gateway-0")
	})
	return wrong, last
}

func TestARecoveryPassesAWrongSettlementAndKeepsItsNodeInQuarantine(t *testing.T) {
	if clocktest.Run(t, TestARecoveryPassesAWrongSettlementAndKeepsItsNodeInQuarantine) {
		return
	}
	for _, source := range []string{"a survivor", "the backup", "both"} {
		t.Run(source, func(t *testing.T) {
			if source != "a survivor" && testing.Short() {
				t.Skip("the round waits for history, which has stopped")
			}
			r := hosttest.NewWithHistory(t, 2, 0, 600)
			b := newBackup(t, r)
			r.Run(50)
			r.Check()
			backUp(t, r, b)
			wrong, last := settleWrongly(t, r)
			var options recovery.Options
			if source != "a survivor" {
				mustSucceed(t, b.Keep(t.Context(), r.Operator, once))
			}
			if source != "the backup" {
				options.Logs = []backup.NodeFolder{{FS: r.CopyDisk("sequencer-0"), Dir: nodetest.Dir}}
			}
			wipeAll(r)
			result, err := recovery.Run(t.Context(), b, options)
			if mustSucceed(t, err); result.Position < last || !slices.Equal(result.Overruled, []entry.Position{wrong}) {
				t.Fatalf("position %d of %d is wrong, but the recovery is %+v", wrong, last, result)
			}
			names, _ := b.FS.List(b.Dir)
			for _, name := range names {
				var g, position entry.Position
				if _, err := fmt.Sscanf(name, "group-%d-%d", &g, &position); err == nil && position >= wrong {
					t.Errorf("a restore would begin from %s, which may have the wrong values", name)
				}
			}
			result, err = recovery.FromStores(t.Context(), b, nil) // to repeat it takes nothing away
			if mustSucceed(t, err); result.Position < last || !slices.Equal(result.Quarantined, []string{"gateway-0"}) {
				t.Fatalf("repeated, it is %+v", result)
			}
			sequencer := r.File.WithRole(cluster.Sequencer)[0]
			_, err = restore.Node(t.Context(), b, sequencer, r.FS(sequencer.Name), nodetest.Dir)
			mustSucceed(t, err)
			r.Start(sequencer.Name, roles.Run)
			if roster, _, err := peers.AskLeader(t.Context(), r.Dial(certs.Operator), protocol.ChangeNodes, &protocol.ChangeRequest{}); err != nil || !roster.Quarantines.Holds("gateway-0") {
				t.Errorf("nobody has cleared the gateway, but the roster is %+v, %v", roster, err)
			}
		})
	}
}
