// Package ethapi gives the network Ethereum's JSON-RPC methods, and a few of its own.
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
	"weft.dev/weft/internal/gateway/dryrun"
	"weft.dev/weft/internal/gateway/filters"
	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/gateway/subscriptions"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
)

// A Pipeline takes transactions to their outcomes, as submit.Pipeline does.
type Pipeline interface {
	Receive(ctx context.Context, raw []byte, patience time.Duration, done func(txpool.Result, error))
	Pending(common.Hash) *evm.Tx
	Unfinished(client string) []txpool.Unfinished
	Grown() <-chan struct{}
	GoLatest(done func(*protocol.Head, error))
}

// A backend is what the namespaces share. Their exported methods are the API.
type backend struct {
	chainID  uint64
	limits   cluster.Limits
	network  *peers.Network
	chain    *chain.Chain
	runner   *dryrun.Runner
	pipeline Pipeline
	filters  *filters.Registry
	hub      *subscriptions.Hub
	large    *share.Turns
	work     *share.Work
	fresh    freshReceipts
	// largeReceipts are those of sends. A read may wait for a group during its turn, so they do not share large.
	largeReceipts *share.Turns
	largeOutputs  *share.Turns // likewise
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
func (b *backend) awaitRoom(ctx context.Context) error {
	if err := b.awaitDebt(ctx); err != nil {
		return err
	}
	return b.large.Take(ctx, identity.Of(ctx))
}

// largeJSONBytes is how long the reply to a call may be, and still be encoded at once.
const largeJSONBytes = 64 << 10

// awaitEncoding comes before a call's result is encoded, which may take far longer than its run, and makes many copies. If that is large,
// it waits until the client has paid for what it has reserved, and then takes a turn. The caller waits for nothing afterwards.
func (b *backend) awaitEncoding(ctx context.Context, jsonBytes int) error {
	if jsonBytes <= largeJSONBytes {
		return nil
	}
	if err := b.awaitDebt(ctx); err != nil {
		return err
	}
	return b.largeOutputs.Take(ctx, identity.Of(ctx))
}

// awaitDebt waits until the client has paid for its earlier costly reads.
func (b *backend) awaitDebt(ctx context.Context) error { return b.work.Pay(ctx, identity.Of(ctx), 0) }

type (
	eth     struct{ *backend }
	debug   struct{ *backend }
	weft    struct{ *backend }
	net     struct{ *backend }
	web3    struct{}
	modules map[string]string // each namespace's version
	hardhat struct{ file *cluster.File }
)

// New returns the methods, for a jsonrpc.Server.
func New(file *cluster.File, n *peers.Network, runner *dryrun.Runner, pipeline Pipeline, installed *filters.Registry, metrics promauto.Factory) (jsonrpc.API, error) {
	limits, work := file.Limits.WithDefaults(), share.NewWork(costlyAtOnce)
	b := &backend{
		chainID:  file.ChainID,
		limits:   limits,
		network:  n,
		chain:    chain.New(n, work),
		work:     work,
		runner:   runner,
		pipeline: pipeline,
		filters:  installed,
		large:    share.NewTurns(largeAtOnce),

		largeReceipts: share.NewTurns(largeReceiptsAtOnce),
		largeOutputs:  share.NewTurns(largeAtOnce),
		listing:       share.NewTurns(1),
	}
	b.chain.GenesisBlock = file.GenesisBlock
	b.hub = subscriptions.NewHub(subscriptions.Config{
		Source: b.chain, Grown: pipeline.Grown(), EncodeEvent: encodeEvent, EncodeHeader: encodeHeader,
		MemoryBytes: limits.HeldBytes, BacklogBytes: limits.ReplyBytes, FewSubscriptions: fewSubscriptions, Silence: longestSilence, Metrics: metrics,
	})
	reads := jsonrpc.Methods{}
	namespaces := map[string]any{"eth": eth{b}, "debug": debug{b}, "weft": weft{b}, "txpool": pool{b}, "net": net{b}, "web3": web3{}}
	namespaces["ots"], namespaces["erigon"], namespaces["trace"] = ots{b}, erigon{b}, flat{b}
	if file.ChainID == cluster.DevChainID {
		namespaces["hardhat"] = hardhat{file}
	}
	modules := modules{}
	namespaces["rpc"] = modules
	for name, methods := range namespaces {
		modules[name] = "1.0"
		if err := reads.RegisterName(name, methods); err != nil {
			return jsonrpc.API{}, err
		}
	}
	return jsonrpc.API{
		Patience:  pollPatience,
		Reads:     reads,
		Streamed:  streamed,
		Sends:     map[string]jsonrpc.Send{"eth_sendRawTransaction": b.sendRaw, "eth_sendRawTransactionSync": b.sendRawSync},
		Subscribe: b.subscribe,
		Work:      work,
	}, nil
}

func (m modules) Modules() map[string]string { return m }

func (e eth) ChainId() hexutil.Uint64 { return hexutil.Uint64(e.chainID) }

// Accounts is empty: a gateway holds no keys.
func (eth) Accounts() []common.Address { return []common.Address{} }

// Syncing is false: a gateway has nothing to catch up on.
func (eth) Syncing() bool { return false }

func (eth) Coinbase() common.Address { return common.Address{} }

func (n net) Version() string { return strconv.FormatUint(n.chainID, 10) }

func (net) Listening() bool { return true }

func (n net) PeerCount() hexutil.Uint {
	return hexutil.Uint(len(n.network.Others(n.network.Members())))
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
