package cluster

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/math"
	strict "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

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

// allocationForms take the genesis in the forms of go-ethereum's allocation: addresses and storage with or without 0x,
// storage without its leading zeros, and numbers in decimal or hex.
var allocationForms = strict.JoinUnmarshalers(
	strict.UnmarshalFunc(func(value []byte, address *common.Address) error {
		return json.Unmarshal(value, (*common.UnprefixedAddress)(address))
	}),
	strict.UnmarshalFunc(unmarshalWord),
	strict.UnmarshalFunc(unmarshalBalance),
	strict.UnmarshalFromFunc(unmarshalAccount),
)

func unmarshalWord(value []byte, word *common.Hash) error {
	var digits string
	if err := json.Unmarshal(value, &digits); err != nil {
		return err
	}
	b, err := hexutil.Decode("0x" + strings.TrimPrefix(strings.ToLower(digits), "0x"))
	if err == nil && len(b) > common.HashLength {
		return fmt.Errorf("%d bytes are more than a word", len(b))
	}
	*word = common.BytesToHash(b)
	return err
}

func unmarshalBalance(value []byte, balance *hexutil.Big) error {
	if err := (*math.HexOrDecimal256)(balance).UnmarshalJSON(value); err != nil {
		return err
	}
	if balance.ToInt().Sign() < 0 {
		return errors.New("a balance can't be negative")
	}
	return nil
}

func unmarshalAccount(decoder *jsontext.Decoder, account *Account) error {
	var given struct {
		Balance *hexutil.Big                `json:"balance"`
		Nonce   *math.HexOrDecimal64        `json:"nonce"`
		Code    hexutil.Bytes               `json:"code"`
		Storage map[common.Hash]common.Hash `json:"storage"`
	}
	err := strict.UnmarshalDecode(decoder, &given)
	*account = Account{Balance: given.Balance, Code: given.Code, Storage: given.Storage}
	if given.Nonce != nil {
		account.Nonce = uint64(*given.Nonce)
	}
	return err
}
