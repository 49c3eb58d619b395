package stored

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/packing"
	"weft.dev/weft/internal/model/protocol"
)

// Every host stores each of its group's results, and most hosts get them over the network, so results have an encoding
// of their own. Words lose their leading zeros, and an address is written once for a run of changes.

const newAddressFlag = 0x80 // beside a key's kind

// AppendResult appends a host's result, with its version. The outcome's Inputs, Outputs and Answerer are not stored.
func AppendResult(b []byte, r *protocol.Result) []byte {
	record, o := &r.Record, r.Outcome
	b = packing.AppendNumbers(Begin(b), uint64(record.Position), uint64(record.Index), record.FirstLog)
	b = binary.LittleEndian.AppendUint64(append(b, record.Hash[:]...), o.Digest)
	// What neighbours have in common is together, so that it compresses as one run.
	b = append(packing.AppendNumbers(b, record.Block, record.Time), record.BlockHash[:]...)
	b = packing.AppendNumbers(b, uint64(o.Position^record.Position), uint64(r.Payer), uint64(o.Verdict), uint64(len(r.Owners)))
	for _, owner := range r.Owners {
		b = binary.AppendUvarint(b, uint64(owner))
	}
	b = binary.AppendUvarint(packing.AppendBytes(appendChanges(b, r.Moved), o.Output), uint64(len(o.Code)))
	for _, code := range o.Code {
		b = packing.AppendBytes(b, code)
	}
	b = appendGrowth(binary.AppendUvarint(b, o.GasUsed), &o.Growth)
	return appendLogs(appendChanges(b, o.Changes), o.Logs)
}

// Result decodes a host's result, which then refers to b.
func Result(b []byte, r *protocol.Result) error {
	if hasVersion(b, compat.Version2) {
		*r = protocol.Result{}
		return Whole(r.UnmarshalMsg(b[1:]))
	}
	if !isLive(b) {
		return older(b, r, resultFrom1)
	}
	*r = protocol.Result{Outcome: new(entry.Outcome)}
	in, record, o := packing.Read(b[1:]), &r.Record, r.Outcome
	record.Position, record.Index, record.FirstLog = entry.Position(in.Number()), uint32(in.Number()), in.Number()
	copy(record.Hash[:], in.Take(common.HashLength))
	o.Digest, record.Block, record.Time = in.Fixed(), in.Number(), in.Number()
	copy(record.BlockHash[:], in.Take(common.HashLength))
	o.Position, r.Payer, o.Verdict = entry.Position(in.Number())^record.Position, uint16(in.Number()), entry.Verdict(in.Number())
	r.Owners = listOf[uint16](in.Count(1))
	for i := range r.Owners {
		r.Owners[i] = uint16(in.Number())
	}
	r.Moved, o.Output, o.Code = readChanges(&in), in.Bytes(), listOf[[]byte](in.Count(1))
	for i := range o.Code {
		o.Code[i] = in.Bytes()
	}
	o.GasUsed, o.Growth = in.Number(), readGrowth(&in)
	o.Changes, o.Logs = readChanges(&in), readLogs(&in)
	return compat.UnknownShape(in.Close())
}

// listOf returns nil for no elements.
func listOf[T any](n int) []T {
	if n == 0 {
		return nil
	}
	return make([]T, n)
}

func appendChanges(b []byte, changes []entry.Change) []byte {
	b = binary.AppendUvarint(b, uint64(len(changes)))
	for i := range changes {
		c := &changes[i]
		if i > 0 && c.Key.Address == changes[i-1].Key.Address && c.Group == changes[i-1].Group {
			b = append(b, byte(c.Key.Kind))
		} else {
			b = append(append(b, byte(c.Key.Kind)|newAddressFlag), c.Key.Address[:]...)
			b = binary.AppendUvarint(b, uint64(c.Group))
		}
		b = packing.AppendWord(packing.AppendWord(packing.AppendWord(b, &c.Key.Slot), &c.Before), &c.After)
	}
	return b
}

func readChanges(in *packing.Reader) []entry.Change {
	changes := listOf[entry.Change](in.Count(4))
	var address common.Address
	var group entry.Group
	for i := range changes {
		c, kind := &changes[i], in.Byte()
		if kind&newAddressFlag != 0 {
			copy(address[:], in.Take(common.AddressLength))
			group = entry.Group(in.Number())
		}
		c.Key.Address, c.Key.Kind, c.Group = address, entry.Kind(kind&^newAddressFlag), group
		in.Word(&c.Key.Slot)
		in.Word(&c.Before)
		in.Word(&c.After)
	}
	return changes
}

func appendLogs(b []byte, logs []entry.Log) []byte {
	topics := 0
	for i := range logs {
		topics += len(logs[i].Topics)
	}
	b = packing.AppendNumbers(b, uint64(len(logs)), uint64(topics))
	for i := range logs {
		log := &logs[i]
		b = packing.AppendNumbers(append(b, log.Address[:]...), uint64(log.Group), uint64(len(log.Topics)))
		for k := range log.Topics {
			b = packing.AppendWord(b, &log.Topics[k])
		}
		b = packing.AppendBytes(b, log.Data)
	}
	return b
}

func readLogs(in *packing.Reader) []entry.Log {
	logs, topics := listOf[entry.Log](in.Count(common.AddressLength)), listOf[common.Hash](in.Count(1))
	for i := range logs {
		log := &logs[i]
		copy(log.Address[:], in.Take(common.AddressLength))
		log.Group = entry.Group(in.Number())
		if n := in.Count(1); n > len(topics) {
			in.Fail()
		} else if n > 0 {
			log.Topics, topics = topics[:n:n], topics[n:]
		}
		for k := range log.Topics {
			in.Word(&log.Topics[k])
		}
		log.Data = in.Bytes()
	}
	return logs
}

func appendGrowth(b []byte, g *entry.Growth) []byte {
	b = binary.AppendUvarint(binary.AppendVarint(b, g.Permanent), uint64(len(g.Clearable)))
	for i := range g.Clearable {
		b = binary.AppendVarint(append(b, g.Clearable[i].Contract[:]...), g.Clearable[i].Bytes)
	}
	b = binary.AppendUvarint(b, uint64(len(g.Created)))
	for i := range g.Created {
		b = append(b, g.Created[i][:]...)
	}
	return b
}

func readGrowth(in *packing.Reader) (g entry.Growth) {
	g.Permanent, g.Clearable = readSigned(in), listOf[entry.ContractBytes](in.Count(common.AddressLength))
	for i := range g.Clearable {
		copy(g.Clearable[i].Contract[:], in.Take(common.AddressLength))
		g.Clearable[i].Bytes = readSigned(in)
	}
	g.Created = listOf[common.Address](in.Count(common.AddressLength))
	for i := range g.Created {
		copy(g.Created[i][:], in.Take(common.AddressLength))
	}
	return g
}

// readSigned reverses binary.AppendVarint.
func readSigned(in *packing.Reader) int64 {
	n := in.Number()
	return int64(n>>1) ^ -int64(n&1)
}
