//go:build slow

package hosts_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/lab/testnet"
)

// largeCounterCode is counterCode with 8 KB of padding. Like all code of over 2 KB, it is stored in a blob file.
var largeCounterCode = func() []byte {
	padding := make([]byte, 8<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(padding)
	return append(bytes.Clone(counterCode), padding...)
}()

// blobWithCode waits until a store has written the large counter's code. It returns the file, and an offset in that code.
func (n *network) blobWithCode(name, store string) (path string, offset int) {
	n.T.Helper()
	if !testnet.Within(time.Minute, func() bool {
		paths, _ := filepath.Glob(filepath.Join(n.Dir, "nodes", name, store, "*.blob"))
		segments, _ := filepath.Glob(filepath.Join(n.Dir, "nodes", name, store, "*.seg")) // where a relay has its entries
		for _, path = range append(paths, segments...) {
			data, _ := os.ReadFile(path)
			if offset = bytes.Index(data, largeCounterCode[4000:4032]); offset >= 0 {
				return true
			}
		}
		return false
	}) {
		n.T.Fatalf("the test is wrong: %s has no blob file with the code", name)
	}
	time.Sleep(time.Second) // for the flush to end
	return path, offset
}

// awaitPruned waits until the log no longer has all of a group's entries after a position.
func (n *network) awaitPruned(g entry.Group, after entry.Position) {
	n.T.Helper()
	operator := n.Dial()
	if !testnet.Within(90*time.Second, func() bool {
		// A relay keeps its last 2,048 batches in memory, whatever their age.
		for range 50 {
			n.send(&common.Address{0xee}, nil, 21_000)
		}
		ctx, cancel := context.WithTimeout(n.T.Context(), 2*time.Second)
		defer cancel()
		_, err := protocol.Follow.Call(ctx, operator.Relays()[0].Peer, &protocol.FollowRequest{Group: g, After: after})
		return rpc.CodeOf(err) == rpc.Pruned
	}) {
		n.T.Fatal("the test is wrong: the log was not pruned")
	}
}

// expectCount demands that a counter can be read within some time.
func (n *network) expectCount(counter common.Address, want int64, limit time.Duration, hosts ...string) {
	n.T.Helper()
	var value common.Hash
	var err error
	if !testnet.Within(limit, func() bool {
		err = n.client.Get(&value, "eth_getStorageAt", counter, "0x0", "latest")
		return err == nil
	}) {
		for _, name := range hosts {
			n.T.Logf("%s: %s", name, n.NotReady(name))
		}
		n.T.Fatalf("the contract's state can't be read after %v: %v", limit, err)
	}
	if value.Big().Int64() != want {
		n.T.Fatalf("the counter is %v, want %d", value.Big(), want)
	}
}

var panicLine = regexp.MustCompile(`(?m)^panic: .*`)

// A host that lacks one of its blob files must set its store aside and rebuild it, as it does for any other damage.
func TestAHostThatLacksABlobFileRebuilds(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Groups: 1, Sequencers: 1}})
	counter := n.deploy(largeCounterCode)
	n.startWithoutBlob("host-0-0", "state", func() {
		time.Sleep(time.Second)
		n.send(&counter, nil, 100_000)
	})
}

// startWithoutBlob takes a node's blob file away, and then starts and uses the node three times. It must never crash.
func (n *network) startWithoutBlob(name, store string, use func()) {
	blob, _ := n.blobWithCode(name, store)
	n.Operate("dev", "kill", name)
	n.Must(os.Remove(blob))
	for range 3 {
		_, _ = n.TryOperate("dev", "start", name) // it may be running, or end at once
		use()
		time.Sleep(time.Second)
	}
	if panics := panicLine.FindAllString(n.Log(name), -1); len(panics) > 0 {
		n.T.Fatalf("%s crashed %d times in 3 starts: %s", name, len(panics), panics[0])
	}
	n.MustBeReady(name, testnet.Patience)
}

// The relay inside a sequencer opens its archive with the same guard, so there the missing file ends the sequencer.
func TestASequencerThatLacksABlobFileGoesOn(t *testing.T) {
	const name = "sequencer-0"
	n := start(t, devnet.Config{Shape: cluster.Shape{Groups: 1}})
	n.deploy(largeCounterCode)
	operator := n.Dial()
	n.startWithoutBlob(name, "relay", func() {
		time.Sleep(2 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		_, _ = protocol.Tail.Call(ctx, operator.Member(name).Peer, &protocol.TailRequest{}) // as a relay or history node that is behind does
		cancel()
	})
}

// One bit flips on one host. The disks of the other two are then replaced, one after the other, each time until /readyz.
// No two hosts are ever out at once, and each rebuild has an undamaged replica to copy.
func TestOneFlippedBitIsNotCopiedToEveryReplica(t *testing.T) {
	t.Run("control: no bit flips", func(t *testing.T) { replaceTwoDisks(t, 0) })
	t.Run("one bit flips", func(t *testing.T) { replaceTwoDisks(t, 1) })
}

func replaceTwoDisks(t *testing.T, flip byte) {
	const a, b, c = "host-0-0", "host-0-1", "host-0-2"
	n := start(t, devnet.Config{Shape: cluster.Shape{Groups: 1, Sequencers: 1}, Retention: 3 * time.Second})
	counter := n.deploy(largeCounterCode)
	called := n.send(&counter, nil, 100_000).Position
	n.awaitPruned(0, 0)
	if !testnet.Within(time.Minute, func() bool { return n.Metric(c, "weft_host_oldest") > float64(called) }) {
		t.Fatal("the test is wrong: the host has not pruned")
	}
	blob, offset := n.blobWithCode(c, "state")
	n.Operate("dev", "kill", c)
	data, err := os.ReadFile(blob)
	if data[offset] ^= flip; err != nil || os.WriteFile(blob, data, 0o644) != nil {
		t.Fatal("can't flip the bit")
	}
	n.Operate("dev", "start", c)
	for _, name := range []string{a, b} {
		n.MustBeReady(c, testnet.Patience)
		n.StartAfter(launch.Wipe, name)
		n.MustBeReady(name, testnet.Patience)
	}

	n.send(&counter, nil, 100_000) // its receipt is final
	time.Sleep(3 * time.Second)
	n.expectCount(counter, 2, 20*time.Second, a, b, c)
}

// One host is down for longer than the retention, and keeps its disk. The other two then lose theirs.
// docs/promises.md asks only that "one host of each group keep their disks", and history has every entry.
func TestAGroupOutlivesAllButOneOfItsDisks(t *testing.T) {
	const a, b, c = "host-0-0", "host-0-1", "host-0-2"
	n := start(t, devnet.Config{Shape: cluster.Shape{Groups: 1, Sequencers: 1}, Retention: 3 * time.Second})
	counter := n.deploy(counterCode)
	n.Operate("dev", "kill", a)
	called := n.send(&counter, nil, 100_000).Position
	n.awaitPruned(0, entry.Position(called)-1)
	n.Operate("dev", "wipe", b)
	n.Operate("dev", "wipe", c)
	n.Operate("dev", "start", "all")
	n.expectCount(counter, 1, 20*time.Second, a, b, c)
}
