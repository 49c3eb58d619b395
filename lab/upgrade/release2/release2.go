// Package release2 holds the sample network of the second release, d9dab741. network.zip never changes.
package release2

import (
	_ "embed"
	"testing"

	"weft.dev/weft/lab/upgrade/sample"
)

//go:embed network.zip
var packed []byte

// Unpack makes a copy in a folder of the test's.
func Unpack(t testing.TB) *sample.Network {
	n := sample.Unpack(t, packed)
	n.NeedsTime = true
	return n
}
