package console

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"sync"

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

func script() []byte { return read("base.js", "overview.js", "lookup.js", "main.js") }

// page is the whole console in one response, so that an API key in its URL is all that it needs.
var page = sync.OnceValue(func() []byte {
	html := bytes.Replace(read("index.html"), []byte("/* style */"), read("style.css"), 1)
	return bytes.Replace(html, []byte("/* script */"), script(), 1)
})

var scriptHash = sync.OnceValue(func() string {
	sum := sha256.Sum256(script())
	return "sha256-" + base64.StdEncoding.EncodeToString(sum[:])
})

// methods names common selectors, because a network knows no contract's source.
var methods = sync.OnceValue(func() map[string]string {
	names := map[string]string{}
	for signature := range bytes.FieldsSeq(read("signatures.txt")) {
		names[hexutil.Encode(crypto.Keccak256(signature)[:4])] = string(signature)
	}
	return names
})
