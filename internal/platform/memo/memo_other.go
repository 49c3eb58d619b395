//go:build !linux

package memo

import (
	"errors"
	"os"
)

// Path returns nothing: only Linux has a known place for a Memo.
func Path(_, _ string) string { return "" }

// Open locks the memo at a path, for the node with a folder.
func Open(_, _ string) (*Memo, error) { return nil, errors.ErrUnsupported }

func overwrite(file *os.File, data []byte) error {
	_, err := file.WriteAt(data, 0)
	return err
}
