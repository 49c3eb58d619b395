package version1

import (
	"encoding/hex"
	"testing"
)

// Every literal in this file was printed by the release 470fde3b, and never changes.

func TestBlockHashesAreThoseOfTheRelease(t *testing.T) {
	want := map[uint64]string{
		0:   "0xc6fa0a5413e56e22c9122dc6679a7f567f52fe1462794cf39e0060e67c17887c",
		1:   "0x2e3086c435ced7899d49fb3433736e9b55f96dac13e30b74607ad0e0ed26af36",
		2:   "0xf59c7282742ae3b29dc9f440e6fe8e13b2d33e6af3dd1f599672c017eaed40b1",
		257: "0xea892b181d3bee3260f24f23c7c0e08f3b547b6bda8ed7716dec3477658df665",
		258: "0x7802c9ff0e482bb711092ba4078cec9093faf1552efd1058980807067fa71fbe",
		600: "0xf65187cbf9d8f984f4fc0a657c94c502d9babf0d832b3451fa50ac37cba82c23",
	}
	var a Ancestry
	for n := range uint64(601) {
		if n > 0 {
			a = a.Next(1_800_000_000 + n/10 + n/250*7)
		}
		if hash, ok := want[n]; ok && (a.Hash().Hex() != hash || a.Header().Hash() != a.Hash()) {
			t.Errorf("block %d has the hash %v and its header %v, not %s", n, a.Hash(), a.Header().Hash(), hash)
		}
	}
	if got := hex.EncodeToString([]byte(a)); got != "ecec5acc7bde558ae8f512d194bd0f84562b3f21dd4c475bf8f628139817768ad702a9a4a7da060601010a0f080a01010a09010101" {
		t.Errorf("the ancestry is encoded as %s", got)
	}
}

func TestSystemTransactionsAreThoseOfTheRelease(t *testing.T) {
	for want, got := range map[string]string{
		"0xa5b16313b6e0163529adf2d6c1d8c5a070f7f8217b3a835b1a30696b24089b17": Opening(1).Hash.Hex(),
		"0x1fce24b3fa0cdfb5c3ed9a3149d6287c3c698d22c5042714d37bcee50a16d01f": Opening(1 << 40).Hash.Hex(),
		"0xac323d4acbecc7af100cdfe701a80e3289382c344bc57494d5bc842ede718665": Voided(1).Hash.Hex(),
		"0xb8aca3126c5a2cb7f17679ea246b47c3dcf894c78b3dff808862ca037a5601b3": Voided(1 << 40).Hash.Hex(),
		"0xecd5238038E42B9141a653b3EaE2D48633dFBc41":                         SystemAddress.Hex(),
	} {
		if got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestLogIndexIsThatOfTheRelease(t *testing.T) {
	if got := LogIndex(3, 5); got != 0x30005 {
		t.Errorf("got %#x", got)
	}
}
