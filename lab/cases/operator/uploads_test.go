//go:build slow

package operator_test

import (
	"io/fs"
	"math/big"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/objects/objectstest"
	"weft.dev/weft/lab/testnet"
)

// filler takes two words, a first number and a count, and stores its caller at the hash of each of those numbers.
var filler = testnet.Assemble(32, vm.CALLDATALOAD, testnet.Label("next"),
	1, vm.SWAP1, vm.SUB, vm.DUP1, 0, vm.CALLDATALOAD, vm.ADD, 0, vm.MSTORE,
	vm.CALLER, 32, 0, vm.KECCAK256, vm.SSTORE, vm.DUP1, testnet.To("next"), vm.JUMPI)

func word(n int) []byte { return common.BigToHash(big.NewInt(int64(n))).Bytes() }

// writtenSince sums up the files in some folders that are newer than a time.
func (n *network) writtenSince(since time.Time, folders ...string) (bytes int64) {
	for _, folder := range folders {
		n.Must(filepath.WalkDir(folder, func(_ string, e fs.DirEntry, err error) error {
			if err != nil || e.IsDir() {
				return err
			}
			info, err := e.Info()
			if err == nil && info.ModTime().After(since) {
				bytes += info.Size()
			}
			return err
		}))
	}
	return bytes
}

// It follows docs/recovery.md, under load. The changes are spread evenly over the keys, and other replicas make the second backup.
func TestUploadsGrowWithTheChangesAndLeadBackToATime(t *testing.T) {
	const groups, slots, perCall = 2, 40_000, 400
	genesis, fillers := map[common.Address]cluster.Account{}, []common.Address{}
	for g := range entry.Group(groups) {
		fillers = append(fillers, testnet.AddressIn(g, groups, "filler"))
		genesis[fillers[g]] = cluster.Account{Balance: cluster.Ether(0), Nonce: 1, Code: filler}
	}
	n := start(t, devnet.Config{
		Shape:     cluster.Shape{Sequencers: 1, Groups: groups, Replicas: 3, History: 1},
		Retention: 4 * time.Second, HistoryStore: objectstest.Bucket(t), Genesis: genesis,
	})
	fill := func(first, count int) {
		for _, contract := range fillers {
			n.send(testnet.Dev.Sign(testnet.NewKey(), 0, &contract, 16_000_000, append(word(first), word(count)...)))
		}
	}
	firstSlot := func() string {
		return n.client.Call("eth_getStorageAt", fillers[1], crypto.Keccak256Hash(word(0)), "latest").Str
	}
	for first := 0; first < slots; first += perCall {
		fill(first, perCall)
	}
	counter := n.deployCounter()
	loader, nonce := testnet.NewKey(), new(atomic.Uint64) // one sender, so that the load changes no more keys if the test takes longer
	load := n.client.Stream(100*time.Millisecond, func() hexutil.Bytes { return testnet.Sign(loader, nonce.Add(1)-1, counter, nil) })

	backup, store := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "store")
	n.Refuses("is neither a folder nor", "backup", "--cluster", n.ClusterFile, "--to", backup, "--upload", "ftp://127.0.0.1/x")
	n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup, "--upload", store)
	whole, receipt, before := n.writtenSince(time.Time{}, store), n.count(counter), firstSlot()
	if folder := n.writtenSince(time.Time{}, backup); whole < groups*slots*30 || folder*20 > whole {
		t.Errorf("the hosts wrote %d bytes, and the command %d", whole, folder)
	}
	time.Sleep(2 * time.Second)

	mistake := time.Now()
	for first := 0; first < slots/100; first += perCall / 10 { // a snapshot also has the result at its own position, which must be small beside the state
		fill(first, perCall/10)
	}
	n.Do(launch.Kill, "host-0-2", "host-1-2")
	n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup)
	second := n.writtenSince(mistake, store, backup)
	t.Logf("the first backup wrote %d bytes, and the second %d", whole, second)
	if second*20 >= whole || n.writtenSince(mistake, store)*100 < whole || firstSlot() == before {
		t.Error("that is 5% or more, or too little to have the changes")
	}
	if said, _ := n.TryWeft("status", "--cluster", n.ClusterFile); !strings.Contains(said, "The newest whole backup is") {
		t.Errorf("the status is:\n%s", said)
	}
	if listed := n.Weft("backup", "list", "--from", backup); strings.Count(listed, "2 groups") != 2 {
		t.Errorf("the backups are:\n%s", listed)
	}

	load.Stop()
	n.Stop()
	n.Refuses("neither a position", "recover", "--from", backup, "--out", t.TempDir(), "--until", "yesterday")
	n.recoverFrom(backup, "--until", mistake.Format(time.RFC3339))
	if n.expectReceipts(receipt); firstSlot() != before {
		t.Error("the mistake is still there")
	}
	n.count(counter)
	if said := n.Weft("verify", "--cluster", n.ClusterFile, "--group", "1", "--from", backup); !strings.Contains(said, "on 3 hosts") {
		t.Error(said)
	}
}
