package pipe

import (
	"bytes"
	"iter"
)

// Fields yields the name and the undecoded value of each member of a JSON object. It is many times
// quicker than encoding/json because it validates nothing: on malformed text it just stops.
func Fields(object []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(name, value []byte) bool) {
		var name []byte
		for value := range Items(object) {
			if name == nil {
				name = Unquote(value)
			} else if yield(name, value) {
				name = nil
			} else {
				return
			}
		}
	}
}

// Items yields each element of a JSON array, undecoded and never empty; of an object, names and values in turn.
func Items(array []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		rest := skipSeparators(array)
		if len(rest) == 0 || rest[0] != '[' && rest[0] != '{' {
			return
		}
		for rest = skipSeparators(rest[1:]); ; {
			n := valueLength(rest)
			if n == 0 || !yield(rest[:n]) {
				return
			}
			rest = skipSeparators(rest[n:])
		}
	}
}

// Unquote takes the quotes off a string without escapes.
func Unquote(value []byte) []byte {
	if len(value) < 2 || value[0] != '"' {
		return value
	}
	return value[1 : len(value)-1]
}

func isSeparator(c byte) bool { return c == ',' || c == ':' || c <= ' ' }

func skipSeparators(text []byte) []byte {
	for len(text) > 0 && isSeparator(text[0]) {
		text = text[1:]
	}
	return text
}

// valueLength returns the length of the value that text starts with, or 0.
func valueLength(text []byte) int {
	depth := 0
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case c == '"':
			n := stringLength(text[i:])
			if n == 0 || depth == 0 {
				return n
			}
			i += n - 1
		case c == '{' || c == '[':
			depth++
		case depth == 0 && (c == '}' || c == ']' || isSeparator(c)):
			return i
		case c == '}' || c == ']':
			if depth--; depth == 0 {
				return i + 1
			}
		}
	}
	return 0
}

func stringLength(text []byte) int {
	for end := 1; ; end++ {
		n := bytes.IndexByte(text[end:], '"')
		if n < 0 {
			return 0
		}
		end += n
		backslashes := 0
		for text[end-1-backslashes] == '\\' {
			backslashes++
		}
		if backslashes%2 == 0 {
			return end + 1
		}
	}
}
