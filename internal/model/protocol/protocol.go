// Package protocol is the schema of every call between nodes: one file for each role that answers, and one for
// each protocol that several roles share. Encodings are generated from these definitions.
package protocol

import (
	"weft.dev/weft/internal/model/cluster"
)

//go:generate go tool msgp -io=false -tests=false -file . -o protocol_gen.go
//msgp:replace common.Address with:[20]byte
//msgp:replace compat.Version with:uint8
//msgp:replace common.Hash with:[32]byte
//msgp:replace entry.MixSeed with:[32]byte
//msgp:replace entry.Position with:uint64
//msgp:replace entry.Group with:uint16
//msgp:tuple None

// None is an empty request or reply.
type None struct{}

// Method ids: 1-29 sequencers, 30-59 relays, 60-89 hosts, 90-109 gateways, 110-129 any node, 130-139 history nodes, 150-159 forerunners.
const (
	sequencer  = cluster.Sequencer
	relay      = cluster.Relay
	host       = cluster.Host
	gateway    = cluster.Gateway
	lane       = cluster.Lane
	forerunner = cluster.Forerunner
	history    = cluster.History
	operator   = cluster.Operator
)
