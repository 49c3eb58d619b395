package feed

import "weft.dev/weft/internal/model/protocol"

// A finisher is a node that gets entries placed, and then settles them.
type finisher struct {
	heardIn uint64 // the block of its last request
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
	node.heardIn, f.block = reply.Head.Block, reply.Head.Block
	for i := range reply.Admissions {
		if a := &reply.Admissions[i]; a.Status == protocol.Placed {
			if _, r := f.find(a.Place.Position); r != nil {
				r.finisher = node
			}
		}
	}
}

// isAlive reports whether a finisher, which may be nil, has been heard in the open block or the one before.
func (f *Feed) isAlive(node *finisher) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return node != nil && node.heardIn+1 >= f.block
}
