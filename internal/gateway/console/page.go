package console

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"strings"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
)

//go:embed web
var web embed.FS

func read(names ...string) (text []byte) {
	for _, name := range names {
		part, err := web.ReadFile("web/" + name)
		if err != nil {
			panic(err)
		}
		text = append(text, part...)
	}
	return text
}

func script() []byte { return read("base.js", "overview.js", "lookup.js", "explorer.js", "main.js") }

// page is the whole console in one response, so that an API key in its URL is all that it needs.
var page = sync.OnceValue(func() []byte {
	html := bytes.Replace(read("index.html"), []byte("/* style */"), read("style.css"), 1)
	return bytes.Replace(html, []byte("/* script */"), script(), 1)
})

var scriptHash = sync.OnceValue(func() string {
	sum := sha256.Sum256(script())
	return "sha256-" + base64.StdEncoding.EncodeToString(sum[:])
})

// methods names the selectors of common functions and errors, because a network knows no contract's source.
var methods = sync.OnceValue(func() map[string]string {
	names := map[string]string{}
	for signature := range bytes.FieldsSeq(read("signatures.txt")) {
		names[hexutil.Encode(crypto.Keccak256(signature)[:4])] = string(signature)
	}
	return names
})

// An event is a common one, all of whose fields take one word.
type event struct {
	Name   string  `json:"name"`
	Fields []field `json:"fields"`
}

type field struct {
	Name    string `json:"name"`
	Type    string `json:"type"`
	Indexed bool   `json:"indexed"`
}

// events names common events by their first topic. Events that differ only in what is indexed share one.
var events = sync.OnceValue(func() map[common.Hash][]event {
	known := map[common.Hash][]event{}
	for line := range strings.Lines(string(read("events.txt"))) {
		name, list, _ := strings.Cut(strings.TrimRight(line, ")\n"), "(")
		e, types := event{Name: name}, []string{}
		for declaration := range strings.SplitSeq(list, ",") {
			words := strings.Fields(declaration)
			e.Fields, types = append(e.Fields, field{words[len(words)-1], words[0], len(words) == 3}), append(types, words[0])
		}
		topic := crypto.Keccak256Hash([]byte(name + "(" + strings.Join(types, ",") + ")"))
		known[topic] = append(known[topic], e)
	}
	return known
})
