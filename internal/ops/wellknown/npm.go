package wellknown

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// fetch returns the contract's file from its package. It installs nothing, and runs none of the package's scripts.
func (c *contract) fetch(ctx context.Context, chain *big.Int) ([]byte, error) {
	dir, err := os.MkdirTemp("", "weft-npm-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	var complaint bytes.Buffer
	npm := exec.CommandContext(ctx, "npm", "pack", "--loglevel=error", "--ignore-scripts", c.npm)
	npm.Dir, npm.Stderr = dir, &complaint
	name, err := npm.Output()
	if err != nil {
		return nil, fmt.Errorf("npm pack %s: %w %s", c.npm, err, &complaint)
	}
	packed, err := os.Open(filepath.Join(dir, strings.TrimSpace(string(name))))
	if err != nil {
		return nil, err
	}
	defer packed.Close()
	unzipped, err := gzip.NewReader(packed)
	if err != nil {
		return nil, err
	}
	wanted := strings.Replace(c.file, "CHAIN", chain.String(), 1)
	for archive := tar.NewReader(unzipped); ; {
		switch header, err := archive.Next(); {
		case err == io.EOF:
			return nil, fmt.Errorf("%s has nothing for chain %v: ask its makers to sign a deployment, or put the contract in the genesis", c.npm, chain)
		case err != nil:
			return nil, err
		case header.Name == "package/"+wanted:
			return io.ReadAll(archive)
		}
	}
}
