package flat

import "testing"

// The hash 0 matches an empty element of the index, and the highest hash makes probes wrap around.
func TestKeysKeepTheirOwnValuesWhateverTheirHashes(t *testing.T) {
	const keys = 2*pageSlots + 1
	for name, hashOf := range map[string]func(int) uint64{
		"zero":    func(int) uint64 { return 0 },
		"highest": func(int) uint64 { return 1<<64 - 1 },
		"spread":  func(key int) uint64 { return uint64(key) * 0x9e3779b97f4a7c15 },
	} {
		table := New[int, int](0)
		for key := range keys {
			if table.Touch([]uint64{hashOf(key)}); table.Find(hashOf(key), &key) != nil {
				t.Fatalf("%s: key %d is found before it is added", name, key)
			}
			*table.Add(hashOf(key), &key) = -key
		}
		next := 0
		for key, value := range table.All() {
			if *key != next || *value != -next || table.Add(hashOf(*key), key) != value {
				t.Fatalf("%s: key %d has %d, in place %d", name, *key, *value, next)
			}
			next++
		}
		if next != keys || table.Len() != keys {
			t.Errorf("%s: %d keys are listed, and %d counted", name, next, table.Len())
		}
	}
}
