package execute_test

import (
	"archive/tar"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/big"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/verify"
)

const (
	chainID = 1
	groups  = 16
)

var (
	signer = types.LatestSignerForChainID(big.NewInt(chainID))
	env    = evm.Env{Block: 1, Time: 1000}
)

// A stateTest is one of ethereum/tests' GeneralStateTests. Its recorded results assume fees, and are not used.
type stateTest struct {
	Pre  types.GenesisAlloc
	Post struct {
		Cancun []struct{ TxBytes hexutil.Bytes }
	}
	Transaction struct{ SecretKey hexutil.Bytes }
}

// loadStateTests reads the archive that WEFT_STATE_TESTS names, which adds 1,904 of Ethereum's own cases. It is off because
// they are not in this repository. Set it after a change to the EVM. See journal/evm.md.
func loadStateTests(t *testing.T) map[string]stateTest {
	path := os.Getenv("WEFT_STATE_TESTS")
	if path == "" {
		t.Skip("skipped: WEFT_STATE_TESTS does not name a .tar.gz of ethereum/tests' GeneralStateTests")
	}
	file, err := os.Open(path)
	must(t, err)
	defer file.Close()
	unzipped, err := gzip.NewReader(file)
	must(t, err)
	tests := map[string]stateTest{}
	for archive := tar.NewReader(unzipped); ; {
		header, err := archive.Next()
		if err == io.EOF {
			return tests
		}
		must(t, err)
		if strings.HasSuffix(header.Name, ".json") {
			var inFile map[string]stateTest
			must(t, json.NewDecoder(archive).Decode(&inFile))
			for name, test := range inFile {
				tests[header.Name+":"+name] = test
			}
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestStateTests(t *testing.T) {
	var cases, ran, capped, crossing int
	refused := map[string]int{}
	for name, test := range loadStateTests(t) {
		for i, c := range test.Post.Cancun {
			cases++
			tx, err := evm.Check(c.TxBytes, chainID)
			if err != nil {
				reason := err.Error()
				refused[strings.TrimSpace(reason[:strings.IndexAny(reason+":", ":(")])]++
			}
			if errors.Is(err, core.ErrGasLimitTooHigh) { // the case is older than the cap, and still worth running
				if tx, err = evm.Check(withCappedGas(t, c.TxBytes, test.Transaction.SecretKey), chainID); err == nil {
					capped++
				}
			} else if err == nil {
				ran++
			}
			if err != nil {
				continue
			}
			e, err := compare(test.Pre, tx)
			if err != nil {
				t.Errorf("%s, case %d: %v", name, i, err)
			} else if len(e.Groups) > 1 {
				crossing++
			}
		}
	}
	t.Logf("%d cases: %d ran as signed, %d more with their gas capped; %d had several participants", cases, ran, capped, crossing)
	for _, reason := range slices.Sorted(maps.Keys(refused)) {
		t.Logf("refused %4d: %s", refused[reason], reason)
	}
	if crossing == 0 {
		t.Error("no case crossed groups")
	}
}

func TestASenderWithCodeIsRefusedAsOnEthereum(t *testing.T) {
	key, _ := crypto.GenerateKey()
	for _, to := range []*common.Address{nil, {1}, new(crypto.PubkeyToAddress(key.PublicKey))} {
		raw, _ := types.MustSignNewTx(key, signer, &types.LegacyTx{To: to, Gas: 100_000, Value: big.NewInt(1)}).MarshalBinary()
		tx, err := evm.Check(raw, chainID)
		must(t, err)
		_, err = compare(types.GenesisAlloc{tx.From: {Code: []byte{0}, Balance: big.NewInt(1)}}, tx)
		must(t, err)
	}
}

func withCappedGas(t *testing.T, raw, secret []byte) []byte {
	var tx types.Transaction
	must(t, tx.UnmarshalBinary(raw))
	key, err := crypto.ToECDSA(secret)
	must(t, err)
	raw, err = types.MustSignNewTx(key, signer, &types.AccessListTx{
		Nonce: tx.Nonce(), To: tx.To(), Value: tx.Value(), Data: tx.Data(), AccessList: tx.AccessList(), Gas: evm.MaxTxGas,
	}).MarshalBinary()
	must(t, err)
	return raw
}

// compare runs a transaction on Weft's cores and on the oracle.
func compare(pre types.GenesisAlloc, tx *evm.Tx) (*entry.Entry, error) {
	oracle := verify.New(chainID)
	oracle.Load(pre)
	signed := new(types.Transaction)
	if err := signed.UnmarshalBinary(tx.Raw); err != nil {
		return nil, err
	}
	msg, err := core.TransactionToMessage(signed, signer, nil)
	if err != nil {
		return nil, err
	}
	want, refusal := oracle.Apply(*msg, verify.Block{Number: env.Block, Time: env.Time, Mix: env.Ancestry.Mix()})

	n := newNetwork(pre)
	result, err := n.send(tx)
	switch {
	case err != nil && strings.HasPrefix(err.Error(), core.ErrSenderNoEOA.Error()) && errors.Is(refusal, core.ErrSenderNoEOA):
		return new(entry.Entry), nil
	case err != nil:
		return nil, err
	case refusal != nil:
		return nil, fmt.Errorf("the oracle refused it: %w", refusal)
	}
	for _, outcome := range []*entry.Outcome{n.outcome, result.Outcome} { // the hosts', and the gateway's
		if got := verify.ReceiptOf(msg, outcome); got != want || outcome.Verdict == entry.Void {
			return nil, fmt.Errorf("verdict %d: %v; want %v", outcome.Verdict, got, want)
		}
	}
	senders := map[common.Address]struct{}{tx.From: {}}
	for address := range n.file.GenesisNonces() {
		senders[address] = struct{}{}
	}
	var found verify.Mismatches
	oracle.State(senders, func(k entry.Key, value common.Hash) {
		host := n.host(k.Address)
		if host.values[k] != value || k.Kind == entry.Code && entry.IsCodeHash(value) && host.code[value] == nil {
			found.Addf("%v is %v, want %v", k, host.values[k], value)
		}
		delete(host.values, k)
	})
	for _, host := range n.hosts {
		for k, value := range host.values {
			if value != (common.Hash{}) {
				found.Addf("%v is %v, want 0", k, value)
			}
		}
	}
	return n.entry, found.Err()
}
