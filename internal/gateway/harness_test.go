//go:build slow

package gateway_test

import (
	"context"
	"crypto/ecdsa"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math/big"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/contracts"
)

// The tests share one network of real processes, and leave it healthy.
// It starts with the first test that needs it, as devnet.Build demands.
var network func() *devnet.Network

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "weft-gateway")
	if err != nil {
		log.Fatal(err)
	}
	stop := func() {}
	network = sync.OnceValue(func() *devnet.Network {
		binary, err := devnet.Build(context.Background(), dir)
		if err != nil {
			log.Panic(err)
		}
		n, err := devnet.Start(context.Background(), devnet.Config{Dir: dir, Binary: binary, Genesis: genesisOfTests, Shape: cluster.Shape{Groups: 3, Replicas: 2, Gateways: 2}})
		if err != nil {
			log.Panic(err)
		}
		stop = n.Stop
		return n
	})
	code := m.Run()
	if stop(); code != 0 {
		log.Println("the network's folders and logs are kept in", dir)
		return
	}
	os.RemoveAll(dir)
}

// breakUntilCleanup applies a fault and, after the test, its remedy.
func breakUntilCleanup(t *testing.T, fault, remedy launch.Action, target string) {
	if _, err := network().Do(t.Context(), fault, target); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_, err := network().Do(context.Background(), remedy, target)
		if err = errors.Join(err, network().WaitReady(context.Background(), target)); err != nil {
			t.Error(err)
		}
	})
}

type object = map[string]any

// A user has a new key. It sends through one gateway and reads through the other.
type user struct {
	testing.TB
	sends, reads *rpc.Client
	key          *ecdsa.PrivateKey
	address      common.Address
	nonce        uint64
}

func newUser(t testing.TB) *user {
	u := &user{TB: t}
	u.key, _ = crypto.GenerateKey()
	u.address = crypto.PubkeyToAddress(u.key.PublicKey)
	for i, client := range []**rpc.Client{&u.sends, &u.reads} {
		var err error
		if *client, err = rpc.Dial(strings.Replace(network().URLs()[i], "http", "ws", 1)); err != nil {
			t.Fatal(err)
		}
		t.Cleanup((*client).Close)
	}
	return u
}

func (u *user) try(method string, params ...any) (gjson.Result, error) {
	client := u.reads
	if strings.HasPrefix(method, "eth_send") {
		client = u.sends
	}
	var result json.RawMessage
	err := client.CallContext(u.Context(), &result, method, params...)
	return gjson.ParseBytes(result), err
}

func (u *user) call(method string, params ...any) gjson.Result {
	u.Helper()
	result, err := u.try(method, params...)
	if err != nil {
		u.Fatalf("%s: %v", method, err)
	}
	return result
}

// fails expects an error with the code and the words, and returns its data.
func (u *user) fails(code int, words, method string, params ...any) any {
	u.Helper()
	result, err := u.try(method, params...)
	coded, ok := errors.AsType[rpc.Error](err)
	if !ok || coded.ErrorCode() != code || !strings.Contains(err.Error(), words) {
		u.Fatalf("%s gave %s, %#v; want error %d with %q", method, result.Raw, err, code, words)
	}
	return err.(rpc.DataError).ErrorData()
}

func (u *user) equal(what string, got, want any) {
	u.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		u.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func (u *user) signed(tx *types.DynamicFeeTx) hexutil.Bytes {
	if tx.ChainID == nil {
		tx.ChainID = big.NewInt(cluster.DevChainID)
	}
	raw, _ := types.MustSignNewTx(u.key, types.LatestSignerForChainID(tx.ChainID), tx).MarshalBinary()
	return raw
}

// next signs the user's next transaction.
func (u *user) next(to *common.Address, data []byte) hexutil.Bytes {
	u.nonce++
	return u.signed(&types.DynamicFeeTx{Nonce: u.nonce - 1, To: to, Data: data, Gas: 3_000_000})
}

func (u *user) send(to *common.Address, data []byte) (receipt gjson.Result) {
	u.Helper()
	return u.call("eth_sendRawTransactionSync", u.next(to, data))
}

var token = contracts.Get("Token")

func (u *user) deployToken() *common.Address {
	receipt := u.send(nil, token.Deploy(common.Address{}, [3]common.Address{}))
	return new(common.HexToAddress(receipt.Get("contractAddress").Str))
}

func transfer(amount int64) []byte {
	return token.Call("transfer", common.Address{1}, big.NewInt(amount))
}

func number(r gjson.Result) uint64 { return common.HexToHash(r.Str).Big().Uint64() }
