package certs

import (
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
)

// MetricsToken returns the secret that opens a node's private metrics. It is derived from the node's key, which it does not give away.
// So the node and the operator both know it without another file, and it is of no use at any other node.
func MetricsToken(dir, name string) (string, error) {
	own, err := loadPair(dir, name)
	if err != nil {
		return "", err
	}
	key, err := x509.MarshalPKCS8PrivateKey(own.PrivateKey)
	if err != nil {
		return "", err
	}
	token, err := hkdf.Key(sha256.New, key, nil, "weft metrics", 16)
	return hex.EncodeToString(token), err
}
