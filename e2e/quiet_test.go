//go:build slow

package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/ethclient"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/devnet"
)

// Bug 30. Most blocks have no user's log here, and both indexers stop at a block that has a bloom and no log.
func TestIndexersFollowAQuietChain(t *testing.T) {
	needClients(t)
	t.Parallel()
	dependOn(t, "indexers", "indexers/ponder", "indexers/ponder/src")
	_, network := start(t, devnet.Config{Shape: cluster.Shape{Groups: 2, Replicas: 1}})
	env := []string{"WEFT_RPC=" + network.URLs()[0]}
	ponder, subsquid := startPonder(t, "indexers/ponder", ".", env), startNode(t, "Subsquid", ".", env, "indexers/subsquid-logs.js")
	load := &traffic{t: t, clients: []*ethclient.Client{dial(t, network.URLs()[0])}}
	user := load.newAccount(0)
	coin := user.send(nil, token.Deploy(common.Address{}, [3]common.Address{})).ContractAddress

	var want strings.Builder // of Subsquid
	opened := uint64(0)
	for range 3 { // Ponder reads the first event as history, and the last as it comes
		receipt := user.send(&coin, token.Call("transfer", common.Address{1}, common.Big1))
		for ; opened < receipt.BlockNumber.Uint64(); opened++ {
			fmt.Fprintf(&want, "%d 0 %#x\n", opened+1, entry.Emitter)
		}
		fmt.Fprintf(&want, "%d %d %#x\n", opened, receipt.Logs[0].Index, coin)
		await(t, "Ponder has the events", func() bool { return ponder.found(t) == strings.Join(lines(load.sofar()), "\n")+"\n" })
		await(t, "Subsquid has the events and a second of empty blocks", func() bool {
			found := subsquid.found(t)
			return strings.HasPrefix(found, want.String()) && strings.Contains(found, fmt.Sprintf("\n%d 0 ", opened+entry.BlocksPerSecond))
		})
	}
}
