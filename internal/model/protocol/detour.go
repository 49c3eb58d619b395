package protocol

import "weft.dev/weft/internal/platform/rpc"

// Detour has a sequencer carry the bytes of a gateway's connection to another sequencer. TLS runs inside, from end to end.
var Detour = rpc.Define[DetourRequest, DetourReply](44, "Detour", gateway)

// A DetourStep is what a DetourRequest does with the connection.
type DetourStep uint8

const (
	DetourOpen DetourStep = iota + 1 // which closes the gateway's earlier one to the same sequencer
	DetourWrite
	DetourRead // which waits for bytes
	DetourClose
)

// A DetourRequest is one step. The caller has at most one write and one read under way.
type DetourRequest struct {
	To         string
	Connection uint64 // a random number
	Step       DetourStep
	Bytes      []byte
}

// A DetourReply has what a read found.
type DetourReply struct{ Bytes []byte }
