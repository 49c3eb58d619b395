package execute_test

import (
	"archive/tar"
	"compress/gzip"
	"context"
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
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/gateway/dryrun"
	"weft.dev/weft/internal/host/schedule"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/verify"
	"weft.dev/weft/internal/sequencer/order"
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
			e, err := compare(t.Context(), test.Pre, tx)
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
		_, err = compare(t.Context(), types.GenesisAlloc{tx.From: {Code: []byte{0}, Balance: big.NewInt(1)}}, tx)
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
func compare(ctx context.Context, pre types.GenesisAlloc, tx *evm.Tx) (*entry.Entry, error) {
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
	want, refusal := oracle.Apply(*msg, verify.Block{Number: env.Block, Time: env.Time})

	n := newNetwork(pre)
	e, err := n.submit(ctx, tx)
	switch {
	case errors.Is(err, core.ErrSenderNoEOA) && errors.Is(refusal, core.ErrSenderNoEOA):
		return new(entry.Entry), nil
	case err != nil:
		return nil, err
	case refusal != nil:
		return nil, fmt.Errorf("the oracle refused it: %w", refusal)
	}
	outcome, err := n.execute(e)
	if err != nil {
		return nil, err
	}
	if got := verify.ReceiptOf(msg, outcome); got != want || outcome.Verdict == entry.Void {
		return nil, fmt.Errorf("verdict %d: %v; want %v", outcome.Verdict, got, want)
	}
	senders := map[common.Address]struct{}{tx.From: {}}
	for address := range n.file.GenesisNonces() {
		senders[address] = struct{}{}
	}
	var found verify.Mismatches
	oracle.State(senders, func(k entry.Key, value common.Hash) {
		host := n.host(k.Address)
		if host.values[k] != value || k.Kind == entry.Code && host.code[value] == nil {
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
	return e, found.Err()
}

// A network is the cores, called one after another. It is also their dryrun.Source.
type network struct {
	file  *cluster.File
	hosts []host
	log   map[common.Hash][]byte // the code in the log
}

// A host has only what its group keeps.
type host struct {
	values map[entry.Key]common.Hash
	code   map[common.Hash][]byte
}

func (h host) store(o *entry.Outcome) {
	for _, c := range o.Changes {
		h.values[c.Key] = c.After
	}
	for _, code := range o.Code {
		h.code[crypto.Keccak256Hash(code)] = code
	}
}

func newNetwork(pre types.GenesisAlloc) *network {
	n := &network{file: &cluster.File{ChainID: chainID, Groups: groups, Genesis: map[common.Address]cluster.Account{}}, log: map[common.Hash][]byte{}}
	for address, a := range pre {
		n.file.Genesis[address] = cluster.Account{Balance: (*hexutil.Big)(a.Balance), Nonce: a.Nonce, Code: a.Code, Storage: a.Storage}
	}
	for g := range entry.Group(groups) {
		n.hosts = append(n.hosts, host{map[entry.Key]common.Hash{}, map[common.Hash][]byte{}})
		n.hosts[g].store(n.file.GenesisOutcome(g))
	}
	return n
}

func (n *network) host(a common.Address) host { return n.hosts[placement.ByHash(a, groups)] }

func (n *network) Witness(_ context.Context, wants []protocol.Want) (answers []dryrun.Answer, _ error) {
	for _, w := range wants {
		answers = append(answers, dryrun.Answer{Witness: entry.Witness{Value: n.host(w.Key.Address).values[w.Key]}, Found: true})
	}
	return answers, nil
}

func (n *network) Read(context.Context, entry.Position, []entry.Key) ([]dryrun.Answer, error) {
	return nil, errors.New("a prediction needs no exact reads")
}

func (n *network) Code(_ context.Context, a common.Address, hash common.Hash) ([]byte, error) {
	return n.host(a).code[hash], nil
}

func (n *network) submit(ctx context.Context, tx *evm.Tx) (*entry.Entry, error) {
	p := &dryrun.Prediction{Message: &tx.Message, Envs: []evm.Env{env}}
	if err := dryrun.On(n, chainID).Recent(nil).Predict(ctx, []*dryrun.Prediction{p}, time.Hour); err != nil {
		return nil, err
	}
	attempt := entry.Attempt{Hash: tx.Hash, Sender: tx.From, Nonce: tx.Nonce, Raw: tx.Raw, Claims: p.Claims}
	request := &protocol.SubmitRequest{Submissions: []protocol.Submission{{Attempt: attempt}}}
	for _, c := range p.Claims {
		if c.Kind == entry.Code && c.Value != (common.Hash{}) {
			request.Code = append(request.Code, n.host(c.Address).code[c.Value])
		}
	}
	batch, replies := order.New(n.file).Apply(&protocol.Proposal{WallMs: int64(env.Time) * 1000, Requests: []*protocol.SubmitRequest{request}})
	if replies[0].Admissions[0].Next == protocol.ContractNonce {
		return nil, core.ErrSenderNoEOA
	}
	if len(batch.Entries) != 1 {
		return nil, fmt.Errorf("not placed: %+v", replies[0].Admissions[0])
	}
	for _, code := range batch.Code {
		n.log[crypto.Keccak256Hash(code)] = code
	}
	return batch.Entries[0], nil
}

var executor = execute.New(chainID)

// execute runs the entry on each participant, with nothing but the log.
func (n *network) execute(e *entry.Entry) (outcome *entry.Outcome, err error) {
	tx, err := evm.Decode(e.Raw, e.Sender)
	if err != nil {
		return nil, err
	}
	for _, g := range e.Groups {
		graph := schedule.New(g, 0)
		graph.Add(e, nil)
		o := executor.Run(&graph.Ready(nil)[0].Work, &tx.Message, func(hash common.Hash) ([]byte, bool) { return n.log[hash], n.log[hash] != nil })
		if o == nil || outcome != nil && o.Digest != outcome.Digest {
			return nil, fmt.Errorf("group %d lacks code, or disagrees", g)
		}
		outcome = o
		n.hosts[g].store(o.Keep(g))
	}
	return outcome, nil
}
