package protocol

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/proofs"
)

// History nodes answer these.
var (
	// ProveReceipt signs a block's checkpoint, and gives the paths from it to one transaction and its receipt.
	// If the block is not sealed yet, the answer is rpc.NotReady, and the writer seals it early.
	ProveReceipt = rpc.Define[ProveReceiptRequest, ProveReceiptReply](145, "ProveReceipt", gateway, operator)
	// Vows changes the vows in the node's store, durably, and then lists them all.
	Vows = rpc.Define[VowsRequest, VowsReply](146, "Vows", history)
)

// A ProveReceiptRequest names a transaction by its place.
type ProveReceiptRequest struct {
	Block uint64
	Index uint32
}

// A ProveReceiptReply has the rest of a proofs.ReceiptProof.
type ProveReceiptReply struct {
	BlockHash                      common.Hash
	Time                           uint64
	TransactionsRoot, ReceiptsRoot common.Hash
	Signer                         common.Address
	Signature                      []byte
	TransactionPath, ReceiptPath   [][]byte
	WorkMicros                     int64
}

// Proof returns the reply to a request as clients get it.
func (r *ProveReceiptReply) Proof(chainID uint64, request *ProveReceiptRequest) *proofs.ReceiptProof {
	asHex := func(path [][]byte) (nodes []hexutil.Bytes) {
		for _, node := range path {
			nodes = append(nodes, node)
		}
		return nodes
	}
	return &proofs.ReceiptProof{
		Checkpoint: proofs.Checkpoint{
			ChainID: hexutil.Uint64(chainID), Number: hexutil.Uint64(request.Block), Hash: r.BlockHash, Timestamp: hexutil.Uint64(r.Time),
			TransactionsRoot: r.TransactionsRoot, ReceiptsRoot: r.ReceiptsRoot, Signer: r.Signer, Signature: r.Signature,
		},
		TransactionIndex: hexutil.Uint64(request.Index), TransactionProof: asHex(r.TransactionPath), ReceiptProof: asHex(r.ReceiptPath),
	}
}

// A Vow binds a signer of checkpoints to the side of the log that has this block.
type Vow struct {
	Signer common.Address
	Block  uint64
	Hash   uint64 // of the block's last batch, which covers all of the log before it
}

// A VowsRequest drops vows only once those to add are durable. The caller has checked that the added ones imply the dropped ones.
type VowsRequest struct {
	Add, Drop []Vow
}

// A VowsReply lists those of all signers.
type VowsReply struct {
	Vows   []Vow
	Nodes  []string // the sorted names of the history nodes, as far as this node knows
	Counts bool     // toward a quorum of those nodes, since it has copied the vows of them all
}
