//go:build slow

package e2e

import (
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
)

// A past is what a client read about some blocks while each had the log's last position, which hosts never prune.
type past struct {
	*account
	token, payee common.Address
	transfers    []*types.Receipt
	seen         map[uint64]string
}

// read describes the state at the end of a block: code, a balance, a slot through a call, and the nonces of a sender and of a contract.
func (p *past) read(block uint64) (string, error) {
	ctx, at := p.t.Context(), new(big.Int).SetUint64(block)
	code, err := p.client.CodeAt(ctx, p.token, at)
	if err != nil {
		return "", err
	}
	held, err := p.client.CallContract(ctx, ethereum.CallMsg{To: &p.token, Data: token.Call("balanceOf", p.payee)}, at)
	if err != nil {
		return "", err
	}
	funds, err := p.client.BalanceAt(ctx, crypto.PubkeyToAddress(cluster.DevKeys()[0].PublicKey), at)
	if err != nil {
		return "", err
	}
	text := fmt.Sprintf("%d bytes of code, %x tokens, %v wei, nonces", len(code), held, funds)
	for _, address := range []common.Address{crypto.PubkeyToAddress(p.key.PublicKey), p.token} {
		nonce, err := p.client.NonceAt(ctx, address, at)
		if err != nil {
			return "", err
		}
		text += fmt.Sprint(" ", nonce)
	}
	return text, nil
}

func (p *past) remember(block uint64) {
	var err error
	if p.seen[block], err = p.read(block); err != nil {
		p.t.Fatalf("block %d, while it was new: %v", block, err)
	}
}

// transfer pays one token more each time, each in a block of its own.
func (p *past) transfer(times int) {
	for range times {
		r := p.send(&p.token, token.Call("transfer", p.payee, big.NewInt(int64(len(p.transfers)+1))))
		p.transfers = append(p.transfers, r)
		p.remember(r.BlockNumber.Uint64())
	}
}

func (p *past) check(when string) {
	p.t.Helper()
	for block, want := range p.seen {
		if got, err := p.read(block); err != nil || got != want {
			p.t.Fatalf("%s, block %d has %q, %v; it had %q", when, block, got, err, want)
		}
	}
}

// outlive waits until no relay and no ordinary host has the transfers so far.
func (p *past) outlive(config devnet.Config) {
	last := p.transfers[len(p.transfers)-1].BlockNumber.Uint64()
	var end hexutil.Uint64
	if err := p.client.Client().Call(&end, "weft_position"); err != nil {
		p.t.Fatal(err)
	}
	p.newAccount(0).send(&p.payee, nil) // hosts keep the log's last position
	awaitPruning(p.t, config, last, entry.Position(end))
}

func TestArchiveHostsServeStateFromBlockZero(t *testing.T) {
	t.Parallel()
	const groups = 2
	config, network := start(t, devnet.Config{Shape: cluster.Shape{Groups: groups, Replicas: 1}, Retention: 5 * time.Second})
	url := network.URLs()[0]
	p := &past{account: (&traffic{t: t, clients: []*ethclient.Client{dial(t, url)}}).newAccount(0), payee: common.Address{1}, seen: map[uint64]string{}}
	p.token = crypto.CreateAddress(crypto.PubkeyToAddress(p.key.PublicKey), 0)
	p.remember(0)
	p.remember(p.send(nil, token.Deploy(common.Address{}, [3]common.Address{})).BlockNumber.Uint64())
	p.transfer(5)
	p.outlive(config)
	if state, err := p.read(0); err == nil || !strings.Contains(err.Error(), "pruned") {
		t.Fatalf("without an archive host, block 0 has %q, %v", state, err)
	}

	add := func(name string, group int) {
		run(t, nil, config.Binary, "node", "add", name, "--role", "host", "--group", fmt.Sprint(group), "--archive", "--dir", config.Dir)
	}
	for g := range groups {
		add(fmt.Sprint("archive-", g), g)
	}
	p.check("with archive hosts that were added late")

	// One is away while the others prune. Then a second archive of each group takes over.
	do(t, network, launch.Kill, "archive-0")
	p.transfer(5)
	p.outlive(config)
	do(t, network, launch.Start, "archive-0")
	if err := network.WaitReady(t.Context(), "archive-0"); err != nil {
		t.Fatal(err)
	}
	p.check("after an archive host was away")
	for g := range groups {
		add(fmt.Sprint("second-archive-", g), g)
		do(t, network, launch.Kill, fmt.Sprint("archive-", g))
	}
	p.check("with only the second archive hosts")

	t.Run("a pinned anvil fork", func(t *testing.T) {
		needClients(t)
		dependOn(t, ".", "tools")
		for block, want := range map[uint64]string{0: "nonce 0, balance none", p.transfers[2].BlockNumber.Uint64(): fmt.Sprint("nonce 4, balance ", tokensAfter(1+2+3))} {
			owner := crypto.PubkeyToAddress(p.key.PublicKey)
			if got := run(t, nil, "node", "fork.js", url, fmt.Sprint(block), owner.Hex(), p.token.Hex(), p.payee.Hex()); strings.TrimSpace(got) != want {
				t.Errorf("a fork at block %d has %s; want %s", block, got, want)
			}
		}
	})
	t.Run("Ponder's readContract", func(t *testing.T) {
		needClients(t)
		dependOn(t, "indexers/ponder", "indexers/ponder/src")
		ponder := startPonder(t, "indexers/ponder", ".", []string{"WEFT_RPC=" + url, "READ_BALANCES=1"})
		await(t, "Ponder has every transfer", func() bool { return strings.Count(ponder.found(t), "\n") >= len(p.transfers) })
		found, total := slices.Collect(strings.Lines(ponder.found(t))), 0
		for i := range p.transfers {
			if total += i + 1; !strings.HasSuffix(found[i], fmt.Sprintf(" balance %d\n", tokensAfter(total))) {
				t.Errorf("after transfer %d the payee had %d, but Ponder found %s", i+1, tokensAfter(total), found[i])
			}
		}
	})
}
