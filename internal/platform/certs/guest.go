package certs

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/durable"
)

// PassLife is how long a Pass is valid.
const PassLife = 24 * time.Hour

// A Pass lets a new machine call the sequencers as a guest, and opens the key that they keep for it.
type Pass struct {
	Authority, Certificate []byte
	Seed                   []byte // of the certificate's key
}

// Invite returns a pass, the name on it, and the machine's key and certificate sealed for its holder. It needs the authority's key.
func Invite(dir string, m cluster.Machine) (pass Pass, guest string, sealed []byte, err error) {
	ca, err := loadAuthority(dir, m.Address)
	if err == nil {
		err = MakeMachines(dir, []cluster.Machine{m})
	}
	if err != nil {
		return pass, "", nil, err
	}
	machine, err := loadPair(dir, machinePair(m.Name))
	if err != nil {
		return pass, "", nil, err
	}
	guest = "guest-" + strings.ToLower(rand.Text())
	c := leaf(guest, cluster.Guest)
	c.NotAfter = time.Now().Add(PassLife)
	own, err := sign(c, &ca)
	if err != nil {
		return pass, "", nil, err
	}
	pass = Pass{ca.Certificate[0], own.Certificate[0], own.PrivateKey.(ed25519.PrivateKey).Seed()}
	sealed, err = seal(own, filesOf(machinePair(m.Name), machine))
	return pass, guest, sealed, err
}

// AsGuest returns the configuration with which the pass's holder calls.
func (p Pass) AsGuest() (*tls.Config, error) {
	both, err := x509.ParseCertificates(slices.Concat(p.Authority, p.Certificate))
	if err != nil || len(both) != 2 || len(p.Seed) != ed25519.SeedSize {
		return nil, errors.New("the token is damaged")
	}
	if end := both[1].NotAfter; time.Now().After(end) {
		return nil, fmt.Errorf("the token expired at %v: \"weft machine add\" makes another", end)
	}
	pool := x509.NewCertPool()
	pool.AddCert(both[0])
	return configOf(p.pair(), pool), nil
}

// SaveAuthority begins a machine's folder of certificates. It refuses another network's.
func (p Pass) SaveAuthority(dir string) error {
	path, text := filepath.Join(dir, authority+".crt"), encodeChain(p.Authority)
	if found, err := os.ReadFile(path); err == nil && !bytes.Equal(found, text) {
		return fmt.Errorf("%s is another network's. Nothing was changed", path)
	}
	return errors.Join(durable.MkdirAll(dir, 0o700), durable.WriteFile(path, text, 0o600))
}

// Unseal saves the machine's key and certificate.
func (p Pass) Unseal(dir string, sealed []byte) error {
	return unseal(p.pair(), sealed, dir)
}

func (p Pass) pair() tls.Certificate {
	return tls.Certificate{Certificate: [][]byte{p.Certificate}, PrivateKey: ed25519.NewKeyFromSeed(p.Seed)}
}
