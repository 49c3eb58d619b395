package protocol

import (
	"bytes"
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tinylib/msgp/msgp"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/packing"
)

//msgp:ignore Admissions

// Admissions answer a request's submissions. The leader sends one for each transaction, so they have an encoding of their own, which gives their block only once.
type Admissions []Admission

// Flags of a packed admission.
const (
	noDeployFlag = 1 << iota
	blockFlag    // its BlockInfo follows. Otherwise that is the last which was given
	noBlockFlag  // it has no block, as a refusal has none
	delegationsFlag
	inputsFlag
	expiredFlag

	leastAdmissionBytes = 10
)

// Msgsize implements msgp.Sizer.
func (as Admissions) Msgsize() int {
	size := msgp.BytesPrefixSize + binary.MaxVarintLen32
	for i := range as {
		size += as[i].Place.Msgsize() + 11*len(as[i].Writers) + common.HashLength*len(as[i].Missing) + len(as[i].Delegations) + len(as[i].Inputs) + 44
	}
	return size
}

// MarshalMsg implements msgp.Marshaler.
func (as Admissions) MarshalMsg(b []byte) ([]byte, error) {
	return packing.AppendBinary(b, func(b []byte) []byte {
		b = binary.AppendUvarint(b, uint64(len(as)))
		block := new(entry.BlockInfo)
		for i := range as {
			b = as[i].appendPacked(b, block)
		}
		return b
	}), nil
}

// UnmarshalMsg implements msgp.Unmarshaler.
func (as *Admissions) UnmarshalMsg(b []byte) ([]byte, error) {
	body, rest, err := msgp.ReadBytesZC(b)
	if err != nil {
		return b, err
	}
	r, block := packing.Read(body), new(entry.BlockInfo)
	*as = packing.Resize(Admissions(nil), r.Count(leastAdmissionBytes))
	for i := range *as {
		(*as)[i].readPacked(&r, block)
	}
	return rest, r.Close()
}

func (a *Admission) appendPacked(b []byte, lastBlock *entry.BlockInfo) []byte {
	p := &a.Place
	flags := packing.Flag(p.NoDeploy, noDeployFlag) | packing.Flag(p.Expired, expiredFlag) | packing.Flag(a.Delegations != "", delegationsFlag) | packing.Flag(len(a.Inputs) > 0, inputsFlag)
	switch block := p.BlockInfo(); block {
	case entry.BlockInfo{}:
		b = append(b, flags|noBlockFlag)
	case *lastBlock:
		b = append(b, flags)
	default:
		*lastBlock = block
		b = packing.AppendMessage(append(b, flags|blockFlag), lastBlock)
	}
	b = packing.AppendNumbers(b, uint64(a.Status), uint64(p.Position), uint64(p.Index), p.FirstLog, uint64(a.Previous), a.Next)
	b = binary.AppendUvarint(packing.AppendList(packing.AppendList(b, p.Groups), a.Writers), uint64(len(a.Missing)))
	for i := range a.Missing {
		b = append(b, a.Missing[i][:]...)
	}
	if a.Delegations != "" {
		b = packing.AppendBytes(b, a.Delegations)
	}
	if len(a.Inputs) > 0 {
		b = packing.AppendBytes(b, a.Inputs)
	}
	return b
}

func (a *Admission) readPacked(r *packing.Reader, lastBlock *entry.BlockInfo) {
	p, flags := &a.Place, r.Byte()
	if flags&blockFlag != 0 {
		r.Message(lastBlock)
	}
	if p.NoDeploy, p.Expired = flags&noDeployFlag != 0, flags&expiredFlag != 0; flags&noBlockFlag == 0 {
		p.SetBlock(lastBlock)
	}
	a.Status, p.Position, p.Index, p.FirstLog = Status(r.Number()), entry.Position(r.Number()), uint32(r.Number()), r.Number()
	a.Previous, a.Next = entry.Position(r.Number()), r.Number()
	p.Groups, a.Writers = packing.ReadList(r, p.Groups), packing.ReadList(r, a.Writers)
	a.Missing = packing.Resize(a.Missing, r.Count(common.HashLength))
	for i := range a.Missing {
		copy(a.Missing[i][:], r.Take(common.HashLength))
	}
	if flags&delegationsFlag != 0 {
		a.Delegations = entry.Delegations(r.Bytes())
	}
	if flags&inputsFlag != 0 {
		a.Inputs = bytes.Clone(r.Bytes())
	}
}
