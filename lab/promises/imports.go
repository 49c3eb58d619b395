package main

import (
	"bytes"
	"encoding/json"
	"math/big"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	imported "weft.dev/weft/internal/model/genesis"
	"weft.dev/weft/internal/ops/importer"
)

// importState gives a network its genesis as an import. In that state the funded senders have used some nonces, and the cells
// have their code and values already. So to deploy the cells fails, as it does in the replay.
func (s *stage) importState(file *cluster.File) error {
	accounts := s.record.Genesis
	for n := range uint64(fundedAccounts) {
		accounts[keyOf(s.record.Seed, n).address] = cluster.Account{Balance: cluster.Ether(1), Nonce: n}
	}
	code := must((&judge{Record: s.record}).newMachine().apply(common.Address{}, nil, new(big.Int), 2_000_000, compiled.Code["Cell"])).ReturnData
	for _, cell := range newContracts().cells {
		storage := map[common.Hash]common.Hash{}
		for key := range 1000 {
			storage[cellSlot(key)] = common.Hash(words(1 + s.r.IntN(1000)))
		}
		accounts[cell] = cluster.Account{Balance: cluster.Ether(0), Nonce: 1, Code: code, Storage: storage}
	}
	if err := os.MkdirAll(s.dir, 0o755); err != nil {
		return err
	}
	summary, err := importer.Import(s.ctx, bytes.NewReader(must(json.Marshal(object{"alloc": accounts}))), imported.In(vfs.Default, s.dir, file), importer.Options{})
	if err == nil {
		file.Genesis, file.Import = nil, summary.Hash
	}
	return err
}
