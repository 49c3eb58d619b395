package ethapi

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/proofs"
)

// GetCheckpoint returns the signed roots of a block, or nil if the block has not begun.
func (w weft) GetCheckpoint(ctx context.Context, r BlockRef) (*proofs.Checkpoint, error) {
	head, number, err := w.NumberOf(ctx, r)
	if err != nil || number > head.Block {
		return nil, err
	}
	request := &protocol.ProveReceiptRequest{Block: number}
	reply, err := w.Chain.Prove(ctx, request)
	if err != nil {
		return nil, err
	}
	return &reply.Proof(w.ChainID, request).Checkpoint, nil
}

// GetReceiptProof returns the paths from a checkpoint to a transaction and its receipt, or nil if there is no receipt.
func (w weft) GetReceiptProof(ctx context.Context, hash common.Hash) (*proofs.ReceiptProof, error) {
	given, err := w.FindReceipt(ctx, hash)
	if given == nil {
		return nil, err
	}
	request := &protocol.ProveReceiptRequest{Block: given.Place.Block, Index: given.Place.Index}
	reply, err := w.Chain.Prove(ctx, request)
	if err == nil {
		err = share.Reserve(ctx, 2*reply.Msgsize())
	}
	if err != nil {
		return nil, err
	}
	proof := reply.Proof(w.ChainID, request)
	_, proved, err := proofs.Verifier{ChainID: w.ChainID, Signer: reply.Signer}.Receipt(proof)
	if err != nil {
		return nil, fmt.Errorf("history gave a proof that does not hold: %w", err)
	}
	if !given.equals(proved) {
		return nil, fmt.Errorf("history has another receipt at position %d than the log has", given.Place.Position)
	}
	return proof, nil
}

func (r *Receipt) equals(proved *types.Receipt) bool {
	samePlace := proved.TxHash == r.Tx.Hash && proved.BlockHash == r.Place.Ancestry.Hash()
	sameStatus := (proved.Status == types.ReceiptStatusSuccessful) == (r.Outcome.Verdict == entry.Committed)
	return samePlace && sameStatus && proved.GasUsed == r.Outcome.GasUsed && slices.EqualFunc(proved.Logs, r.Outcome.Logs, func(a *types.Log, b entry.Log) bool {
		return a.Address == b.Address && slices.Equal(a.Topics, b.Topics) && bytes.Equal(a.Data, b.Data)
	})
}
