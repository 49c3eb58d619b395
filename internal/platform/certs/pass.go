package certs

import (
	"crypto/tls"
	"crypto/x509"
	"slices"
)

// passMark is the organization of a pass.
const passMark = "holder of the authority's key"

// IsPass reports whether a verified certificate is a pass: the operator's, made anew by a process that has the authority's key.
// A pass is never written, so the theft of operator.key gives none. A node that can't tell which certificates have been revoked
// still obeys it, since its maker could have made any certificate. It has the number of the operator's, and is revoked with that.
func IsPass(c *x509.Certificate) bool { return slices.Contains(c.Subject.Organization, passMark) }

// withPass returns a pass in place of the operator's certificate, if the folder has the key of the authority that signed that.
// Most commands need none, and run where that key is not kept, or is for root alone.
func withPass(dir string, own tls.Certificate) (tls.Certificate, error) {
	ca, missing := loadPair(dir, authority)
	if missing != nil || own.Leaf.CheckSignatureFrom(ca.Leaf) != nil {
		return own, nil
	}
	return newPass(ca, own.Leaf.SerialNumber.Uint64())
}

func newPass(ca tls.Certificate, serial uint64) (tls.Certificate, error) {
	pass := operatorLeaf(serial)
	pass.Subject.Organization = []string{passMark}
	return sign(pass, &ca)
}
