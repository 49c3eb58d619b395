package node

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

// olderPatience is how long a node has to answer, and the pause before all are asked again.
const olderPatience = time.Second

// awaitOlderNodes comes before anything is written to a folder of an earlier release, since there is no way back from that.
// It waits for as long as any node on the folder's list speaks only another wire protocol. So an operator who has
// restarted just some nodes on this binary can still restart them on the old one.
func (e *Env) awaitOlderNodes(ctx context.Context, r *protocol.Roster) error {
	if !e.folder().IsOfEarlierRelease() {
		return nil
	}
	for said := ""; ; wait.For(ctx, olderPatience) {
		older := FindOlder(ctx, e.Network, r.Nodes)
		if len(older) == 0 || ctx.Err() != nil {
			return ctx.Err()
		}
		why := fmt.Sprintf("waiting for the nodes of an earlier release to stop, such as %s, of %d in all. This upgrade needs every node stopped once: "+
			"see docs/upgrades.md. This node's folder is still as that release left it", older[0], len(older))
		if e.SetNotReady(why); why != said {
			e.Log.Warn(why)
			said = why
		}
	}
}

// FindOlder returns, in order, the names of those among some nodes that speak only an earlier wire protocol.
func FindOlder(ctx context.Context, network *peers.Network, nodes []cluster.Node) (names []string) {
	ctx, cancel := context.WithTimeout(ctx, olderPatience)
	defer cancel()
	listed := network.Apart(nodes, 0)
	defer listed.Close()
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, m := range listed.Others(listed.Members()) {
		calls.Go(func() {
			if _, err := protocol.Health.Call(ctx, m.Peer, new(protocol.None)); rpc.CodeOf(err) == rpc.Incompatible {
				mu.Lock()
				defer mu.Unlock()
				names = append(names, m.Name)
			}
		})
	}
	calls.Wait()
	slices.Sort(names)
	return names
}
