package importer

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json/jsontext"

	"weft.dev/weft/internal/model/alloc"
	"weft.dev/weft/internal/platform/text"
)

// mostTokenBytes bounds the decoder's buffer. The longest token of a good file is a contract's code.
const mostTokenBytes = 16 << 20

// A scanner reads JSON a token at a time, however long its lines are, and knows the line that it is on.
type scanner struct {
	alloc.Reader
	ctx  context.Context
	raw  *bufio.Reader
	text io.Reader
	// These count what the decoder has been given.
	newlines int
	bytes    int64
}

func newScanner(ctx context.Context, from io.Reader) *scanner {
	s := &scanner{ctx: ctx, raw: bufio.NewReaderSize(from, 1<<20)}
	s.text, s.Place = text.NewReader(s.raw), s.place
	// To find repeated names it would keep every slot's. Like go-ethereum, it takes a comment in any encoding.
	s.Decoder = jsontext.NewDecoder(s, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	return s
}

// wrongKinds has the first bytes of files that people give by mistake.
var wrongKinds = []struct{ begins, what string }{
	{"\x1f\x8b", `compressed with gzip: pipe it through "gzip -d" to --import -`},
	{"\x28\xb5\x2f\xfd", `compressed with zstd: pipe it through "zstd -d" to --import -`},
	{"\xfd7zXZ", `compressed with xz: pipe it through "xz -d" to --import -`},
	{"BZh", `compressed with bzip2: pipe it through "bzip2 -d" to --import -`},
	{"\x04\x22\x4d\x18", `compressed with lz4: pipe it through "lz4 -d" to --import -`},
	{"PK\x03\x04", "a zip archive: unpack it first"},
	{"\xf9", wrongExport}, {"\xfa", wrongExport}, {"e2\x00\x00", wrongExport},
	{`"0x1f8b`, anvilState}, {"0x1f8b", anvilState},
	{"<", "a web page, and not the file that it shows"},
	{"version https://git-lfs", `a pointer of Git LFS: fetch the file with "git lfs pull"`},
	{"INFO [", `geth's log: "geth dump" writes the state to standard output, so leave out 2>&1`},
}

const (
	wrongExport = `an export of blocks, which has no state: use "geth dump"`
	anvilState  = `the packed reply of anvil_dumpState: use "anvil --dump-state FILE"`
)

// checkKind names a wrong file, before anything has been read.
func (s *scanner) checkKind() error {
	for _, kind := range wrongKinds {
		if first, err := s.raw.Peek(len(kind.begins)); string(first) == kind.begins {
			return errors.New("it is " + kind.what)
		} else if err != nil && err != io.EOF {
			return err
		}
	}
	return nil
}

// Read is for the decoder.
func (s *scanner) Read(into []byte) (int, error) {
	if err := s.ctx.Err(); err != nil {
		return 0, err
	}
	if s.bytes-s.InputOffset() > mostTokenBytes {
		return 0, errors.New("a value is too long")
	}
	n, err := s.text.Read(into)
	s.newlines, s.bytes = s.newlines+bytes.Count(into[:n], []byte("\n")), s.bytes+int64(n)
	return n, err
}

// line returns that of the last token.
func (s *scanner) line() int { return s.lineAt(s.InputOffset()) }

func (s *scanner) lineAt(offset int64) int {
	unread := s.UnreadBuffer()
	return 1 + s.newlines - bytes.Count(unread[min(max(offset-s.InputOffset(), 0), int64(len(unread))):], []byte("\n"))
}

func (s *scanner) place(err error) error {
	line := s.line()
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		line, err = s.lineAt(syntax.ByteOffset), syntax.Err
	}
	if place := s.StackPointer(); place != "" {
		return fmt.Errorf("line %d, at %.200s: %w", line, place, err)
	}
	return fmt.Errorf("line %d: %w", line, err)
}
