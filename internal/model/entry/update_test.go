package entry

import "testing"

// A contract may ask for the balance of any address, so a byte that is left out would let it fill one bucket of a gateway's cache.
func TestATagDependsOnEveryByteOfItsKey(t *testing.T) {
	var k Key
	tags := map[uint64]Key{k.Tag(1): k}
	for _, part := range [][]byte{k.Address[:], k.Slot[:]} {
		for i := range part {
			part[i] = 1
			if other, found := tags[k.Tag(1)]; found {
				t.Errorf("%v has the tag of %v", k, other)
			}
			tags[k.Tag(1)], part[i] = k, 0
		}
	}
}
