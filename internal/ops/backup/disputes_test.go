package backup_test

import (
	"fmt"
	"strings"
	"testing"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/objects"
)

// Version 1 left a note if a sealed receipt differed from a late settlement. Only that receipt is an error.
func TestADisputeOutlastsABackupAndARecovery(t *testing.T) {
	if clocktest.Run(t, TestADisputeOutlastsABackupAndARecovery) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
	b := newBackup(t, r)
	r.Run(100)
	awaitSealed(t, r, r.Last())
	dispute := func(store objects.Store, p entry.Position) {
		c := catalog.New(store, r.File)
		mustSucceed(t, c.Refresh(t.Context(), true))
		record, err := c.Record(t.Context(), p)
		mustSucceed(t, err)
		note := fmt.Sprintf("damaged/receipt-%d-%d-%016x", p, record.Entry.Block, c.End().Log)
		mustSucceed(t, store.Put(t.Context(), note, strings.NewReader(""), 0))
	}
	ask := func(p entry.Position) error {
		node := r.Dial(certs.Operator).History()[0].Peer
		_, err := protocol.Await.Call(t.Context(), node, &protocol.AwaitRequest{Position: p})
		if err != nil && strings.Contains(err.Error(), "differs") {
			_, failure := protocol.Logs.Call(t.Context(), node, &protocol.LogsRequest{First: p, Last: p})
			mustFail(t, failure, "differs from the one given")
			_, failure = protocol.Block.Call(t.Context(), node, &protocol.BlockRequest{At: p, List: true})
			mustFail(t, failure, "differs from the one given")
		}
		return err
	}
	const inTheBackup, inASurvivor, undisputed = 10, 20, 30
	dispute(objects.Folder(r.FS("history-0"), nodetest.Dir+"/"+history.OwnStore), inTheBackup)
	r.Until("the node knows of it", func() bool { return ask(inTheBackup) != nil && ask(undisputed) == nil })
	backUp(t, r, b)
	surviving := objects.Folder(loseNetwork(t, r), nodetest.Dir+"/"+history.OwnStore)
	notes, err := surviving.List(t.Context(), "damaged", "")
	mustSucceed(t, err)
	mustSucceed(t, surviving.Delete(t.Context(), notes[0].Name))
	dispute(surviving, inASurvivor)

	_, err = recovery.FromStores(t.Context(), b, []objects.Store{surviving})
	mustSucceed(t, err)
	bringBack(t, r, b)
	mustFail(t, ask(inTheBackup), "differs from the one given")
	mustFail(t, ask(inASurvivor), "differs from the one given")
	mustSucceed(t, ask(undisputed))
}
