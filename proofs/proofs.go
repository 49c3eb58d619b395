// Package proofs checks the results of weft_getCheckpoint and weft_getReceiptProof, without asking any node.
// WeftProofs.sol, beside it, does the same in a contract.
//
// A proof shows that the holder of one key has vouched for a receipt. It does not show that the transaction was run
// correctly: whoever has that key can prove anything. Take the key's address from the network's operator, and never from the proof.
package proofs

import (
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/ethereum/go-ethereum/trie/trienode"
)

// A Checkpoint has the roots of a block's transactions and receipts, which its header can't have: that is fixed when the block begins.
// They are Ethereum's roots of what eth_getBlockByNumber and eth_getBlockReceipts return.
type Checkpoint struct {
	ChainID          hexutil.Uint64 `json:"chainId"`
	Number           hexutil.Uint64 `json:"number"`
	Hash             common.Hash    `json:"hash"` // the block's
	Timestamp        hexutil.Uint64 `json:"timestamp"`
	TransactionsRoot common.Hash    `json:"transactionsRoot"`
	ReceiptsRoot     common.Hash    `json:"receiptsRoot"`

	// Signer is who the network says has signed. No check relies on it.
	Signer common.Address `json:"signer"`
	// Signature is that of Digest: r, s, and v as 27 or 28.
	Signature hexutil.Bytes `json:"signature"`
}

const (
	domainType     = "EIP712Domain(string name,string version,uint256 chainId)"
	checkpointType = "Checkpoint(uint64 number,bytes32 hash,uint64 timestamp,bytes32 transactionsRoot,bytes32 receiptsRoot)"
)

// Digest returns the checkpoint's hash by EIP-712, in the domain with the name "Weft", the version "1" and the chain's ID.
func (c *Checkpoint) Digest() common.Hash {
	text := func(s string) []byte { return crypto.Keccak256([]byte(s)) }
	word := func(n hexutil.Uint64) []byte { return new(big.Int).SetUint64(uint64(n)).FillBytes(make([]byte, 32)) }
	domain := crypto.Keccak256(text(domainType), text("Weft"), text("1"), word(c.ChainID))
	message := crypto.Keccak256(text(checkpointType), word(c.Number), c.Hash[:], word(c.Timestamp), c.TransactionsRoot[:], c.ReceiptsRoot[:])
	return crypto.Keccak256Hash([]byte{0x19, 0x01}, domain, message)
}

// A ReceiptProof leads from a checkpoint to one transaction and its receipt. Each list has a trie's nodes, from its root to the leaf.
type ReceiptProof struct {
	Checkpoint       Checkpoint      `json:"checkpoint"`
	TransactionIndex hexutil.Uint64  `json:"transactionIndex"`
	TransactionProof []hexutil.Bytes `json:"transactionProof"`
	ReceiptProof     []hexutil.Bytes `json:"receiptProof"`
}

// ForContract returns the proof in the form that go-ethereum's package abi packs as a WeftProofs.ReceiptProof.
func (p *ReceiptProof) ForContract() any {
	type checkpoint struct {
		Number, Timestamp                    uint64
		Hash, TransactionsRoot, ReceiptsRoot common.Hash
		Signature                            []byte
	}
	plain := func(path []hexutil.Bytes) (nodes [][]byte) {
		for _, node := range path {
			nodes = append(nodes, node)
		}
		return nodes
	}
	c := &p.Checkpoint
	return struct {
		Checkpoint                     checkpoint
		TransactionIndex               uint64
		TransactionProof, ReceiptProof [][]byte
	}{
		checkpoint{uint64(c.Number), uint64(c.Timestamp), c.Hash, c.TransactionsRoot, c.ReceiptsRoot, c.Signature},
		uint64(p.TransactionIndex), plain(p.TransactionProof), plain(p.ReceiptProof),
	}
}

// A Verifier trusts one signer about one chain.
type Verifier struct {
	ChainID uint64
	Signer  common.Address
}

// Checkpoint fails unless the signer has signed the checkpoint for the chain.
func (v Verifier) Checkpoint(c *Checkpoint) error {
	if uint64(c.ChainID) != v.ChainID {
		return fmt.Errorf("the checkpoint is of chain %d, not %d", c.ChainID, v.ChainID)
	}
	if len(c.Signature) != crypto.SignatureLength {
		return fmt.Errorf("the checkpoint's signature has %d bytes, not %d", len(c.Signature), crypto.SignatureLength)
	}
	signature := common.CopyBytes(c.Signature)
	signature[crypto.RecoveryIDOffset] -= 27
	r, s := new(big.Int).SetBytes(signature[:32]), new(big.Int).SetBytes(signature[32:64])
	if !crypto.ValidateSignatureValues(signature[crypto.RecoveryIDOffset], r, s, true) {
		return errors.New("the checkpoint's signature is malformed")
	}
	if key, err := crypto.SigToPub(c.Digest().Bytes(), signature); err != nil || crypto.PubkeyToAddress(*key) != v.Signer {
		return fmt.Errorf("the checkpoint is not signed by %s", v.Signer)
	}
	return nil
}

// Receipt returns the transaction and the receipt that a proof shows. The transaction may have reverted.
// The receipt has its status and logs, its gas, and its place. A log has only its address, topics and data.
func (v Verifier) Receipt(p *ReceiptProof) (*types.Transaction, *types.Receipt, error) {
	c := &p.Checkpoint
	if err := v.Checkpoint(c); err != nil {
		return nil, nil, err
	}
	tx, receipt := new(types.Transaction), new(types.Receipt)
	if err := follow(c.TransactionsRoot, uint64(p.TransactionIndex), p.TransactionProof, tx.UnmarshalBinary); err != nil {
		return nil, nil, fmt.Errorf("the transaction's proof: %w", err)
	}
	if err := follow(c.ReceiptsRoot, uint64(p.TransactionIndex), p.ReceiptProof, receipt.UnmarshalBinary); err != nil {
		return nil, nil, fmt.Errorf("the receipt's proof: %w", err)
	}
	receipt.TxHash, receipt.GasUsed = tx.Hash(), receipt.CumulativeGasUsed // on Weft that counts only the one transaction
	receipt.BlockHash, receipt.BlockNumber, receipt.TransactionIndex = c.Hash, new(big.Int).SetUint64(uint64(c.Number)), uint(p.TransactionIndex)
	return tx, receipt, nil
}

// follow decodes the value that a trie has at an index.
func follow(root common.Hash, index uint64, path []hexutil.Bytes, decode func([]byte) error) error {
	var nodes trienode.ProofList
	for _, node := range path {
		nodes = append(nodes, rlp.RawValue(node))
	}
	value, err := trie.VerifyProof(root, rlp.AppendUint64(nil, index), nodes.Set())
	if err != nil {
		return err
	}
	if value == nil {
		return fmt.Errorf("the block has nothing at index %d", index)
	}
	return decode(value)
}
