package protocol

import (
	"bytes"
	"crypto/rand"
	"testing"

	"weft.dev/weft/internal/model/limits"
)

func TestACompressedRequestExpandsToItself(t *testing.T) {
	noise := make([]byte, 64<<10)
	rand.Read(noise)
	for name, c := range map[string]struct {
		packed             []byte
		shrinks, isRefused bool
	}{
		"small":          {packed: make([]byte, 100)},
		"large":          {packed: make([]byte, 64<<10), shrinks: true},
		"incompressible": {packed: noise},
		"over the limit": {packed: make([]byte, limits.SubmitBytes+1), shrinks: true, isRefused: true},
	} {
		sent := *(&SubmitRequest{Packed: c.packed}).Compress()
		if len(sent.Packed) > len(c.packed) || c.shrinks != (len(sent.Packed) < len(c.packed)) {
			t.Errorf("%s: %d bytes travel as %d", name, len(c.packed), len(sent.Packed))
		}
		if err := sent.Expand(); (err != nil) != c.isRefused || err == nil && (sent.IsCompressed || !bytes.Equal(sent.Packed, c.packed)) {
			t.Errorf("%s: it expands to %d bytes, with error %v", name, len(sent.Packed), err)
		}
	}
}
