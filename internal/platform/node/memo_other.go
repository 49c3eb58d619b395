//go:build !linux

package node

import "errors"

// MemoPath returns nothing: only Linux has a known place for a Memo.
func MemoPath(_, _ string) string { return "" }

func openMemo(_, _ string) (*Memo, error) { return nil, errors.ErrUnsupported }
