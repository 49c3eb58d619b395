package devnet

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
)

// Build compiles weft into a folder and returns its path, for a test's Config.Binary.
func Build(ctx context.Context, dir string) (string, error) {
	binary := filepath.Join(dir, "weft")
	if output, err := exec.CommandContext(ctx, "go", "build", "-o", binary, "weft.dev/weft/cmd/weft").CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return binary, nil
}
