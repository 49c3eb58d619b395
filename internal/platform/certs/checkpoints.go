package certs

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"

	"weft.dev/weft/internal/platform/durable"
)

// CheckpointsFile has the secret from which history nodes derive the key that signs checkpoints. No other node needs it.
const CheckpointsFile = "checkpoints.secret"

// madeFile says that a folder has had a secret. A new secret is a new signer, whose proofs every bridge refuses.
const madeFile = "checkpoints.made"

const secretBytes = 32

// secretText adds a checksum, since a damaged secret would otherwise be just another key.
func secretText(secret []byte) []byte {
	return fmt.Appendf(nil, "%x-%08x", secret, crc32.ChecksumIEEE(secret))
}

// makeCheckpointsSecret makes a folder's first secret, but only beside the authority's key: all history nodes must have the same.
func makeCheckpointsSecret(dir string) error {
	path, mark := filepath.Join(dir, CheckpointsFile), filepath.Join(dir, madeFile)
	switch hasSecret, isMarked := HasCheckpointsSecret(dir), isThere(mark); {
	case !HasAuthority(dir), hasSecret && isMarked:
		return nil
	case isMarked:
		return fmt.Errorf("%s is missing: copy it from a history node's machine. To give checkpoints a new signer instead, delete %s", path, mark)
	case !hasSecret:
		secret := make([]byte, secretBytes)
		rand.Read(secret)
		if err := durable.WriteFile(path, append(secretText(secret), '\n'), 0o600); err != nil {
			return err
		}
	}
	return durable.WriteFile(mark, nil, 0o600)
}

// HasCheckpointsSecret is false only if a folder is known to lack the CheckpointsFile.
func HasCheckpointsSecret(dir string) bool {
	_, err := os.Lstat(filepath.Join(dir, CheckpointsFile))
	return !os.IsNotExist(err)
}

// CheckpointsSecret reads a folder's.
func CheckpointsSecret(dir string) ([]byte, error) {
	path := filepath.Join(dir, CheckpointsFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	digits, _, _ := bytes.Cut(text, []byte("-"))
	secret, _ := hex.AppendDecode(nil, digits) // the comparison fails too
	if len(secret) != secretBytes || !bytes.Equal(bytes.TrimSpace(text), secretText(secret)) {
		return nil, fmt.Errorf("%s is damaged: copy it from another history node's machine", path)
	}
	return secret, nil
}
