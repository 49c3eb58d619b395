package feed

import (
	"slices"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// One request is led back through at most mostVoids entries, and one more for each source.
const mostVoids = 1024

// Outputs looks each source up in its entry's settlement.
func (f *Feed) Outputs(request *protocol.OutputsRequest) *protocol.OutputsReply {
	s := scratches.Get().(*scratch)
	defer s.release()
	reply, voidsLeft := &protocol.OutputsReply{Outputs: make([]protocol.Output, len(request.Sources))}, mostVoids
	for i := range request.Sources {
		source := request.Sources[i]
		output := f.output(&source, s)
		for ; output.Instead != 0 && voidsLeft > 0; voidsLeft-- {
			source.Position = output.Instead
			output = f.output(&source, s)
		}
		switch {
		case source.Position == request.Sources[i].Position:
		case output.Verdict != 0:
			output.Verdict = entry.Void
		case output.Instead == 0:
			output.Instead = source.Position
		}
		reply.Outputs[i] = output
	}
	return reply
}

func (f *Feed) output(source *protocol.Source, s *scratch) protocol.Output {
	packed, r := f.resultOf(source.Position)
	switch {
	case packed == nil:
		return protocol.Output{}
	case r.verdict == 0:
		return f.pending(&r)
	case source.Key.Kind == entry.Logs:
		return protocol.Output{Verdict: r.verdict}
	}
	e := s.unpack(packed)
	if value, ok := e.Output(r.outputs, &source.Key); ok {
		return protocol.Output{Verdict: r.verdict, Value: value}
	}
	// The log's own settlements of void entries have no outputs. But a void entry leaves each key as it has found it.
	switch i := slices.IndexFunc(e.Claims, func(c entry.Claim) bool { return c.Key == source.Key }); {
	case r.verdict != entry.Void || i < 0 || source.Key.Kind == entry.Code:
		return protocol.Output{}
	case e.Claims[i].Writer == 0:
		return protocol.Output{Verdict: entry.Void, Value: e.Claims[i].Value}
	default:
		return protocol.Output{Pending: true, Attended: true, Instead: e.Claims[i].Writer}
	}
}
