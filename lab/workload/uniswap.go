package workload

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"weft.dev/weft/lab/contracts"
)

const pairsPerTx = 5 // at 2.6 million gas each

// uniswap is the real Uniswap V2, as its authors compiled it.
type uniswap struct {
	factory, pair, router         *contracts.Artifact
	factoryAddress, routerAddress common.Address
}

// readUniswap takes the folder in which npm install ran, its node_modules, or node_modules/@uniswap.
func readUniswap(dir string) (*uniswap, error) {
	for _, inner := range []string{"node_modules", "@uniswap"} {
		if _, err := os.Stat(filepath.Join(dir, inner)); err == nil {
			dir = filepath.Join(dir, inner)
		}
	}
	var failed error
	read := func(path string) *contracts.Artifact {
		artifact, err := contracts.Read(os.DirFS(dir), path)
		failed = errors.Join(failed, err)
		return artifact
	}
	u := &uniswap{
		factory: read("v2-core/build/UniswapV2Factory.json"),
		pair:    read("v2-core/build/UniswapV2Pair.json"),
		router:  read("v2-periphery/build/UniswapV2Router02.json"),
	}
	if failed != nil {
		return nil, fmt.Errorf("no Uniswap in %s (npm install @uniswap/v2-core @uniswap/v2-periphery): %w", dir, failed)
	}
	if !bytes.Contains(u.router.InitCode, crypto.Keccak256(u.pair.InitCode)) {
		return nil, fmt.Errorf("the Uniswap router in %s was built for another pair contract", dir)
	}
	return u, nil
}

func (u *uniswap) deploy(p *Plan) {
	var none common.Address // no fee setter, no wrapped ether
	u.factoryAddress = p.deploy(u.factory.Deploy(none))
	u.routerAddress = p.deploy(u.router.Deploy(u.factoryAddress, none))
}

// createPairs sends from the treasury alone: the factory numbers its pairs, so they can only be made in series.
func (u *uniswap) createPairs(p *Plan, setupAt common.Address) {
	codeHash := crypto.Keccak256(u.pair.InitCode)
	var tokens []common.Address
	for i, pair := range p.Pools {
		sorted := []common.Address{p.Tokens[pair.Tokens[0]], p.Tokens[pair.Tokens[1]]}
		slices.SortFunc(sorted, common.Address.Cmp)
		p.Pools[i].Address = crypto.CreateAddress2(u.factoryAddress, crypto.Keccak256Hash(sorted[0][:], sorted[1][:]), codeHash)
		tokens = append(tokens, sorted...)
	}
	for chunk := range slices.Chunk(tokens, 2*pairsPerTx) {
		p.Setup[stagePairs] = append(p.Setup[stagePairs], Tx{
			From: p.Treasury, Nonce: uint64(1 + len(p.Setup[stageFund]) + len(p.Setup[stagePairs])), To: &setupAt,
			Gas: params.MaxTxGas, Data: setup.Call("createPairs", u.factoryAddress, chunk),
		})
	}
}
