package dryrun

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
)

// suspectedUntil is a source with one contract, whose group is suspected until then whenever its code is asked for.
type suspectedUntil struct {
	then    time.Time
	address common.Address
	code    []byte
}

func (s suspectedUntil) Read(_ context.Context, _ entry.Position, keys []entry.Key) ([]Answer, error) {
	answers := slices.Repeat([]Answer{{Found: true}}, len(keys))
	if i := slices.Index(keys, entry.Key{Address: s.address, Kind: entry.Code}); i >= 0 {
		answers[i].Value = crypto.Keccak256Hash(s.code)
	}
	return answers, nil
}

func (s suspectedUntil) Code(context.Context, common.Address, common.Hash) ([]byte, error) {
	if time.Now().Before(s.then) {
		return nil, Blocked{3}
	}
	return s.code, nil
}

func TestACallWaitsForCodeOfASuspectedGroup(t *testing.T) {
	address := common.Address{0xc0}
	code := program.New().Op(vm.CODESIZE, vm.PUSH0, vm.PUSH0, vm.CODECOPY, vm.CODESIZE, vm.PUSH0, vm.RETURN).Bytes()
	for name, getCode := range map[string]func(context.Context, *View) ([]byte, error){
		"read": func(ctx context.Context, v *View) ([]byte, error) { return v.Code(ctx, address) },
		"call": func(ctx context.Context, v *View) ([]byte, error) {
			result, err := v.Do(ctx, evm.Env{}, running(&evm.Message{To: &address, Gas: 100_000}))
			if err != nil {
				return nil, err
			}
			return result.Output, nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				runner := On(suspectedUntil{time.Now().Add(2 * time.Second), address, code}, 1)
				hasty, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				if _, err := getCode(hasty, runner.At(1)); !errors.Is(err, Blocked{3}) || hasty.Err() == nil {
					t.Errorf("got %v, and its own time-out is %v", err, hasty.Err())
				}
				if got, err := getCode(t.Context(), runner.At(1)); err != nil || !bytes.Equal(got, code) {
					t.Errorf("got %x, %v", got, err)
				}
			})
		})
	}
}
