package protocol

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tinylib/msgp/msgp"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/packing"
	"weft.dev/weft/internal/platform/rpc"
)

//msgp:tuple RerunRequest RerunReply
//msgp:ignore Reruns WantedRerun

// Rerun has a node run entries on the inputs that come with them. Every node answers it, since that takes no state and no other node.
// A node that has too much of this to do says rpc.NotReady at once.
//
// The node vouches only for its run. So the caller must know each input to be a witness or an agreed output, before it counts that run.
var Rerun = rpc.Define[RerunRequest, RerunReply](113, "Rerun", gateway, lane, host, history).Batched()

// A RerunRequest is answered as a whole, so an entry that may take long should have one to itself.
type RerunRequest struct {
	Wanted Reruns
	// Code is some of what an earlier reply said was Missing. The node keeps it.
	Code [][]byte
}

// A RerunReply has an element of Runs for each wanted run. None has Inputs.
// A run is RunPending if it lacked some of Missing, or if the reply had no room for it. It is RunSkipped if the EVM crashed.
type RerunReply struct {
	Runs    []Forerun
	Missing []common.Hash
}

// A WantedRerun is an entry with the rest of its work. The entry needs its writers, but no groups.
type WantedRerun struct {
	Entry  *entry.Entry
	Inputs entry.RunInputs
	Detail Detail
}

// Reruns have an encoding of their own, which gives each block only once.
type Reruns []WantedRerun

const leastRerunBytes = common.HashLength + common.AddressLength

// Msgsize implements msgp.Sizer.
func (rs Reruns) Msgsize() int {
	size := msgp.BytesPrefixSize + binary.MaxVarintLen32
	for i := range rs {
		size += rs[i].Entry.Msgsize() + len(rs[i].Inputs) + 4*binary.MaxVarintLen32
	}
	return size
}

// MarshalMsg implements msgp.Marshaler.
func (rs Reruns) MarshalMsg(b []byte) ([]byte, error) {
	return packing.AppendBinary(b, func(b []byte) []byte {
		b = binary.AppendUvarint(b, uint64(len(rs)))
		var attempt, packed []byte
		for i := range rs {
			e := rs[i].Entry
			isNewBlock := i == 0 || e.BlockInfo() != rs[i-1].Entry.BlockInfo()
			if b = append(b, byte(rs[i].Detail), packing.Flag(isNewBlock, 1)); isNewBlock {
				b = packing.AppendMessage(b, new(e.BlockInfo()))
			}
			attempt = e.Attempt.AppendPacked(attempt[:0])
			packed = e.AppendPacked(packed[:0], attempt)
			b = packing.AppendBytes(packing.AppendBytes(b, packed), rs[i].Inputs)
		}
		return b
	}), nil
}

// UnmarshalMsg implements msgp.Unmarshaler. The runs share one copy of the bytes.
func (rs *Reruns) UnmarshalMsg(b []byte) ([]byte, error) {
	body, rest, err := msgp.ReadBytesBytes(b, nil)
	if err != nil {
		return b, err
	}
	r := packing.Read(body)
	*rs = packing.Resize(Reruns(nil), r.Count(leastRerunBytes))
	entries := make([]entry.Entry, len(*rs))
	var block entry.BlockInfo
	for i := range *rs {
		detail := Detail(r.Byte())
		if r.Byte() != 0 {
			r.Message(&block)
		}
		if err := entry.PackedEntry(r.Bytes()).UnpackInto(&entries[i], &block); err != nil {
			return rest, err
		}
		(*rs)[i] = WantedRerun{Entry: &entries[i], Inputs: r.Bytes(), Detail: detail}
	}
	return rest, r.Close()
}
