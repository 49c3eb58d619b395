// Package genesis reads a network's state at position 0.
//
// A small genesis is listed in the cluster file. A large one is an import: a folder of sorted files, called parts, that never change.
// Each group has a part with its keys and their code. The shared part has every nonce and all code, for sequencers, relays and
// history nodes. A manifest has each part's hash, and the cluster file has the manifest's. So a part may be taken from anywhere,
// and Folder.Open lets nobody read a part before it has been checked.
package genesis

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/cluster"
)

// Shared is what the nodes that keep the log need of the genesis. It is safe for concurrent use.
type Shared interface {
	// Sender returns the zero value for an address that the genesis lacks.
	Sender(common.Address) (Sender, error)
	// Code returns nil unless a contract of the genesis has code with that hash.
	Code(common.Hash) ([]byte, error)
}

// A Sender says which transaction an account may send first.
type Sender struct {
	Nonce uint64 // 0 for a contract, whose nonce is its group's to keep
	Kind  Kind
}

// A Kind says what an account's code is. Its values are stored.
type Kind byte

// The kinds of account.
const (
	Plain     Kind = iota
	Contract       // may never send
	Delegated      // has a pointer to its delegate (EIP-7702)
)

type listed struct {
	file *cluster.File
	code map[common.Hash][]byte
}

// Listed returns the genesis that a cluster file lists.
func Listed(file *cluster.File) Shared {
	l := listed{file, map[common.Hash][]byte{}}
	for _, account := range file.Genesis {
		if file.IsContract(account) {
			l.code[crypto.Keccak256Hash(account.Code)] = account.Code
		}
	}
	return l
}

func (l listed) Sender(address common.Address) (Sender, error) {
	account := l.file.Genesis[address]
	switch {
	case l.file.IsContract(account):
		return Sender{Kind: Contract}, nil
	case len(account.Code) > 0:
		return Sender{Nonce: account.Nonce, Kind: Delegated}, nil
	}
	return Sender{Nonce: account.Nonce}, nil
}

func (l listed) Code(hash common.Hash) ([]byte, error) { return l.code[hash], nil }
