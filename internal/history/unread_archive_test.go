package history_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/historyadmin"
	"weft.dev/weft/internal/platform/clocktest"
)

func TestTheCommandHasArchiveHostsReadTheirStores(t *testing.T) {
	if clocktest.Run(t, TestTheCommandHasArchiveHostsReadTheirStores) {
		return
	}
	n := start(t, 1, cluster.HistorySettings{}, "host-0-0")
	n.edgeAfter(n.trade())
	for _, host := range n.File.WithRole(cluster.Host) { // which makes them sync
		n.restart(host.Name)
	}
	protocol.Scrub.Handle(n.envs["host-0-0"].Server, func(context.Context, *protocol.ScrubState) (*protocol.ScrubState, error) {
		return &protocol.ScrubState{Damage: "a bad block"}, nil
	})
	var err error
	n.until("the command drops something, or names the damage", func() bool {
		n.send(newSender()(&common.Address{1}, nil))
		var kept uint64
		kept, err = historyadmin.Drop(t.Context(), n.operator, 2, nil, t.Output())
		return kept == 2 || strings.Contains(fmt.Sprint(err), "a bad block")
	})
	if err == nil || n.sealed().NotedDrop > 0 {
		t.Errorf("history is dropped, with %v", err)
	}
}
