package sharing

import (
	"encoding/binary"

	"weft.dev/weft/internal/host/schedule"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/packing"
	"weft.dev/weft/internal/model/protocol"
)

// Append adds an outcome to a list, which has each one's position and then its entry.RunOutcome. Lists may be joined. It may use the buffer.
func Append(list []byte, buffer *[]byte, o *entry.Outcome) []byte {
	*buffer = o.AppendRun((*buffer)[:0])
	return packing.AppendBytes(binary.AppendUvarint(list, uint64(o.Position)), *buffer)
}

// Pack returns the request that tells of a list. That refers to the buffer.
func Pack(buffer *[]byte, list []byte) *protocol.TellRequest {
	*buffer = packing.Compress((*buffer)[:0], list)
	return &protocol.TellRequest{Outcomes: *buffer}
}

// Unpack reverses Pack. It does not look into the outcomes.
func Unpack(request *protocol.TellRequest) (told []schedule.Told, _ error) {
	list, err := packing.Decompress(nil, request.Outcomes, limits.FrameBytes)
	if err != nil {
		return nil, err
	}
	in := packing.Read(list)
	for in.Left() > 0 {
		told = append(told, schedule.Told{Position: entry.Position(in.Number()), Outcome: in.Bytes()})
	}
	return told, in.Close()
}
