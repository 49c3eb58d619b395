package importer_test

import (
	"testing"
	"time"

	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/ops/teamadmin"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
)

// Bug 703. The backup's accounts are of the log's end.
func TestARepeatedRecoveryChargesEachTransactionOnce(t *testing.T) {
	if clocktest.Run(t, TestARepeatedRecoveryChargesEachTransactionOnce) {
		return
	}
	for name, c := range map[string]struct{ endsEarly, isFirstByVersion4 bool }{"later": {}, "later, after version 4": {false, true}, "earlier": {true, false}} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 600)
			b := n.newBackup()
			n.round()
			first, second := recovery.Options{}, recovery.Options{}
			first.Until.Position = must(n.Dial(certs.Operator).Latest(t.Context())).Position
			time.Sleep(time.Second)
			n.round()
			time.Sleep(time.Second)
			n.backUp(b)
			n.leave()
			if c.endsEarly {
				first, second, n.rounds = second, first, 1
			}
			saved := must(b.LoadTeams())
			if result := must(recovery.Run(t.Context(), b, first)); c.isFirstByVersion4 {
				saved.ChangesFrom, saved.Export.Position = saved.Export.Position+1, result.Position
				check(b.SaveTeams(saved))
			}
			must(recovery.Run(t.Context(), b, second))
			n.bringBack(b)
			teams := must(teamadmin.List(t.Context(), n.Dial(certs.Operator)))
			if charged := teams.Accounts[0].Total.Transactions; charged != int64(6*n.rounds) {
				t.Errorf("%d transactions have run, and the team is charged for %d", 6*n.rounds, charged)
			}
		})
	}
}
