package protocol

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tinylib/msgp/msgp"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/packing"
)

//msgp:ignore ProposalEncoder ProposalDecoder

// Flags of a packed submission.
const (
	independentFlag = 1 << iota
	speculativeFlag
	payerFlag    // its Payer follows. Otherwise that is the previous submission's
	ancestryFlag // likewise for its Ancestry
	deadlineFlag
	expiresFlag
)

// The fewest bytes of a packed settlement and of a packed submission.
const (
	leastSettlementBytes = 48
	leastSubmissionBytes = 64
)

// Pack returns the request with its Settled, Grown and Submissions encoded in Packed, which begins with the number of submissions.
// A request without any is returned as it is.
func (r *SubmitRequest) Pack() *SubmitRequest {
	if !r.hasLists() {
		return r
	}
	size := 192 * len(r.Settled)
	for i := range r.Submissions {
		size += 128 + len(r.Submissions[i].Attempt.Raw) + 56*len(r.Submissions[i].Attempt.Claims)
	}
	// A request that has both forms is malformed, and stays so.
	b := packing.AppendNumbers(append(make([]byte, 0, size), r.Packed...), uint64(len(r.Submissions)), uint64(len(r.Settled)))
	item := make([]byte, 0, 2048)
	for i := range r.Settled {
		item = r.Settled[i].AppendPacked(item[:0])
		b = appendGrowth(packing.AppendBytes(b, item), new(r.GrowthOf(i)))
	}
	previous := new(Submission)
	for i := range r.Submissions {
		s := &r.Submissions[i]
		item = s.Attempt.AppendPacked(item[:0])
		b, previous = s.appendConditions(packing.AppendBytes(b, item), previous), s
	}
	packed := *r
	packed.Settled, packed.Grown, packed.Submissions, packed.Packed = nil, nil, nil, b
	return &packed
}

// leastCompressedBytes leaves out the requests of nodes that are not busy.
const leastCompressedBytes = 8 << 10

// Compress returns a packed request as it should travel. A lane sends most of the log through one connection, and this halves that.
func (r *SubmitRequest) Compress() *SubmitRequest {
	if len(r.Packed) < leastCompressedBytes {
		return r
	}
	small := *r
	if small.Packed, small.IsCompressed = packing.Compress(nil, r.Packed), true; len(small.Packed) >= len(r.Packed) {
		return r
	}
	return &small
}

// Expand undoes Compress in place.
func (r *SubmitRequest) Expand() (err error) {
	if r.IsCompressed {
		r.IsCompressed = false
		r.Packed, err = packing.Decompress(nil, r.Packed, limits.SubmitBytes)
	}
	return err
}

func (r *SubmitRequest) hasLists() bool { return len(r.Settled)+len(r.Grown)+len(r.Submissions) > 0 }

func appendGrowth(b []byte, g *entry.Growth) []byte {
	b = packing.AppendNumbers(b, zigzag(g.Permanent), uint64(len(g.Clearable)))
	for _, c := range g.Clearable {
		b = binary.AppendUvarint(append(b, c.Contract[:]...), zigzag(c.Bytes))
	}
	b = binary.AppendUvarint(b, uint64(len(g.Created)))
	for _, address := range g.Created {
		b = append(b, address[:]...)
	}
	return b
}

// readGrowth uses the memory of Clearable again.
func readGrowth(r *packing.Reader, g *entry.Growth) {
	g.Permanent, g.Clearable = unzigzag(r.Number()), packing.Resize(g.Clearable, r.Count(common.AddressLength))
	for i := range g.Clearable {
		g.Clearable[i] = entry.ContractBytes{Contract: common.BytesToAddress(r.Take(common.AddressLength)), Bytes: unzigzag(r.Number())}
	}
	g.Created = packing.Resize([]common.Address(nil), r.Count(common.AddressLength))
	for i := range g.Created {
		g.Created[i] = common.BytesToAddress(r.Take(common.AddressLength))
	}
}

func zigzag(n int64) uint64   { return uint64(n<<1 ^ n>>63) }
func unzigzag(n uint64) int64 { return int64(n>>1) ^ -int64(n&1) }

// appendConditions appends all of a submission but its attempt.
func (s *Submission) appendConditions(b []byte, previous *Submission) []byte {
	flags := packing.Flag(s.Independent, independentFlag) | packing.Flag(s.Speculative, speculativeFlag) |
		packing.Flag(s.Payer != previous.Payer, payerFlag) | packing.Flag(s.Ancestry != previous.Ancestry, ancestryFlag) |
		packing.Flag(s.Deadline.IsSet(), deadlineFlag) | packing.Flag(s.Expires, expiresFlag)
	b = binary.LittleEndian.AppendUint64(append(b, flags), s.Tag)
	b = packing.AppendNumbers(b, uint64(s.Replaces), s.Time, s.NotBefore, uint64(len(s.After)))
	for _, tag := range s.After {
		b = binary.AppendUvarint(b, s.Tag-tag) // a node's tags are usually consecutive
	}
	if flags&payerFlag != 0 {
		b = packing.AppendMessage(b, &s.Payer)
	}
	if flags&ancestryFlag != 0 {
		b = packing.AppendBytes(b, s.Ancestry)
	}
	if flags&deadlineFlag != 0 {
		b = s.Deadline.AppendPacked(b)
	}
	return b
}

// readConditions overwrites all of a submission but its attempt, and uses the memory of After again.
func (s *Submission) readConditions(r *packing.Reader, previous *Submission) {
	flags := r.Byte()
	s.Independent, s.Speculative = flags&independentFlag != 0, flags&speculativeFlag != 0
	s.Tag, s.Replaces, s.Time, s.NotBefore = r.Fixed(), entry.Position(r.Number()), r.Number(), r.Number()
	s.After = packing.Resize(s.After, r.Count(1))
	for i := range s.After {
		s.After[i] = s.Tag - r.Number()
	}
	if s.Payer = previous.Payer; flags&payerFlag != 0 {
		r.Message(&s.Payer)
	}
	if s.Ancestry = previous.Ancestry; flags&ancestryFlag != 0 {
		s.Ancestry = entry.Ancestry(r.Bytes())
	}
	if s.Expires, s.Deadline = flags&expiresFlag != 0, (entry.Deadline{}); flags&deadlineFlag != 0 {
		s.Deadline = entry.ReadDeadline(r)
	}
}

// A ProposalEncoder makes the records of the Raft log. Its zero value is ready.
//
// A record is the proposal without its requests, a byte for IsIrreplaceable, and then the packed requests, compressed together. They repeat
// each other's contracts, code hashes and calldata. The proposal's Seed is a secret, so it is not compressed with what clients have chosen.
// Before compat.PackedLog a record was the whole proposal in its generated encoding, and nothing more.
type ProposalEncoder struct{ requests, record []byte }

// Encode returns a record, which is good until the next call.
func (e *ProposalEncoder) Encode(p *Proposal) []byte {
	e.requests = e.requests[:0]
	var flags byte
	for _, request := range p.Requests {
		header := *request.Pack()
		flags |= packing.Flag(header.isIrreplaceable(), irreplaceableFlag)
		packed := header.Packed
		header.Packed = nil // so that the decoder need not copy it
		e.requests = packing.AppendBytes(packing.AppendMessage(e.requests, &header), packed)
	}
	header := *p
	header.Requests = nil
	e.record = packing.Compress(append(packing.AppendMessage(e.record[:0], &header), flags), e.requests)
	return e.record
}

// A ProposalDecoder decodes one record after another into the same memory. Its zero value is ready.
type ProposalDecoder struct {
	// Proposal is the last record's. The Settled, Grown and Submissions of its requests are good until the next Decode.
	// A request whose Packed is malformed is nil. That depends on the record alone, so every sequencer leaves out the same requests.
	Proposal
	// Attempts and Notes have the bytes of each submission's attempt, and of each settlement's note, through all the requests.
	Attempts, Notes []entry.Piece

	requests    []byte
	settled     []entry.Settlement
	grown       []entry.Growth
	submissions []Submission
	claims      entry.Claims
	claimCount  int
}

// Decode fails only if the bytes are no record at all.
func (d *ProposalDecoder) Decode(record []byte) (err error) {
	r := packing.Read(record)
	d.Requests = nil // a whole proposal would be decoded into the last record's requests
	r.Message(&d.Proposal)
	d.Attempts, d.settled, d.grown, d.submissions = d.Attempts[:0], d.settled[:0], d.grown[:0], d.submissions[:0]
	d.Notes, d.claims, d.claimCount = d.Notes[:0], d.claims[:0], 0
	if isWhole := !r.Failed() && r.Left() == 0; isWhole && !d.Rules.Has(compat.PackedLog) {
		return d.packPieces()
	}
	if r.Byte(); r.Failed() || len(d.Requests) > 0 {
		return fmt.Errorf("a record's header: %w", packing.ErrMalformed)
	}
	if d.requests, err = packing.Decompress(d.requests, r.Rest(), limits.RecordBytes); err != nil {
		return fmt.Errorf("a record's requests: %w", err)
	}
	for r = packing.Read(d.requests); r.Left() > 0; {
		request, attempts, notes := new(SubmitRequest), len(d.Attempts), len(d.Notes)
		r.Message(request)
		if packed := r.Bytes(); request.hasLists() || packed != nil && d.unpack(packed, request) != nil {
			request, d.Attempts, d.Notes = nil, d.Attempts[:attempts], d.Notes[:notes]
		}
		d.Requests = append(d.Requests, request)
	}
	return r.Close()
}

// packPieces makes a whole proposal what unpack would have made of it, but under no limit, since its release had none.
func (d *ProposalDecoder) packPieces() error {
	d.requests = d.requests[:0]
	for _, request := range d.Requests {
		if request == nil {
			continue
		}
		grown := make([]entry.Growth, len(request.Settled))
		for i := range request.Settled {
			grown[i], d.Notes = request.GrowthOf(i), append(d.Notes, request.Settled[i].Note())
		}
		request.Grown = grown
		for i := range request.Submissions {
			attempt := &request.Submissions[i].Attempt
			packed := entry.PackedAttempt(attempt.AppendPacked(nil))
			if err := packed.UnpackInto(attempt); err != nil { // which takes any stamps off its claims
				return err
			}
			d.Attempts, d.claimCount = append(d.Attempts, entry.PieceOf(packed)), d.claimCount+len(attempt.Claims)
		}
	}
	return nil
}

func (d *ProposalDecoder) unpack(packed []byte, request *SubmitRequest) (err error) {
	r := packing.Read(packed)
	submissions, n := r.Count(leastSubmissionBytes), r.Count(leastSettlementBytes)
	request.Settled, request.Grown = packing.Carve(&d.settled, n), packing.Carve(&d.grown, n)
	for i := range n {
		settlement := entry.PackedSettlement(r.Bytes())
		if request.Settled[i], err = settlement.UnpackNote(); err != nil {
			return err
		}
		d.Notes = append(d.Notes, settlement.Note())
		readGrowth(&r, &request.Grown[i])
	}
	request.Submissions = packing.Carve(&d.submissions, submissions)
	previous, mostClaims := new(Submission), d.claimCount+limits.SubmitClaims
	for i := range request.Submissions {
		s, attempt := &request.Submissions[i], entry.PackedAttempt(r.Bytes())
		s.Attempt.Claims = d.claims[len(d.claims):] // the claims of one record lie together, in the order in which the rules read them
		if err := attempt.UnpackInto(&s.Attempt); err != nil {
			return err
		}
		if d.claimCount += len(packing.Carve(&d.claims, len(s.Attempt.Claims))); d.claimCount > mostClaims {
			return packing.ErrMalformed
		}
		s.readConditions(&r, previous)
		d.Attempts, previous = append(d.Attempts, entry.PieceOf(attempt)), s
	}
	return r.Close()
}

// UncompressedBytes returns the length of the last record's requests.
func (d *ProposalDecoder) UncompressedBytes() int { return len(d.requests) }

// Size estimates the bytes of memory that the decoder holds.
func (d *ProposalDecoder) Size() int {
	return cap(d.requests) + 256*cap(d.settled) + 320*cap(d.submissions) + 128*max(cap(d.claims), d.claimCount)
}

// irreplaceableFlag is in the byte after a record's header.
const irreplaceableFlag = 1

// IsIrreplaceable reports whether a record has a transaction, a move or a change of teams, or has an unknown form.
// A recovery needs nothing else of it: settlements are computed again, and filters end with their log.
// It runs before each record is written, and so decodes only those of earlier releases.
func IsIrreplaceable(record []byte) bool {
	rest, err := msgp.Skip(record)
	if err != nil {
		return true
	}
	if len(rest) > 0 {
		return rest[0] != 0
	}
	var whole ProposalDecoder
	return whole.Decode(record) != nil || slices.ContainsFunc(whole.Requests, (*SubmitRequest).isIrreplaceable)
}

// isIrreplaceable takes a request in either form, but not a compressed one.
func (r *SubmitRequest) isIrreplaceable() bool {
	if r == nil {
		return false
	}
	hasSubmissions := len(r.Submissions) > 0 || len(r.Packed) > 0 && r.Packed[0] != 0
	return hasSubmissions || r.Move != nil || r.Team != nil
}
