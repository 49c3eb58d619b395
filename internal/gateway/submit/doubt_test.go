package submit_test

import (
	"errors"
	"math/big"
	"path/filepath"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
)

// One submission waits for a nonce gap at gateway-0. A second is handed to gateway-1, which freezes, and so joins the
// first. The first is rightly refused. The second must not be: gateway-1 still has it, and may run it when it wakes.
func TestASubmissionInDoubtSharesNoRefusal(t *testing.T) {
	ctx, dir := t.Context(), t.TempDir()
	binary, err := devnet.Build(ctx, dir)
	if err != nil {
		t.Fatal(err)
	}
	n, err := devnet.Start(ctx, devnet.Config{Dir: filepath.Join(dir, "net"), Binary: binary, Shape: cluster.Shape{Sequencers: 1, Gateways: 2, Groups: 1, Replicas: 1}})
	if err != nil {
		t.Fatal(err)
	}
	defer n.Stop()
	client, err := rpc.Dial(n.URLs()[0])
	if err != nil {
		t.Fatal(err)
	}
	key, _ := crypto.GenerateKey()
	for placement.Home(crypto.PubkeyToAddress(key.PublicKey), []string{"gateway-0", "gateway-1"}) != "gateway-1" {
		key, _ = crypto.GenerateKey()
	}
	sign := func(nonce uint64) *types.Transaction {
		return types.MustSignNewTx(key, types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)), &types.LegacyTx{Nonce: nonce, To: &common.Address{1}, Gas: 21000})
	}
	refusals := make(chan bool, 3)
	send := func(nonce uint64) {
		raw, _ := sign(nonce).MarshalBinary()
		answer, ok := errors.AsType[rpc.Error](client.CallContext(ctx, nil, "eth_sendRawTransactionSync", hexutil.Bytes(raw)))
		refusals <- ok && answer.ErrorCode() != 4
	}
	do := func(action launch.Action, rest time.Duration) {
		if _, err := n.Do(ctx, action, "gateway-1"); err != nil {
			t.Fatal(err)
		}
		time.Sleep(rest)
	}

	do(launch.Pause, 1500*time.Millisecond)
	go send(1)
	time.Sleep(time.Second)
	do(launch.Resume, 1500*time.Millisecond)
	go send(1)
	time.Sleep(300 * time.Millisecond)
	do(launch.Pause, 0)
	first, second := <-refusals, <-refusals
	send(0)
	do(launch.Resume, 2*time.Second)

	var receipt map[string]any
	if err := client.CallContext(ctx, &receipt, "eth_getTransactionReceipt", sign(1).Hash()); err != nil {
		t.Fatal(err)
	}
	if first && second && receipt != nil {
		t.Error("the transaction ran, though every submission of it was refused")
	}
}
