package history_test

import (
	"math/big"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/clocktest"
)

// Bug 615. The call runs out of gas at its SLOAD, so its entry does not claim the slot, but erc7562Tracer reads that.
func TestAnOldTraceThatNeedsMoreThanItsClaimsSaysThatStateIsPruned(t *testing.T) {
	if clocktest.Run(t, TestAnOldTraceThatNeedsMoreThanItsClaimsSaysThatStateIsPruned) {
		return
	}
	n, tracer := start(t, 1, cluster.HistorySettings{}), object{"tracer": "erc7562Tracer"}
	deployed := n.send(newSender()(nil, program.New().ReturnViaCodeCopy(program.New().Push(1).Op(vm.SLOAD).Bytes()).Bytes()))
	fields := &types.LegacyTx{To: new(common.HexToAddress(deployed.Get("contractAddress").Str)), Gas: 22_000}
	raw, _ := types.MustSignNewTx(cluster.DevKeys()[0], types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)), fields).MarshalBinary()
	starved := n.send(hexutil.Bytes(raw))
	whole := n.send(newSender()(fields.To, nil))
	n.remember("debug_traceTransaction", whole.Get("transactionHash").Str, tracer)
	n.awaitPruning(whole)

	n.askAgain()
	if trace, err := n.try("debug_traceTransaction", starved.Get("transactionHash").Str, tracer); err == nil || !strings.Contains(err.Error(), "pruned") {
		t.Errorf("got %s, %v", trace, err)
	}
	block := n.remember("debug_traceBlockByNumber", starved.Get("blockNumber").Str, tracer)
	if own := block.Get(`#(txHash=="` + starved.Get("transactionHash").Str + `")`); !strings.Contains(own.Get("error").Str, "pruned") {
		t.Errorf("its block's traces have %s", own.Raw)
	}
}
