//go:build slow

package upgrade

import (
	"crypto/sha256"
	"errors"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// thirdRelease is the commit whose real binary these tests begin with. It is the last whose upgrade stops every node.
const thirdRelease = "48af630c"

func TestTheThirdReleaseIsUpgradedAfterAKillUnderLoad(t *testing.T) {
	r := startOnThirdRelease(t)
	r.stopUnderLoad(func() {
		r.Do(launch.Kill, launch.All)
		r.pointAt(r.new)
		r.Do(launch.Start, launch.All)
	})

	// The old release does no work any more, and leaves each folder as the new one needs it.
	for _, name := range []string{"sequencer-1", "relay-0", "host-1-0", "history-0"} {
		r.Do(launch.Kill, name)
		before := r.filesOf(name)
		r.run(r.old, name)
		r.expectInLog(name, unknownVersion)
		r.expectFiles(name, before)
		r.run(r.new, name)
		r.AwaitReady(name)
	}
}

// Earlier upgrades have taught operators to restart one node at a time.
func TestAnUpgradeOfTheThirdReleaseNodeByNodeConvertsNothingUntilAllHaveStopped(t *testing.T) {
	r := startOnThirdRelease(t)
	folders := map[string]map[string][32]byte{}
	restartByHabit := func(name string) {
		r.Do(launch.Kill, name)
		folders[name] = r.filesOf(name)
		r.run(r.new, name)
		r.Until(name+" says to stop every node", func() bool { return strings.Contains(r.NotReady(name), "needs every node stopped") })
	}
	r.stopUnderLoad(func() {
		// The operator reads that, and goes back. The others have carried on meanwhile.
		some := []string{"sequencer-0", "relay-0", "gateway-1", "host-0-0", "history-0"}
		for _, name := range some {
			restartByHabit(name)
		}
		r.awaitReceipts()
		for _, name := range some {
			r.expectFiles(name, folders[name])
			r.run(r.old, name)
		}
		r.AwaitReady(launch.All)
		r.awaitReceipts()

		// A script reads nothing, and goes through all nodes. Even a gateway, which keeps no data, holds the others back.
		const last = "gateway-0"
		others := slices.DeleteFunc(slices.Clone(r.File.Nodes), func(n cluster.Node) bool { return n.Name == last })
		for _, n := range others {
			restartByHabit(n.Name)
		}
		for _, n := range others {
			r.expectFiles(n.Name, folders[n.Name])
		}
		r.run(r.new, last)
	})
}

// This follows docs/upgrades.md, there and back.
func TestTheWayBackToTheThirdRelease(t *testing.T) {
	r := startOnThirdRelease(t)
	backup, copies, out := filepath.Join(t.TempDir(), "backup"), t.TempDir(), t.TempDir()
	store := filepath.Join(r.Dir, devnet.HistoryFolder)

	before := r.deploy()
	r.with(r.new, "certs", "--cluster", r.ClusterFile)
	r.with(r.old, "backup", "--cluster", r.ClusterFile, "--to", backup)
	r.Do(launch.Kill, launch.All)
	r.Must(errors.Join(os.CopyFS(filepath.Join(copies, "backup"), os.DirFS(backup)), os.CopyFS(filepath.Join(copies, "store"), os.DirFS(store))))
	r.pointAt(r.new)
	r.Do(launch.Start, launch.All)
	r.AwaitReady(launch.All)
	after := r.deploy()
	r.with(r.new, "backup", "--cluster", r.ClusterFile, "--to", backup)
	if !r.isKept(before) || !r.isKept(after) {
		t.Fatalf("the upgraded network lacks one of %s and %s", before, after)
	}

	r.Stop()
	r.Must(errors.Join(os.RemoveAll(store), os.Rename(filepath.Join(copies, "store"), store)))
	r.with(r.old, "recover", "--from", filepath.Join(copies, "backup"), "--history", store, "--out", out)
	r.with(r.old, "restore", "--cluster", devnet.ClusterFile(out), "--from", filepath.Join(copies, "backup"), "--machine", "127.0.0.1", "--dir", out)
	r.pointAt(r.old)
	r.Launch(devnet.Config{Dir: out})
	r.AwaitReady(launch.All)
	if !r.isKept(before) || r.isKept(after) || !r.isKept(r.deploy()) {
		t.Errorf("the old release must have %s, lack %s, and go on", before, after)
	}
}

// with runs a command of one release's binary.
func (r *rehearsal) with(binary string, args ...string) {
	r.Binary = func() string { return binary }
	r.T.Log(r.Weft(args...))
}

// deploy returns the receipt of a new contract.
func (r *rehearsal) deploy() gjson.Result {
	return r.Client(0).Call("eth_sendRawTransactionSync", testnet.Sign(testnet.NewKey(), 0, nil, testnet.Creation([]byte{0})))
}

// isKept reports whether the network has a receipt of deploy, and its contract.
func (r *rehearsal) isKept(receipt gjson.Result) bool {
	now := r.Client(0).Call("eth_getTransactionReceipt", receipt.Get("transactionHash").Str)
	return now.Get("status").Str == "0x1" && now.Get("blockHash").Str == receipt.Get("blockHash").Str &&
		r.Client(0).Call("eth_getCode", receipt.Get("contractAddress").Str, "latest").Str == "0x00"
}

func startOnThirdRelease(t *testing.T) *rehearsal {
	old := buildRelease(t, thirdRelease)
	this, err := devnet.Build(t.Context(), t.TempDir())
	must(t, err)
	return startOn(t, old, this, unknownVersion)
}

const unknownVersion = "unknown version"

// stopUnderLoad judges every answer from before an upgrade to after it. upgrade must leave all nodes started on the new binary.
func (r *rehearsal) stopUnderLoad(upgrade func()) {
	r.UnderLoad(func() {
		r.awaitReceipts()
		upgrade()
		began := time.Now()
		r.AwaitReady(launch.All)
		r.T.Logf("all were ready %v after the last start", time.Since(began).Round(100*time.Millisecond))
		r.advance()
		if head := r.head(); head.Rules != compat.Written || head.RulesFrom <= 1 {
			r.T.Errorf("the log follows rules %d from position %d", head.Rules, head.RulesFrom)
		}
	}, append([]string{"-third-release"}, loadFlags...)...)
	r.weft(r.new, "verify")
}

// awaitReceipts is advance for nodes whose wire protocol this process does not speak.
func (r *rehearsal) awaitReceipts() {
	from := r.number("weft_position")
	r.Until("transactions are saved", func() bool { return r.number("weft_position") >= from+500 })
}

func (r *rehearsal) number(method string) uint64 {
	return hexutil.MustDecodeUint64(r.Client(0).Call(method).Str)
}

// filesOf hashes each file in a node's folder.
func (r *rehearsal) filesOf(name string) map[string][32]byte {
	folder, hashes := os.DirFS(launch.NodeFolder(r.Dir, name)), map[string][32]byte{}
	r.Must(fs.WalkDir(folder, ".", func(path string, file fs.DirEntry, err error) error {
		if err != nil || !file.Type().IsRegular() {
			return err
		}
		content, err := fs.ReadFile(folder, path)
		hashes[path] = sha256.Sum256(content)
		return err
	}))
	return hashes
}

func (r *rehearsal) expectFiles(name string, before map[string][32]byte) {
	r.T.Helper()
	now := r.filesOf(name)
	all := maps.Clone(before)
	maps.Copy(all, now)
	for path := range all {
		if now[path] != before[path] {
			r.T.Errorf("%s has changed %s in its folder", name, path)
		}
	}
}

// buildRelease returns the binary of an earlier commit.
func buildRelease(t *testing.T, commit string) string { return checkOut(t, commit).build() }

// A checkout is a folder with the source of an earlier commit.
type checkout struct {
	t           *testing.T
	commit, dir string
}

func checkOut(t *testing.T, commit string) checkout {
	if exec.Command("git", "cat-file", "-e", commit).Run() != nil {
		t.Skipf("this needs the commit %s from git's history", commit)
	}
	c := checkout{t, commit, t.TempDir()}
	c.run("../..", "git", "archive", "-o", filepath.Join(c.dir, "source.tar"), commit)
	c.run(c.dir, "tar", "-xf", "source.tar")
	return c
}

// build returns a new binary.
func (c checkout) build() string {
	binary := filepath.Join(c.t.TempDir(), "weft")
	c.run(c.dir, "go", "build", "-buildvcs=false", "-ldflags", nameFlag+c.commit, "-o", binary, "./cmd/weft")
	return binary
}

func (c checkout) run(dir, program string, args ...string) {
	command := exec.CommandContext(c.t.Context(), program, args...)
	command.Dir = dir
	if output, err := command.CombinedOutput(); err != nil {
		c.t.Fatalf("%v: %v\n%s", command, err, output)
	}
}
