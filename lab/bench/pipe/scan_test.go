package pipe

import (
	"encoding/json"
	"testing"
)

// Fields must agree with encoding/json on whatever is valid, and survive whatever is not.
func FuzzFields(f *testing.F) {
	for _, seed := range []string{
		`{}`, `{"a":1}`, ` { "a" : [1, {"b": "]}"}] ,"c":null }` + "\n", `{"a":"\\","b":"\"}\\\"","":true}`, `{"a":`, `{"a":"`, `{"a":[}`, ``,
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		got := map[string]string{}
		for name, value := range Fields(text) {
			var unescaped string
			json.Unmarshal([]byte(`"`+string(name)+`"`), &unescaped)
			got[unescaped] = string(value)
		}
		var want map[string]json.RawMessage
		if json.Unmarshal(text, &want) != nil {
			return
		}
		for name, value := range want {
			if got[name] != string(value) || len(got) != len(want) {
				t.Fatalf("%s: got %q", text, got)
			}
		}
	})
}
