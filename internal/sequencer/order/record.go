package order

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A Record is a record of the Raft log, with all the work done on it that does not depend on the records before.
// Any goroutine may do that work, while the machine applies earlier records. The zero value is ready, and a Record may be prepared again and again.
type Record struct {
	protocol.ProposalDecoder

	// view is what the outlines were made with. If the machine's is another by now, the machine makes them again.
	view     View
	outliner outliner
	// Through all the requests:
	outlines     []outline     // of each submission
	codeHashes   []common.Hash // of each piece of code
	settled      []entry.Position
	senderHashes []uint32
	// tableKeys has the code that the claims name, and from namedCode on the senders' keys.
	tableKeys []common.Hash
	namedCode int

	// These are memory for the replies, and for the batch.
	admissions protocol.Admissions
	writers    []entry.Position
	builder    entry.BatchBuilder
	draft      *entry.Draft // until Batch has been called
	touched    entry.Position
}

// Prepare decodes a record. The view is a guess, best taken from the machine lately. No result depends on it.
func (r *Record) Prepare(data []byte, likely View) error {
	if r.draft != nil {
		panic("order: a record is overwritten while its batch needs its bytes")
	}
	if err := r.Decode(data); err != nil {
		return err
	}
	r.view, r.outlines, r.codeHashes = likely, r.outlines[:0], r.codeHashes[:0]
	r.outliner.reset()
	for request := range r.WellFormed {
		r.codeHashes = appendCodeHashes(r.codeHashes, request.Code)
		for i := range request.Submissions {
			r.outlines = append(r.outlines, r.outliner.begin(request.Submissions[i].Attempt.Claims, likely.placement))
		}
	}
	r.outliner.finish(r.outlines, *likely.old)
	r.listTableKeys()
	r.admissions, r.writers = r.admissions[:0], r.writers[:0]
	return nil
}

// Batch must be called once after ApplyRecord. Any goroutine may do that, while the machine applies later records.
func (r *Record) Batch() *entry.PackedBatch {
	draft := r.draft
	r.draft = nil
	return draft.Batch()
}

// listTableKeys also fills settled and senderHashes.
func (r *Record) listTableKeys() {
	r.tableKeys, r.settled, r.senderHashes = r.tableKeys[:0], r.settled[:0], r.senderHashes[:0]
	var listed [256]int // by a hash's first byte: one more than the index of the last such key. Most claims name the same few pieces of code
	for request := range r.WellFormed {
		for i := range request.Submissions {
			claims := request.Submissions[i].Attempt.Claims
			for k := range claims {
				if c := &claims[k]; namesCode(c) {
					if last := &listed[c.Value[0]]; *last == 0 || r.tableKeys[*last-1] != c.Value {
						r.tableKeys = append(r.tableKeys, c.Value)
						*last = len(r.tableKeys)
					}
				}
			}
		}
	}
	r.namedCode = len(r.tableKeys)
	for request := range r.WellFormed {
		for i := range request.Settled {
			s := &request.Settled[i]
			r.listSender(&s.Sender)
			r.settled = append(r.settled, s.Position)
		}
		for i := range request.Submissions {
			r.listSender(&request.Submissions[i].Attempt.Sender)
		}
	}
}

func (r *Record) listSender(sender *common.Address) {
	r.tableKeys, r.senderHashes = append(r.tableKeys, nonceKey(*sender)), append(r.senderHashes, hashOfSender(sender))
}

func namesCode(c *entry.Claim) bool { return c.Kind == entry.Code && entry.IsCodeHash(c.Value) }

// TableKeys lists most of the keys that applying the record will look up in the machine's Table.
func (r *Record) TableKeys() []common.Hash { return r.tableKeys }

// WellFormed yields the requests that the rules are applied to.
func (r *Record) WellFormed(yield func(*protocol.SubmitRequest) bool) {
	for _, request := range r.Requests {
		if request != nil && !yield(request) {
			return
		}
	}
}

func appendCodeHashes(hashes []common.Hash, codes [][]byte) []common.Hash {
	for _, code := range codes {
		hashes = append(hashes, crypto.Keccak256Hash(code))
	}
	return hashes
}

// A prepared is what the machine has yet to use of a Record's work.
type prepared struct {
	view       View
	attempts   []entry.Piece
	notes      []entry.Piece
	outlines   []outline
	codeHashes []common.Hash
	hasAllCode bool // the log had all the code that the record's claims name before the record
	admissions *protocol.Admissions
	writers    *[]entry.Position
}

// takeUp begins a record, and brings what the rules will read into this core's cache. The rules wait for memory more than they compute.
func (m *Machine) takeUp(r *Record) {
	isMissing := func(hash common.Hash) bool { return !m.code.has(hash) }
	m.prepared = prepared{r.view, r.Attempts, r.Notes, r.outlines, r.codeHashes, !slices.ContainsFunc(r.tableKeys[:r.namedCode], isMissing), &r.admissions, &r.writers}
	m.batch = r.builder.Begin(m.head.Position)
	r.touched = r.outliner.touch()
	m.writers.young.Touch(r.outliner.hashes)
	m.senders.pending.touch(r.senderHashes)
	m.senders.touch(r.settled)
}

// next removes the first n elements of a list, and returns them.
func next[T any](list *[]T, n int) (first []T) {
	first, *list = (*list)[:n], (*list)[n:]
	return first
}
