//go:build slow

package log_test

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/rand"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/testnet"
)

// findInRelay returns each place in a relay's files that has the bytes.
func findInRelay(folder string, wanted []byte) (paths []string, offsets []int) {
	files, _ := filepath.Glob(filepath.Join(folder, "relay", "*"))
	for _, path := range files {
		data, _ := os.ReadFile(path)
		for from := 0; bytes.Contains(data[from:], wanted); from++ {
			from += bytes.Index(data[from:], wanted)
			paths, offsets = append(paths, path), append(offsets, from)
		}
	}
	return paths, offsets
}

// The only fault here is one flipped bit on one of three sequencers, in the code of a contract that is seldom called.
// Afterwards the two healthy machines are retired with "weft node replace", as on any change of hardware.
func TestOneFlippedBitDoesNotSpreadAsSequencersAreReplaced(t *testing.T) {
	for _, flip := range []bool{false, true} {
		t.Run(map[bool]string{false: "control", true: "flipped"}[flip], func(t *testing.T) {
			t.Parallel()
			spreadDamage(t, flip)
		})
	}
}

func spreadDamage(t *testing.T, flip bool) {
	const groups = 2
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 3, Gateways: 1, Groups: groups, Replicas: 1}, Retention: 10 * time.Second})
	keys := cluster.DevKeys()

	// A counter, with bytes after its code by which it can be found on a disk.
	mark := make([]byte, 8000)
	rand.Read(mark)
	code := slices.Concat(counterCode, mark)
	deploy := types.MustSignNewTx(keys[0], types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)), &types.LegacyTx{Gas: 5_000_000, Data: testnet.Creation(code)})
	contract := *n.mustSend(deploy).ContractAddress
	n.mustSend(sign(keys[0], 1, &contract, nil)) // a call puts its code in the log

	// Wait until the entries are pruned and compacted away, and only the lasting copy of the code is left.
	folder := n.Process("sequencer-2").Dir
	for began, nonce := time.Now(), uint64(0); ; nonce++ {
		n.mustSend(counterCall(1, nonce))
		time.Sleep(500 * time.Millisecond)
		if paths, _ := findInRelay(folder, mark[4000:4032]); len(paths) == 1 && time.Since(began) > 20*time.Second {
			t.Logf("after %v the code is only in %s", time.Since(began).Round(time.Second), filepath.Base(paths[0]))
			break
		} else if time.Since(began) > 5*time.Minute {
			t.Fatalf("setting up: the code is still in %d places", len(paths))
		}
	}
	if flip {
		paths, offsets := findInRelay(folder, mark[4000:4032])
		file, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
		n.Must(err)
		_, err = file.WriteAt([]byte{mark[4000] ^ 1}, int64(offsets[0]))
		n.Must(err)
		n.Must(file.Close())
	}

	// A new relay copies from the first in an order that follows from its name. For these two names, that is sequencer-2.
	n.Operate("node", "replace", "sequencer-1", "sequencer-3")
	n.Operate("node", "replace", "sequencer-0", "sequencer-4")

	// Somebody pays the contract from an account in the other group, whose host must get the code from a relay.
	payer := keys[slices.IndexFunc(keys[2:], func(key *ecdsa.PrivateKey) bool {
		return placement.ByHash(testnet.Address(key), groups) != placement.ByHash(contract, groups)
	})+2]
	from := testnet.Address(payer)
	pay := types.MustSignNewTx(payer, types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)), &types.LegacyTx{Gas: 200_000, To: &contract, Value: big.NewInt(1)})
	receipt, err := n.sendUntil(0, 20*time.Second, pay)
	t.Logf("the payment: %v, %v", receipt, err)
	time.Sleep(10 * time.Second)

	var balance string
	if err := n.clients[0].Within(20*time.Second).Get(&balance, "eth_getBalance", from, "latest"); err != nil {
		t.Errorf("the payer's balance: %v", err)
	}
	if nonce, err := n.number(0, "eth_getTransactionCount", testnet.Address(keys[0]), "latest"); err != nil || nonce != 2 {
		t.Errorf("another account's nonce: %d, %v", nonce, err)
	}
	if _, err := n.sendUntil(0, 20*time.Second, sign(keys[0], 2, &counterAddress, nil)); err != nil {
		t.Errorf("a call of another contract: %v", err)
	}
}
