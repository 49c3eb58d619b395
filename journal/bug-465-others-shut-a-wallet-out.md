# Bug 465: a wallet was shut out for good when others added state

**Fixed, but for the last paragraph's case.** A tester of teams found it.

## How it showed
An address filled its half of a sponsor's quota, and two others then filled a third. Every transaction of the first was refused from then on, even one that only cleared its own slots.

## Cause
An address that is well past its share was taken to have misled the predictions, and could send nothing. But a share is as much as is free, so others shrink it.

## Fix
Such an address may send what adds nothing. A gateway stops it altogether only once it has seen it add more than was predicted there.
So an address that does mislead gets one more burst at each gateway, and after each restart, within the bound on unfinished transactions.

`TestAnAddressWhoseShareOthersHaveShrunkMayStillUseAndClearItsState` fails without the fix.

## One race shut it out again
A tester of the fix had the wallet overwrite a slot while a keeper cleared it through another gateway. The overwrite came second and added 100 bytes, and any excess at all counted as misleading.

Now the first excess sets a ceiling: what the address held, and a 256th of the quota. The gateway stops it only while it holds more than that, so what is cleared makes room again. The ceiling goes once the address is no longer well past its share.
A 64th was tried first, but let a misleading address take 68% of a quota at three gateways that restart, which `TestOneAddressCannotUseUpTheState` refuses.

`TestAnAddressPastItsShareIsStoppedOnlyForAddingMuchMore` fails without the mend.

It costs that 256th at each gateway, and after each restart. An honest address whose lost races add more than that in all (40 slots of a quota of 1 MiB) is still stopped at that gateway, until some state is cleared or the quota is raised.
`TestAnAddressThatHasLostManyRacesMayStillClearItsState` shows that, and is expected to fail. No fix was built: a misleading address's transactions are also predicted to clear state.
