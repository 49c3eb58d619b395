package clocktest

import (
	"slices"
	"strings"
	"testing"
)

// onTheRealClock lists, by their reason, the tests that serve connections in their own process and can't use the fake clock.
var onTheRealClock = map[string][]string{
	"They ask the kernel when bytes arrived, whether they were delivered, or whether the client has left.": {
		"TestAHandshakeWhoseClientHasLeftIsNotMade",
		"TestAnEffectLapsesIfItsPostLayUnread",
		"TestAnEffectLapsesIfItsRequestLayBehindAPile",
		"TestAPromptEffectHoldsOnASaturatedSocket",
		"TestASendThatLayUnreadIsAbandonedOnceItsSocketIsClosed",
		"TestASendThatLayUnreadIsSubmittedOnlyIfItsClientStillWaits",
		"TestNoEffectHoldsIfItsClientLeavesInTheMiddleOfTheReply",
		"TestNoEffectHoldsIfTheLinkToItsClientIsCut",
		"TestTheEffectsOfRepliesThatArriveHold",
	},
	"They test the raw system calls of package rpc, and its alarm.": {
		"TestAConnectionThatTakesNothingHoldsUpNoOther",
		"TestClosingEndsTheWaitForDelayedBytes",
		"TestDelayedBytesArriveWholeAndNeverEarly",
		"TestDelayedWritesTravelTogether",
		"TestSocketCarriesMoreThanTheKernelHolds",
		"TestSocketReportsFailures",
	},
	"A real browser is their client. They are slow tests, and so have cores of their own.": {
		"TestFourHundredGroupsFitOnAScreen",
		"TestTheDemoInABrowser",
		"TestTheExplorerInABrowser",
		"TestWhatFailsToLoadIsNotShownAsAFact",
	},
	"Writers to a full WebSocket wait for a sync.Mutex. Every reply takes that lock, so it is no wait.Mutex.": {
		"TestABusySubscriptionLeavesTheSocketsOthersTheirTurn",
		"TestSubscriptions",
	},
}

// Require ends a test that is about to use a network on the real clock by accident. Benchmarks need that clock.
func Require(tb testing.TB) {
	tb.Helper()
	name, _, _ := strings.Cut(tb.Name(), "/")
	if Fake() || !strings.HasPrefix(name, "Test") {
		return
	}
	for _, names := range onTheRealClock {
		if slices.Contains(names, name) {
			return
		}
	}
	tb.Fatalf("on the real clock, a busy machine can fail this test. Begin it with: if clocktest.Run(t, %s) { return }", name)
}
