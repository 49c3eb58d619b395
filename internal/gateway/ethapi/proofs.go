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
func (w weft) GetCheckpoint(ctx context.Context, r blockRef) (*proofs.Checkpoint, error) {
	head, number, err := w.number(ctx, r)
	if err != nil || number > head.Block {
		return nil, err
	}
	request := &protocol.ProveReceiptRequest{Block: number}
	reply, err := w.chain.Prove(ctx, request)
	if err != nil {
		return nil, err
	}
	return &reply.Proof(w.chainID, request).Checkpoint, nil
}

// GetReceiptProof returns the paths from a checkpoint to a transaction and its receipt, or nil if there is no receipt.
func (w weft) GetReceiptProof(ctx context.Context, hash common.Hash) (*proofs.ReceiptProof, error) {
	given, err := w.receipt(ctx, hash)
	if given == nil {
		return nil, err
	}
	request := &protocol.ProveReceiptRequest{Block: given.place.Block, Index: given.place.Index}
	reply, err := w.chain.Prove(ctx, request)
	if err == nil {
		err = share.Reserve(ctx, 2*reply.Msgsize())
	}
	if err != nil {
		return nil, err
	}
	proof := reply.Proof(w.chainID, request)
	_, proved, err := proofs.Verifier{ChainID: w.chainID, Signer: reply.Signer}.Receipt(proof)
	if err != nil {
		return nil, fmt.Errorf("history gave a proof that does not hold: %w", err)
	}
	if !given.equals(proved) {
		return nil, fmt.Errorf("history has another receipt at position %d than the log has", given.place.Position)
	}
	return proof, nil
}

func (r *receipt) equals(proved *types.Receipt) bool {
	samePlace := proved.TxHash == r.tx.Hash && proved.BlockHash == r.place.Ancestry.Hash()
	sameStatus := (proved.Status == types.ReceiptStatusSuccessful) == (r.outcome.Verdict == entry.Committed)
	return samePlace && sameStatus && proved.GasUsed == r.outcome.GasUsed && slices.EqualFunc(proved.Logs, r.outcome.Logs, func(a *types.Log, b entry.Log) bool {
		return a.Address == b.Address && slices.Equal(a.Topics, b.Topics) && bytes.Equal(a.Data, b.Data)
	})
}
