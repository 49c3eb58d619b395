package importer_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ecdsa"
	"encoding/json"
	"errors"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"

	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/genesis"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/importer"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/ops/roles"
	"weft.dev/weft/internal/ops/verify"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/sequencer/mover"
)

var (
	counter = common.Address{0xc0}
	// counterCode adds one to slot 0, and clears slot 1. It logs the block's number, and the hashes of the blocks 1 and 250 before.
	counterCode = common.FromHex("5f546001015f555f600155" + "60fa430340" + "6001430340" + "435f5fa300")
)

// dumpedBlock is the last of the chain that the network takes over from.
const dumpedBlock = 5_000_000_000

// A network began with an import, in which two keys had sent 40 transactions each. The second had delegated to the counter.
type network struct {
	*nodetest.Cluster
	t      *testing.T
	keys   []*ecdsa.PrivateKey
	rounds int
	hasGap bool // history has lost blocks, so it can't tell whether a transaction with a used nonce has run
}

func newNetwork(t *testing.T, retentionSeconds int, historyStore ...string) *network {
	t.Parallel()
	n := &network{t: t, keys: cluster.DevKeys()[:2]}
	n.Cluster = nodetest.New(t, cluster.Shape{Relays: 1, Gateways: 1, Groups: 3, Replicas: 2, History: 1})
	alloc := sample()
	alloc[counter] = types.Account{Balance: new(big.Int), Nonce: 1, Code: counterCode, Storage: map[common.Hash]common.Hash{{}: word(100), word(1): word(1)}}
	alloc[n.sender(0)] = types.Account{Balance: big.NewInt(1000), Nonce: 40}
	alloc[n.sender(1)] = types.Account{Balance: big.NewInt(1000), Nonce: 40, Code: types.AddressToDelegation(counter), Storage: map[common.Hash]common.Hash{{}: word(200)}}
	n.File.Groups, n.File.Genesis = 2, nil // the third group is one that was added later
	n.File.GenesisBlock, n.File.RetentionSeconds = dumpedBlock, retentionSeconds
	n.File.History.Store = cmp.Or(historyStore...)
	dump, folder := gethState(alloc).Dump(nil), genesis.In(vfs.Default, filepath.Dir(n.Path), n.File)
	n.File.Import = must(importer.Import(t.Context(), bytes.NewReader(dump), folder, importer.Options{Defaults: cluster.DevGenesis(), RunBytes: 1 << 20})).Hash
	check(n.File.Save(n.Path))
	n.File = must(cluster.Load(n.Path))
	n.start(n.File.Nodes...)
	return n
}

func (n *network) sender(i int) common.Address { return crypto.PubkeyToAddress(n.keys[i].PublicKey) }

func (n *network) until(what string, so func() bool) {
	n.t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !so(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) || n.t.Failed() {
			n.t.Fatalf("waited in vain until %s", what)
		}
	}
}

func (n *network) start(nodes ...cluster.Node) {
	var envs []*node.Env
	for _, self := range nodes {
		envs = append(envs, n.Start(self.Name, roles.Run))
	}
	n.awaitReady(envs...)
}

func (n *network) awaitReady(envs ...*node.Env) {
	for _, env := range envs {
		n.until(env.Self.Name+" is ready", func() bool { return env.NotReady() == "" })
	}
}

func (n *network) wipe(nodes ...cluster.Node) {
	for _, self := range nodes {
		n.Stop(self.Name)
		n.SetFS(self.Name, vfs.NewCrashableMem())
	}
}

// hideImport makes the machine one that has only the cluster file.
func (n *network) hideImport() (undo func()) {
	dir := genesis.Beside(n.File).Dir
	check(os.Rename(dir, dir+".away"))
	return func() { check(os.Rename(dir+".away", dir)) }
}

// round has each key call the counter and the delegated account, and pay an imported account. Then it checks what a client sees.
func (n *network) round() {
	n.t.Helper()
	ctx, cancel := context.WithTimeout(n.t.Context(), 2*time.Minute)
	defer cancel()
	client, payee := must(ethclient.Dial(n.File.URLs()[0])), common.Address{1, 9}
	defer client.Close()
	signer := types.LatestSignerForChainID(new(big.Int).SetUint64(n.File.ChainID))
	first := uint64(40 + 3*n.rounds)
	for i, key := range n.keys {
		if got := must(client.PendingNonceAt(ctx, n.sender(i))); got != first {
			n.t.Fatalf("the nonce of key %d is %d, not %d", i, got, first)
		}
		if err := client.SendTransaction(ctx, types.MustSignNewTx(key, signer, &types.LegacyTx{Nonce: 0, To: &counter, Gas: 100_000})); err == nil || !n.hasGap && !strings.Contains(err.Error(), "nonce too low") {
			n.t.Fatalf("a nonce that was used before the import got %v", err)
		}
		for j, to := range []common.Address{counter, n.sender(1), payee} {
			tx := types.MustSignNewTx(key, signer, &types.LegacyTx{Nonce: first + uint64(j), To: &to, Gas: 100_000, Value: big.NewInt(1)})
			check(client.SendTransaction(ctx, tx))
			n.until("a transaction has succeeded", func() bool {
				receipt, err := client.TransactionReceipt(ctx, tx.Hash())
				return err == nil && receipt.Status == types.ReceiptStatusSuccessful && must(client.BlockNumber(ctx)) >= receipt.BlockNumber.Uint64()
			})
		}
	}
	n.rounds++
	for address, want := range map[common.Address]int{counter: 100 + 2*n.rounds, n.sender(1): 200 + 2*n.rounds, large: 1} {
		if got := common.Hash(must(client.StorageAt(ctx, address, common.Hash{}, nil))); got != word(want) {
			n.t.Errorf("%s has %s, not %d", address, got, want)
		}
	}
	if nonce, balance := must(client.NonceAt(ctx, payee, nil)), must(client.BalanceAt(ctx, payee, nil)); nonce != 10 || balance.Int64() != int64(9+2*n.rounds) {
		n.t.Errorf("the payee has the nonce %d and the balance %d", nonce, balance)
	}
}

func (n *network) verify() {
	n.t.Helper()
	audit, err := verify.Network(n.t.Context(), n.File, n.Dial(certs.Operator))
	if err != nil || audit.Err() != nil || audit.Replayed != 6*n.rounds || audit.Values < 2*3101 {
		n.t.Fatalf("%+v, %v", audit, err)
	}
}

func (n *network) move(address common.Address, to entry.Group) {
	operator, one := n.Dial(certs.Operator), entry.Range{First: address, Last: address}
	check(mover.Request(n.t.Context(), operator, &protocol.MoveRequest{Range: one, To: to}))
	n.until("the move has ended", func() bool {
		move, err := mover.Find(n.t.Context(), operator, one)
		return move == nil && err == nil && operator.Placement().GroupOf(address) == to
	})
}

// awaitPruned waits until only history has the present block.
func (n *network) awaitPruned() {
	operator := n.Dial(certs.Operator)
	head := must(operator.Latest(n.t.Context()))
	for _, relay := range operator.Relays() {
		n.until("the relay has pruned", func() bool {
			_, err := protocol.Block.Call(n.t.Context(), relay.Peer, &protocol.BlockRequest{Number: head.Block})
			return rpc.CodeOf(err) == rpc.Pruned
		})
	}
}

func TestNodesWithoutTheirPartsCopyOthersOrWait(t *testing.T) {
	if clocktest.Run(t, TestNodesWithoutTheirPartsCopyOthersOrWait) {
		return
	}
	n := newNetwork(t, cluster.DefaultRetentionSeconds)
	hosts := n.File.WithRole(cluster.Host)
	undo := n.hideImport()
	fresh := []cluster.Node{hosts[0], hosts[2], hosts[4], n.File.WithRole(cluster.Relay)[0], n.File.WithRole(cluster.History)[0]}
	n.wipe(fresh...)
	n.start(fresh...) // the log is still empty, so no replica is any further than an empty store
	n.round()

	n.wipe(hosts[:2]...)
	group := []*node.Env{n.Start(hosts[0].Name, roles.Run), n.Start(hosts[1].Name, roles.Run)}
	for _, env := range group {
		n.until("the host names the file that it lacks", func() bool { return strings.Contains(env.NotReady(), genesis.Beside(n.File).Dir) })
	}
	undo()
	n.awaitReady(group...)
	n.round()
	n.verify()
}

func TestAnImportedNetworkIsRecoveredFromItsBackupAlone(t *testing.T) {
	if clocktest.Run(t, TestAnImportedNetworkIsRecoveredFromItsBackupAlone) {
		return
	}
	n := newNetwork(t, cluster.DefaultRetentionSeconds)
	n.round()
	b := n.newBackup()
	check(b.Keep(t.Context(), n.Dial(certs.Operator), backup.Schedule{}))
	for _, name := range must(b.FS.List(b.Dir)) { // this group is replayed from the import
		if strings.HasPrefix(name, genesis.GroupPart(placement.ByHash(counter, n.File.Groups))) {
			check(b.FS.RemoveAll(b.FS.PathJoin(b.Dir, name)))
		}
	}
	n.move(large, 2)
	n.round()
	n.verify()

	survivor := backup.NodeFolder{FS: n.FS("sequencer-0"), Dir: nodetest.Dir}
	n.wipe(n.File.Nodes...)
	undo := n.hideImport()
	must(recovery.Run(t.Context(), b, recovery.Options{Logs: []backup.NodeFolder{survivor}}))
	n.bringBack(b)
	n.round()
	n.checkBlocks()
	undo()
	n.verify()
}

// checkBlocks looks at the chain from its beginning, as an indexer would.
func (n *network) checkBlocks() {
	ctx, client := n.t.Context(), must(ethclient.Dial(n.File.URLs()[0]))
	defer client.Close()
	first := must(client.BlockByNumber(ctx, big.NewInt(dumpedBlock+1)))
	if first.ParentHash() != (common.Hash{}) {
		n.t.Errorf("the first block is %+v", first.Header())
	}
	for _, old := range []*big.Int{new(big.Int), big.NewInt(dumpedBlock - 1), big.NewInt(dumpedBlock)} {
		_, block := client.BlockByNumber(ctx, old)
		_, state := client.BalanceAt(ctx, rich, old)
		_, search := client.FilterLogs(ctx, ethereum.FilterQuery{FromBlock: old})
		for _, err := range []error{block, state, search} {
			if !isOfTheOldChain(err) {
				n.t.Errorf("a question about block %d got %v", old, err)
			}
		}
	}
	if _, _, err := client.TransactionByHash(ctx, common.Hash{1}); !errors.Is(err, ethereum.NotFound) {
		n.t.Errorf("an unknown hash got %v", err)
	}
	if all := must(client.FilterLogs(ctx, ethereum.FilterQuery{FromBlock: first.Number()})); all[0].BlockHash != first.Hash() {
		n.t.Errorf("the first log of all is %+v", all[0])
	}
	logs := must(client.FilterLogs(ctx, ethereum.FilterQuery{FromBlock: first.Number(), Addresses: []common.Address{counter}}))
	for _, log := range logs {
		header := must(client.HeaderByHash(ctx, log.BlockHash))
		if log.BlockNumber <= dumpedBlock || log.Topics[0] != common.BigToHash(header.Number) || log.Topics[1] != header.ParentHash {
			n.t.Errorf("a contract saw %v in %+v", log.Topics, header)
		}
		check(client.Client().CallContext(ctx, new(json.RawMessage), "debug_traceTransaction", log.TxHash))
	}
	var traces []json.RawMessage
	check(client.Client().CallContext(ctx, &traces, "trace_filter", map[string]any{"fromBlock": "earliest", "toAddress": []common.Address{counter}}))
	if len(logs) != 2*n.rounds || len(traces) != 2*n.rounds {
		n.t.Errorf("the counter has %d logs and %d traces after %d rounds", len(logs), len(traces), n.rounds)
	}
}

func TestBlocksGoOnFromTheDumpedOneAlsoOnceTheyArePruned(t *testing.T) {
	if clocktest.Run(t, TestBlocksGoOnFromTheDumpedOneAlsoOnceTheyArePruned) {
		return
	}
	n := newNetwork(t, 2)
	n.round()
	n.checkBlocks()
	operator := n.Dial(certs.Operator)
	n.awaitPruned()
	n.checkBlocks()
	if claim := must(protocol.Sealed.Call(t.Context(), operator.History()[0].Peer, &protocol.None{})); claim.Unindexed != 0 || claim.Dropped {
		t.Errorf("history takes the old chain's blocks for lost: %+v", claim)
	}
}

func TestVerifyFindsImportedSlotsThatAreMissingOrWrong(t *testing.T) {
	if clocktest.Run(t, TestVerifyFindsImportedSlotsThatAreMissingOrWrong) {
		return
	}
	n := newNetwork(t, cluster.DefaultRetentionSeconds)
	g := placement.ByHash(large, n.File.Groups)
	group := slices.DeleteFunc(n.File.WithRole(cluster.Host), func(h cluster.Node) bool { return h.Group != g })
	wrong := &entry.Outcome{Verdict: entry.Committed}
	part := must(genesis.Beside(n.File).Open(t.Context(), genesis.GroupPart(g), 1<<20))
	defer part.Close()
	check(part.EachCode(func(_ common.Hash, code []byte) bool { wrong.Code = append(wrong.Code, bytes.Clone(code)); return true }))
	check(part.EachValue(func(common.Address) bool { return true }, func(key entry.Key, value common.Hash) bool {
		switch key.Slot {
		case word(500), common.MaxHash:
			value = common.Hash{}
		case word(600):
			value = word(1)
		}
		wrong.Changes = append(wrong.Changes, entry.Change{Key: key, Group: g, After: value})
		return true
	}))
	for _, self := range group {
		n.Stop(self.Name)
		disk, dir := n.FS(self.Name), nodetest.Dir+"/"+host.StateFolder
		check(disk.RemoveAll(dir))
		s := must(store.Open(disk, dir, store.Options{}))
		check(errors.Join(s.Apply([]protocol.Result{{Outcome: wrong}}, 0), s.Close()))
	}
	n.start(group...)
	if audit := must(verify.Network(t.Context(), n.File, n.Dial(certs.Operator))); audit.Mismatches.Count != 3*len(group) {
		t.Errorf("each of %d hosts has three wrong slots, but got %+v", len(group), audit.Mismatches)
	}
}
