package cluster

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/text/encoding/unicode"
)

const (
	someone  = "abababababababababababababababababababab"
	firstKey = "0x0000000000000000000000000000000000000000000000000000000000000001"
)

func withGenesis(accounts string) string {
	return "{\n\"chainId\": 1,\n\"genesis\": {\n" + accounts + "\n}}\n"
}

func TestANullInAnAccountIsZero(t *testing.T) {
	got, err := parse([]byte(withGenesis(`"` + someone + `": {"balance": null, "nonce": null, "storage": null}`)))
	if want, _ := parse([]byte(withGenesis(`"` + someone + `": {}`))); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestAFileAsPeopleSaveItIsTheCleanOne(t *testing.T) {
	clean := withGenesis(`"0x` + someone + `": {"balance": "0x3e8", "nonce": 16, "code": "0x00", "storage": {"` + firstKey + `": "` + firstKey + `"}}`)
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	var want File
	if err := json.Unmarshal([]byte(clean), &want); err != nil {
		t.Fatal(err)
	}
	for name, saved := range map[string]string{
		"clean":               clean,
		"a byte order mark":   "\ufeff" + clean,
		"UTF-16":              utf16,
		"Windows' line ends":  strings.ReplaceAll(clean, "\n", "\r\n"),
		"capitals":            strings.Replace(clean, "chainId", "chainID", 1),
		"no 0x":               strings.NewReplacer("0x"+someone, someone, firstKey, firstKey[2:]).Replace(clean),
		"short words":         strings.ReplaceAll(clean, firstKey, "0x01"),
		"a decimal balance":   strings.Replace(clean, `"0x3e8"`, `"1000"`, 1),
		"a number as balance": strings.Replace(clean, `"0x3e8"`, `1000`, 1),
		"leading zeros":       strings.Replace(clean, `"0x3e8"`, `"0x03e8"`, 1),
		"a hex nonce":         strings.Replace(clean, `16`, `"0x10"`, 1),
	} {
		if got, err := parse([]byte(saved)); err != nil || got.GenesisHash() != want.GenesisHash() || !reflect.DeepEqual(got, &want) {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func TestNoPartOfAFileIsIgnored(t *testing.T) {
	account := `"0x` + someone + `": `
	for _, c := range []struct{ saved, line, cause string }{
		{withGenesis("") + `{"limits": {"requireKey": true}}`, "line 6", "after top-level value"},
		{"{\"limits\": {\"requireKey\": true},\n\"limits\": {}}", "line 2", "duplicate"},
		{"{\"limits\": {\"requireKey\": true,\n\"RequireKey\": false}}", "line 2", "duplicate"},
		{"{\n\"limits\": {\"requireKeys\": true}}", "line 2, at /limits/requireKeys", "unknown"},
		{"{\n\"groups\": \"4\"}", "line 2, at /groups", "string"},
		{"{\n\"groups\": 4,\n}", "line 2", "','"},
		{withGenesis(account + "{},\n\"" + strings.ToUpper(someone) + `": {}`), "line 5", "duplicate"},
		{withGenesis(account + `{"storage": {"0x01": "0x01",` + "\n\"" + firstKey + `": "0x02"}}`), "line 5", "duplicate"},
		{withGenesis(account + "{\n" + `"balanse": "1"}`), "line 5", "unknown"},
		{withGenesis(account + "{\n" + `"balance": "-1"}`), "line 5", "negative"},
		{withGenesis(account + "{\n" + `"balance": 1e18}`), "line 5", "1e18"},
		{withGenesis(`"0xabab": {}`), "line 4", "length"},
	} {
		if _, err := parse([]byte(c.saved)); err == nil || !strings.HasPrefix(err.Error(), c.line) || !strings.Contains(err.Error(), c.cause) {
			t.Errorf("%s\ngives %v, want %q and %q", c.saved, err, c.line, c.cause)
		}
	}
}

func TestAMistypedStoreIsNoFolder(t *testing.T) {
	for store, isRight := range map[string]bool{
		"": true, "history": true, "s3/history": true, "/mnt/a:b": true, "./s3:b": true, "s3://weft/main": true,
		"s3:/weft": false, "s3:weft": false, "s3//weft": false, "S3://weft": false, " s3://weft": false, "gs://weft": false, "~/history": false,
	} {
		f := example()
		f.History.Store = store
		if err := f.Validate(); (err == nil) != isRight {
			t.Errorf("%q gives %v", store, err)
		}
	}
}

// The hash is what release 48af630c gave for this file.
func TestAnEarlierReleasesGenesisKeepsItsHashAndItsState(t *testing.T) {
	pointer := "0xef0100" + someone
	f, err := parse([]byte(withGenesis(`"` + someone + `": {"Bal_ance": "", "nonce": "", "code": "` + pointer + `", "storage": {"": null, "0X01": "0XAB"}},
		"0x` + strings.Repeat("cd", 20) + `": {"balance": null, "code": "0x", "storage": {}}, "0x` + strings.Repeat("ef", 20) + `": null`)))
	if err != nil {
		t.Fatal(err)
	}
	const hash = "f4796a43754e2b6378c6fdf14df7bc28d73270d6c915dd27fb4f90092d4cda34"
	if f.GenesisHash() != hash || !f.IsContract(f.Genesis[common.HexToAddress(someone)]) {
		t.Errorf("its hash is %s, and its delegators are %v", f.GenesisHash(), f.GenesisDelegators())
	}
	if f.GenesisDelegates = true; f.GenesisHash() == hash {
		t.Error("a network that has run could be given another state")
	}
}
