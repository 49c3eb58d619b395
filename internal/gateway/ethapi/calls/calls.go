// Package calls has the methods that run an unsigned transaction and save nothing: eth_call, eth_estimateGas,
// eth_createAccessList, eth_simulateV1 and eth_fillTransaction.
//
// It turns their arguments into a Simulation, which is one message on one position's state, under the client's overrides.
// Package dryrun fetches that state, and shares the cores. Package traces runs the same simulations under a tracer.
package calls

import (
	"weft.dev/weft/internal/gateway/ethapi"
)

// An Engine makes simulations. It has no state of its own.
type Engine struct{ *ethapi.Backend }

type eth struct{ Engine }

// Namespaces returns this package's methods, for ethapi.Backend.API.
func Namespaces(e Engine) ethapi.Namespaces { return ethapi.Namespaces{"eth": eth{e}} }
