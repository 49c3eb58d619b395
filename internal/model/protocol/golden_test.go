package protocol

import (
	"encoding/hex"
	"flag"
	"fmt"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tinylib/msgp/msgp"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/platform/rpc"
)

var rewrite = flag.Bool("rewrite", false, "record the messages anew")

// TestGoldenMessages makes sure that nobody changes a message without thinking of the release before.
// Most of what hosts and relays store is one of these types too.
func TestGoldenMessages(t *testing.T) {
	got := slices.Sorted(maps.Values(describeAll()))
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

// Nodes of an earlier release take part in a rolling upgrade, and refuse a message with more or fewer fields.
// So a field that was added since must be left out while it is empty. Each file is a release's, and is never recorded again.
func TestEmptyMessagesAreThoseOfTheReleaseBefore(t *testing.T) {
	now := map[string]string{}
	for kind := range describeAll() {
		if message, ok := reflect.New(kind).Interface().(msgp.Marshaler); ok {
			encoded, err := message.MarshalMsg(nil)
			if err != nil {
				t.Fatal(err)
			}
			now[kind.String()] = hex.EncodeToString(encoded)
		}
	}
	for version := compat.Wire.Oldest; version < compat.Wire.Newest; version++ {
		text, err := os.ReadFile(fmt.Sprintf("golden/empty-%d.txt", version))
		if err != nil {
			t.Fatal(err)
		}
		for line := range strings.Lines(string(text)) {
			if name, then, _ := strings.Cut(strings.TrimSpace(line), " "); now[name] != then && !slices.Contains(retiredMessages, name) {
				t.Errorf("an empty %s is %q, but release %d sends and expects %q: see docs/upgrades.md", name, now[name], version, then)
			}
		}
	}
}

// retiredMessages went with their methods, which no node calls. An earlier release's command gets an error.
var retiredMessages = []string{"protocol.TimeConfirmation"}

func describeAll() map[reflect.Type]string {
	structs := map[reflect.Type]string{}
	for _, body := range rpc.Bodies {
		describe(reflect.TypeOf(body()), structs)
	}
	return structs
}

// describe adds a line for each struct that a type is made of.
func describe(t reflect.Type, structs map[reflect.Type]string) {
	switch t.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		describe(t.Elem(), structs)
	case reflect.Struct:
		if _, seen := structs[t]; seen {
			return
		}
		structs[t] = ""
		var fields []string
		for field := range t.Fields() {
			if field.IsExported() {
				fields = append(fields, field.Name+" "+field.Type.String())
				describe(field.Type, structs)
			}
		}
		structs[t] = fmt.Sprintf("%v {%s}\n", t, strings.Join(fields, "; "))
	}
}
