package protocol

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
)

func TestWhichLogsAreAnAddressesTransfers(t *testing.T) {
	var (
		transfer = common.HexToHash("0xddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef")
		single   = common.HexToHash("0xc3d58168c5ae7397731d063d5bbf3d657854427343f4c083240f7aacaa2d0f62")
		batch    = common.HexToHash("0x4a39dc06d4c0dbc64b70af90fd698a233a518aa5d07e595d983b8c0526c8f7fb")
	)
	address, own, other := common.Address{19: 1}, common.Hash{31: 1}, common.Hash{31: 2}
	for want, cases := range map[bool]map[string][]common.Hash{
		true: {
			"ERC-20 sent":         {transfer, own, other},
			"ERC-721 received":    {transfer, other, own, other},
			"ERC-1155 sent":       {single, other, own, other},
			"a batch of ERC-1155": {batch, other, other, own},
		},
		false: {
			"the number of an NFT":     {transfer, other, other, own},
			"the operator of ERC-1155": {single, own, other, other},
			"another event":            {other, own, own},
			"too few topics":           {transfer, own},
			"no topics":                nil,
		},
	} {
		for name, topics := range cases {
			if IsTransferOf(address, &entry.Log{Topics: topics}) != want {
				t.Errorf("%s: want %v", name, want)
			}
		}
	}
}
