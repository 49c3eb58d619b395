package store_test

import (
	"context"
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A host closes its store while requests and measurements are under way, and Pebble panics if it is used after that.
func TestEveryMethodMayBeCalledAfterClose(t *testing.T) {
	s := open(t, vfs.NewMem())
	must(t, s.Apply([]protocol.Result{{Outcome: &entry.Outcome{Verdict: entry.Committed}}}, 0))
	must(t, s.Close())
	ended, end := context.WithCancel(t.Context()) // what runs until its context ends is stopped before Close
	end()
	for method, call := range reflect.ValueOf(s).Methods() {
		if method.Name == "Condemn" || method.Name == "AppendEvents" { // neither has anything to do with the database
			continue
		}
		t.Run(method.Name, func(*testing.T) {
			var args []reflect.Value
			for in := range call.Type().Ins() {
				if args = append(args, reflect.Zero(in)); in.Kind() == reflect.Pointer {
					args[len(args)-1] = reflect.New(in.Elem())
				} else if in == reflect.TypeFor[context.Context]() {
					args[len(args)-1] = reflect.ValueOf(ended)
				}
			}
			call.Call(args)
		})
	}
}
