package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/rpc"
)

// patience is how long anything here may take before the test gives up. It is no claim about speed.
const patience = 2 * time.Minute

// mostLead is how long the load goes on while Ponder catches up. A busy machine makes it slower than the load,
// and without a bound it would have more to do at each stage than at the one before. The others must keep up.
const mostLead = 10 * time.Second

// Three indexers read from block 0 once that has been pruned, then follow the chain, also
// while a group is paused. Each must find exactly the events of the senders' receipts, in order.
func TestIndexers(t *testing.T) {
	needClients(t)
	t.Parallel()
	dependOn(t, "indexers", "indexers/ponder", "indexers/ponder/src")
	const groups, paused = 4, 1
	config, network := start(t, devnet.Config{Shape: cluster.Shape{Groups: groups, Replicas: 2, Gateways: 2}, Retention: 5 * time.Second})
	load, url := startTraffic(t, network), network.URLs()[1]
	awaitPruning(t, config, load.sofar()[0].BlockNumber.Uint64()+20, 1)
	follower := followWithGoEthereum(t, url)
	env := []string{"WEFT_RPC=" + url}
	ponder := startPonder(t, "indexers/ponder", ".", env)
	indexers := []indexer{follower, startNode(t, "Subsquid", ".", env, "indexers/subsquid.js"), ponder}
	catchUp := func(when string) {
		t.Helper()
		began := len(lines(load.sofar()))
		var want []string
		await(t, "new events come "+when, func() bool { want = lines(load.sofar()); return len(want) > began+50 })
		since := time.Now()
		defer load.held.Store(false)
		for _, i := range indexers {
			await(t, i.name+" catches up "+when, func() bool {
				load.held.Store(i.name == ponder.name && time.Since(since) > mostLead)
				return strings.Contains(i.found(t), want[len(want)-1])
			})
			t.Logf("%s has %d events %s, within %v", i.name, len(want), when, time.Since(since).Round(time.Millisecond))
		}
	}
	catchUp("from block 0")
	catchUp("live")

	// Some of the group's own events come just before its pause, so that the indexers need them during it.
	load.newAccount(0).send(&load.tokens[paused], token.Call("transfer", common.Address{1}, common.Big1))
	do(t, network, launch.Pause, launch.Group(paused))
	catchUp("during the pause")
	do(t, network, launch.Resume, launch.Group(paused))
	catchUp("after the pause")

	await(t, "BLOCKHASH has its full reach", func() bool { return checkAlmanac(t, load) > 10 })
	load.stop()
	checkAlmanac(t, load)
	want := lines(load.sofar())
	for _, i := range indexers {
		await(t, i.name+" reaches the end", func() bool { return strings.Contains(i.found(t), want[len(want)-1]) })
		got := append(strings.Split(i.found(t), "\n"), make([]string, len(want))...)
		for n, line := range append(want, "") {
			if got[n] != line {
				t.Fatalf("%s has event %d as\n%s, not\n%s", i.name, n, got[n], line)
			}
		}
	}
	if voids := strings.Count(follower.said(), "void"); voids < max(int(load.voids.Load()), 1) {
		t.Errorf("the blocks had %d voids, though %d were made on purpose", voids, load.voids.Load())
	} else {
		t.Logf("%d transactions, %d events, %d voids", len(load.sofar()), len(want), voids)
	}
}

// checkAlmanac holds BLOCKHASH to the hashes of the headers, and returns how many it compared.
func checkAlmanac(t *testing.T, load *traffic) (compared int) {
	for _, r := range load.sofar() {
		if len(r.Logs) == 0 || r.Logs[0].Address != load.almanac || r.BlockNumber.Int64() < oldestHash {
			continue
		}
		header, err := load.clients[0].HeaderByNumber(t.Context(), big.NewInt(r.BlockNumber.Int64()-oldestHash))
		if compared++; err != nil || header.Hash() != common.Hash(r.Logs[0].Data) {
			t.Fatalf("in block %d BLOCKHASH gave %x, for the header %+v: %v", r.BlockNumber, r.Logs[0].Data, header, err)
		}
	}
	return compared
}

// awaitPruning waits until only history has a block: no relay has it, and no ordinary host has a position.
func awaitPruning(t *testing.T, config devnet.Config, block uint64, p entry.Position) {
	network, err := node.Dial(devnet.ClusterFile(config.Dir))
	if err != nil {
		t.Fatal(err)
	}
	defer network.Close()
	for _, relay := range network.Relays() {
		await(t, relay.Name+" prunes", func() bool {
			_, err := protocol.Block.Call(t.Context(), relay.Peer, &protocol.BlockRequest{Number: block})
			return rpc.CodeOf(err) == rpc.Pruned
		})
	}
	for _, host := range network.WithRole(cluster.Host) {
		if host.Archive {
			continue
		}
		await(t, host.Name+" prunes", func() bool {
			_, err := protocol.Logs.Call(t.Context(), host.Peer, &protocol.LogsRequest{First: p, Last: p})
			return rpc.CodeOf(err) == rpc.Pruned
		})
	}
}

func do(t *testing.T, network *devnet.Network, action launch.Action, target string) {
	if _, err := network.Do(t.Context(), action, target); err != nil {
		t.Fatal(err)
	}
}

func await(t *testing.T, what string, happened func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !happened(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited %v in vain until %s", patience, what)
		}
	}
}

// lines describes each event as the indexers do.
func lines(receipts []sent) (all []string) {
	for _, r := range receipts {
		for _, log := range r.Logs {
			all = append(all, fmt.Sprintf("%d %#x %d %#x %#x %d %#x 0x%x", r.BlockNumber, r.BlockHash, r.TransactionIndex, r.TxHash, r.from, log.Index, log.Address, log.Data))
		}
	}
	return all
}

// An indexer writes a line to one file for each event, and whatever else it has to say to another.
type indexer struct {
	name, dir string
	ended     chan error
}

func newIndexer(t *testing.T, name string) (i indexer, remarks *os.File) {
	i = indexer{name, t.TempDir(), make(chan error, 1)}
	remarks, err := os.Create(filepath.Join(i.dir, "remarks"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if <-i.ended; t.Failed() {
			said := i.said()
			t.Logf("%s said:\n%s", name, said[max(len(said)-2000, 0):])
		}
		remarks.Close()
	})
	return i, remarks
}

func (i indexer) file() string { return filepath.Join(i.dir, "events") }

func (i indexer) said() string {
	text, _ := os.ReadFile(filepath.Join(i.dir, "remarks"))
	return string(text)
}

// complaints are what Ponder and Subsquid say of a chain that contradicts itself, before they try again.
var complaints = regexp.MustCompile(`(?i).*(reorg|inconsisten|fork).*`)

// zeroBloom is what Ponder says of each new block with logs. It indexes them all the same.
const zeroBloom = "Detected inconsistent RPC responses. Log not found in block.logsBloom."

func (i indexer) found(t *testing.T) string {
	t.Helper()
	select {
	case err := <-i.ended:
		t.Fatalf("%s has stopped: %v", i.name, err)
	default:
	}
	if complaint := complaints.FindString(strings.ReplaceAll(i.said(), zeroBloom, "")); complaint != "" {
		t.Fatalf("%s complains: %s", i.name, complaint)
	}
	text, _ := os.ReadFile(i.file()) // there may be none yet
	return string(text[:bytes.LastIndexByte(text, '\n')+1])
}

func startNode(t *testing.T, name, dir string, env []string, args ...string) indexer {
	i, remarks := newIndexer(t, name)
	cmd := exec.CommandContext(t.Context(), "node", args...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = dir, remarks, remarks
	cmd.Env = slices.Concat(os.Environ(), env, []string{"INDEXED=" + i.file(), "PONDER_TELEMETRY_DISABLED=1"})
	go func() { i.ended <- cmd.Run(); close(i.ended) }()
	return i
}

// startPonder runs a project within a copy of a folder, because Ponder keeps its database and generated files there.
func startPonder(t *testing.T, folder, project string, env []string) indexer {
	dir := t.TempDir()
	modules, err := filepath.Abs("node_modules")
	if err := errors.Join(err, os.CopyFS(dir, os.DirFS(folder)), os.Symlink(modules, filepath.Join(dir, "node_modules"))); err != nil {
		t.Fatal(err)
	}
	return startNode(t, "Ponder", filepath.Join(dir, project), env, filepath.Join(dir, "node_modules/.bin/ponder"), "start", "--schema", "e2e", "--hostname", "127.0.0.1", "--port", "0")
}

// followWithGoEthereum does what a hand-written indexer does, and trusts no hash or sender that it can compute.
func followWithGoEthereum(t *testing.T, url string) indexer {
	i, remarks := newIndexer(t, "go-ethereum's client")
	client := dial(t, url)
	follow := func(ctx context.Context) error {
		events, err := os.Create(i.file())
		if err != nil {
			return err
		}
		defer events.Close()
		for parent, number := (common.Hash{}), int64(0); ; {
			block, err := client.BlockByNumber(ctx, big.NewInt(number))
			if errors.Is(err, ethereum.NotFound) {
				time.Sleep(entry.BlockInterval / 2)
				continue
			} else if err != nil {
				return fmt.Errorf("block %d: %w", number, err)
			}
			receipts, err := readBlock(ctx, client, block, parent)
			if err != nil {
				return fmt.Errorf("block %d: %w", number, err)
			}
			for _, r := range receipts {
				if r.from == entry.SystemAddress && r.TransactionIndex > 0 {
					fmt.Fprintln(remarks, "void in block", number)
				}
			}
			for _, line := range lines(receipts) {
				fmt.Fprintln(events, line)
			}
			parent, number = block.Hash(), number+1
		}
	}
	go func() { i.ended <- follow(t.Context()); close(i.ended) }()
	return i
}

func readBlock(ctx context.Context, client *ethclient.Client, block *types.Block, parent common.Hash) ([]sent, error) {
	if again, err := client.BlockByHash(ctx, block.Hash()); err != nil {
		return nil, fmt.Errorf("by its hash: %w", err)
	} else if again.Hash() != block.Hash() || block.ParentHash() != parent {
		return nil, fmt.Errorf("it has the hashes %v and %v, and the parent %v, not %v", block.Hash(), again.Hash(), block.ParentHash(), parent)
	}
	receipts := make([]sent, block.Transactions().Len())
	var reads errgroup.Group
	reads.SetLimit(16)
	for index, tx := range block.Transactions() {
		reads.Go(func() (err error) {
			r := &receipts[index]
			if r.from, err = types.Sender(signer, tx); err != nil {
				return err
			}
			if r.Receipt, err = client.TransactionReceipt(ctx, tx.Hash()); err != nil {
				return fmt.Errorf("the receipt of transaction %d: %w", index, err)
			}
			if r.BlockHash != block.Hash() || r.TransactionIndex != uint(index) {
				return fmt.Errorf("transaction %d has the receipt of %d in block %v", index, r.TransactionIndex, r.BlockHash)
			}
			return nil
		})
	}
	logs, err := client.FilterLogs(ctx, ethereum.FilterQuery{BlockHash: new(block.Hash())})
	if err := errors.Join(err, reads.Wait()); err != nil {
		return nil, err
	}
	want := []types.Log{}
	for _, r := range receipts {
		for _, log := range r.Logs {
			want = append(want, *log)
		}
	}
	if !reflect.DeepEqual(logs, want) {
		return nil, fmt.Errorf("its %d logs are not its receipts' %d", len(logs), len(want))
	}
	return receipts, nil
}
