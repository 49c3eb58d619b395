# Bug 514: another network deleted a running sequencer's memo

## How it showed
A tester started `weft dev` in a mount namespace that hid another network's folder, as a container that shares `/dev/shm` would. One of that network's sequencers then restarted beside a dead one, and the log waited for the dead one. Nothing was lost.

## Cause
A sequencer that starts deletes the memos of networks whose folders are gone. It took a folder that it could not see for one that is gone.

## Fix
A memo names its writer's mount namespace, and only a node in the same one may delete it. To test the owner's lock instead would have missed an owner that is just restarting, and could have kept that from taking the lock.
`TestTheMemoOfAnotherContainerIsNotSwept` fails without the fix.

## Cost
A container that is deleted leaves two small files for each sequencer, until the next boot. Earlier releases still sweep as they did, and their memos are swept as before.
