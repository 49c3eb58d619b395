package verify_test

import (
	"context"
	"maps"
	"math/big"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"weft.dev/weft/internal/attempt/remote"
	"weft.dev/weft/internal/gateway"
	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/verify"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/sequencer"
	"weft.dev/weft/lab/bench"
)

func TestNetwork(t *testing.T) {
	if clocktest.Run(t, TestNetwork) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Sequencers: 1, Relays: 1, Gateways: 1, Groups: 3, Replicas: 2})
	idle := common.Address{1, 2, 3}
	c.File.Genesis[idle] = cluster.Account{Nonce: 1, Code: []byte{0}, Storage: map[common.Hash]common.Hash{{1}: {1}}}
	c.StartAll(cluster.Sequencer, remote.WithReruns(sequencer.Run))
	c.StartAll(cluster.Host, host.Run)
	front := c.StartAll(cluster.Gateway, gateway.Run)[0]
	for front.NotReady() != "" {
		time.Sleep(10 * time.Millisecond)
	}
	for _, workload := range []string{"hot-pool", "dynamic"} {
		config := bench.Defaults()
		config.Network = c.Sockets
		config.RPC, config.Calls = []string{"http://" + front.Self.RPC}, 50
		config.Load.Workload, config.Load.Senders, config.Load.Contracts, config.Load.Duration = workload, 100, 100, 300*time.Millisecond
		if report, err := bench.Run(t.Context(), config); err != nil || report.Mismatches.Count > 0 {
			t.Fatalf("%+v, %v", report, err)
		}
	}

	// An oracle that starts from another genesis sees the same as one whose network has a wrong value.
	funder := crypto.PubkeyToAddress(cluster.DevKeys()[9].PublicKey)
	withStorage := func(storage map[common.Hash]common.Hash) cluster.Account {
		return cluster.Account{Nonce: 1, Code: []byte{0}, Storage: storage}
	}
	for name, test := range map[string]struct {
		address common.Address
		account cluster.Account
		want    string
	}{
		"nothing wrong":   {idle, c.File.Genesis[idle], ""},
		"a wrong slot":    {idle, withStorage(map[common.Hash]common.Hash{{1}: {2}}), "the replay has 0x02"},
		"an extra slot":   {idle, withStorage(nil), "the replay has 0x00"},
		"a missing slot":  {idle, withStorage(map[common.Hash]common.Hash{{1}: {1}, {2}: {1}}), "lacks"},
		"a wrong outcome": {funder, cluster.Account{}, "says committed"},
	} {
		t.Run(name, func(t *testing.T) {
			file := *c.File
			file.Genesis = maps.Clone(file.Genesis)
			file.Genesis[test.address] = test.account
			audit, err := verify.Network(t.Context(), &file, c.Dial(certs.Operator))
			if err != nil || audit.Hosts != 6 || audit.Replayed < 600 || audit.Inputs == 0 {
				t.Fatal(audit, err)
			}
			if err := audit.Err(); (err == nil) != (test.want == "") || err != nil && !strings.Contains(err.Error(), test.want) {
				t.Errorf("got %v, want %q", err, test.want)
			}
			if test.address == idle && test.want != "" && audit.Mismatches.Count != 2 {
				t.Errorf("it should show once on each replica: %q", audit.Mismatches.First)
			}
		})
	}

	// A relay of the test's own tells the sequencer's log, with one bit changed in each settlement.
	flip := func(packed []byte) {
		if len(packed) > 0 {
			packed[len(packed)-1] ^= 1
		}
	}
	honest := c.Dial(certs.Operator).WithRole(cluster.Sequencer)[0].Peer
	liar := c.StartAll(cluster.Relay, func(ctx context.Context, _ *node.Env) error { <-ctx.Done(); return nil })[0]
	for part, falsify := range map[string]func(*entry.Settlement){
		"inputs":             func(s *entry.Settlement) { flip(s.Inputs) },
		"outputs":            func(s *entry.Settlement) { flip(s.Outputs) },
		"receipt's checksum": func(s *entry.Settlement) { s.Receipt ^= 1 },
		"writes' checksum":   func(s *entry.Settlement) { s.Writes ^= 1 },
	} {
		t.Run("wrong "+part+" in the log", func(t *testing.T) {
			protocol.Tail.Handle(liar.Server, func(ctx context.Context, request *protocol.TailRequest) (*protocol.TailReply, error) {
				reply, err := protocol.Tail.Call(ctx, honest, request)
				if err != nil {
					return nil, err
				}
				batches, err := reply.Batches.Unpack()
				for _, b := range batches {
					for k := range b.Settled {
						falsify(&b.Settled[k])
					}
				}
				reply.Batches = entry.CompressAll(batches)
				return reply, err
			})
			audit, err := verify.Network(t.Context(), c.File, c.Dial(certs.Operator))
			if err != nil || audit.Mismatches.Count == 0 || !strings.Contains(audit.Err().Error(), "the log notes the "+part) {
				t.Error(audit, err)
			}
		})
	}
}

func TestAFundedAddressMayBecomeAFactory(t *testing.T) {
	if clocktest.Run(t, TestAFundedAddressMayBecomeAFactory) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Gateways: 1})
	key := cluster.DevKeys()[0]
	factory := crypto.CreateAddress(crypto.PubkeyToAddress(key.PublicKey), 0)
	c.File.Genesis[factory] = cluster.Account{Balance: (*hexutil.Big)(big.NewInt(100))}
	c.StartAll(cluster.Sequencer, remote.WithReruns(sequencer.Run))
	c.StartAll(cluster.Host, host.Run)
	front := c.StartAll(cluster.Gateway, gateway.Run)[0]
	for front.NotReady() != "" {
		time.Sleep(10 * time.Millisecond)
	}
	creates := program.New().Push(0).Push(0).Push(0).Op(vm.CREATE).Bytes()
	raw, _ := types.MustSignNewTx(key, types.LatestSignerForChainID(new(big.Int).SetUint64(c.File.ChainID)), &types.LegacyTx{Gas: 1e6, Data: creates}).MarshalBinary()
	client, err := rpc.Dial("http://" + front.Self.RPC)
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	if err := client.CallContext(t.Context(), nil, "eth_sendRawTransactionSync", hexutil.Bytes(raw)); err != nil {
		t.Fatal(err)
	}
	if audit, err := verify.Network(t.Context(), c.File, c.Dial(certs.Operator)); err != nil || audit.Replayed != 1 || audit.Err() != nil {
		t.Error(audit, err)
	}
}
