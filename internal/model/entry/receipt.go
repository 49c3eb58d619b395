package entry

import "github.com/ethereum/go-ethereum/core/types"

// EncodeReceipt returns the receipt as Ethereum's tries hold it. It needs only the first of the transaction's signed bytes.
func (o *Outcome) EncodeReceipt(raw []byte) []byte {
	receipt := &types.Receipt{CumulativeGasUsed: o.GasUsed, Logs: make([]*types.Log, len(o.Logs))}
	if isTyped := raw[0] <= 0x7f; isTyped {
		receipt.Type = raw[0]
	}
	if o.Verdict == Committed {
		receipt.Status = types.ReceiptStatusSuccessful
	}
	for i, log := range o.Logs {
		receipt.Logs[i] = &types.Log{Address: log.Address, Topics: log.Topics, Data: log.Data}
	}
	receipt.Bloom = types.CreateBloom(receipt)
	encoded, _ := receipt.MarshalBinary() // every receipt encodes
	return encoded
}
