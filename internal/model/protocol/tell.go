package protocol

import "weft.dev/weft/internal/platform/rpc"

//msgp:tuple TellRequest

// Tell gives a host what another replica of its group has run, so that it need not run those entries too.
// It believes none of that: see package host/sharing. A call that is lost costs only time.
var Tell = rpc.Define[TellRequest, None](68, "Tell", host)

// A TellRequest holds outcomes in any order, compressed. Package host/sharing has the layout.
type TellRequest struct {
	Outcomes []byte
}
