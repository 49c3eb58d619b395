package roles_test

import (
	"encoding/json"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/roles/rolestest"
	"weft.dev/weft/internal/platform/clocktest"
)

type object = map[string]any

// streamed returns the first transactions of a stream.
func streamed(t *testing.T, client *rpc.Client, options object, count int) (all []string) {
	messages := make(chan json.RawMessage)
	s, err := client.EthSubscribe(t.Context(), messages, "transactions", options)
	must(t, err)
	defer s.Unsubscribe()
	for timeout := time.After(time.Minute); len(all) < count; {
		select {
		case m := <-messages:
			for _, tx := range gjson.GetBytes(m, "transactions").Array() {
				all = append(all, tx.Raw)
			}
		case err := <-s.Err():
			t.Fatal(err)
		case <-timeout:
			t.Fatalf("only %d transactions came", len(all))
		}
	}
	return all
}

// Each call follows its contract's creation so closely that its settlement can't state its inputs.
func TestAStreamIsTheSameFromForerunnersAndFromItsOwnRuns(t *testing.T) {
	if clocktest.Run(t, TestAStreamIsTheSameFromForerunnersAndFromItsOwnRuns) {
		return
	}
	c := rolestest.Start(t, cluster.Shape{Gateways: 2, Groups: 2, History: 1})
	dial := func(i int) *rpc.Client {
		client, err := clocktest.DialRPC("ws://" + c.File.WithRole(cluster.Gateway)[i].RPC)
		must(t, err)
		t.Cleanup(client.Close)
		return client
	}
	const contracts = 10
	client, key, depositor := dial(0), cluster.DevKeys()[0], common.Address{0xde}
	var batch []rpc.BatchElem
	send := func(to *common.Address, value int64, data []byte) {
		raw, err := types.MustSignNewTx(key, types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)),
			&types.LegacyTx{Nonce: uint64(len(batch)), To: to, Gas: 500_000, Value: big.NewInt(value), Data: data}).MarshalBinary()
		must(t, err)
		batch = append(batch, rpc.BatchElem{Method: "eth_sendRawTransactionSync", Args: []any{hexutil.Bytes(raw)}, Result: new(any)})
	}
	var last common.Address
	for i := range contracts {
		last = crypto.CreateAddress(crypto.PubkeyToAddress(key.PublicKey), uint64(len(batch)))
		send(nil, 0, program.New().ReturnViaCodeCopy(program.New().Sstore(1, i+1).Push(depositor).Push(0).Push(0).Op(vm.LOG1).Bytes()).Bytes())
		send(new(last), 5, nil)
	}
	must(t, client.BatchCall(batch))

	fresh := streamed(t, client, object{"after": 0}, len(batch))
	word := func(n int64) common.Hash { return common.BigToHash(big.NewInt(n)) }
	got := gjson.Get(fresh[len(fresh)-1], fmt.Sprintf(`[status,logs.#.topics,balances.#(address=="%#x").[before,after],balances.#,storage]`, last)).Raw
	if want := fmt.Sprintf(`["0x1",[["%s"]],["0x0","0x5"],2,[{"address":"%#x","slot":"%s","before":"%s","after":"%s"}]]`,
		common.BytesToHash(depositor[:]), last, word(1), word(0), word(contracts)); got != want {
		t.Errorf("the last call has %s, and not %s", got, want)
	}

	time.Sleep(10 * time.Second) // forerunners forget
	other := dial(1)
	if again := streamed(t, other, object{"after": "0x0"}, len(batch)); !slices.Equal(again, fresh) {
		t.Errorf("first came\n%s\nand later\n%s", fresh, again)
	}
	calls := slices.DeleteFunc(slices.Clone(fresh), func(tx string) bool { return strings.Contains(tx, `"to":null`) })
	if named := streamed(t, other, object{"after": 0, "addresses": []common.Address{depositor}}, contracts); !slices.Equal(named, calls) {
		t.Errorf("an address in a topic selects %s", named)
	}

	for want, args := range map[string][]any{
		"beyond the end of the log": {object{"after": "0xffffff"}},
		`unknown field "fromBlock"`: {object{"fromBlock": "0x1"}},
		"invalid hex or decimal":    {object{"after": "latest"}},
		"want 40 for common.Addres": {object{"addresses": []string{"0x01"}}},
		"is empty":                  {object{"addresses": []string{}}},
		"more than the 100000":      {object{"addresses": make([]common.Address, 100_001)}},
		"too many arguments":        {nil, nil},
		"invalid argument 1":        {7},
	} {
		_, err := client.EthSubscribe(t.Context(), make(chan any), append([]any{"transactions"}, args...)...)
		if failure, ok := err.(rpc.Error); !ok || failure.ErrorCode() != -32602 || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, and not %q", err, want)
		}
	}
}

// Bug 637. No settlement states the inputs of these calls, no forerunner has them any more, and the log has none of their code.
func TestAStreamPassesCallsOfNewContractsWhileTheirGroupIsDown(t *testing.T) {
	if clocktest.Run(t, TestAStreamPassesCallsOfNewContractsWhileTheirGroupIsDown) {
		return
	}
	r, key := startReader(t, cluster.Shape{Gateways: 1, History: 1}), cluster.DevKeys()[0]
	var batch []rpc.BatchElem
	for nonce := range uint64(80) {
		tx := &types.LegacyTx{Nonce: nonce, Gas: 500_000, Data: program.New().ReturnViaCodeCopy(program.New().Sstore(1, nonce+1).Bytes()).Bytes()}
		if nonce%2 == 1 {
			tx.To, tx.Data = new(crypto.CreateAddress(addressOf(key), nonce-1)), nil
		}
		batch = append(batch, rpc.BatchElem{Method: "eth_sendRawTransactionSync", Args: []any{r.sign(key, tx)}, Result: new(any)})
	}
	must(t, r.BatchCall(batch))
	fresh := streamed(t, r.Client, object{"after": 0}, len(batch))
	time.Sleep(10 * time.Second)
	r.stopAll(cluster.Host)
	if again := streamed(t, r.Client, object{"after": 0}, len(batch)); !slices.Equal(again, fresh) {
		t.Errorf("first came\n%s\nand later\n%s", fresh, again)
	}
}
