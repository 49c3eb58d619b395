package history

import (
	"testing"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/rpc"
)

func TestDroppedBlocksAreGoneForGoodAlsoWhileACopyIsAwaited(t *testing.T) {
	if clocktest.Run(t, TestDroppedBlocksAreGoneForGoodAlsoWhileACopyIsAwaited) {
		return
	}
	b := newBench(t, 5)
	builder := segment.NewBuilder()
	builder.Add(&segment.Block{Number: 5, First: 1}, nil, nil)
	ref, data := builder.Finish()
	if err := b.catalog.Put(t.Context(), ref, data); err != nil {
		t.Fatal(err)
	}
	b.env.Network = nodetest.New(t, cluster.Shape{History: 2}).Dial("history-0") // the other may have the index
	_, dropped := b.catalog.Block(t.Context(), 2)
	if err := b.unlessCopying(dropped); !protocol.IsGoneForGood(err) {
		t.Errorf("a dropped block gives %v", err)
	}
	if err := b.unlessCopying(rpc.Errorf(rpc.Pruned, "no index")); rpc.CodeOf(err) != rpc.NotReady {
		t.Errorf("an unknown hash gives %v", err)
	}
}
