package roles_test

import (
	"context"
	"crypto/ecdsa"
	"encoding/json"
	"math/big"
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
	"github.com/holiman/uint256"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/roles"
	"weft.dev/weft/internal/ops/roles/rolestest"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/lab/mispredict"
)

// A reader is a client of a network's first gateway.
type reader struct {
	*nodetest.Cluster
	*rpc.Client
	t *testing.T
}

func startReader(t *testing.T, shape cluster.Shape) *reader {
	r := &reader{Cluster: rolestest.Start(t, shape), t: t}
	r.connect()
	return r
}

func (r *reader) connect() {
	var err error
	r.Client, err = clocktest.DialRPC("ws://" + r.File.WithRole(cluster.Gateway)[0].RPC)
	must(r.t, err)
	r.t.Cleanup(r.Client.Close)
}

func (r *reader) stopAll(role cluster.Role) {
	for _, n := range r.File.WithRole(role) {
		r.Stop(n.Name)
	}
}

func (r *reader) restartGateway() {
	r.Stop("gateway-0")
	for env := r.Start("gateway-0", roles.Run); env.NotReady() != ""; {
		time.Sleep(10 * time.Millisecond)
	}
	r.connect()
}

func (r *reader) get(method string, params ...any) gjson.Result {
	r.t.Helper()
	var result json.RawMessage
	if err := r.Call(&result, method, params...); err != nil {
		r.t.Fatalf("%s: %v", method, err)
	}
	return gjson.ParseBytes(result)
}

func (r *reader) sign(key *ecdsa.PrivateKey, tx types.TxData) hexutil.Bytes {
	raw, err := types.MustSignNewTx(key, types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)), tx).MarshalBinary()
	must(r.t, err)
	return raw
}

// saveVoid gives a transaction an attempt that is void.
func (r *reader) saveVoid(raw []byte, deadline entry.Deadline) {
	must(r.t, mispredict.SubmitAs(r.t.Context(), r.Dial("gateway-0"), "gateway-0", protocol.Submission{Deadline: deadline}, raw))
}

func addressOf(key *ecdsa.PrivateKey) common.Address { return crypto.PubkeyToAddress(key.PublicKey) }

// Bug 612.
func TestThePendingNonceCountsNoAuthorizationThatHasExpired(t *testing.T) {
	if clocktest.Run(t, TestThePendingNonceCountsNoAuthorizationThatHasExpired) {
		return
	}
	r, sponsor, wallet := startReader(t, cluster.Shape{Gateways: 1}), cluster.DevKeys()[0], cluster.DevKeys()[1]
	expect := func(key *ecdsa.PrivateKey, latest, pending string) {
		t.Helper()
		for tag, want := range map[string]string{"latest": latest, "pending": pending} {
			if got := r.get("eth_getTransactionCount", addressOf(key), tag).Str; got != want {
				t.Errorf("the %s nonce is %s, and not %s", tag, got, want)
			}
		}
	}
	authorize := func(key *ecdsa.PrivateKey, nonce uint64) types.SetCodeAuthorization {
		signed, err := types.SignSetCode(key, types.SetCodeAuthorization{Address: common.Address{0xde}, Nonce: nonce})
		must(t, err)
		return signed
	}
	list := []types.SetCodeAuthorization{authorize(wallet, 0), authorize(wallet, 1), authorize(sponsor, 1)}
	raw := r.sign(sponsor, &types.SetCodeTx{To: common.Address{1}, Gas: 200_000, AuthList: list})
	r.saveVoid(raw, entry.Deadline{Block: common.HexToHash(r.get("eth_blockNumber").Str).Big().Uint64() + 3})
	expect(sponsor, "0x0", "0x1")

	time.Sleep(500 * time.Millisecond)
	if receipt := r.get("eth_sendRawTransactionSync", raw); !receipt.Get("expired").Bool() {
		t.Fatalf("it has not expired: %s", receipt)
	}
	expect(sponsor, "0x1", "0x1")
	expect(wallet, "0x0", "0x0")

	r.saveVoid(r.sign(wallet, &types.LegacyTx{To: &common.Address{1}, Gas: 21_000}), entry.Deadline{})
	expect(wallet, "0x0", "0x1")
}

// Bug 614.
func TestATransactionThatHasEndedIsNeverSaidToWait(t *testing.T) {
	if clocktest.Run(t, TestATransactionThatHasEndedIsNeverSaidToWait) {
		return
	}
	r := startReader(t, cluster.Shape{Gateways: 1})
	raw := r.sign(cluster.DevKeys()[0], &types.LegacyTx{To: &common.Address{1}, Gas: 21_000, Value: common.Big1})
	position := r.get("eth_sendRawTransactionSync", raw).Get("position").Raw
	expect := func(when string) {
		if got := r.get("weft_status", crypto.Keccak256Hash(raw)); got.Get("[status,position,waits]").Raw != `["committed",`+position+`]` {
			t.Errorf("%s, its status is %s", when, got)
		}
	}
	time.Sleep(time.Second)
	r.restartGateway()
	r.stopAll(cluster.Host)
	expect("with no host to give its outcome")
	_ = r.Call(nil, "eth_sendRawTransactionSync", raw, 100) // the copy stays, whatever the answer
	expect("while a copy waits")
}

func TestAStatusSaysThatATransactionIsNotSavedOnlyIfTheLogSaysSo(t *testing.T) {
	if clocktest.Run(t, TestAStatusSaysThatATransactionIsNotSavedOnlyIfTheLogSaysSo) {
		return
	}
	r := startReader(t, cluster.Shape{Gateways: 1})
	r.stopAll(cluster.Host)
	raw := r.sign(cluster.DevKeys()[0], &types.LegacyTx{To: &common.Address{1}, Gas: 21_000, Value: common.Big1})
	_ = r.Call(nil, "eth_sendRawTransactionSync", raw, 100) // it times out
	expect := func(want string) {
		if got := r.get("weft_status", crypto.Keccak256Hash(raw)); got.Get("[status,waits.#,waits.0.saved]").Raw != want {
			t.Errorf("its status is %s, and not %s", got, want)
		}
	}
	expect(`["waiting",1,false]`)
	r.stopAll(cluster.Sequencer)
	expect(`["waiting",1]`)
}

// Bug 613, and other frames whose runs hardly look at the account that they name.
func TestATransactionIsListedForEveryAddressInItsFrames(t *testing.T) {
	if clocktest.Run(t, TestATransactionIsListedForEveryAddressInItsFrames) {
		return
	}
	r, key := startReader(t, cluster.Shape{Gateways: 1, History: 1}), cluster.DevKeys()[0]
	tooMuch := new(big.Int).Lsh(common.Big1, 200)
	for i, tx := range []func(to common.Address) *types.LegacyTx{
		func(to common.Address) *types.LegacyTx { return &types.LegacyTx{To: &to, Value: tooMuch} },
		func(to common.Address) *types.LegacyTx {
			return &types.LegacyTx{Data: program.New().Call(nil, to, tooMuch, 0, 0, 0, 0).Bytes()}
		},
		func(to common.Address) *types.LegacyTx {
			return &types.LegacyTx{Data: program.New().Call(new(uint256.Int), to, 0, 0, 0, 0, 0).Bytes()}
		},
		func(to common.Address) *types.LegacyTx {
			return &types.LegacyTx{Data: program.New().Selfdestruct(to).Bytes()}
		},
	} {
		to := common.Address{0xfa, byte(i)}
		unsigned := tx(to)
		unsigned.Nonce, unsigned.Gas = uint64(i), 200_000
		raw := r.sign(key, unsigned)
		r.saveVoid(raw, entry.Deadline{}) // so that no lack of funds has it refused
		hash := r.get("eth_sendRawTransactionSync", raw).Get("transactionHash").Str
		if trace := r.get("trace_transaction", hash).Raw; !strings.Contains(trace, hexutil.Encode(to[:])) {
			t.Fatalf("the trace of transaction %d is %s", i, trace)
		}
		for method, param := range map[string]any{"weft_getTransactionsByAddress": to, "trace_filter": object{"toAddress": []any{to}}} {
			if got := r.get(method, param).Raw; !strings.Contains(got, hash) {
				t.Errorf("%s lacks transaction %d: %s", method, i, got)
			}
		}
	}
}

// Bug 619.
func TestNoLogIsFoundedOnAGenesisWithCodeAtAPrecompile(t *testing.T) {
	if clocktest.Run(t, TestNoLogIsFoundedOnAGenesisWithCodeAtAPrecompile) {
		return
	}
	c, ended := nodetest.New(t, cluster.Shape{}), make(chan error, 1)
	c.File.Genesis[common.Address{18: 1}] = cluster.Account{Code: []byte{1}}
	c.Start("sequencer-0", func(ctx context.Context, env *node.Env) error {
		ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		ended <- roles.Run(ctx, env)
		return nil
	})
	if err := <-ended; err == nil || !strings.Contains(err.Error(), "precompile") {
		t.Errorf("the sequencer ended with %v", err)
	}
}

// Bug 550. A client that is told of a block follows events from the next.
func TestNoCallAtLatestTellsOfABlockThatStillTakesTransactions(t *testing.T) {
	if clocktest.Run(t, TestNoCallAtLatestTellsOfABlockThatStillTakesTransactions) {
		return
	}
	r, nonce := startReader(t, cluster.Shape{Gateways: 1}), uint64(0)
	number := func(quantity string) uint64 { return common.HexToHash(quantity).Big().Uint64() }
	send := func() uint64 {
		nonce++
		return number(r.get("eth_sendRawTransactionSync", r.sign(cluster.DevKeys()[0], &types.LegacyTx{Nonce: nonce - 1, To: &common.Address{1}, Gas: 21_000})).Get("blockNumber").Str)
	}
	const added = 1_000_000
	computed := func() *program.Program {
		return program.New().Op(vm.NUMBER).Push(added).Op(vm.ADD).Push(0).Op(vm.MSTORE).Push(32).Push(0)
	}
	returns, reverts := object{"data": hexutil.Bytes(computed().Op(vm.RETURN).Bytes())}, object{"data": hexutil.Bytes(computed().Op(vm.REVERT).Bytes())}
	for name, newest := range map[string]func() uint64{
		"a computed value": func() uint64 { return number(r.get("eth_call", returns, "latest").Str) - added },
		"a trace": func() uint64 {
			return number(r.get("debug_traceCall", returns, "latest").Get("returnValue").Str) - added
		},
		"an estimate": func() uint64 {
			return number(r.Call(nil, "eth_estimateGas", reverts).(rpc.DataError).ErrorData().(string)) - added
		},
		"a simulation": func() uint64 {
			return number(r.get("eth_simulateV1", object{"blockStateCalls": []object{{}}}).Get("0.number").Str) - 1
		},
	} {
		for range 3 {
			before, named := send(), newest()
			if after := send(); named < before || after <= named {
				t.Errorf("%s told of block %d, between receipts in blocks %d and %d", name, named, before, after)
			}
		}
	}
}

// Bug 671.
func TestOnlyATransactionBehindAGapIsQueued(t *testing.T) {
	if clocktest.Run(t, TestOnlyATransactionBehindAGapIsQueued) {
		return
	}
	r := startReader(t, cluster.Shape{Gateways: 1})
	r.stopAll(cluster.Host)
	for _, nonce := range []uint64{0, 1, 2, 4, 5} {
		_ = r.Call(nil, "eth_sendRawTransactionSync", r.sign(cluster.DevKeys()[0], &types.LegacyTx{Nonce: nonce, To: &common.Address{1}, Gas: 21_000}), 100) // it times out
	}
	if got := r.get("txpool_status").Raw; got != `{"pending":"0x3","queued":"0x2"}` {
		t.Errorf("the pool has %s", got)
	}
}
