//go:build slow

// Package disks_test runs networks whose disks hang or are small.
package disks_test

import (
	"cmp"
	"context"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/sequencer/mover"
	"weft.dev/weft/lab/testnet"
)

func TestMain(m *testing.M) { testnet.Main(m) }

const groups = 3

type network struct {
	*testnet.Net
	client *testnet.Socket
}

func start(t *testing.T, config devnet.Config) *network {
	t.Helper()
	config.Shape.Groups = cmp.Or(config.Shape.Groups, groups)
	n := testnet.Start(t, config, testnet.WithDisks)
	return &network{n, n.Socket(0, 1)}
}

func (n *network) leader() string {
	n.T.Helper()
	n.Until("a sequencer leads", func() bool { _, err := n.Operator.Latest(n.T.Context()); return err == nil })
	return n.Operator.Leader().Name
}

func (n *network) mustSend(raw hexutil.Bytes) gjson.Result {
	n.T.Helper()
	receipt, err := n.client.Receipt(raw, testnet.Patience)
	n.Must(err)
	return receipt
}

func (n *network) move(r entry.Range, to entry.Group, cancel bool) error {
	ctx, stop := context.WithTimeout(n.T.Context(), 20*time.Second)
	defer stop()
	return mover.Request(ctx, n.Operator, &protocol.MoveRequest{Range: r, To: to, Cancel: cancel})
}

// counterCode is code that adds one to its slot 0, and logs and returns the sum.
func counterCode() []byte {
	return program.New().Op(vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD, vm.DUP1, vm.PUSH0, vm.SSTORE, vm.PUSH0, vm.MSTORE).
		Push(32).Op(vm.PUSH0, vm.LOG0).Push(32).Op(vm.PUSH0, vm.RETURN).Bytes()
}
