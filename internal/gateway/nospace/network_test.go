package nospace_test

import (
	"math/big"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/roles"
	"weft.dev/weft/internal/ops/roles/rolestest"
	"weft.dev/weft/internal/platform/clocktest"
)

// A fillingDisk has as many percent taken as a test says.
type fillingDisk struct {
	vfs.FS
	percent atomic.Uint64
}

func (d *fillingDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{UsedBytes: d.percent.Load() << 20, AvailBytes: (100 - d.percent.Load()) << 20}, nil
}

func TestAGatewayRefusesGrowthWhileAGroupIsFull(t *testing.T) {
	if clocktest.Run(t, TestAGatewayRefusesGrowthWhileAGroupIsFull) {
		return
	}
	c := rolestest.Start(t, cluster.Shape{Gateways: 1, Groups: 1, Replicas: 1})
	c.Stop("host-0-0")
	disk := &fillingDisk{FS: c.FS("host-0-0")}
	c.SetFS("host-0-0", disk)
	c.Start("host-0-0", roles.Run)
	client, err := clocktest.DialRPC(c.File.URLs()[0])
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	send := func(tx *types.Transaction) error {
		raw, _ := tx.MarshalBinary()
		return client.Call(nil, "eth_sendRawTransactionSync", hexutil.Bytes(raw))
	}
	sign := func(to *common.Address, code string) *types.Transaction {
		key, _ := crypto.GenerateKey()
		return types.MustSignNewTx(key, types.LatestSignerForChainID(new(big.Int).SetUint64(c.File.ChainID)), &types.LegacyTx{To: to, Gas: 200_000, Data: common.FromHex(code)})
	}
	const fillsASlot = "60015f55"
	saved, late := sign(nil, fillsASlot), sign(nil, fillsASlot)
	if err := send(saved); err != nil {
		t.Fatal(err)
	}

	disk.percent.Store(95)
	time.Sleep(2 * time.Second)
	if err := send(late); err == nil || !strings.Contains(err.Error(), "the disks of group 0 are full") {
		t.Errorf("a transaction that adds state gets %v", err)
	}
	for what, tx := range map[string]*types.Transaction{"a duplicate": saved, "a call that adds nothing": sign(&common.Address{0xee}, "")} {
		if err := send(tx); err != nil {
			t.Errorf("%s gets %v", what, err)
		}
	}

	disk.percent.Store(50)
	time.Sleep(6 * time.Second)
	if err := send(late); err != nil {
		t.Errorf("with room again, it gets %v", err)
	}
}
