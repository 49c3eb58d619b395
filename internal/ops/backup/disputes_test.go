package backup_test

import (
	"testing"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/objects"
	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/node/nodetest"
)

func TestADisputeOutlastsABackupAndARecovery(t *testing.T) {
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
	b := newBackup(t, r)
	r.Run(100)
	awaitSealed(t, r, r.Last())
	dispute := func(store objects.Store, p entry.Position) {
		c := catalog.New(store, r.File)
		mustSucceed(t, c.Refresh(t.Context(), true))
		record, err := c.Record(t.Context(), p)
		mustSucceed(t, err)
		c.Dispute(record)
		mustSucceed(t, c.ShareDamage(t.Context()))
	}
	ask := func(p entry.Position) error {
		_, err := protocol.Await.Call(t.Context(), r.Dial(certs.Operator).History()[0].Peer, &protocol.AwaitRequest{Position: p})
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

	_, err = b.Recover(t.Context(), []objects.Store{surviving})
	mustSucceed(t, err)
	bringBack(t, r, b)
	mustFail(t, ask(inTheBackup), "differs from the one given")
	mustFail(t, ask(inASurvivor), "differs from the one given")
	mustSucceed(t, ask(undisputed))
}
