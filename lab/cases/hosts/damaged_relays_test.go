//go:build slow

package hosts_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// As TestOneFlippedBitIsNotCopiedToEveryReplica, but for the archives of the relays inside three sequencers.
func TestOneFlippedBitIsNotCopiedToEveryRelay(t *testing.T) {
	t.Run("control: no bit flips", func(t *testing.T) { replaceTwoSequencersDisks(t, 0) })
	t.Run("one bit flips", func(t *testing.T) { replaceTwoSequencersDisks(t, 1) })
}

func replaceTwoSequencersDisks(t *testing.T, flip byte) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Groups: 1}, Retention: 3 * time.Second})
	counter := n.deploy(largeCounterCode)
	n.send(&counter, nil, 100_000) // which puts its code in the log
	// The sequencers keep 32 MiB of Raft's log before a snapshot, from which a relay could derive its archive.
	for range 330 {
		n.send(&common.Address{0xee}, testnet.Incompressible(120<<10), 5_000_000)
	}
	n.awaitPruned(0, 0)
	time.Sleep(22 * time.Second)
	operator := n.Dial()
	// A relay that has lost its archive asks the others in a fixed order: sequencer-2 asks sequencer-1 first.
	const damaged, first, second = "sequencer-1", "sequencer-2", "sequencer-0"
	n.Operate("dev", "kill", damaged)
	// Only one copy of the code is live. Other files may still hold others, of entries that are pruned.
	blobs, _ := filepath.Glob(filepath.Join(n.Dir, "nodes", damaged, "relay", "*.blob"))
	segments, _ := filepath.Glob(filepath.Join(n.Dir, "nodes", damaged, "relay", "*.seg"))
	for _, blob := range append(blobs, segments...) {
		data, _ := os.ReadFile(blob)
		sample := largeCounterCode[4000:4032]
		flipped := append([]byte{sample[0] ^ flip}, sample[1:]...)
		if bytes.Contains(data, sample) && os.WriteFile(blob, bytes.ReplaceAll(data, sample, flipped), 0o644) != nil {
			t.Fatal("can't flip the bit")
		}
	}
	n.Operate("dev", "start", damaged)
	n.MustBeReady(damaged, testnet.Patience)
	for _, name := range []string{first, second} {
		time.Sleep(2 * time.Second)
		n.StartAfter(launch.Wipe, name)
		n.MustBeReady(name, testnet.Patience)
	}
	time.Sleep(2 * time.Second)

	// A host that needs another group's code asks one relay after another.
	var err error
	request := &protocol.CodeRequest{Hash: crypto.Keccak256Hash(largeCounterCode)}
	if !testnet.Within(20*time.Second, func() bool {
		for _, relay := range operator.Relays() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_, err = protocol.Code.Call(ctx, relay.Peer, request)
			if cancel(); err == nil {
				return true
			}
		}
		return false
	}) {
		t.Errorf("no relay gives the code: %v", err)
	}
	for _, name := range []string{damaged, first, second} {
		t.Logf("%s has replaced a damaged archive %d times, and is ready: %t", name, strings.Count(n.Log(name), "checksum mismatch"), n.NotReady(name) == "")
	}
	// The network must still take a transaction that has nothing to do with that code, and show its effect.
	other := n.deploy(counterCode)
	n.send(&other, nil, 100_000)
	n.expectCount(other, 1, 20*time.Second)
}
