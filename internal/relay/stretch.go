package relay

import (
	"context"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/relay/logstore"
)

// stretch answers protocol.Stretch.
func (r *Relay) stretch(ctx context.Context, request *protocol.StretchRequest) (*protocol.StretchReply, error) {
	ctx, cancel := context.WithTimeout(ctx, lookupWait)
	defer cancel()
	if err := r.recent.reach(ctx, func(h *protocol.Head) bool { return h.Seq >= request.Seq }, false); err != nil {
		return nil, err
	}
	if err := r.lookups.Acquire(ctx, 1); err != nil { // the log's followers come first
		return nil, rpc.Errorf(rpc.NotReady, "the relay is busy")
	}
	defer r.lookups.Release(1)
	end := r.recent.end().Position
	return read(r, func(v *logstore.View) (*protocol.StretchReply, error) {
		cutter := request.Cutter()
		for p := cutter.Next(); p <= end && !cutter.IsFull(); p = cutter.Next() {
			found, packed := r.recent.lookUp(p)
			b, i := found.batch, int(found.index)
			if b == nil {
				var err error
				if b, i, err = v.Packed(p); err != nil {
					return nil, err
				}
				if packed == nil {
					packed = v.Settlement(p)
				}
			}
			if packed == nil {
				break
			}
			note, err := packed.UnpackNote()
			if err != nil {
				return nil, err
			}
			cutter.Add(b, i, note)
		}
		return cutter.Reply(), nil
	})
}
