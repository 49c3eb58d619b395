//go:build slow

package operator_test

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// docs/recovery.md: a host whose scrub finds damage "starts as if empty, but only if the log is still whole, or history is".
func TestADamagedArchiveHostIsKeptWhileHistoryHasAGap(t *testing.T) {
	for _, name := range []string{"GapInTheMiddle", "UnnoticedRot", "ControlGapAtTheStart", "ControlNoGap"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}, Retention: 4 * time.Second})
			n.Weft("node", "add", "archive-0", "--role", "host", "--group", "0", "--archive", "--dir", n.Dir)
			counter := n.deployCounter()
			n.deployIdleCode()
			for size := 0; name == "UnnoticedRot" && size < limits.ListBytes; size += 100_000 { // more than history replays at once
				n.send(testnet.NewAccount().Sign(&common.Address{1}, make([]byte, 100_000)))
			}
			time.Sleep(2 * time.Second)
			lost := blockOf(n.count(counter))
			time.Sleep(2 * time.Second)
			n.Until("that block's segment is sealed", func() bool { return n.sealed("history-0") >= lost })
			var receipts []gjson.Result
			for range 5 {
				receipts = append(receipts, n.count(counter))
				time.Sleep(300 * time.Millisecond)
			}
			n.awaitForgotten(n.count(counter))

			if name == "GapInTheMiddle" || name == "ControlGapAtTheStart" { // a segment is lost, and given up as the node advises
				n.dropThrough(lost, name == "ControlGapAtTheStart")
				n.Restart("role:history")
				n.EditFile(func(file *cluster.File) { file.History.DroppedBeforeBlock = 0 }) // only history nodes need that setting, so a host may not have it
			}
			check := func(when string) {
				for i, receipt := range receipts {
					value, err := n.client.Try("eth_getStorageAt", counter, "0x0", receipt.Get("blockNumber").Str)
					if err != nil || common.HexToHash(value.Str).Big().Int64() != int64(i+2) {
						t.Fatalf("%s, the counter at block %d: %v, %v. archive-0 says: %s", when, blockOf(receipt), value, err, n.NotReady("archive-0"))
					}
				}
			}
			check("before the bit")

			n.Do(launch.Kill, "archive-0")
			dir := launch.NodeFolder(n.Dir, "archive-0")
			n.flipIdleCode(dir)
			if name == "UnnoticedRot" { // history's scrub has yet to come there
				rotten := segmentWith(n.store(), lost)
				n.EditFile(func(file *cluster.File) { file.RetentionSeconds = 3600 }) // so that the scrub begins as late as it usually does
				n.Do(launch.Kill, "history-0")
				n.Must(os.WriteFile(rotten, make([]byte, bytesIn(rotten)), 0o644))
				n.Do(launch.Start, "history-0")
			}
			n.Do(launch.Start, "archive-0")
			time.Sleep(15 * time.Second)
			_, err := os.Stat(filepath.Join(dir, "state.aside"))
			t.Logf("its store was set aside: %v; it says: %.150s", err == nil, n.NotReady("archive-0"))
			check("after the bit")
		})
	}
}

func bytesIn(path string) int { info, _ := os.Stat(path); return int(info.Size()) }

func (n *network) deployIdleCode() {
	for range 60 { // code that nobody calls, for the bit to lie in
		code := make([]byte, 10_000)
		_, _ = rand.Read(code[1:])
		n.send(testnet.NewAccount().Sign(nil, program.New().ReturnViaCodeCopy(code).Bytes()))
	}
}

func (n *network) flipIdleCode(hostFolder string) {
	blobs, _ := filepath.Glob(filepath.Join(hostFolder, "state", "*.blob")) // they have that code; in a table, the bit could hit the counter itself
	largest := slices.MaxFunc(blobs, func(a, b string) int { return bytesIn(a) - bytesIn(b) })
	n.flipIn(largest, func(size int) int { return size / 3 })
}
