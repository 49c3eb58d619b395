package sim

import (
	"testing"

	"weft.dev/weft/lab/known"
)

// A change to a core gives each seed another run, so a pass of these tests does not show that their bugs are fixed.

func TestASenderWhoseCreationsFailEndsSoon(t *testing.T) {
	if err := Run(200570, nil).Err; err != nil {
		t.Fatal(err)
	}
}

func TestALightCallEndsSoonInGroupsOfOneHost(t *testing.T) {
	known.Bug(t, 358)
	if err := Run(1832, nil).Err; err != nil {
		t.Fatal(err)
	}
}

func TestAStandbyStoresAnEntrySoonWhileAnotherGroupIsPaused(t *testing.T) {
	known.Bug(t, 379)
	if err := Run(512834, nil).Err; err != nil {
		t.Fatal(err)
	}
}

func TestEachUseInTheLanesMapFollowsTheOutputBeforeIt(t *testing.T) {
	known.Bug(t, 380)
	if err := Run(524966, nil).Err; err != nil {
		t.Fatal(err)
	}
}
