package order

import (
	"github.com/cespare/xxhash/v2"

	"weft.dev/weft/internal/model/entry"
)

// keepBufferBytes bounds the buffer that is kept from one batch to the next.
const keepBufferBytes = 1 << 20

// seal chains a finished batch to the one before it. The hash covers all that the rules stamped, so two
// machines whose rules differ part ways at the first batch that shows it, and never meet again.
// It guards against mistakes, not against lies, and so need not be cryptographic.
func (m *Machine) seal(b *entry.Batch) {
	b.Rules, b.Parent, b.Hash = m.head.Rules, m.head.Hash, 0
	m.encoded, _ = b.MarshalMsg(m.encoded[:0]) // nothing in a batch can fail to encode
	b.Hash = xxhash.Sum64(m.encoded)
	m.head.Hash = b.Hash
	if cap(m.encoded) > keepBufferBytes {
		m.encoded = nil
	}
}
