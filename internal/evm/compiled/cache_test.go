package compiled

import (
	"testing"

	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/holiman/uint256"
)

// pathFor guards that the call's value is n, and goes on for a while.
func pathFor(n, length int) []instruction {
	path := []instruction{{op: vm.CALLVALUE}, {op: opGuardWord, extra: &extra{word: uint256.Int{uint64(n)}}}}
	for range length {
		path = append(path, instruction{op: vm.NOT})
	}
	return append(path, instruction{op: vm.RETURN, extra: new(extra)})
}

func TestCacheStaysWithinItsBytes(t *testing.T) {
	c := NewCache(Careful)
	for i := range 1000 {
		c.add(KeyOf(uint64(i%300), new(Code), nil), pathFor(i, 4000))
	}
	held := 0
	for _, tree := range c.trees {
		held += tree.bytes
	}
	if held != c.bytes || held > maxCacheBytes || held < maxCacheBytes/2 {
		t.Errorf("holds %d bytes, and counts %d", held, c.bytes)
	}
}

func TestAFullTreeStartsAfresh(t *testing.T) {
	c := NewCache(Careful)
	for i := range maxPathsPerKey + 2 {
		if !c.add(Key{}, pathFor(i, 0)) || c.add(Key{}, pathFor(i, 0)) {
			t.Fatalf("path %d was not added exactly once", i)
		}
	}
	if paths := c.trees[Key{}].paths; paths != 2 {
		t.Errorf("%d paths, want 2", paths)
	}
}
