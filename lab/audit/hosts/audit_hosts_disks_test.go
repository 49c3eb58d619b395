//go:build slow

package hosts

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
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/rpc"
)

// hostsLargeCounter is hostsCounter with 8 KB of padding. Like all code of over 2 KB, it is stored in a blob file.
var hostsLargeCounter = func() []byte {
	padding := make([]byte, 8<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(padding)
	return append(bytes.Clone(hostsCounter), padding...)
}()

// blobWithCode waits until a store has written the large counter's code. It returns the file, and an offset in that code.
func (n *hostsNet) blobWithCode(name, store string) (path string, offset int) {
	n.t.Helper()
	if !hostsWithin(time.Minute, func() bool {
		paths, _ := filepath.Glob(filepath.Join(n.dir, "nodes", name, store, "*.blob"))
		for _, path = range paths {
			data, _ := os.ReadFile(path)
			if offset = bytes.Index(data, hostsLargeCounter[4000:4032]); offset >= 0 {
				return true
			}
		}
		return false
	}) {
		n.t.Fatalf("the test is wrong: %s has no blob file with the code", name)
	}
	time.Sleep(time.Second) // for the flush to end
	return path, offset
}

// awaitPruned waits until the log no longer has all of a group's entries after a position.
func (n *hostsNet) awaitPruned(g entry.Group, after entry.Position) {
	n.t.Helper()
	operator, err := node.Dial(filepath.Join(n.dir, cluster.FileName))
	if err != nil {
		n.t.Fatal(err)
	}
	defer operator.Close()
	if !hostsWithin(90*time.Second, func() bool {
		// A relay keeps its last 2,048 batches in memory, whatever their age.
		for range 50 {
			n.send(&common.Address{0xee}, nil, 21_000)
		}
		ctx, cancel := context.WithTimeout(n.t.Context(), 2*time.Second)
		defer cancel()
		_, err := protocol.Follow.Call(ctx, operator.Relays()[0].Peer, &protocol.FollowRequest{Group: g, After: after})
		return rpc.CodeOf(err) == rpc.Pruned
	}) {
		n.t.Fatal("the test is wrong: the log was not pruned")
	}
}

// expectCount demands that a counter can be read within some time.
func (n *hostsNet) expectCount(counter common.Address, want int64, limit time.Duration, hosts ...string) {
	n.t.Helper()
	var value common.Hash
	var err error
	if !hostsWithin(limit, func() bool {
		err = hostsCall(n.url(0), &value, "eth_getStorageAt", counter, "0x0", "latest")
		return err == nil
	}) {
		for _, name := range hosts {
			n.t.Logf("%s: %s", name, n.notReady(name))
		}
		n.t.Fatalf("the contract's state can't be read after %v: %v", limit, err)
	}
	if value.Big().Int64() != want {
		n.t.Fatalf("the counter is %v, want %d", value.Big(), want)
	}
}

var hostsPanic = regexp.MustCompile(`(?m)^panic: .*`)

// A host that lacks one of its blob files must set its store aside and rebuild it, as it does for any other damage.
func TestAuditAHostThatLacksABlobFileRebuilds(t *testing.T) {
	const name = "host-0-0"
	n := hostsStart(t, "--groups", "1", "--sequencers", "1")
	counter := n.deploy(hostsLargeCounter)
	blob, _ := n.blobWithCode(name, "state")
	n.weft("dev", "kill", name)
	if err := os.Remove(blob); err != nil {
		t.Fatal(err)
	}
	for range 3 {
		_, _ = n.try("dev", "start", name) // it may be running, or end at once
		time.Sleep(time.Second)
		n.send(&counter, nil, 100_000)
		time.Sleep(time.Second)
	}
	if panics := hostsPanic.FindAllString(n.log(name), -1); len(panics) > 0 {
		t.Fatalf("%s crashed %d times in 3 starts: %s", name, len(panics), panics[0])
	}
	n.awaitReady(name)
}

// The relay inside a sequencer opens its archive with the same guard, so there the missing file ends the sequencer.
func TestAuditASequencerThatLacksABlobFileGoesOn(t *testing.T) {
	const name = "sequencer-0"
	n := hostsStart(t, "--groups", "1")
	n.deploy(hostsLargeCounter)
	blob, _ := n.blobWithCode(name, "relay")
	n.weft("dev", "kill", name)
	if err := os.Remove(blob); err != nil {
		t.Fatal(err)
	}
	operator, err := node.Dial(filepath.Join(n.dir, cluster.FileName))
	if err != nil {
		t.Fatal(err)
	}
	defer operator.Close()
	for range 3 {
		_, _ = n.try("dev", "start", name)
		time.Sleep(2 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		_, _ = protocol.Tail.Call(ctx, operator.Member(name).Peer, &protocol.TailRequest{}) // as a relay or history node that is behind does
		cancel()
		time.Sleep(time.Second)
	}
	if panics := hostsPanic.FindAllString(n.log(name), -1); len(panics) > 0 {
		t.Fatalf("%s crashed %d times in 3 starts: %s", name, len(panics), panics[0])
	}
	n.awaitReady(name)
}

// One bit flips on one host. The disks of the other two are then replaced, one after the other, each time until /readyz.
// No two hosts are ever out at once, and each rebuild has an undamaged replica to copy.
func TestAuditOneFlippedBitIsNotCopiedToEveryReplica(t *testing.T) {
	t.Run("control: no bit flips", func(t *testing.T) { hostsReplaceTwoDisks(t, 0) })
	t.Run("one bit flips", func(t *testing.T) { hostsReplaceTwoDisks(t, 1) })
}

func hostsReplaceTwoDisks(t *testing.T, flip byte) {
	const a, b, c = "host-0-0", "host-0-1", "host-0-2"
	n := hostsStart(t, "--groups", "1", "--sequencers", "1", "--retention", "3s")
	counter := n.deploy(hostsLargeCounter)
	called := n.send(&counter, nil, 100_000).Position
	n.awaitPruned(0, 0)
	if !hostsWithin(time.Minute, func() bool { return n.metric(c, "weft_host_oldest") > float64(called) }) {
		t.Fatal("the test is wrong: the host has not pruned")
	}
	blob, offset := n.blobWithCode(c, "state")
	n.weft("dev", "kill", c)
	data, err := os.ReadFile(blob)
	if data[offset] ^= flip; err != nil || os.WriteFile(blob, data, 0o644) != nil {
		t.Fatal("can't flip the bit")
	}
	n.weft("dev", "start", c)
	for _, name := range []string{a, b} {
		n.awaitReady(c)
		n.weft("dev", "wipe", name)
		n.weft("dev", "start", name)
		n.awaitReady(name)
	}

	n.send(&counter, nil, 100_000) // its receipt is final
	time.Sleep(3 * time.Second)
	n.expectCount(counter, 2, 20*time.Second, a, b, c)
}

// One host is down for longer than the retention, and keeps its disk. The other two then lose theirs.
// docs/promises.md asks only that "one host of each group keep their disks", and history has every entry.
func TestAuditAGroupOutlivesAllButOneOfItsDisks(t *testing.T) {
	const a, b, c = "host-0-0", "host-0-1", "host-0-2"
	n := hostsStart(t, "--groups", "1", "--sequencers", "1", "--retention", "3s")
	counter := n.deploy(hostsCounter)
	n.weft("dev", "kill", a)
	called := n.send(&counter, nil, 100_000).Position
	n.awaitPruned(0, entry.Position(called)-1)
	n.weft("dev", "wipe", b)
	n.weft("dev", "wipe", c)
	n.weft("dev", "start", "all")
	n.expectCount(counter, 1, 20*time.Second, a, b, c)
}
