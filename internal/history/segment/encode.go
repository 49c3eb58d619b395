package segment

import "weft.dev/weft/internal/model/entry"

// An Encoded is a record as a Builder takes it.
type Encoded struct {
	position entry.Position
	bytes    []byte
	postings []Posting
}

// An Encoder lets the core that has made a record encode it too, while that is in its cache. Its zero value is ready.
type Encoder struct {
	bytes    []byte
	postings []Posting
}

// Reset uses the memory of all earlier results again.
func (b *Encoder) Reset() { b.bytes, b.postings = b.bytes[:0], b.postings[:0] }

// Encode returns a result that is good until the next Reset.
func (b *Encoder) Encode(r *Record) Encoded {
	firstByte, firstPosting := len(b.bytes), len(b.postings)
	b.bytes, _ = r.MarshalMsg(b.bytes) // every record encodes
	b.postRecord(r)
	return Encoded{r.Entry.Position, b.bytes[firstByte:], b.postings[firstPosting:]}
}

func (b *Encoder) post(t Term, value uint64) { b.postings = append(b.postings, Posting{t, value}) }

func (b *Encoder) postRecord(r *Record) {
	position := uint64(r.Entry.Position)
	if !r.Entry.IsStep() {
		b.post(Transaction(r.Entry.Hash), position)
	}
	for _, g := range r.Entry.Groups {
		b.post(Participant(g), position)
	}
	if r.Verdict == entry.Void {
		b.post(InBlock(entry.Voided(r.Entry.Rules, r.Entry.Position).Hash), r.Entry.Block)
	} else {
		for account := range r.Entry.NextNonces() {
			b.post(Sender(account), position)
		}
	}
	r.claimTerms(func(t Term) { b.post(t, position) })
	for i := range r.Logs {
		b.post(Logger(r.Logs[i].Address), position)
		for k, topic := range r.Logs[i].Topics {
			b.post(Topic(k, topic), position)
		}
	}
}
