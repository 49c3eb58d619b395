package certs

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
)

// HashAuthority tells one network's certificates from another's. The caller must know that the folder has them.
func HashAuthority(dir string) string {
	authority, _ := os.ReadFile(filepath.Join(dir, Files(Operator)[0]))
	return fmt.Sprintf("%x", sha256.Sum256(authority))
}
