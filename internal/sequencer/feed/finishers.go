package feed

import "weft.dev/weft/internal/model/protocol"

// A finisher is a node that gets entries placed, and then settles them.
type finisher struct {
	heardMs int64 // the leader's clock at its last request
}

// noteFinisher takes the reply to a request of the newest batch. The request's node is alive, and is to settle the entries that it got placed.
// Only a leader has replies, so a new leader knows no finisher of older entries.
func (f *Feed) noteFinisher(name string, reply *protocol.SubmitReply) {
	f.mu.Lock()
	defer f.mu.Unlock()
	node := f.finishers[name]
	if node == nil {
		if node = new(finisher); f.finishers == nil {
			f.finishers = map[string]*finisher{}
		}
		f.finishers[name] = node
	}
	node.heardMs, f.heardMs = reply.WallMs, reply.WallMs
	for i := range reply.Admissions {
		if a := &reply.Admissions[i]; a.Status == protocol.Placed {
			if _, r := f.find(a.Place.Position); r != nil {
				r.finisher = node
			}
		}
	}
}

// pending returns the output of an entry that is not settled yet. Silence is counted up to the last request of any node, so it does not grow while the log stalls.
func (f *Feed) pending(r *result) protocol.Output {
	output := protocol.Output{Pending: true, Delayed: r.delayed}
	if r.finisher != nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		output.Attended, output.SilentMs = true, f.heardMs-r.finisher.heardMs
	}
	return output
}
