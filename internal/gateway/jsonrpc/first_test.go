package jsonrpc

import (
	"reflect"
	"testing"

	"github.com/tidwall/gjson"
)

func TestALoneStringIsReadAsAnyOtherElement(t *testing.T) {
	for _, text := range []string{`["0xab"]`, `[""]`, `["]"]`, `["é"]`, `["a","b"]`, `["a\u0062"]`, `["a\""]`, `[ "a" ]`, `["a",1]`, `[["a"]]`, `[]`} {
		array := gjson.Get(`{"params":`+text+`}`, "params")
		var want []gjson.Result
		for _, element := range array.ForEach {
			want = append(want, element)
		}
		if got := first(array, maxParams); !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %#v, want %#v", text, got, want)
		}
	}
}
