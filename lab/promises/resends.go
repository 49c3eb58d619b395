package main

import (
	"slices"
	"time"

	"github.com/tidwall/gjson"
)

// learnsLogEndIn is how long a gateway that nothing hinders may take to read a send, and to learn where the log then ended.
const learnsLogEndIn = 2 * time.Second

func hasCode(c *Call, code int) bool { return c.Error != nil && c.Error.Code == code }

// isAcknowledged reports whether a plain send's answer says that the transaction has its final position.
func isAcknowledged(c *Call) bool {
	return c.Method == "eth_sendRawTransaction" && (c.found() || hasCode(c, codeAlreadyKnown))
}

// saysWillRun reports whether a send's answer promises that the transaction runs, wherever that may be.
func saysWillRun(c *Call) bool { return c.found() || isAcknowledged(c) || isLeftToRun(c) }

// isLeftToRun reports whether a send has ended saved, but without an outcome. The second words are those of the first three releases.
func isLeftToRun(c *Call) bool { return c.says("will execute") || c.says("is saved") }

// mayBeOfThirdRelease reports whether a call's gateway may not have promised S8 and B7, nor a position with a hash.
func (j *judge) mayBeOfThirdRelease(c *Call) bool { return c.Began < j.ThirdReleaseUntil }

// judgeHash is for a plain send that got the hash. No client may have had the receipt, or an answer that stands for it, when it began.
func (j *judge) judgeHash(c *Call, s *story) {
	j.right("S1", c.Ended, hashIn(c.answer()) == s.Hash(), "another hash: %v", c)
	if s.place != nil && !j.mayBeOfThirdRelease(c) {
		wasTold := slices.ContainsFunc(s.sends, func(other *Call) bool {
			return other.Ended < c.Began && isAcknowledged(other) && !j.mayBeOfThirdRelease(other)
		})
		j.right("S8", c.Ended, s.doneAt >= c.Began && !wasTold, "a client knew that it had run, so it should be already known: %v", c)
	}
}

// judgeAlreadyKnown allows that answer only where the gateway could not tell that the transaction had yet to run.
func (j *judge) judgeAlreadyKnown(c *Call, s *story) {
	isWellFormed := isAcknowledged(c) && c.Error.Message == "already known" && hashIn(gjson.ParseBytes(c.Error.Data)) == s.Hash()
	if !j.right("S8", c.Ended, isWellFormed && s.place != nil, "it never ran, or that is not the documented answer: %v", c) {
		return
	}
	j.totals["sends that were already known"]++
	hasCopy := slices.ContainsFunc(s.sends, func(other *Call) bool { return other != c && mayRun(other) && other.Began < c.Ended })
	ranMuchLater := j.unbornAt(s.place.position) > c.Began+learnsLogEndIn && !j.Untimed
	mayBeHindered := slices.ContainsFunc(j.inForce(c.Began-aftermath, c.Ended), func(f *Fault) bool { return f.Class != outage })
	j.right("S8", c.Ended, hasCopy && !ranMuchLater || mayBeHindered, "it had yet to run, and should get the hash: %v", c)
}
