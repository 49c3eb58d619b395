//go:build slow

// Package disks_test runs networks whose disks hang or are small.
package disks_test

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/sequencer/mover"
	"weft.dev/weft/lab/fault"
	"weft.dev/weft/lab/testnet"
)

const groups = 3

type network struct {
	*testnet.Net
	client *testnet.Socket
}

func start(t *testing.T, config devnet.Config) *network {
	t.Helper()
	config.Shape.Groups = cmp.Or(config.Shape.Groups, groups)
	config.Env = []string{"GOMAXPROCS=4"}
	return connect(testnet.Start(t, config, testnet.WithLinks))
}

func connect(n *testnet.Net) *network { return &network{n, n.Socket(0, 1)} }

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

// hangTheNextSource has a host's disk hang when a copy from it begins. It returns a function that says whether a disk does.
func (n *network) hangTheNextSource() (hung func() bool) {
	mine := filepath.Join(n.T.TempDir(), "mine")
	n.Must(os.WriteFile(mine, nil, 0o644))
	n.SetCondition(fault.Condition{Mine: mine}, n.Role(cluster.Host)...)
	return func() bool { _, err := os.Stat(mine); return err != nil }
}
