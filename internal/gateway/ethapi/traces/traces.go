// Package traces has the methods that run a transaction or a call again under a tracer: debug_trace… and trace_….
//
// Nothing stores a trace. A saved transaction runs on the state just before its position, from hosts or, once they have
// pruned that, from history. Such a run is repeatable, so a trace that is too large to hold is streamed, with one run for each part.
package traces

import (
	"weft.dev/weft/internal/gateway/ethapi"
	"weft.dev/weft/internal/gateway/ethapi/calls"
)

// A Replayer runs transactions again. It has no state of its own.
type Replayer struct{ calls.Engine }

type debug struct{ Replayer }

// Namespaces returns this package's methods, for ethapi.Backend.API.
func Namespaces(r Replayer) ethapi.Namespaces {
	return ethapi.Namespaces{"debug": debug{r}, "trace": flat{r}}
}
