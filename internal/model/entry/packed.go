package entry

import (
	"encoding/binary"
	"iter"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/packing"
)

//msgp:ignore PackedAttempt PackedEntry PackedSettlement

// A PackedAttempt is an attempt as its gateway or lane has encoded it. The same bytes go into the Raft record, the batch, the relays' archives and each group's part.
//
// They are the hash, the sender, the nonce, the claims of gas and logs, the signed bytes, the claims without their stamps, and then any Delegations.
type PackedAttempt []byte

const namesBytes = common.HashLength + common.AddressLength

// AppendPacked appends the attempt as a PackedAttempt.
func (a *Attempt) AppendPacked(b []byte) []byte {
	b = packing.AppendNumbers(append(append(b, a.Hash[:]...), a.Sender[:]...), a.Nonce, a.GasClaim, uint64(a.LogClaim))
	return append(a.Claims.appendUnstamped(packing.AppendBytes(b, a.Raw)), a.Delegations...)
}

// UnpackInto overwrites an attempt, and uses the memory of its claims again. Raw is not copied.
func (p PackedAttempt) UnpackInto(a *Attempt) error {
	r := packing.Read(p)
	copy(a.Hash[:], r.Take(len(a.Hash)))
	copy(a.Sender[:], r.Take(len(a.Sender)))
	a.Nonce, a.GasClaim, a.LogClaim, a.Raw = r.Number(), r.Number(), uint32(r.Number()), r.Bytes()
	a.Claims = readUnstamped(&r, a.Claims)
	a.Delegations = Delegations(r.Take(r.Left()))
	return r.Close()
}

// A PackedEntry is an entry without what it shares with its whole block: a PackedAttempt after its length, and then all that the sequencers have stamped on it.
// Its methods return zeros for what malformed bytes lack.
type PackedEntry []byte

const (
	noDeployFlag = 1 << iota
	previousFlag
	movesFlag
	keyFlag
	deadlineFlag
	expiredFlag
)

// AppendPacked appends the entry as a PackedEntry, given its attempt's bytes.
func (e *Entry) AppendPacked(b []byte, attempt PackedAttempt) []byte {
	return e.Claims.appendStamps(e.appendPlace(packing.AppendBytes(b, attempt)), e.Position)
}

// appendPlace appends what the sequencers have stamped on the entry as a whole.
func (e *Entry) appendPlace(b []byte) []byte {
	b = packing.AppendList(binary.AppendUvarint(b, uint64(e.Position)), e.Groups)
	b = packing.AppendNumbers(b, uint64(e.Index), e.FirstLog, uint64(e.Payer))
	flags := packing.Flag(e.NoDeploy, noDeployFlag) | packing.Flag(e.HasKey, keyFlag) | packing.Flag(e.Deadline.IsSet(), deadlineFlag) | packing.Flag(e.Expired, expiredFlag)
	b = append(b, flags|packing.Flag(e.Previous != 0, previousFlag)|packing.Flag(len(e.Moves) > 0, movesFlag))
	if e.Deadline.IsSet() {
		b = e.Deadline.AppendPacked(b)
	}
	if e.Previous != 0 {
		b = packing.AppendNumbers(b, uint64(e.Previous^e.Position), uint64(e.PreviousGroup))
	}
	if len(e.Moves) > 0 {
		b = binary.AppendUvarint(b, uint64(len(e.Moves)))
		for i := range e.Moves {
			b = packing.AppendMessage(b, &e.Moves[i])
		}
	}
	return b
}

// UnpackInto overwrites an entry, and uses the memory of its claims and groups again. Raw is not copied.
func (p PackedEntry) UnpackInto(e *Entry, in *BlockInfo) error {
	r := packing.Read(p)
	if err := PackedAttempt(r.Bytes()).UnpackInto(&e.Attempt); err != nil {
		return err
	}
	e.SetBlock(in)
	e.Position, e.Groups = Position(r.Number()), packing.ReadList(&r, e.Groups)
	e.Index, e.FirstLog, e.Payer = uint32(r.Number()), r.Number(), uint16(r.Number())
	flags := r.Byte()
	e.NoDeploy, e.HasKey, e.Previous, e.PreviousGroup, e.Moves = flags&noDeployFlag != 0, flags&keyFlag != 0, 0, 0, nil
	if e.Expired, e.Deadline = flags&expiredFlag != 0, (Deadline{}); flags&deadlineFlag != 0 {
		e.Deadline = ReadDeadline(&r)
	}
	if flags&previousFlag != 0 {
		e.Previous, e.PreviousGroup = Position(r.Number())^e.Position, Group(r.Number())
	}
	if flags&movesFlag != 0 {
		e.Moves = make([]Move, r.Count(2*common.AddressLength))
		for i := range e.Moves {
			r.Message(&e.Moves[i])
		}
	}
	e.Claims.readStamps(&r, e.Position)
	return r.Close()
}

// Unpack returns an entry that shares no memory with the bytes, or with other entries. So whoever keeps it keeps no more than its Size.
func (p PackedEntry) Unpack(in *BlockInfo) (*Entry, error) {
	e := new(struct {
		Entry
		groups [8]Group
	})
	e.Groups = e.groups[:0]
	if err := p.UnpackInto(&e.Entry, in); err != nil {
		return nil, err
	}
	if e.Raw, e.Groups = append([]byte(nil), e.Raw...), e.Groups[:len(e.Groups):len(e.Groups)]; len(e.Groups) == 0 {
		e.Groups = nil
	}
	return &e.Entry, nil
}

// attemptFrom returns a reader of the attempt, so many bytes into it.
func (p PackedEntry) attemptFrom(offset int) packing.Reader {
	r := packing.Read(p)
	r.Number()
	r.Take(offset)
	return r
}

// Hash returns the transaction's.
func (p PackedEntry) Hash() (hash common.Hash) {
	r := p.attemptFrom(0)
	copy(hash[:], r.Take(len(hash)))
	return hash
}

// Sender returns the transaction's.
func (p PackedEntry) Sender() (sender common.Address) {
	r := p.attemptFrom(common.HashLength)
	copy(sender[:], r.Take(len(sender)))
	return sender
}

// Nonce returns the transaction's.
func (p PackedEntry) Nonce() uint64 {
	r := p.attemptFrom(namesBytes)
	return r.Number()
}

// stamp returns what follows the attempt. Like a PackedSettlement, it begins with a position and the participants.
func (p PackedEntry) stamp() []byte {
	r := packing.Read(p)
	r.Bytes()
	return r.Rest()
}

// Position returns the entry's.
func (p PackedEntry) Position() Position { return positionOf(p.stamp()) }

// Groups yields the participants.
func (p PackedEntry) Groups() iter.Seq[Group] { return groupsOf(p.stamp()) }

// Lead returns the first participant.
func (p PackedEntry) Lead() Group {
	for g := range p.Groups() {
		return g
	}
	return 0
}

// Numbers returns the entry's Index, FirstLog and Payer.
func (p PackedEntry) Numbers() (index uint32, firstLog uint64, payer uint16) {
	r := afterGroups(p.stamp())
	return uint32(r.Number()), r.Number(), uint16(r.Number())
}

// HasMoves reports whether the entry has any Moves.
func (p PackedEntry) HasMoves() bool {
	r := p.atFlags()
	return r.Byte()&movesFlag != 0
}

// StandsAlone reports whether the entry has no Previous, no Moves, and no claim with a Writer.
func (p PackedEntry) StandsAlone() bool {
	r := p.atFlags()
	flags := r.Byte()
	if flags&deadlineFlag != 0 {
		ReadDeadline(&r)
	}
	isAlone := flags&(previousFlag|movesFlag) == 0
	for isAlone && r.Left() > 0 {
		isAlone = r.Number()&1 == 0 // see Stamp.append
	}
	return isAlone && !r.Failed()
}

func (p PackedEntry) atFlags() packing.Reader {
	r := afterGroups(p.stamp())
	_, _, _ = r.Number(), r.Number(), r.Number()
	return r
}

// A PackedSettlement is a settlement as a batch holds it: its position, its entry's participants, its source, and then the note that the source wrote.
// Its methods return zeros for what malformed bytes lack.
type PackedSettlement []byte

// AppendPacked appends the settlement as a PackedSettlement.
func (s *Settlement) AppendPacked(b []byte) []byte { return s.appendNote(s.appendStamp(b)) }

func (s *Settlement) appendStamp(b []byte) []byte {
	b = packing.AppendList(binary.AppendUvarint(b, uint64(s.Position)), s.Groups)
	return packing.AppendNumbers(b, uint64(s.Verdict), uint64(s.Source))
}

// Note returns the part of a PackedSettlement that its source wrote.
func (s *Settlement) Note() Piece { return PieceOf(s.appendNote(nil)) }

func (s *Settlement) appendNote(b []byte) []byte {
	b = packing.AppendNumbers(append(b, s.Sender[:]...), s.Nonce, s.GasUsed, uint64(s.Answerer), uint64(s.Second))
	for _, sum := range [...]uint64{s.Receipt, s.Writes, s.Digest} {
		b = binary.LittleEndian.AppendUint64(b, sum)
	}
	return packing.AppendBytes(packing.AppendBytes(b, s.Inputs), s.Outputs)
}

func (s *Settlement) readNote(r *packing.Reader) {
	copy(s.Sender[:], r.Take(len(s.Sender)))
	s.Nonce, s.GasUsed, s.Answerer, s.Second = r.Number(), r.Number(), NodeID(r.Number()), NodeID(r.Number())
	s.Receipt, s.Writes, s.Digest = r.Fixed(), r.Fixed(), r.Fixed()
	s.Inputs, s.Outputs = r.Bytes(), r.Bytes()
}

// Unpack does not copy Inputs and Outputs.
func (p PackedSettlement) Unpack() (s Settlement, err error) {
	r := packing.Read(p)
	s.Position, s.Groups = Position(r.Number()), packing.ReadList(&r, s.Groups)
	s.Verdict, s.Source = Verdict(r.Number()), NodeID(r.Number())
	s.readNote(&r)
	return s, r.Close()
}

// UnpackNote is Unpack without the Groups, and so without an allocation.
func (p PackedSettlement) UnpackNote() (s Settlement, err error) {
	r := afterGroups(p)
	s.Position, s.Verdict, s.Source = p.Position(), Verdict(r.Number()), NodeID(r.Number())
	s.readNote(&r)
	return s, r.Close()
}

// Note is as for a Settlement.
func (p PackedSettlement) Note() Piece {
	r := afterGroups(p)
	_, _ = r.Number(), r.Number()
	return PieceOf(r.Rest())
}

// Position returns that of the settlement's entry.
func (p PackedSettlement) Position() Position { return positionOf(p) }

// Groups yields the participants of the settlement's entry. Before compat.PackedLog it yields none.
func (p PackedSettlement) Groups() iter.Seq[Group] { return groupsOf(p) }

// Verdict returns the settlement's.
func (p PackedSettlement) Verdict() Verdict {
	r := afterGroups(p)
	return Verdict(r.Number())
}

// The next three functions take bytes that begin with a position and a list of groups.

func positionOf(b []byte) Position {
	p, _ := binary.Uvarint(b)
	return Position(p)
}

func groupsOf(b []byte) iter.Seq[Group] {
	return func(yield func(Group) bool) {
		r := packing.Read(b)
		r.Number()
		for n := r.Count(1); n > 0 && yield(Group(r.Number())); n-- {
		}
	}
}

func afterGroups(b []byte) packing.Reader {
	r := packing.Read(b)
	r.Number()
	for range r.Count(1) {
		r.Number()
	}
	return r
}
