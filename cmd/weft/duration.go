package main

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

const day = 24 * time.Hour

// A duration is a flag that takes what time.ParseDuration does, after any number of days: 30d, 1d12h, 90m.
type duration time.Duration

func (d *duration) Type() string { return "duration" }

func (d *duration) String() string {
	if t := time.Duration(*d); t > 0 && t%day == 0 {
		return fmt.Sprintf("%dd", t/day)
	}
	return time.Duration(*d).String()
}

func (d *duration) Set(text string) (err error) {
	var days float64
	rest := text
	if number, after, ok := strings.Cut(text, "d"); ok {
		days, err = strconv.ParseFloat(number, 64)
		rest = "0s" + after
	}
	var t time.Duration
	if err == nil {
		t, err = time.ParseDuration(rest)
	}
	if err != nil || !(days >= 0) || t < 0 || days*float64(day)+float64(t) >= math.MaxInt64 {
		return fmt.Errorf("%q is not a duration such as 90s, 10m, 12h or 30d", text)
	}
	*d = duration(time.Duration(days*float64(day)) + t)
	return nil
}
