package calls

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestAnAuthorizationIsReadWholeOrRefused(t *testing.T) {
	const address, signature = `"address":"0x1111111111111111111111111111111111111111"`, `"r":"0x01","s":"0x2"`
	const unsigned = address + `,"chainId":"0x0","nonce":"0x0"`
	for given, want := range map[string]string{
		`{` + unsigned + `}`: "",
		`{` + unsigned + `,"yParity":null,"r":null,"s":null}`:               "",
		`{` + unsigned + `,"yParity":"0x1",` + signature + `}`:              "",
		`{` + unsigned + `,"v":"0x1c",` + signature + `}`:                   "",
		`{` + unsigned + `,` + signature + `}`:                              "'yParity'",
		`{` + unsigned + `,"yParity":"0x1","r":"0x1"}`:                      "'s'",
		`{` + unsigned + `,"yParity":"0x100",` + signature + `}`:            "fit in a byte",
		`{` + unsigned + `,"signature":{` + signature + `}}`:                `"signature"`,
		`{` + strings.Replace(unsigned, "addr", "contractAddr", 1) + `}`:    `"contractAddress"`,
		`{` + address + `,"nonce":"0x0"}`:                                   "'chainId'",
		`{` + address + `,"chainId":"0x0","nonce":null}`:                    "'nonce'",
		`{"chainId":"0x0","nonce":"0x0","yParity":"0x0",` + signature + `}`: "'address'",
		`null`: "'chainId'",
	} {
		var args Args
		err := json.Unmarshal([]byte(`{"authorizationList":[`+given+`]}`), &args)
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v; want %q", given, err, want)
		}
		if err == nil && strings.Contains(given, signature) && args.Authorizations[0].V != 1 {
			t.Errorf("%s gave %+v", given, args.Authorizations[0])
		}
	}
}
