package importer_test

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"math/big"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/rlp"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/genesis"
	"weft.dev/weft/internal/ops/importer"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/ops/verify"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
)

func TestAGenesisHasTheRootThatGoEthereumGivesIt(t *testing.T) {
	const head = `{"config":{"chainId":1},"nonce":"0x0000000000000042","gasLimit":"1","difficulty":"1",`
	with := func(account string) string { return head + `"alloc":{"` + rich.Hex()[2:] + `":` + account + `}}` }
	for text, ignored := range map[string][]string{
		strings.Replace(with(`{"Balance":"7","NONCE":"0x2","Code":"0x00","Storage":{"01":"02"}}`), "alloc", "Alloc", 1): nil,
		with(`{"balance":"","nonce":"","code":"0x00","storage":{"":"0x01","0x02":"","0x03":null}}`):                     nil,
		with(`{"balance":7,"nonce":null,"code":null,"storage":null}`):                                                   nil,
		with(`{"balance":"0"}`):                                                                   nil,
		with(`{"balance":"1","comment":"caf` + "\xe9" + `"}`):                                     nil,
		with(`{"name":{"of":["it"]},"_code":"0x00","key":"secret","balance":"1"}`):                {"name", "_code", "key"},
		with(`{"balance":"1","code":"0x` + strings.Repeat("5b", 100_000) + `"}`):                  nil,
		with(`{"balance":"1","code":"` + hexutil.Encode(types.AddressToDelegation(large)) + `"}`): nil,
		head + `"alloc":{}}`: nil,
	} {
		var want core.Genesis
		check(json.Unmarshal([]byte(text), &want))
		if got, _, err := importText(t, text); err != nil || got.Root != want.ToBlock().Root() || !slices.Equal(got.Ignored, ignored) {
			t.Errorf("%.250s: got %+v, %v", text, got, err)
		}
	}
}

func TestAWrongFileIsNamed(t *testing.T) {
	var zipped bytes.Buffer
	w := gzip.NewWriter(&zipped)
	must(w.Write([]byte("{}")))
	check(w.Close())
	root := fmt.Sprintf(`{"root":%q}`, word(1).Hex())
	for text, want := range map[string]string{
		zipped.String(): "gzip -d",
		string(must(rlp.EncodeToBytes(genesisOf(nil).ToBlock()))):     "export of blocks",
		`{"jsonrpc":"2.0","id":1,"result":{"accounts":{}}}`:           "reply of JSON-RPC",
		root + fmt.Sprintf(`{"balance":"1","key":%q}`, word(2).Hex()): "geth snapshot dump",
		`{"chainId":1,"genesis":{}}`:                                  "neither a genesis",
		"INFO [01-01|00:00:00.000] Maximum peer count\n" + root:       "geth's log",
		"<!DOCTYPE html>": "web page",
		`{"alloc":{"` + rich.Hex() + `":{"code":"` + strings.Repeat("0", 40<<20): "too long",
	} {
		if _, _, err := importText(t, text); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%.80q gave %v, and not %q", text, err, want)
		}
	}
}

// The account has delegated without ever using a nonce, which only a genesis can say. Its delegate is over Ethereum's limit of code.
func TestADelegationAndLargeCodeWorkInBothKindsOfGenesis(t *testing.T) {
	if clocktest.Run(t, TestADelegationAndLargeCodeWorkInBothKindsOfGenesis) {
		return
	}
	t.Run("listed", func(t *testing.T) { useDelegationAndLargeCode(t, false) })
	t.Run("imported", func(t *testing.T) { useDelegationAndLargeCode(t, true) })
}

func useDelegationAndLargeCode(t *testing.T, isImported bool) {
	n := &network{t: t, keys: cluster.DevKeys()[:2]}
	n.Cluster = nodetest.New(t, cluster.Shape{Relays: 1, Gateways: 1, Groups: 3, Replicas: 1, History: 1})
	n.File.Groups, n.File.GenesisDelegates = 2, true
	// It adds one to slot 0, and creates an empty contract with that as its salt.
	code := slices.Concat(common.FromHex("5f54600101805f55"+"5f5f5ff500"), make([]byte, 1<<20))
	n.File.Genesis = map[common.Address]cluster.Account{counter: {Nonce: 1, Code: code}, n.sender(1): {Code: types.AddressToDelegation(counter)}}
	if isImported {
		text, folder := must(json.Marshal(n.File.Genesis)), genesis.In(vfs.Default, filepath.Dir(n.Path), n.File)
		n.File.Genesis, n.File.Import = nil, must(importer.Import(t.Context(), bytes.NewReader(text), folder, importer.Options{})).Hash
	}
	check(n.File.Save(n.Path))
	n.File = must(cluster.Load(n.Path))
	n.start(n.File.Nodes...)
	client, signer := must(ethclient.Dial(n.File.URLs()[0])), types.LatestSignerForChainID(new(big.Int).SetUint64(n.File.ChainID))
	defer client.Close()
	calls := 0
	call := func(from int, nonce uint64) {
		t.Helper()
		if got := must(client.PendingNonceAt(t.Context(), n.sender(from))); got != nonce {
			t.Fatalf("key %d has the nonce %d, and not %d", from, got, nonce)
		}
		check(client.SendTransaction(t.Context(), types.MustSignNewTx(n.keys[from], signer, &types.LegacyTx{Nonce: nonce, To: new(n.sender(1)), Gas: 200_000})))
		calls++
		n.until("the delegate has run", func() bool {
			return common.Hash(must(client.StorageAt(t.Context(), n.sender(1), word(0), nil))) == word(calls)
		})
	}
	call(0, 0)
	n.move(counter, 2)
	n.move(n.sender(1), 2)
	call(0, 1)
	b := n.newBackup()
	must(recovery.Run(t.Context(), b, n.leave("sequencer-0")))
	n.bringBack(b)
	call(1, 0)
	call(1, 1)
	if audit, err := verify.Network(t.Context(), n.File, n.Dial(certs.Operator)); err != nil || audit.Err() != nil || audit.Replayed != calls {
		t.Errorf("%+v, %v", audit, err)
	}
}
