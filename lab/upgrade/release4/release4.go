// Package release4 holds the sample network of the fourth release, cb4b4296. network.zip never changes.
package release4

import (
	_ "embed"
	"testing"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/lab/upgrade/sample"
)

//go:embed network.zip
var packed []byte

// Unpack makes a copy in a folder of the test's.
func Unpack(t testing.TB) *sample.Network {
	n := sample.Unpack(t, packed)
	n.NeedsTime, n.Rules = true, compat.Version4
	return n
}
