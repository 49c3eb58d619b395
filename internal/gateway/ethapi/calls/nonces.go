package calls

import (
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
)

// withTrueNonces runs again whenever a run has used the nonce of a sender that has been given code.
// The state says only that it has sent, so its true nonce is added to the overrides.
func (b Engine) withTrueNonces(ctx context.Context, at entry.Position, overrides StateOverrides, run func() (*evm.Result, error)) (*evm.Result, error) {
	for {
		result, err := run()
		if err != nil || len(overrides) == 0 {
			return result, err
		}
		unsure := slices.DeleteFunc(UncountedSenders(result.Accesses, overrides), func(a common.Address) bool { return overrides[a].Code == nil })
		if len(unsure) == 0 {
			return result, nil
		}
		if err := b.AddNonces(ctx, at, overrides, unsure); err != nil {
			return nil, err
		}
	}
}

// UncountedSenders returns the accounts that a run found to have a nonce, and no code but that of an override. It leaves out those whose nonce is overridden.
func UncountedSenders(accesses []evm.Access, except StateOverrides) (addresses []common.Address) {
	contracts := map[common.Address]bool{}
	for _, a := range accesses {
		if a.Key.Kind == entry.Code && entry.IsCodeHash(a.Before) && except[a.Key.Address].Code == nil {
			contracts[a.Key.Address] = true
		}
	}
	for _, a := range accesses {
		if address := a.Key.Address; a.Key.Kind == entry.Nonce && a.Before != (common.Hash{}) && !contracts[address] && except[address].Nonce == nil {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// AddNonces overrides the nonces of some accounts with their true ones.
func (b Engine) AddNonces(ctx context.Context, at entry.Position, overrides StateOverrides, addresses []common.Address) error {
	if len(addresses) == 0 {
		return nil
	}
	head, err := b.Chain.HeadFor(ctx, at)
	if err != nil {
		return err
	}
	for _, address := range addresses {
		nonce, err := b.NonceOf(ctx, head, at, address, false)
		if err != nil {
			return err
		}
		overrides.add(StateOverrides{address: {Nonce: (*hexutil.Uint64)(&nonce)}})
	}
	return nil
}
