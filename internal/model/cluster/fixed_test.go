package cluster_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
)

// Every folder and backup is labelled with a hash of these bytes.
func TestTheFixedSettingsKeepTheirEncoding(t *testing.T) {
	for want, file := range map[string]cluster.File{
		`[7,2,null]`: {},
		`[7,2,{"0x0100000000000000000000000000000000000000":{"nonce":3}}]`: {Genesis: map[common.Address]cluster.Account{{1}: {Nonce: 3}}},
		`[7,2,"ab"]`:    {Import: "ab"},
		`[7,2,"ab",99]`: {Import: "ab", GenesisBlock: 99},
	} {
		if file.ChainID, file.Groups = 7, 2; string(file.FixedSettings()) != want {
			t.Errorf("got %s, want %s", file.FixedSettings(), want)
		}
	}
}
