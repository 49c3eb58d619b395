package evm

import (
	"errors"
	"fmt"
	"math/big"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/txpool"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
)

// The limits of one transaction.
const (
	MaxTxBytes = limits.TxBytes
	MaxTxGas   = uint64(limits.TxGas)
)

// A Tx is a signed message.
type Tx struct {
	Message
	Hash common.Hash
	Raw  []byte

	listBytes int // of its access list's encoding
}

// Bytes bounds the memory that a transaction takes once it is decoded, besides its own fields.
func (tx *Tx) Bytes() int {
	return len(tx.Raw) + listGrowth*tx.listBytes + authorizationBytes*cap(tx.Authorizations)
}

// authorizationBytes is what a decoded authorization takes, with its part of the Delegations.
const authorizationBytes = 168

// An access list grows by listGrowth at most as it is decoded. One of its elements takes leastTupleBytes before that.
const listGrowth, leastTupleBytes = 4, 23

var anyHead = &types.Header{Number: new(big.Int), Difficulty: new(big.Int), GasLimit: entry.BlockGasLimit}

// A validator is what go-ethereum needs to check one chain's transactions. It never changes.
type validator struct {
	signer  types.Signer
	options txpool.ValidationOptions
}

var lastValidator atomic.Pointer[validator]

func validatorOf(chainID uint64) *validator {
	v := lastValidator.Load()
	if v == nil || v.options.Config.ChainID.Uint64() != chainID {
		config := ChainConfig(chainID)
		v = &validator{types.NewPragueSigner(config.ChainID), txpool.ValidationOptions{
			Config:  config,
			Accept:  1<<types.LegacyTxType | 1<<types.AccessListTxType | 1<<types.DynamicFeeTxType | 1<<types.SetCodeTxType,
			MaxSize: MaxTxBytes,
			MinTip:  common.Big0,
		}}
		lastValidator.Store(v)
	}
	return v
}

// Check does all the validation that needs no state, and recovers the sender. See also WithAuthorities.
// Its errors have go-ethereum's wording, which clients match on. The Tx keeps raw.
func Check(raw []byte, chainID uint64) (*Tx, error) {
	tx, err := CheckHashed(raw, common.Hash{}, chainID)
	if err == nil {
		tx.Hash = crypto.Keccak256Hash(raw)
	}
	return tx, err
}

// CheckHashed is Check for a caller that has the transaction's hash.
func CheckHashed(raw []byte, hash common.Hash, chainID uint64) (*Tx, error) {
	if len(raw) > MaxTxBytes {
		return nil, fmt.Errorf("%w: transaction size %d, limit %d", txpool.ErrOversizedData, len(raw), MaxTxBytes)
	}
	if len(raw) > 0 && raw[0] == types.BlobTxType {
		return nil, fmt.Errorf("%w: type %d", core.ErrTxTypeNotSupported, raw[0])
	}
	signed := new(types.Transaction)
	if err := signed.UnmarshalBinary(raw); err != nil {
		return nil, err
	}
	v := validatorOf(chainID)
	if err := txpool.ValidateTransaction(signed, anyHead, v.signer, &v.options); err != nil {
		return nil, err
	}
	if signed.GasFeeCap().BitLen() > 128 { // Foundry could not read its block. On Ethereum no balance would cover it
		return nil, errors.New("max fee per gas higher than 2^128-1")
	}
	sender, err := types.Sender(v.signer, signed) // cached by now
	if err != nil {
		return nil, err
	}
	if sender == entry.SystemAddress {
		return nil, fmt.Errorf("%w: %v sends only system transactions", txpool.ErrInvalidSender, sender)
	}
	// Predicting with the decoder that hosts use means that they can't disagree.
	tx, err := Decode(raw, sender)
	if err != nil {
		return nil, err
	}
	tx.Hash = hash
	return tx, nil
}

// Decode reads a transaction that has passed Check, without the cost of its
// signature. Hash and Delegations are left unset, and Data points into raw.
func Decode(raw []byte, sender common.Address) (*Tx, error) { return decode(raw, sender, true) }

// Skim is Decode for bytes that have yet to be checked. It leaves out the access list and the authorizations, which can take milliseconds.
func Skim(raw []byte) (*Tx, error) { return decode(raw, common.Address{}, false) }

func decode(raw []byte, sender common.Address, withList bool) (*Tx, error) {
	txType, body := byte(types.LegacyTxType), raw
	if len(raw) > 0 && (raw[0] == types.AccessListTxType || raw[0] == types.DynamicFeeTxType || raw[0] == types.SetCodeTxType) {
		txType, body = raw[0], raw[1:]
	}
	var f fields
	f.rest, _, f.err = rlp.SplitList(body)

	tx := &Tx{Message: Message{From: sender}, Raw: raw}
	if txType != types.LegacyTxType {
		f.bytes(32) // chain ID
	}
	tx.Nonce = f.uint64()
	f.bytes(32) // gas price, or tip
	if txType >= types.DynamicFeeTxType {
		f.bytes(32) // fee cap
	}
	tx.Gas = f.uint64()
	if to := f.bytes(common.AddressLength); len(to) == common.AddressLength {
		tx.To = new(common.Address(to))
	} else if len(to) > 0 {
		f.err = errors.New("recipient is too short")
	}
	tx.Value.SetBytes(f.bytes(32))
	tx.Data = f.bytes(MaxTxBytes)
	if txType != types.LegacyTxType {
		tx.AccessList, tx.listBytes = f.accessList(withList)
	}
	if txType == types.SetCodeTxType && withList {
		tx.Authorizations = f.authorizations()
	}
	if f.err != nil {
		return nil, fmt.Errorf("malformed transaction: %w", f.err)
	}
	return tx, nil
}

// ErrUnprotected has go-ethereum's words.
var ErrUnprotected = errors.New("only replay-protected (EIP-155) transactions allowed over RPC")

// IsUnprotected reports whether a transaction that can be decoded was signed without a chain ID.
func IsUnprotected(raw []byte) bool {
	var f fields
	f.rest, _, f.err = rlp.SplitList(raw) // only a legacy one is a list
	for range 6 {
		f.bytes(MaxTxBytes)
	}
	v := f.uint64()
	return f.err == nil && (v == 27 || v == 28 || v <= 1)
}

// Prices returns the fee cap and the tip of a transaction that has passed Check.
func Prices(raw []byte) (feeCap, tip uint256.Int) {
	var f fields
	isTyped := raw[0] <= 0x7f
	if isTyped {
		f.rest, _, f.err = rlp.SplitList(raw[1:])
		f.bytes(32) // chain ID
	} else {
		f.rest, _, f.err = rlp.SplitList(raw)
	}
	f.uint64() // nonce
	feeCap = *tip.SetBytes(f.bytes(32))
	if isTyped && raw[0] >= types.DynamicFeeTxType {
		feeCap.SetBytes(f.bytes(32))
	}
	return feeCap, tip
}

// fields reads the elements of an RLP list, and yields zeros once it has failed.
type fields struct {
	rest []byte
	err  error
}

func (f *fields) uint64() (v uint64) {
	if f.err == nil {
		v, f.rest, f.err = rlp.SplitUint64(f.rest)
	}
	return v
}

func (f *fields) bytes(limit int) (b []byte) {
	if f.err == nil {
		b, f.rest, f.err = rlp.SplitString(f.rest)
	}
	if len(b) > limit {
		b, f.err = nil, errors.New("field is too long")
	}
	return b[:len(b):len(b)]
}

func (f *fields) accessList(decodes bool) (list types.AccessList, bytes int) {
	if f.err != nil {
		return nil, 0
	}
	var content []byte
	whole := f.rest
	if content, f.rest, f.err = rlp.SplitList(whole); len(content) == 0 || !decodes {
		return nil, len(content)
	}
	tuples, _ := rlp.CountValues(content) // if that fails, so does the decoding
	list = make(types.AccessList, 0, min(tuples, len(content)/leastTupleBytes))
	f.err = rlp.DecodeBytes(whole[:len(whole)-len(f.rest)], &list)
	return list, len(content)
}

func (f *fields) authorizations() (list []types.SetCodeAuthorization) {
	whole := f.rest
	if f.err == nil {
		_, f.rest, f.err = rlp.SplitList(whole)
	}
	if f.err == nil {
		f.err = rlp.DecodeBytes(whole[:len(whole)-len(f.rest)], &list)
	}
	return list
}
