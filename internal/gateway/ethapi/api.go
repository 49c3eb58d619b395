// Package ethapi gives the network Ethereum's JSON-RPC methods, and a few of its own.
//
// It has the reads of blocks, logs and state, the sends, and what all methods share: the Backend, the names of blocks, and the JSON
// of transactions and receipts. The packages calls, traces and explorer build on that, in this order, and add the other methods.
//
// It only translates: package chain reads the log, dryrun the state, and submit
// sends. docs/differences.md lists what a client can tell apart from Ethereum.
package ethapi

import (
	"context"
	"runtime"
	"strconv"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/chain"
	"weft.dev/weft/internal/gateway/disclosure"
	"weft.dev/weft/internal/gateway/dryrun"
	"weft.dev/weft/internal/gateway/filters"
	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/gateway/stream"
	"weft.dev/weft/internal/gateway/subscriptions"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
)

// A Pipeline takes transactions to their outcomes, as submit.Pipeline does.
type Pipeline interface {
	Receive(ctx context.Context, raw []byte, patience time.Duration, runBy entry.Deadline, done func(txpool.Result, error))
	ReceiveLatched(ctx context.Context, raw []byte, patience time.Duration, runBy entry.Deadline, latch *txpool.Latch, done func(txpool.Result, error))
	Pending(common.Hash) *evm.Tx
	Unfinished(client string) []txpool.Unfinished
	Grown() <-chan struct{}
	GoLatest(done func(*protocol.Head, error))
}

// A Backend is what the namespaces share. They embed it, and their own exported methods are the API. None may have the name of one of its methods.
type Backend struct {
	file    *cluster.File
	ChainID uint64
	Limits  cluster.Limits
	Network *peers.Network
	Chain   *chain.Chain
	Runner  *dryrun.Runner
	// Disclosures must know of every receipt that a client is given: see NewReceipt.
	Disclosures *disclosure.Record
	pipeline    Pipeline
	filters     *filters.Registry
	hub         *subscriptions.Hub
	streams     *stream.Hub
	roster      protocol.Roster // only for its Log and Past, which never change
	large       *share.Turns
	Work        *share.Work
	fresh       freshReceipts
	// largeReceipts are those of sends. A read may wait for a group during its turn, so they do not share large.
	largeReceipts *share.Turns
	LargeOutputs  *share.Turns // likewise
	listing       *share.Turns // of the pool's transactions
}

// costlyAtOnce bounds one client's costly requests at each source: see share.Work.
const costlyAtOnce = 8

// fewSubscriptions of one client take some tens of milliseconds to match, even if each wants all of the largest page of events.
const fewSubscriptions = 32

// largeAtOnce bounds the replies of many megabytes that are being put together.
const largeAtOnce = 8

// longestSilence is as long as a read may wait. A subscriber then learns that it should try another gateway.
const longestSilence = 30 * time.Second

// largeReceiptsAtOnce gives each client one core for those.
const largeReceiptsAtOnce = 2

// awaitRoom takes a turn at building a large reply. It lasts until the call's context ends.
// All clients share those turns, so the caller must not wait behind its client's other work afterwards: neither for its debt, nor for a core.
func (b *Backend) awaitRoom(ctx context.Context) error {
	if err := b.AwaitDebt(ctx); err != nil {
		return err
	}
	return b.large.Take(ctx, identity.Of(ctx))
}

// largeJSONBytes is how long the reply to a call may be, and still be encoded at once.
const largeJSONBytes = 64 << 10

// AwaitEncoding comes before a call's result is encoded, which may take far longer than its run, and makes many copies. If that is large,
// it waits until the client has paid for what it has reserved, and then takes a turn. The caller waits for nothing afterwards.
func (b *Backend) AwaitEncoding(ctx context.Context, jsonBytes int) error {
	if jsonBytes <= largeJSONBytes {
		return nil
	}
	if err := b.AwaitDebt(ctx); err != nil {
		return err
	}
	return b.LargeOutputs.Take(ctx, identity.Of(ctx))
}

// AwaitDebt waits until the client has paid for its earlier costly reads.
func (b *Backend) AwaitDebt(ctx context.Context) error { return b.Work.Pay(ctx, identity.Of(ctx), 0) }

type (
	Eth     struct{ *Backend }
	debug   struct{ *Backend }
	weft    struct{ *Backend }
	net     struct{ *Backend }
	web3    struct{}
	modules map[string]string // each namespace's version
	hardhat struct{ file *cluster.File }
)

// New returns a gateway's Backend.
func New(file *cluster.File, n *peers.Network, runner *dryrun.Runner, pipeline Pipeline, installed *filters.Registry, metrics promauto.Factory) *Backend {
	limits, work := file.Limits.WithDefaults(), share.NewWork(costlyAtOnce)
	b := &Backend{
		file:     file,
		ChainID:  file.ChainID,
		Limits:   limits,
		Network:  n,
		Chain:    chain.New(n, work),
		Work:     work,
		Runner:   runner,
		pipeline: pipeline,
		filters:  installed,
		large:    share.NewTurns(largeAtOnce),

		Disclosures:   disclosure.New(n),
		largeReceipts: share.NewTurns(largeReceiptsAtOnce),
		LargeOutputs:  share.NewTurns(largeAtOnce),
		listing:       share.NewTurns(1),
	}
	b.Chain.GenesisBlock = file.GenesisBlock
	b.hub = subscriptions.NewHub(subscriptions.Config{
		Source: b.Chain, Grown: pipeline.Grown(), EncodeEvent: encodeEvent, EncodeHeader: encodeHeader,
		MemoryBytes: limits.HeldBytes, BacklogBytes: limits.ReplyBytes, FewSubscriptions: fewSubscriptions, Silence: longestSilence, Metrics: metrics,
	})
	return b
}

// Namespaces has the receivers of some methods, by the names of their namespaces.
type Namespaces map[string]any

// API returns this package's methods and the others, for a jsonrpc.Server.
func (b *Backend) API(others ...Namespaces) (jsonrpc.API, error) {
	reads, modules := jsonrpc.Methods{}, modules{}
	own := Namespaces{"eth": Eth{b}, "debug": debug{b}, "weft": weft{b}, "txpool": pool{b}, "net": net{b}, "web3": web3{}, "rpc": modules}
	if b.ChainID == cluster.DevChainID {
		own["hardhat"] = hardhat{b.file}
	}
	for _, some := range append(others, own) {
		for name, methods := range some {
			modules[name] = "1.0"
			if err := reads.RegisterName(name, methods); err != nil {
				return jsonrpc.API{}, err
			}
		}
	}
	return jsonrpc.API{
		Patience:  pollPatience,
		Reads:     reads,
		Streamed:  streamed,
		Sends:     map[string]jsonrpc.Send{"eth_sendRawTransaction": b.sendRaw, "eth_sendRawTransactionConditional": b.sendRawConditional, "eth_sendRawTransactionSync": b.sendRawSync},
		Subscribe: b.subscribe,
		Work:      b.Work,
	}, nil
}

func (m modules) Modules() map[string]string { return m }

func (e Eth) ChainId() hexutil.Uint64 { return hexutil.Uint64(e.ChainID) }

// Accounts is empty: a gateway holds no keys.
func (Eth) Accounts() []common.Address { return []common.Address{} }

// Syncing is false: a gateway has nothing to catch up on.
func (Eth) Syncing() bool { return false }

func (Eth) Coinbase() common.Address { return common.Address{} }

func (n net) Version() string { return strconv.FormatUint(n.ChainID, 10) }

func (net) Listening() bool { return true }

func (n net) PeerCount() hexutil.Uint {
	return hexutil.Uint(len(n.Network.Others(n.Network.Members())))
}

func (web3) ClientVersion() string {
	return "Weft/" + runtime.GOOS + "-" + runtime.GOARCH + "/" + runtime.Version()
}

func (web3) Sha3(data hexutil.Bytes) common.Hash { return crypto.Keccak256Hash(data) }

type hardhatMetadata struct {
	ClientVersion string      `json:"clientVersion"`
	ChainID       uint64      `json:"chainId"`
	InstanceID    common.Hash `json:"instanceId"`
}

// Metadata is how Ignition learns that a dev network is a new one. It refuses to deploy without.
func (h hardhat) Metadata() hardhatMetadata {
	return hardhatMetadata{web3{}.ClientVersion(), h.file.ChainID, crypto.Keccak256Hash([]byte(h.file.Instance))}
}
