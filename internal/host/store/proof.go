package store

import "weft.dev/weft/internal/model/protocol"

// Reach notes a batch of the log that covers the results to come. It is saved together with
// them, and so also travels with a copy: the state can always show which log it stems from.
func (s *Store) Reach(p protocol.Proof) {
	for old := s.reached.Load(); p.Seq > 0 && (p.Log != old.Log || p.Seq > old.Seq) && !s.reached.CompareAndSwap(old, &p); {
		old = s.reached.Load()
	}
}

// Reached returns the newest proof that was given to Reach.
func (s *Store) Reached() protocol.Proof { return *s.reached.Load() }

func (s *Store) encodeProof() []byte {
	b, _ := s.reached.Load().MarshalMsg(nil) // numbers always encode
	return b
}

func (s *Store) decodeProof(b []byte) error {
	if _, err := s.reached.Load().UnmarshalMsg(b); err != nil {
		return errMalformed
	}
	return nil
}
