package backup_test

import (
	"errors"
	"io"
	"maps"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/snapshot"
)

func TestARecoveryFromAStoreAloneTakesNoOtherGenesis(t *testing.T) {
	if clocktest.Run(t, TestARecoveryFromAStoreAloneTakesNoOtherGenesis) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
	r.Run(10)
	r.Check()
	awaitSealed(t, r, r.Last())
	left := leave(r, "history-0")
	store := storeIn(left[0])
	options := recovery.Options{Stores: []objects.Store{store}, SameGenesis: true}
	for name, edit := range map[string]func(*cluster.File){
		"chain id": func(f *cluster.File) { f.ChainID++ },
		"groups":   func(f *cluster.File) { f.Groups-- },
		"genesis": func(f *cluster.File) {
			f.Genesis = maps.Clone(f.Genesis)
			f.Genesis[common.Address{19: 0x77}] = cluster.Account{Nonce: 1}
		},
	} {
		t.Log("with another", name)
		b := newBackup(t, r)
		b.Cluster = new(*r.File)
		edit(b.Cluster)
		_, err := recovery.Run(t.Context(), b, options)
		mustFail(t, err, "another chain id, genesis or number of groups")
	}

	// An earlier release's store does not name its genesis.
	mustSucceed(t, store.Delete(t.Context(), history.GenesisDirectory+"/"+r.File.GenesisHash()))
	_, err := recovery.Run(t.Context(), newBackup(t, r), recovery.Options{Stores: options.Stores})
	mustAsk(t, err, "--same-genesis")
	for _, options := range []recovery.Options{options, {Logs: left}} {
		if result, err := recovery.Run(t.Context(), newBackup(t, r), options); err != nil || result.Position < r.Last() {
			t.Errorf("position %d had a receipt, but the recovery is %+v, %v", r.Last(), result, err)
		}
	}
}

func TestAStoreThatIsInUseGetsTheMarkOfItsGenesis(t *testing.T) {
	if clocktest.Run(t, TestAStoreThatIsInUseGetsTheMarkOfItsGenesis) {
		return
	}
	r, _ := withBucket(t)
	store, err := objects.OpenOver(r.Sockets, r.File.HistoryStore())
	r.Stop("history-0")
	mustSucceed(t, errors.Join(err, store.Delete(t.Context(), history.GenesisDirectory+"/"+r.File.GenesisHash())))
	r.Start("history-0", history.Run)
	r.Until("the store names its genesis", func() bool {
		hashes, _ := history.Geneses(t.Context(), store)
		return len(hashes) == 1 && hashes[0] == r.File.GenesisHash()
	})
}

func TestABucketOutlivesTheFolderOfARecoveryThatWasNeverStarted(t *testing.T) {
	if clocktest.Run(t, TestABucketOutlivesTheFolderOfARecoveryThatWasNeverStarted) {
		return
	}
	for name, survivors := range map[string][]string{"alone": nil, "with survivors": {"sequencer-0", "host-0-0"}} {
		t.Run(name, func(t *testing.T) {
			r, _ := withBucket(t)
			changeTeams(t, r, protocol.TeamChange{Name: "a", Add: true, NewKeys: []common.Hash{protocol.KeyDigest("kept")}})
			r.Run(10)
			r.Check()
			awaitSealed(t, r, r.Last())
			options := recovery.Options{Logs: leave(r, survivors...)}
			store, err := objects.OpenOver(r.Sockets, r.File.HistoryStore())
			mustSucceed(t, err)
			unsealed, err := store.List(t.Context(), history.UnsealedDirectory, "")
			for _, object := range unsealed { // so that the first recovery has no open block to seal under its own name
				err = errors.Join(err, store.Delete(t.Context(), object.Name))
			}
			mustSucceed(t, err)
			_, err = recovery.FromStores(t.Context(), newBackup(t, r), nil)
			mustSucceed(t, err)

			b := newBackup(t, r)
			_, err = recovery.Run(t.Context(), b, options)
			mustAsk(t, err, "--first-recovery")
			options.First = true
			result, err := recovery.Run(t.Context(), b, options)
			if err != nil || result.SavedPosition < r.Last() || result.Keyless {
				t.Fatalf("position %d had a receipt, but the recovery is %+v, %v", r.Last(), result, err)
			}
			bringBack(t, r, b)
			checkSums(t, r, result.Position)
		})
	}
}

func TestARecoveryTakesNoFolderForABackupByItsNamesAlone(t *testing.T) {
	if clocktest.Run(t, TestARecoveryTakesNoFolderForABackupByItsNamesAlone) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
	r.Run(10)
	r.Check()
	awaitSealed(t, r, r.Last())
	options := recovery.Options{Logs: leave(r, "history-0")}
	for _, name := range []string{"ledger", "teams", "teams.spare", "network", "unchecked", "recovering", "group-1-2"} {
		b := newBackup(t, r)
		mustSucceed(t, b.FS.MkdirAll(b.Dir+"/work/thesis", 0o755))
		mustSucceed(t, snapshot.WriteFile(b.FS, b.Dir+"/"+name, func(w io.Writer) error {
			_, err := io.WriteString(w, "somebody's own notes")
			return err
		}))
		_, err := recovery.Run(t.Context(), b, options)
		if _, loss := b.FS.Stat(b.Dir + "/work/thesis"); loss != nil || err == nil || !strings.Contains(err.Error(), "choose a new or empty folder") {
			t.Errorf("beside a file %q, the recovery gives %v, and the other folder %v", name, err, loss)
		}
	}
}
