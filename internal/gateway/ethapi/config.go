package ethapi

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/forkid"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
)

// A fork is described as in EIP-7910.
type fork struct {
	ActivationTime  uint64                    `json:"activationTime"`
	BlobSchedule    params.BlobConfig         `json:"blobSchedule"` // with room for none
	ChainID         hexutil.Uint64            `json:"chainId"`
	ForkID          hexutil.Bytes             `json:"forkId"`
	Precompiles     map[string]common.Address `json:"precompiles"`
	SystemContracts struct{}                  `json:"systemContracts"` // none of Ethereum's exists
}

type forks struct {
	Current *fork `json:"current"`
	Next    *fork `json:"next"`
	Last    *fork `json:"last"`
}

// Config has one fork: Osaka, from the genesis on.
func (e Eth) Config() forks {
	id := forkid.NewID(evm.ChainConfig(e.ChainID), types.NewBlockWithHeader(entry.Ancestry("").Header()), 0, 0)
	return forks{Current: &fork{ChainID: hexutil.Uint64(e.ChainID), ForkID: id.Hash[:], Precompiles: evm.PrecompilesByName()}}
}
