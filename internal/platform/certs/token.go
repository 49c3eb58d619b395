package certs

import (
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"

	"weft.dev/weft/internal/model/cluster"
)

// MetricsToken returns the secret that opens a node's private metrics. It is derived from a key, which it does not give away.
// So the node and the operator both know it without another file, and it is of no use at any other node.
// On a listed machine that key is the machine's, since a node there may have one of its own that the operator's folder lacks.
func MetricsToken(dir string, file *cluster.File, n cluster.Node) (string, error) {
	pair, purpose := n.Name, "weft metrics"
	if m, isListed := file.MachineAt(n.Machine()); isListed && exists(dir, machinePair(m.Name)) {
		pair, purpose = machinePair(m.Name), purpose+" of "+n.Name
	}
	own, err := loadPair(dir, pair)
	if err != nil {
		return "", err
	}
	key, err := x509.MarshalPKCS8PrivateKey(own.PrivateKey)
	if err != nil {
		return "", err
	}
	token, err := hkdf.Key(sha256.New, key, nil, purpose, 16)
	return hex.EncodeToString(token), err
}
