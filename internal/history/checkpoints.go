package history

import (
	"context"
	"crypto/ecdsa"
	"path/filepath"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/crypto"
	"golang.org/x/time/rate"

	"weft.dev/weft/internal/history/checkpoint"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

// Clients' questions about the newest blocks have the writer seal early: at once, but in the long run only so often.
// That makes no more segments than 25,000 transactions a second do, and a gateway waits for history long enough.
const (
	earlySealEvery = 3 * time.Second
	earlySealBurst = 30
)

// sealer returns a function that has the writer, if this node is that, seal as soon as it has a block. The log must have begun the block.
func (h *historian) sealer() func(block uint64) {
	allowance := rate.NewLimiter(rate.Every(earlySealEvery), earlySealBurst)
	return func(block uint64) {
		// An earlier wish stands, or a stream of questions would put the seal off for ever.
		if end, wanted := h.catalog.End().LastBlock, h.wanted.Load(); block > end && wanted <= end && allowance.Allow() {
			h.wanted.CompareAndSwap(wanted, block)
		}
	}
}

func (h *historian) serveProofs(sealSoon func(block uint64)) {
	if key, err := h.signingKey(); err != nil {
		h.env.Log.Warn("signs no checkpoints", "error", err)
	} else {
		h.env.Log.Info("signs checkpoints", "signer", crypto.PubkeyToAddress(key.PublicKey))
	}
	prover := checkpoint.New(h.env.Cluster.ChainID, h.catalog, checkpoint.Others{Vows: h.vows.Exchange, CheckEnd: h.checkEnd})
	handle(h, protocol.ProveReceipt, func(ctx context.Context, request *protocol.ProveReceiptRequest) (*protocol.ProveReceiptReply, error) {
		sealSoon(request.Block)
		key, err := h.signingKey()
		if err != nil { // the gateway goes on asking, since a node that has the secret may soon have the block too
			return nil, rpc.Errorf(rpc.NotReady, "%s signs no checkpoints: it has no valid %s", h.env.Self.Name, certs.CheckpointsFile)
		}
		if err := h.audit.awaitBlock(ctx, request.Block); err != nil {
			return nil, err
		}
		return prover.Prove(ctx, key, request)
	})
	// Not through handle: a node that has found a fork must still tell of its vows.
	protocol.Vows.Handle(h.env.Server, h.vows.Answer)
}

// signingKey reads the secret each time, so that an operator can supply, replace or withdraw it without a restart.
func (h *historian) signingKey() (*ecdsa.PrivateKey, error) {
	secret, err := certs.CheckpointsSecret(certs.Beside(filepath.Join(h.env.Home, cluster.FileName)))
	if err != nil {
		return nil, err
	}
	roster, _ := h.env.Roster()
	return checkpoint.Key(secret, roster.Log)
}

func (h *historian) newKeeper() *checkpoint.Keeper {
	network := h.env.Network
	return &checkpoint.Keeper{
		Name: h.env.Self.Name, Store: h.store, Shared: h.shared,
		Nodes: func() (names []string) {
			for _, m := range network.History() {
				names = append(names, m.Name)
			}
			slices.Sort(names)
			return names
		},
		AskOthers: func(request *protocol.VowsRequest) map[string]*protocol.VowsReply {
			return health.AskAll(network.Others(network.History()), protocol.Vows, request)
		},
	}
}

// copyVows lets the node count toward a quorum, and makes the vows outlast the replacement of one disk after another.
func (h *historian) copyVows(ctx context.Context) {
	for ok := !h.shared; ok; ok = wait.For(ctx, h.round) {
		_ = h.vows.Copy(ctx) // or else at the next round. The node's loop reports a store that fails
	}
}
