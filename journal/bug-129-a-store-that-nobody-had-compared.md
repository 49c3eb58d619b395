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
