//go:build !race

package clocktest

var childSettings []string
