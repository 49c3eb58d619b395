# Bug 129: a host answered from a wrong store, because its replicas were slow

## How it showed
`TestAnOutvotedHostRebuilds` failed once, on a very busy machine. A host that was started on a store with a wrong value gave that value to a reader, and was outvoted only two seconds later.

## Cause
A host compares its store with its replicas' before it first answers, but it waited only half a second for them, and that includes making the connections. With no answer, it went on.
The times in that run's log fit this, and the host had run entries that it would otherwise have taken from a replica.

## Fix
After it opens a store, a host asks up to six times while some replica is too slow and no other has got as far as itself (`seekVote`, in `internal/host`). A replica that is down refuses at once, and is not waited for.

## Tests
`TestAHostAsksSlowReplicasAgainBeforeItAnswers` fails without the fix. The test that showed it is unchanged.

## Cost
A host starts up to 2.5 s later if a replica is paused or cut off, and no other is as far as itself. After that it goes on alone, as it must: it may be its group's last.

## Review

By reading only: the tries end after six, and at once when the host stops. Only the first comparison of an open store is repeated. One replica that is as far as the host is enough, since a difference from it stops the host's answers. No hole was found.

## It came back: replicas that answer at once, but have stored less

`TestAnOutvotedHostRebuilds` failed once more. A reviewer of the second release found the cause by reading, and a tester of disks showed it on real processes, 8 times of 8: a gateway gave the planted value, with `/readyz` "ok".

The review above missed that a *quick* answer can be of no use either. A replica stores lazily, so it may answer for an earlier position, at which all agree. One that is opening its store answers "not ready". `seekVote` took both for the end of the matter.

The rule no longer counts tries or looks at how long a survey took. A host that has just opened a store compares again for as long as no replica has got to its end, and some replica is alive and yet may: slow, opening its store, or behind and not stranded.
It also asks those that are behind to store that far, which a quiet host would otherwise put off. The bound stays at 3 s, because a replica that is alive may still be cut off from the log, and the group must then go on with this host.

`TestAHostWaitsUntilAReplicaCanCompareItsWholeStore` fails without the fix, in both its cases. The tester's two cases passed three times each with it.

**Cost:** a host starts up to 3 s later if its only live replicas are behind and can't catch up. A host with an empty store no longer waits at all.

## And again: replicas that start a moment later

A tester of that fix started a whole group as after a power cut, with the wrong host one second ahead. Its replicas refused the connection, so it waited for nobody. A receipt then had the wrong value, 3 times of 3, and that stayed.

The mistake was to sort silent replicas into those that may yet answer and those that are down. Now every replica that gives no answer is waited for, within the same 3 s. The test has a third case, which fails without this.

The tester's case now passes, 3 times of 3, if the replicas were stopped gently. As written it still failed. There the kill costs the replicas all that they had stored, so they copied the wrong host's snapshot. It passes since the second fix of [bug 361](bug-361-a-replica-copied-unconfirmed-results.md).

**Cost:** a host whose replicas are all down starts 3 s later.
**What is left:** after those 3 s the host answers alone, as a group's last host must. If it has computed wrongly, that is [bug 177](bug-177-a-node-that-computes-wrongly.md).
