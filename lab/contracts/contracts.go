// Package contracts holds the Solidity contracts that Weft's workloads run, compiled.
//
// They are ordinary contracts: none knows of groups or claims. After changing one, run
// go generate here and commit artifacts/.
package contracts

//go:generate ./build.sh

import (
	"embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"slices"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
)

//go:embed artifacts
var artifacts embed.FS

// Artifact is a compiled contract.
type Artifact struct {
	ABI      abi.ABI
	InitCode []byte
}

// Get returns one of the project's own contracts, and panics if there is none of that name.
// It parses the artifact anew each time.
func Get(name string) *Artifact {
	return must(Read(artifacts, "artifacts/"+name+".json"))
}

// Read parses a JSON file with the fields abi and bytecode, as most Solidity tools write them.
func Read(files fs.FS, path string) (*Artifact, error) {
	text, err := fs.ReadFile(files, path)
	if err != nil {
		return nil, err
	}
	var file struct {
		ABI      abi.ABI
		Bytecode string
	}
	if err := json.Unmarshal(text, &file); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &Artifact{ABI: file.ABI, InitCode: common.FromHex(file.Bytecode)}, nil
}

// Deploy returns the data of a transaction that creates the contract. It panics if args don't fit the constructor.
func (a *Artifact) Deploy(args ...any) []byte {
	return slices.Concat(a.InitCode, must(a.ABI.Pack("", args...)))
}

// Call returns the data of a call. It panics if args don't fit the method.
func (a *Artifact) Call(method string, args ...any) []byte {
	return must(a.ABI.Pack(method, args...))
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
