package protocol

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
)

var rewrite = flag.Bool("rewrite", false, "record the messages anew")

// TestGoldenMessages makes sure that nobody changes a message without thinking of the release before.
// Most of what hosts and relays store is one of these types too.
func TestGoldenMessages(t *testing.T) {
	structs := map[string]string{}
	for _, body := range rpc.Bodies {
		describe(reflect.TypeOf(body()), structs)
	}
	describe(reflect.TypeFor[entry.Batch](), structs) // which is sent compressed
	got := slices.Sorted(maps.Values(structs))
	path := fmt.Sprintf("golden/wire-%d.txt", compat.Wire.Newest)
	if *rewrite {
		if err := os.WriteFile(path, []byte(strings.Join(got, "")), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	text, err := os.ReadFile(path)
	want := slices.Collect(strings.Lines(string(text)))
	if err != nil || !slices.Equal(got, want) {
		changed := slices.DeleteFunc(slices.Concat(want, got), func(line string) bool { return slices.Contains(want, line) && slices.Contains(got, line) })
		t.Errorf("these differ from %s (%v):\n%s"+
			"If the release before can't exchange them with this one, that takes a new version: see docs/upgrades.md. Then record them:\n"+
			"go test ./internal/sequencer/order ./internal/model/protocol -run Golden -rewrite", path, err, strings.Join(changed, ""))
	}
}

// describe adds a line for each struct that a type is made of.
func describe(t reflect.Type, structs map[string]string) {
	switch t.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		describe(t.Elem(), structs)
	case reflect.Struct:
		if _, seen := structs[t.String()]; seen {
			return
		}
		structs[t.String()] = ""
		var fields []string
		for field := range t.Fields() {
			if field.IsExported() {
				fields = append(fields, field.Name+" "+field.Type.String())
				describe(field.Type, structs)
			}
		}
		structs[t.String()] = fmt.Sprintf("%v {%s}\n", t, strings.Join(fields, "; "))
	}
}
