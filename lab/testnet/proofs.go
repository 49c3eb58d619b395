package testnet

import (
	"encoding/json"
	"fmt"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/trie"

	"weft.dev/weft/proofs"
)

// CheckProofs fails unless a block's checkpoint has the roots that go-ethereum derives from the block's transactions
// and receipts as JSON-RPC gives them, and each transaction has a proof that leads to that checkpoint.
func CheckProofs(get func(result any, method string, params ...any) error, verifier proofs.Verifier, number uint64) error {
	var block struct{ Transactions types.Transactions }
	var receipts types.Receipts
	var checkpoint proofs.Checkpoint
	for _, err := range []error{
		get(&block, "eth_getBlockByNumber", hexutil.Uint64(number), true),
		get(&receipts, "eth_getBlockReceipts", hexutil.Uint64(number)),
		get(&checkpoint, "weft_getCheckpoint", hexutil.Uint64(number)),
		verifier.Checkpoint(&checkpoint),
	} {
		if err != nil {
			return fmt.Errorf("block %d: %w", number, err)
		}
	}
	if checkpoint.TransactionsRoot != types.DeriveSha(block.Transactions, trie.NewStackTrie(nil)) || checkpoint.ReceiptsRoot != types.DeriveSha(receipts, trie.NewStackTrie(nil)) {
		return fmt.Errorf("the checkpoint of block %d has other roots than go-ethereum derives", number)
	}
	for _, tx := range block.Transactions {
		var proof proofs.ReceiptProof
		if err := get(&proof, "weft_getReceiptProof", tx.Hash()); err != nil {
			return err
		}
		if proved, _, err := verifier.Receipt(&proof); err != nil || proved.Hash() != tx.Hash() || proof.Checkpoint.Digest() != checkpoint.Digest() {
			text, _ := json.Marshal(proof) // it came as JSON
			return fmt.Errorf("%s has a wrong proof (%v): %s", tx.Hash(), err, text)
		}
	}
	return nil
}
