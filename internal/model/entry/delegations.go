package entry

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/internal/model/packing"
)

//msgp:ignore Authorization

// A Code key holds zero, the hash of a contract's code, or a pointer: the code of an account that has delegated (EIP-7702), padded with zeros.
// Only a hash never changes, and only a hash has a row in the tables of code. To find code whose hash looks like a pointer takes 2^96 tries.
const pointerBytes = 3 + common.AddressLength

// PointerTo returns the value of the Code key of an account that has authorized a delegate. The zero address stands for none.
func PointerTo(delegate common.Address) (value common.Hash) {
	if delegate != (common.Address{}) {
		copy(value[:], types.AddressToDelegation(delegate))
	}
	return value
}

// IsPointer reports whether the value of a Code key is a pointer.
func IsPointer(value common.Hash) bool {
	return value[0] == 0xef && value[1] == 1 && value[2] == 0 && [9]byte(value[pointerBytes:]) == [9]byte{}
}

// IsCodeHash reports whether the value of a Code key is the hash of a contract's code.
func IsCodeHash(value common.Hash) bool { return value != common.Hash{} && !IsPointer(value) }

// PointerCode returns the code that a pointer stands for.
func PointerCode(pointer common.Hash) []byte { return append([]byte(nil), pointer[:pointerBytes]...) }

// An Authorization is as much of one in a type 4 transaction as the sequencers need. Its delegate is in the signed bytes.
type Authorization struct {
	Authority common.Address // its signer; zero if it is invalid whatever the state, as for another chain
	Nonce     uint64
	Valid     bool // it has its authority's next nonce, and so takes effect
}

// Delegations is what a run must know of EIP-7702, and only the sequencers can tell: which of the transaction's authorizations
// are valid, and whether its sender has ever delegated. Unless the sender has, a run takes it to have no code, and needs no word from its group.
//
// An attempt states what its prediction assumed, and gets a position only if that is true there.
// It is empty for an ordinary transaction. Otherwise it is a byte for the sender, and then each authorization, in order.
type Delegations string

const authorizationBytes = common.AddressLength + 8 + 1

// NewDelegations packs its arguments. Equal arguments give equal values.
func NewDelegations(senderHasDelegated bool, list []Authorization) Delegations {
	if !senderHasDelegated && len(list) == 0 {
		return ""
	}
	b := []byte{packing.Flag(senderHasDelegated, 1)}
	for _, a := range list {
		b = append(binary.BigEndian.AppendUint64(append(b, a.Authority[:]...), a.Nonce), packing.Flag(a.Valid, 1))
	}
	return Delegations(b)
}

// SenderHasDelegated reports whether an earlier transaction had a valid authorization of the sender's.
func (d Delegations) SenderHasDelegated() bool { return d != "" && d[0] != 0 }

// HasAuthorizations reports whether the transaction has any, valid or not.
func (d Delegations) HasAuthorizations() bool { return len(d) > authorizationBytes }

// Authorizations returns a new list of them all.
func (d Delegations) Authorizations() (list []Authorization) {
	for at := 1; at+authorizationBytes <= len(d); at += authorizationBytes {
		list = append(list, d.authorizationAt(at))
	}
	return list
}

func (d Delegations) authorizationAt(offset int) Authorization {
	var b [authorizationBytes]byte
	copy(b[:], d[offset:])
	return Authorization{common.Address(b[:common.AddressLength]), binary.BigEndian.Uint64(b[common.AddressLength:]), b[authorizationBytes-1] != 0}
}

// NextNonces returns, for each authority of a valid authorization, its nonce after the transaction. It is nil if there is none.
func (d Delegations) NextNonces() (next map[common.Address]uint64) {
	for at := 1; at+authorizationBytes <= len(d); at += authorizationBytes {
		if a := d.authorizationAt(at); a.Valid {
			if next == nil {
				next = map[common.Address]uint64{}
			}
			next[a.Authority] = a.Nonce + 1
		}
	}
	return next
}

// Decide sets Valid throughout the list of a transaction with a sender and a nonce. nonceOf is asked once
// for each of the other authorities, with its first authorization, and returns that account's nonce before the transaction.
func Decide(list []Authorization, sender common.Address, nonce uint64, nonceOf func(first Authorization) uint64) {
	next := map[common.Address]uint64{sender: nonce + 1}
	for i := range list {
		a := &list[i]
		if a.Valid = false; a.Authority == (common.Address{}) {
			continue
		}
		if _, known := next[a.Authority]; !known {
			next[a.Authority] = nonceOf(*a)
		}
		if a.Valid = a.Nonce == next[a.Authority]; a.Valid {
			next[a.Authority]++
		}
	}
}

// NextNonces yields each account whose nonce the attempt raises unless it is void, with the raised nonce. The sender comes first, and none comes twice.
func (a *Attempt) NextNonces() iter.Seq2[common.Address, uint64] {
	return func(yield func(common.Address, uint64) bool) {
		next := a.Delegations.NextNonces()
		if !yield(a.Sender, max(a.Nonce+1, next[a.Sender])) || next == nil {
			return
		}
		for _, one := range a.Delegations.Authorizations() {
			if isLast := one.Valid && one.Nonce+1 == next[one.Authority]; isLast && one.Authority != a.Sender && !yield(one.Authority, one.Nonce+1) {
				return
			}
		}
	}
}

// NextNonce returns an account's nonce after the attempt, or 0 if the attempt does not raise that.
func (a *Attempt) NextNonce(account common.Address) uint64 {
	for raised, next := range a.NextNonces() {
		if raised == account {
			return next
		}
	}
	return 0
}

// NonceBefore returns an account's nonce before the attempt, which must raise that.
func (a *Attempt) NonceBefore(account common.Address) uint64 {
	if account == a.Sender {
		return a.Nonce
	}
	list := a.Delegations.Authorizations()
	return list[slices.IndexFunc(list, func(one Authorization) bool { return one.Valid && one.Authority == account })].Nonce
}

// HasAuthorizations reports whether the entry's transaction is of type 4.
func (p PackedEntry) HasAuthorizations() bool {
	r := p.attemptFrom(namesBytes)
	_, _, _ = r.Number(), r.Number(), r.Number()
	raw := r.Bytes()
	return len(raw) > 0 && raw[0] == types.SetCodeTxType
}
