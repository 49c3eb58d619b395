package entry

import "github.com/ethereum/go-ethereum/common"

// Go compares more than 16 bytes by calling its runtime, which takes several times as long as these do.

// SameHash is *a == *b.
func SameHash(a, b *common.Hash) bool {
	return [16]byte(a[16:]) == [16]byte(b[16:]) && [16]byte(a[:]) == [16]byte(b[:])
}

// SameAddress is *a == *b.
func SameAddress(a, b *common.Address) bool {
	return [4]byte(a[16:]) == [4]byte(b[16:]) && [16]byte(a[:]) == [16]byte(b[:])
}

// Is is *k == *other.
func (k *Key) Is(other *Key) bool {
	return k.Kind == other.Kind && SameHash(&k.Slot, &other.Slot) && SameAddress(&k.Address, &other.Address)
}
