# Bug 526: a host's recheck raced with its own watcher

## How it showed
CI's race detector failed `TestAGroupThatTheLogNoLongerReachesTurnsToHistory` at `7f7b87fc`. The race had been there since `4694166b`, and several full runs had passed.

## Cause
`recheckSome` has a goroutine that ends the check once replicas have confirmed the last position. When history gave a shorter page, the function lowered that same variable.
The two met only if the check had taken over a second. The check was ending by then, so no result was affected.

## Fix
The page's end has a variable of its own. A search of the syntax trees for any variable that is assigned after a goroutine has captured it found no other such race in the product.

## Test and cost
The test above, under the race detector. With a pause of 1.5 s put in before history is asked, it showed the race in one of two short runs without the fix, and in neither of two with it. The fix costs nothing.
