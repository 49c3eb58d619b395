package cluster

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	strict "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"weft.dev/weft/internal/model/alloc"
	"weft.dev/weft/internal/platform/text"
)

// parse reads a cluster file, and ignores no part of it: an unknown name, a name or an account that is given twice,
// and anything after the end are errors. Each error names its line.
func parse(saved []byte) (*File, error) {
	data, err := text.Decode(saved)
	if err != nil {
		return nil, err
	}
	f := new(File)
	err = strict.Unmarshal(data, f, strict.RejectUnknownMembers(true), strict.MatchCaseInsensitiveNames(true), strict.WithUnmarshalers(allocationForms))
	line := func(offset int64) int { return 1 + bytes.Count(data[:min(offset, int64(len(data)))], []byte("\n")) }
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return nil, describe(line(syntax.ByteOffset), syntax.JSONPointer, syntax.Err)
	}
	if meaning, ok := errors.AsType[*strict.SemanticError](err); ok {
		if meaning.Err == nil {
			meaning.Err = fmt.Errorf("a JSON %v can't be a %v", meaning.JSONKind, meaning.GoType)
		}
		return nil, describe(line(meaning.ByteOffset), meaning.JSONPointer, meaning.Err)
	}
	return f, err
}

func describe(line int, place jsontext.Pointer, cause error) error {
	if place == "" {
		return fmt.Errorf("line %d: %w", line, cause)
	}
	return fmt.Errorf("line %d, at %s: %w", line, place, cause)
}

// allocationForms take the genesis in the forms of go-ethereum's allocation.
var allocationForms = strict.JoinUnmarshalers(
	strict.UnmarshalFunc(func(value []byte, address *common.Address) error {
		return json.Unmarshal(value, (*common.UnprefixedAddress)(address))
	}),
	strict.UnmarshalFromFunc(unmarshalAccount),
)

// withoutSeparators makes an account's names match as the file's other names do.
var withoutSeparators = strings.NewReplacer("_", "", "-", "")

// unmarshalAccount keeps a balance or a slot that is given as zero, since those count for the GenesisHash.
func unmarshalAccount(decoder *jsontext.Decoder, account *Account) error {
	var given alloc.Account
	storage := map[common.Hash]common.Hash{}
	r := alloc.Reader{Decoder: decoder}
	r.Place = func(err error) error {
		return &strict.SemanticError{ByteOffset: decoder.InputOffset(), JSONPointer: decoder.StackPointer(), Err: err}
	}
	r.Slot = func(slot, value common.Hash) error {
		if _, isGiven := storage[slot]; isGiven {
			return jsontext.ErrDuplicateName
		}
		storage[slot] = value
		return nil
	}
	err := r.Members(func(name string) error { return r.Field(&given, withoutSeparators.Replace(name)) })
	if *account = (Account{Balance: (*hexutil.Big)(given.Balance), Nonce: given.Nonce, Code: given.Code}); len(storage) > 0 {
		account.Storage = storage
	}
	return err
}
