package certs

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/asn1"
	"encoding/pem"
	"fmt"
	"io/fs"
	"path/filepath"

	"weft.dev/weft/internal/platform/durable"
)

// A file belongs in a folder of certificates.
type file struct {
	Name string
	Data []byte
}

// filesOf puts the certificate last: once that is there, the pair is left alone.
func filesOf(name string, pair tls.Certificate) []file {
	key, _ := x509.MarshalPKCS8PrivateKey(pair.PrivateKey) // it knows Ed25519
	return []file{{name + ".key", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})}, {name + ".crt", encodeChain(pair.Certificate...)}}
}

func encodeChain(certificates ...[]byte) (text []byte) {
	for _, c := range certificates {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: c})...)
	}
	return text
}

// save writes the files in order, each of them whole.
func save(dir string, files []file) error {
	for _, f := range files {
		mode := fs.FileMode(0o600)
		if filepath.Ext(f.Name) == ".crt" {
			mode = 0o644
		}
		if err := durable.WriteFile(filepath.Join(dir, filepath.Base(f.Name)), f.Data, mode); err != nil {
			return err
		}
	}
	return nil
}

// seal encrypts files for whoever has the key of a pair, so that they can travel in the log.
func seal(reader tls.Certificate, files []file) ([]byte, error) {
	box, err := boxOf(reader)
	if err != nil {
		return nil, err
	}
	plain, err := asn1.Marshal(files)
	return box.Seal(nil, nil, plain, nil), err
}

// unseal saves sealed files in a folder.
func unseal(reader tls.Certificate, sealed []byte, dir string) error {
	box, err := boxOf(reader)
	if err != nil {
		return err
	}
	plain, err := box.Open(nil, nil, sealed, nil)
	if err != nil {
		return fmt.Errorf("the files in the log were sealed for another key: %w", err)
	}
	var files []file
	if _, err := asn1.Unmarshal(plain, &files); err != nil {
		return err
	}
	return save(dir, files)
}

func boxOf(reader tls.Certificate) (cipher.AEAD, error) {
	key, err := hkdf.Key(sha256.New, reader.PrivateKey.(ed25519.PrivateKey).Seed(), nil, "sealed files", 32)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}
