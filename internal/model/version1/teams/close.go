package teams

// WithBooksClosed returns a copy of a state in which every book's error is posted, as by version 1's
// recovery. Its accounts have all that was settled, and nothing that was only expected.
func (s *State) WithBooksClosed(clockMs int64) *State {
	var copied State
	encoded, _ := s.MarshalMsg(nil)     // nothing in a state can fail to encode
	_, _ = copied.UnmarshalMsg(encoded) // or to decode from that
	r := Restore(copied)
	var then deferred
	for i := range r.state.Books {
		b := &r.state.Books[i]
		r.post(b, b.Error.clone(), clockMs, &then)
	}
	r.finish(&then)
	r.state.Books = nil
	return &r.state
}
