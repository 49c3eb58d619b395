// Package explorer has the methods that block explorers need: Otterscan's, and the console's lists of an address's transactions and transfers.
//
// Whatever is found by an address comes from history's index, so it fails while history is away or behind.
package explorer

import (
	"weft.dev/weft/internal/gateway/ethapi"
	"weft.dev/weft/internal/gateway/ethapi/traces"
)

type weft struct{ *ethapi.Backend }

// Namespaces returns this package's methods, for ethapi.Backend.API.
func Namespaces(r traces.Replayer) ethapi.Namespaces {
	return ethapi.Namespaces{"ots": ots{r}, "erigon": erigon{r.Backend}, "weft": weft{r.Backend}}
}
