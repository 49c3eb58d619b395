package evm

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/evm/compiled"
	"weft.dev/weft/internal/model/entry"
)

// These methods make a world a compiled.World.

func (w *world) Account(address *uint256.Int) compiled.Account { return w.findAccountOf(address) }

func (w *world) Warm(a compiled.Account) (wasCold bool) { return w.markRow(a, warm) }

func (w *world) Code(a compiled.Account) ([]byte, *common.Hash) { return w.code(&w.accounts[a]) }

func (w *world) Precompile(a compiled.Account) vm.PrecompiledContract {
	if row := &w.accounts[a]; row.flags&precompiled != 0 {
		return w.precompiles[row.address]
	}
	return nil
}

func (w *world) Load(a compiled.Account, key, value *uint256.Int) (wasCold bool) {
	i := w.findSlotOf(a, key)
	wasCold = w.warmSlot(i)
	value.SetBytes32(w.fetchSlot(i).After[:])
	return wasCold
}

func (w *world) Store(a compiled.Account, key, value *uint256.Int) (price uint64, wasCold bool) {
	i := w.findSlotOf(a, key)
	wasCold = w.warmSlot(i)
	access := w.fetchSlot(i)
	var original, current uint256.Int
	price, refund := compiled.StorePrice(original.SetBytes32(access.Before[:]), current.SetBytes32(access.After[:]), value)
	if w.refund += uint64(refund); !value.Eq(&current) {
		value.PutUint256(w.change(w.slots[i].value)[:])
	}
	return price, wasCold
}

func (w *world) Log(from compiled.Account, topics []uint256.Int, data []byte) {
	firstTopic, firstByte := len(w.logTopics), len(w.logData)
	for i := range topics {
		topics[i].PutUint256(extend(&w.logTopics)[:])
	}
	w.logData = append(w.logData, data...)
	w.logs = append(w.logs, entry.Log{Address: w.accounts[from].address, Topics: w.logTopics[firstTopic:], Data: w.logData[firstByte:]})
}
