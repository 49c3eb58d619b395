package jsonrpc

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"
)

const (
	// leastCompressedBytes leaves out receipts and most calls, whose wait would only grow. See journal/standard-methods.md.
	leastCompressedBytes = 64 << 10
	// pieceBytes are compressed in one turn, and the client has Server.stall to take them.
	pieceBytes = 256 << 10
)

func acceptsGzip(r *http.Request) bool {
	for coding := range strings.SplitSeq(strings.ToLower(strings.Join(r.Header.Values("Accept-Encoding"), ",")), ",") {
		if name, weight, isWeighed := strings.Cut(strings.ReplaceAll(coding, " ", ""), ";q="); name == "gzip" {
			q, _ := strconv.ParseFloat(weight, 64)
			return !isWeighed || q > 0
		}
	}
	return false
}

// A body is that of an HTTP reply whose length is not known beforehand.
type body struct {
	*exchange
	ctx context.Context
	w   http.ResponseWriter
	// zip is nil unless the reply is compressed. It keeps no tables between writes, so a slow client holds only zipped.
	zip    *gzip.Writer
	zipped bytes.Buffer
	err    error // the first. Nothing is written after it
}

func (e *exchange) newBody(ctx context.Context, w http.ResponseWriter, compresses bool) *body {
	b := &body{exchange: e, ctx: ctx, w: w}
	setDeadline(w, time.Time{}) // a deadline for reading would end the request's context
	w.Header().Set("Content-Type", "application/json")
	if compresses {
		w.Header().Set("Content-Encoding", "gzip")
		b.zip, _ = gzip.NewWriterLevel(&b.zipped, gzip.StatelessCompression) // it is a level
	}
	return b
}

func (b *body) write(text []byte) {
	for piece := range slices.Chunk(text, pieceBytes) {
		if b.err == nil && b.zip != nil {
			piece = b.compress(piece)
		}
		b.send(piece)
	}
}

// compress takes a turn at a core, and charges the client for the time. Its result is good until the next call.
func (b *body) compress(piece []byte) []byte {
	turn, endTurn := context.WithCancel(b.ctx)
	defer endTurn()
	if b.err = b.compressing.Take(turn, b.name); b.err != nil {
		return nil
	}
	began := time.Now()
	b.zipped.Reset()
	if _, b.err = b.zip.Write(piece); b.api.Work != nil {
		b.api.Work.Charge(b.name, time.Since(began))
	}
	return b.zipped.Bytes()
}

func (b *body) send(piece []byte) {
	if b.err == nil {
		_ = http.NewResponseController(b.w).SetWriteDeadline(time.Now().Add(b.stall)) // if that fails, so does the write
		_, b.err = b.w.Write(piece)
	}
}

func (b *body) close() {
	if b.err == nil && b.zip != nil {
		b.zipped.Reset()
		b.err = b.zip.Close()
		b.send(b.zipped.Bytes())
	}
}
