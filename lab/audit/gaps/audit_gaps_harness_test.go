//go:build slow

// Package gaps_test runs networks of real processes whose disks can hang or be small.
// The test binary is itself the nodes' program: it runs the same roles as weft does, on a disk that the test controls.
package gaps_test

import (
	"context"
	"crypto/ecdsa"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"math/big"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	ethrpc "github.com/ethereum/go-ethereum/rpc"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/ops/roles"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/sequencer/mover"
)

const (
	gapsGroups   = 3
	gapsPatience = 60 * time.Second
	gapsVariable = "AUDIT_DISKS" // a folder with a gapsCondition for each node
	// If that folder has this file, the disk of the first node whose snapshot is read hangs from then on.
	gapsMine = "mine"
)

func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != "run" {
		os.Exit(m.Run())
	}
	flags := flag.NewFlagSet("run", flag.ExitOnError)
	file, name, dir := flags.String("cluster", "", ""), flags.String("name", "", ""), flags.String("dir", "", "")
	_ = flags.Parse(os.Args[2:])
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	config, err := node.Prepare(ctx, *file, *name, *dir)
	if err == nil {
		config.FS = gapsNewDisk(filepath.Join(os.Getenv(gapsVariable), *name), *dir)
		err = roles.Serve(ctx, config)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "weft:", err)
		os.Exit(1)
	}
}

// A gapsCondition is what is wrong with a disk.
type gapsCondition struct {
	Syncs  bool  // hang: the page cache still takes writes and serves reads
	Writes bool  // hang too, and so does whatever changes a folder
	Reads  bool  // hang too, as for blocks that the page cache lacks
	Size   int64 // if not 0, the disk has so many bytes, of which
	Taken  int64 // so many are used by other things than the node's folder
}

type gapsDisk struct {
	vfs.FS
	dir       string
	condition atomic.Pointer[gapsCondition]
	used      atomic.Int64
	mine      string // the file whose removal dooms this disk
	doomed    atomic.Bool
}

func gapsNewDisk(control, dir string) *gapsDisk {
	d := &gapsDisk{FS: vfs.Default, dir: dir, mine: filepath.Join(filepath.Dir(control), gapsMine)}
	look := func() {
		c := new(gapsCondition)
		if text, err := os.ReadFile(control); err == nil {
			_ = json.Unmarshal(text, c)
		}
		if c.Size != 0 {
			d.used.Store(gapsFolderBytes(dir))
		}
		d.condition.Store(c)
	}
	look()
	go func() {
		for range time.Tick(50 * time.Millisecond) {
			look()
		}
	}()
	return d
}

func gapsFolderBytes(dir string) (bytes int64) {
	_ = filepath.WalkDir(dir, func(path string, e fs.DirEntry, err error) error {
		if err == nil && !e.IsDir() {
			if info, err := e.Info(); err == nil {
				bytes += info.Size()
			}
		}
		return nil
	})
	return bytes
}

func (d *gapsDisk) hang(while func(*gapsCondition) bool) {
	for while(d.condition.Load()) || d.doomed.Load() {
		time.Sleep(20 * time.Millisecond)
	}
}

func (d *gapsDisk) reading() { d.hang(func(c *gapsCondition) bool { return c.Reads }) }
func (d *gapsDisk) writing() { d.hang(func(c *gapsCondition) bool { return c.Reads || c.Writes }) }
func (d *gapsDisk) syncing() {
	d.hang(func(c *gapsCondition) bool { return c.Reads || c.Writes || c.Syncs })
}

func (d *gapsDisk) free(c *gapsCondition) int64 { return max(c.Size-c.Taken-d.used.Load(), 0) }

func (d *gapsDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	c := d.condition.Load()
	if c.Size == 0 {
		return d.FS.GetDiskUsage(path)
	}
	return vfs.DiskUsage{TotalBytes: uint64(c.Size), AvailBytes: uint64(d.free(c)), UsedBytes: uint64(c.Size - d.free(c))}, nil
}

func (d *gapsDisk) wrap(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &gapsFile{f, d}, nil
}

func (d *gapsDisk) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	d.writing()
	return d.wrap(d.FS.Create(name, c))
}

func (d *gapsDisk) Open(name string, o ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasPrefix(name, filepath.Join(d.dir, "snapshots")) && os.Remove(d.mine) == nil {
		d.doomed.Store(true)
	}
	d.reading()
	return d.wrap(d.FS.Open(name, o...))
}

func (d *gapsDisk) OpenDir(name string) (vfs.File, error) { return d.wrap(d.FS.OpenDir(name)) }

func (d *gapsDisk) OpenReadWrite(name string, c vfs.DiskWriteCategory, o ...vfs.OpenOption) (vfs.File, error) {
	d.writing()
	return d.wrap(d.FS.OpenReadWrite(name, c, o...))
}

func (d *gapsDisk) ReuseForWrite(from, to string, c vfs.DiskWriteCategory) (vfs.File, error) {
	d.writing()
	return d.wrap(d.FS.ReuseForWrite(from, to, c))
}

func (d *gapsDisk) Rename(from, to string) error { d.writing(); return d.FS.Rename(from, to) }
func (d *gapsDisk) Remove(name string) error     { d.writing(); return d.FS.Remove(name) }

type gapsFile struct {
	vfs.File
	disk *gapsDisk
}

func (f *gapsFile) Read(b []byte) (int, error) { f.disk.reading(); return f.File.Read(b) }
func (f *gapsFile) ReadAt(b []byte, at int64) (int, error) {
	f.disk.reading()
	return f.File.ReadAt(b, at)
}

// room fails if the file would grow by more than is free.
func (f *gapsFile) room(bytes int, at int64) error {
	f.disk.writing()
	c := f.disk.condition.Load()
	if c.Size == 0 {
		return nil
	}
	growth := int64(bytes)
	if info, err := f.Stat(); err == nil && at >= 0 {
		growth = max(at+growth-info.Size(), 0)
	}
	if growth > f.disk.free(c) {
		return &fs.PathError{Op: "write", Path: "the disk", Err: syscall.ENOSPC}
	}
	f.disk.used.Add(growth)
	return nil
}

func (f *gapsFile) Write(b []byte) (int, error) {
	if err := f.room(len(b), -1); err != nil {
		return 0, err
	}
	return f.File.Write(b)
}

func (f *gapsFile) WriteAt(b []byte, at int64) (int, error) {
	if err := f.room(len(b), at); err != nil {
		return 0, err
	}
	return f.File.WriteAt(b, at)
}

// No power fails here, so a sync only has to take its time.
func (f *gapsFile) Sync() error                { f.disk.syncing(); time.Sleep(500 * time.Microsecond); return nil }
func (f *gapsFile) SyncData() error            { return f.Sync() }
func (f *gapsFile) SyncTo(int64) (bool, error) { return false, nil }

// A gapsNet is a network with a client and an operator.
type gapsNet struct {
	*devnet.Network
	t        *testing.T
	dir      string
	disks    string
	operator *peers.Network
	client   *ethrpc.Client
	crashes  atomic.Int64
}

func gapsStart(t *testing.T, config devnet.Config) *gapsNet {
	t.Helper()
	n := &gapsNet{t: t, dir: t.TempDir(), disks: t.TempDir()}
	if config.Shape.Groups == 0 {
		config.Shape.Groups = gapsGroups
	}
	config.Dir, config.Env = n.dir, append(config.Env, gapsVariable+"="+n.disks, "GOMAXPROCS=4")
	config.OnCrash = func(p launch.Process) {
		if n.crashes.Add(1) <= 3 {
			t.Errorf("%s crashed (%s):\n%s", p.Name, p.Exit, p.LogTail(4))
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*gapsPatience)
	defer cancel()
	var err error
	n.Network, err = devnet.Start(ctx, config)
	n.must(err)
	t.Cleanup(n.Stop)
	t.Cleanup(func() { _, _ = n.Do(context.Background(), launch.Kill, launch.All) })
	n.operator, err = node.Dial(n.ClusterFile)
	n.must(err)
	t.Cleanup(n.operator.Close)
	n.client = n.dial(0)
	return n
}

func (n *gapsNet) dial(gateway int) *ethrpc.Client {
	client, err := ethrpc.Dial(strings.Replace(n.URLs()[gateway], "http", "ws", 1))
	n.must(err)
	n.t.Cleanup(client.Close)
	return client
}

func (n *gapsNet) must(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatalf("setting up: %v", err)
	}
}

func (n *gapsNet) do(action launch.Action, target string) []launch.Process {
	n.t.Helper()
	processes, err := n.Do(n.t.Context(), action, target)
	n.must(err)
	return processes
}

func (n *gapsNet) names(target string) (names []string) {
	for _, p := range n.do(launch.Status, target) {
		names = append(names, p.Name)
	}
	return names
}

func (n *gapsNet) setDisk(c gapsCondition, names ...string) {
	text, _ := json.Marshal(c)
	for _, name := range names {
		path := filepath.Join(n.disks, name)
		n.must(os.WriteFile(path+".new", text, 0o644))
		n.must(os.Rename(path+".new", path))
	}
}

// hangTheNextSource has a disk hang when a copy from it begins. It returns a function that says whether one has.
func (n *gapsNet) hangTheNextSource() (hung func() bool) {
	path := filepath.Join(n.disks, gapsMine)
	n.must(os.WriteFile(path, nil, 0o644))
	return func() bool { _, err := os.Stat(path); return err != nil }
}

func (n *gapsNet) leader() string {
	n.t.Helper()
	n.until("a sequencer leads", func() bool { _, err := n.operator.Latest(n.t.Context()); return err == nil })
	return n.operator.Leader().Name
}

func (n *gapsNet) within(limit time.Duration, holds func() bool) bool {
	for deadline := time.Now().Add(limit); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

func (n *gapsNet) until(what string, holds func() bool) {
	n.t.Helper()
	if !n.within(gapsPatience, holds) {
		n.t.Fatalf("setting up: waited in vain until %s", what)
	}
}

// page returns one of a node's pages for operators.
func (n *gapsNet) page(name, path string) string {
	node, _ := n.File.Node(name)
	reply, err := (&http.Client{Timeout: 5 * time.Second}).Get("http://" + node.Ops + path)
	if err != nil {
		return err.Error()
	}
	defer reply.Body.Close()
	body, _ := io.ReadAll(reply.Body)
	return strings.TrimSpace(string(body))
}

func (n *gapsNet) call(within time.Duration, method string, params ...any) (gjson.Result, error) {
	ctx, cancel := context.WithTimeout(context.Background(), within)
	defer cancel()
	var result json.RawMessage
	err := n.client.CallContext(ctx, &result, method, params...)
	return gjson.ParseBytes(result), err
}

func (n *gapsNet) send(within time.Duration, raw hexutil.Bytes) (gjson.Result, error) {
	return n.call(within+time.Second, "eth_sendRawTransactionSync", raw, within.Milliseconds())
}

func (n *gapsNet) mustSend(raw hexutil.Bytes) gjson.Result {
	n.t.Helper()
	receipt, err := n.send(gapsPatience, raw)
	n.must(err)
	return receipt
}

func (n *gapsNet) move(r entry.Range, to entry.Group, cancel bool) error {
	ctx, stop := context.WithTimeout(n.t.Context(), 20*time.Second)
	defer stop()
	return mover.Request(ctx, n.operator, &protocol.MoveRequest{Range: r, To: to, Cancel: cancel})
}

// gapsAddressIn returns an address of a group. The same name always gives the same one.
func gapsAddressIn(g entry.Group, name any) common.Address {
	for i := 0; ; i++ {
		if address := common.BytesToAddress(crypto.Keccak256(fmt.Append(nil, name, "/", i))); placement.ByHash(address, gapsGroups) == g {
			return address
		}
	}
}

// gapsNewKey returns that of a new account of a group. Gas is free.
func gapsNewKey(g entry.Group) *ecdsa.PrivateKey {
	for {
		if key, _ := crypto.GenerateKey(); placement.ByHash(crypto.PubkeyToAddress(key.PublicKey), gapsGroups) == g {
			return key
		}
	}
}

func gapsSign(key *ecdsa.PrivateKey, nonce uint64, to *common.Address, data []byte) hexutil.Bytes {
	tx := &types.DynamicFeeTx{ChainID: big.NewInt(cluster.DevChainID), Nonce: nonce, To: to, Data: data, Gas: 16_000_000}
	raw, _ := types.MustSignNewTx(key, types.LatestSignerForChainID(tx.ChainID), tx).MarshalBinary()
	return raw
}

// gapsCounter is code that adds one to its slot 0, and logs and returns the sum.
func gapsCounter() []byte {
	return program.New().Op(vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD, vm.DUP1, vm.PUSH0, vm.SSTORE, vm.PUSH0, vm.MSTORE).
		Push(32).Op(vm.PUSH0, vm.LOG0).Push(32).Op(vm.PUSH0, vm.RETURN).Bytes()
}

// A gapsProbe repeats something at a steady rate, and times it.
type gapsProbe struct {
	name    string
	mu      sync.Mutex
	open    map[int]time.Time
	waits   []time.Duration
	failed  int
	failure error
}

func (n *gapsNet) probe(name string, every time.Duration, try func() error) *gapsProbe {
	p := &gapsProbe{name: name, open: map[int]time.Time{}}
	go func() {
		ticker := time.NewTicker(every)
		defer ticker.Stop()
		for id := 0; n.t.Context().Err() == nil; id++ {
			<-ticker.C
			p.mu.Lock()
			p.open[id] = time.Now()
			p.mu.Unlock()
			go func() {
				err := try()
				p.mu.Lock()
				defer p.mu.Unlock()
				p.waits = append(p.waits, time.Since(p.open[id]))
				if delete(p.open, id); err != nil {
					p.failed, p.failure = p.failed+1, err
				}
			}()
		}
	}()
	return p
}
