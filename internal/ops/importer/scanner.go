package importer

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json/jsontext"

	"weft.dev/weft/internal/platform/text"
)

// mostTokenBytes bounds the decoder's buffer. The longest token of a good file is a contract's code.
const mostTokenBytes = 16 << 20

// A scanner reads JSON a token at a time, however long its lines are, and knows the line that it is on.
type scanner struct {
	*jsontext.Decoder
	ctx        context.Context
	from       io.Reader
	newlines   int // in all that the decoder has been given
	sinceToken int // bytes that it has been given since the last token
}

func newScanner(ctx context.Context, from io.Reader) *scanner {
	s := &scanner{ctx: ctx, from: text.NewReader(bufio.NewReaderSize(from, 1<<20))}
	s.Decoder = jsontext.NewDecoder(s, jsontext.AllowDuplicateNames(true)) // or it would keep every slot's name
	return s
}

// Read is for the decoder.
func (s *scanner) Read(into []byte) (int, error) {
	if err := s.ctx.Err(); err != nil {
		return 0, err
	}
	if s.sinceToken > mostTokenBytes {
		return 0, errors.New("a value is too long")
	}
	n, err := s.from.Read(into)
	s.newlines, s.sinceToken = s.newlines+bytes.Count(into[:n], []byte("\n")), s.sinceToken+n
	return n, err
}

// line returns that of the last token.
func (s *scanner) line() int { return s.lineAt(s.InputOffset()) }

func (s *scanner) lineAt(offset int64) int {
	unread := s.UnreadBuffer()
	return 1 + s.newlines - bytes.Count(unread[min(max(offset-s.InputOffset(), 0), int64(len(unread))):], []byte("\n"))
}

// explain adds the scanner's place to an error.
func (s *scanner) explain(err error) error {
	if err == nil {
		return nil
	}
	line := s.line()
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		line, err = s.lineAt(syntax.ByteOffset), syntax.Err
	}
	if place := s.StackPointer(); place != "" {
		return fmt.Errorf("line %d, at %.200s: %w", line, place, err)
	}
	return fmt.Errorf("line %d: %w", line, err)
}

func (s *scanner) token() (jsontext.Token, error) {
	token, err := s.ReadToken()
	s.sinceToken = 0
	return token, s.explain(err)
}

// members reads an object. It calls read for each member, which must read the value.
func (s *scanner) members(read func(name string) error) error {
	if token, err := s.token(); err != nil {
		return err
	} else if token.Kind() != '{' {
		return s.explain(errors.New("want a JSON object"))
	}
	for {
		token, err := s.token()
		if err != nil || token.Kind() == '}' {
			return err
		}
		if err := read(token.String()); err != nil {
			return err
		}
	}
}

// scalar passes a string or a number to parse.
func (s *scanner) scalar(parse func(string) error) error {
	token, err := s.token()
	if err != nil {
		return err
	}
	if kind := token.Kind(); kind != '"' && kind != '0' {
		return s.explain(errors.New("want a string or a number"))
	}
	return s.explain(parse(token.String()))
}

// hex passes a string to parse. A number would seem to be decimal.
func (s *scanner) hex(parse func(string) error) error {
	if s.PeekKind() == '0' {
		return s.explain(errors.New("want a string of hex digits"))
	}
	return s.scalar(parse)
}

// skip passes over a value of any size.
func (s *scanner) skip() error {
	for depth := s.StackDepth(); ; {
		if _, err := s.token(); err != nil || s.StackDepth() == depth {
			return err
		}
	}
}
