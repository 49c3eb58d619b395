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
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/packing"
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

// Each file that the next two tests read has the encodings of one release's empty messages, and is never recorded again.

// Nodes of an earlier release that shares a wire protocol with this one take part in a rolling upgrade, and refuse
// a message with more or fewer fields. So a field that was added since must be left out while it is empty.
func TestEmptyMessagesAreThoseOfTheReleaseBefore(t *testing.T) {
	if compat.Wire.Oldest == compat.Wire.Newest {
		t.Skip("no earlier release talks to this one")
	}
	for version := compat.Wire.Oldest; version < compat.Wire.Newest; version++ {
		expectEmpty(t, version, describeAll())
	}
}

// The live types read what versions 2 and later have stored, and their hashes cover those bytes.
func TestEmptyStoredTypesAreThoseOfEveryRelease(t *testing.T) {
	structs := map[reflect.Type]string{}
	for _, stored := range []any{Proposal{}, entry.Batch{}, entry.Placement{}, Result{}, Head{}, Proof{}, Roster{}, MoveState{}, Lane{}} {
		describe(reflect.TypeOf(stored), structs)
	}
	for version := compat.Version2; version < compat.Wire.Newest; version++ {
		if compared := expectEmpty(t, version, structs); compared < 30 {
			t.Errorf("only %d types of release %d were compared", compared, version)
		}
	}
}

// expectEmpty returns how many of the types the release had.
func expectEmpty(t *testing.T, version compat.Version, structs map[reflect.Type]string) (compared int) {
	text, err := os.ReadFile(fmt.Sprintf("golden/empty-%d.txt", version))
	if err != nil {
		t.Fatal(err)
	}
	released := map[string]string{}
	for line := range strings.Lines(string(text)) {
		name, encoded, _ := strings.Cut(strings.TrimSpace(line), " ")
		released[name] = encoded
	}
	for kind := range structs {
		message, encodes := reflect.New(kind).Interface().(msgp.Marshaler)
		if then, had := released[kind.String()]; had && encodes {
			if compared++; hex.EncodeToString(packing.AppendMessage(nil, message)) != then {
				t.Errorf("an empty %v is %x, but release %d has %s: see docs/upgrades.md", kind, packing.AppendMessage(nil, message), version, then)
			}
		}
	}
	return compared
}

func describeAll() map[reflect.Type]string {
	structs := map[reflect.Type]string{}
	for _, body := range rpc.Bodies {
		describe(reflect.TypeOf(body()), structs)
	}
	describe(reflect.TypeFor[entry.Batch](), structs) // which is sent compressed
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
