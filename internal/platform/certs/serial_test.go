package certs_test

import (
	"math"
	"testing"

	"weft.dev/weft/internal/platform/certs"
)

// A sequencer on an old disk must take the operator's word, or nobody could give up on the one that it waits for.
func TestANodeThatLagsAdmitsEveryLaterCertificateAndNoEarlier(t *testing.T) {
	for _, log := range []uint64{1, 0x9e3779b97f4a7c15, math.MaxUint64} {
		serials := []uint64{0, math.MaxInt64}
		for range 6 {
			serials = append(serials, certs.NextSerial(log, serials[len(serials)-1]))
		}
		for known, oldest := range serials {
			for made, serial := range append(serials, math.MaxUint64) {
				if got := certs.Revoked(serial, oldest); got != (made < known) {
					t.Errorf("on log %x, Revoked(%x, %x) is %v", log, serial, oldest, got)
				}
			}
		}
	}
}
