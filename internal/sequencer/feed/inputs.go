package feed

import (
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// Replies wait for TellInputs. So it unpacks at most toldWithinBytes of entries for each admission.
const toldWithinBytes = 8 << 10

// TellInputs fills in the Inputs of the reply to a request, whose batch is the feed's newest. It also notes who has made the request.
//
// A lane node gets none. Nearly all its writers are its own, and its chains wait for unsettled writers anyway.
func (f *Feed) TellInputs(request *protocol.SubmitRequest, reply *protocol.SubmitReply) {
	f.noteFinisher(request.Gateway, reply)
	reader, writer := scratches.Get().(*scratch), scratches.Get().(*scratch)
	defer reader.release()
	defer writer.release()
	for i := range reply.Admissions {
		a := &reply.Admissions[i]
		if a.Inputs = nil; !request.LaneOnly && a.Status == protocol.Placed && len(a.Writers) > 0 {
			a.Inputs = f.settledInputs(a, reader, writer)
		}
	}
}

func (f *Feed) settledInputs(a *protocol.Admission, reader, writer *scratch) (inputs []byte) {
	own, _ := f.resultOf(a.Place.Position)
	spent := len(own)
	for i, position := range a.Writers {
		if position == 0 || own == nil || spent > toldWithinBytes {
			continue
		}
		packed, r := f.resultOf(position)
		if r.verdict == 0 {
			continue
		}
		if spent += len(packed); spent <= toldWithinBytes {
			if value, ok := writer.unpack(packed).Output(r.outputs, &reader.unpack(own).Claims[i].Key); ok {
				inputs = entry.AppendValue(inputs, i, &value)
			}
		}
	}
	return inputs
}
