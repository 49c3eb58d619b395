package teamadmin_test

import (
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
)

// mover deploys a contract that clears the slot which its calldata's first word names, and fills that of the second.
var mover = common.FromHex("6a5f5f355560016020355500" + "5f52600b6015f3")

func TestAtItsQuotaATeamGetsRoomOnlyFromItsOwnState(t *testing.T) {
	if clocktest.Run(t, TestAtItsQuotaATeamGetsRoomOnlyFromItsOwnState) {
		return
	}
	n := start(t)
	other := n.dial("http", 0, n.addTeam(protocol.TeamChange{Name: "other"}))
	contract := n.runs(other, sign(newSender(), 0, nil, mover)).ContractAddress
	var round byte
	// A host that takes over a second gives the team the benefit of the doubt. So each round has a team and slots of its own.
	n.eventually("another team's slot makes no room", func() bool {
		round++
		theirs, own, next := 3*round, 3*round+1, 3*round+2
		full := n.dial("http", 0, n.addTeam(protocol.TeamChange{Name: fmt.Sprint("full", round), StateBytes: new(int64(2 * entry.KeyBytes))}))
		n.runs(other, sign(newSender(), 0, &contract, store(common.Hash{}, theirs)))
		sender := newSender()
		n.runs(full, sign(sender, 0, &contract, store(common.Hash{}, own))) // its nonce and this slot use up its quota
		if _, err := send(full, sign(sender, 1, &contract, store(common.Hash{theirs}, next))); !refused(err) {
			if round == 40 {
				t.Fatalf("the team gets room from another team's slot (%v)", err)
			}
			return false
		}
		n.runs(full, sign(sender, 1, &contract, store(common.Hash{own}, next)))
		return true
	})
}
