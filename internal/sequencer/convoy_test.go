package sequencer

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestAConvoyLeavesAtOnceIfItIsRareAndTogetherIfNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		left := make(chan int, 10)
		c := convoy{depart: func(s []submit) { left <- len(s) }}
		for range 5 {
			c.join(submit{})
			time.Sleep(convoyEvery / 8)
		}
		time.Sleep(2 * convoyEvery)
		c.join(submit{})
		synctest.Wait()
		close(left)
		var sizes []int
		for n := range left {
			sizes = append(sizes, n)
		}
		if want := []int{1, 4, 1}; !slices.Equal(sizes, want) {
			t.Errorf("convoys of %v, want %v", sizes, want)
		}
	})
}
