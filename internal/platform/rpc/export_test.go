package rpc

import "weft.dev/weft/internal/model/compat"

// Pretend makes the peer's caller another release.
func (p *Peer) Pretend(wire, rules compat.Span) { p.hello = hello{wire: wire, rules: rules} }
