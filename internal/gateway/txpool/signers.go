package txpool

import "weft.dev/weft/internal/evm"

const (
	// mostSigners bounds Pool.signers, to about 40 MiB.
	mostSigners = 1 << 18
	// A transaction that is larger than this would take the pool's loop too long to decode.
	mostRecalledBytes = 4096
)

// rememberSigner is for a job that is refused while it waits for an earlier nonce.
//
// Such a job comes again and again until its turn is near. If each time took a core, a long chain's resends would take them all.
// The nonces that the chain waits for would then be shed unchecked, since nothing else tells them from the others.
func (p *Pool) rememberSigner(j *job) {
	if j.tx.Bytes() <= mostRecalledBytes {
		p.signers.Add(j.tx.Hash, j.tx.From)
	}
}

// recallSigner gives a new job its sender, if the same bytes have passed evm.Check here. Their hash covers the signature.
func (p *Pool) recallSigner(j *job) {
	from, ok := p.signers.Peek(j.tx.Hash)
	if !ok {
		return
	}
	p.signers.Remove(j.tx.Hash)
	tx, err := evm.Decode(j.tx.Raw, from)
	if err != nil {
		return
	}
	tx.Hash = j.tx.Hash
	if !p.hasTooManyRivals(tx) {
		j.tx = tx
		p.joinSender(j)
	}
}
