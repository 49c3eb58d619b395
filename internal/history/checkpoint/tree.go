package checkpoint

import (
	"bytes"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"
)

// A tree is Ethereum's trie of a list, without its leaves: about 35 bytes for each value, however large the values are.
type tree struct {
	root  common.Hash
	inner map[string][]byte // branches and extensions, by the nibbles that lead to them
}

// A treeBuilder takes a list's values in order.
type treeBuilder struct {
	tree
	stack *trie.StackTrie
	count uint64
	first []byte // the value at index 0, until its turn
}

// The stack trie takes keys in ascending order, and the key of index 0 sorts just before the key of this index.
const indexAfterZero = 0x80

func newTreeBuilder() *treeBuilder {
	b := &treeBuilder{tree: tree{inner: map[string][]byte{}}}
	b.stack = trie.NewStackTrie(func(nibbles []byte, _ common.Hash, node []byte) {
		if !isLeaf(node) {
			b.inner[string(nibbles)] = bytes.Clone(node)
		}
	})
	return b
}

func (b *treeBuilder) add(value []byte) {
	switch b.count {
	case 0:
		b.first = value
	case indexAfterZero:
		b.insert(0, b.first)
		fallthrough
	default:
		b.insert(b.count, value)
	}
	b.count++
}

func (b *treeBuilder) insert(index uint64, value []byte) {
	if err := b.stack.Update(rlp.AppendUint64(nil, index), value); err != nil {
		panic(err) // the value is empty, or out of order
	}
}

// finish returns the tree, which must have a value.
func (b *treeBuilder) finish() tree {
	if b.count <= indexAfterZero {
		b.insert(0, b.first)
	}
	b.root = b.stack.Hash()
	return b.tree
}

// These flags begin the path in a leaf, or in an extension.
const (
	leafFlag = 0x20
	oddFlag  = 0x10
)

// isLeaf takes a node that the stack trie has encoded.
func isLeaf(node []byte) bool {
	items, _, _ := rlp.SplitList(node)
	count, _ := rlp.CountValues(items)
	path, _, _ := rlp.SplitString(items)
	return count == 2 && path[0]&leafFlag != 0
}

// path returns the nodes from the root to the leaf of an index, given its value.
func (t tree) path(index uint64, value []byte) (nodes [][]byte) {
	key := rlp.AppendUint64(nil, index)
	var nibbles []byte
	for _, b := range key {
		nibbles = append(nibbles, b>>4, b&0xf)
	}
	depth := 0 // the leaf's. Its parent is a branch, which takes one nibble
	for n := range nibbles {
		if node, ok := t.inner[string(nibbles[:n])]; ok {
			nodes, depth = append(nodes, node), n+1
		}
	}
	rest := []byte{leafFlag}
	if depth%2 == 1 {
		rest[0] |= oddFlag | nibbles[depth]
	}
	leaf, _ := rlp.EncodeToBytes([][]byte{append(rest, key[(depth+1)/2:]...), value}) // strings always encode
	if isInParent := len(leaf) < common.HashLength && depth > 0; isInParent {         // a transaction with a made-up signature can be so short
		return nodes
	}
	return append(nodes, leaf)
}
