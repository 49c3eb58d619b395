//go:build slow

package e2e

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"os"
	"reflect"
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
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
)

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
			if want = append(want, *log); !types.BloomLookup(block.Bloom(), log.Address) {
				return nil, fmt.Errorf("its bloom denies a log of %v", log.Address)
			}
		}
	}
	if !reflect.DeepEqual(logs, want) {
		return nil, fmt.Errorf("its %d logs are not its receipts' %d", len(logs), len(want))
	}
	return receipts, nil
}
