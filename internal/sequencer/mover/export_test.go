//go:build slow

package mover

var Advance = advance
