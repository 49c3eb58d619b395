package mover

var Advance = advance
