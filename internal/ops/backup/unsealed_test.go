package backup_test

import (
	"context"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/peers"
)

// saveUnsettled stops the gateways, and saves an attempt that nobody is left to settle. History seals nothing from there on.
func saveUnsettled(t *testing.T, r *hosttest.Rig) entry.Position {
	for _, n := range r.File.WithRole(cluster.Gateway) {
		r.Stop(n.Name)
	}
	key, err := crypto.GenerateKey()
	mustSucceed(t, err)
	tx := types.MustSignNewTx(key, types.LatestSignerForChainID(new(big.Int).SetUint64(r.File.ChainID)), &types.LegacyTx{To: &common.Address{7}, Gas: 21_000})
	attempt := entry.Attempt{Hash: tx.Hash(), Sender: crypto.PubkeyToAddress(key.PublicKey)}
	attempt.Raw, err = tx.MarshalBinary()
	mustSucceed(t, err)
	gateway := r.Dial("gateway-0")
	head, err := gateway.Latest(t.Context())
	mustSucceed(t, err)
	attempt.Claims = []entry.Claim{{Key: entry.Key{Address: attempt.Sender, Kind: entry.Nonce}, Write: true, Witness: entry.Witness{AsOf: head.Position}}}
	reply, _, err := peers.AskLeader(t.Context(), gateway, protocol.Submit, &protocol.SubmitRequest{Gateway: "gateway-0", Submissions: []protocol.Submission{{Attempt: attempt}}})
	mustSucceed(t, err)
	if reply.Admissions[0].Place.Position == 0 {
		t.Fatalf("the attempt got %+v", reply.Admissions[0])
	}
	return reply.Admissions[0].Place.Position
}

func TestABackupKeepsWhatFollowsAnUnsettledEntry(t *testing.T) {
	if clocktest.Run(t, TestABackupKeepsWhatFollowsAnUnsettledEntry) {
		return
	}
	for name, every := range map[string]time.Duration{"one round": 0, "a backup that keeps running": time.Hour} {
		t.Run(name, func(t *testing.T) {
			r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
			b := newBackup(t, r)
			r.Run(100)
			r.Check()
			backUp(t, r, b)
			saved := saveUnsettled(t, r)
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			done := make(chan error, 1)
			go func() { done <- b.Keep(ctx, r.Operator, backup.Schedule{Groups: once.Groups, Every: every}) }()
			if every > 0 {
				r.Until("the backup has the entry", func() bool {
					batches, _ := history.ReadUnsealed(ctx, objects.Folder(b.FS, b.Dir+"/history"), catalogOf(t, b).End().Log) // a newer object may just have replaced it
					return len(batches) > 0 && batches[len(batches)-1].Last >= saved
				})
				stop()
			}
			t.Log(<-done) // on a slow machine one round rightly fails, as history is too far behind
			for _, n := range r.File.Nodes {
				r.Stop(n.Name)
			}
			result, err := recovery.Run(t.Context(), b, recovery.Options{First: true})
			mustSucceed(t, err)
			if result.SavedPosition != saved {
				t.Errorf("from the backup alone, a recovery names position %d, not %d", result.SavedPosition, saved)
			}
		})
	}
}
