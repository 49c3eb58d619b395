// Package release1 holds the sample network of the first release, 470fde3b. network.zip never changes.
package release1

import (
	_ "embed"
	"testing"

	"weft.dev/weft/lab/upgrade/sample"
)

//go:embed network.zip
var packed []byte

// Unpack makes a copy in a folder of the test's.
func Unpack(t testing.TB) *sample.Network { return sample.Unpack(t, packed) }
