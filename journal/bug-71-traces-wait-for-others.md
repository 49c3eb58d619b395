# Bug 71: two clients held up everybody's traces and full blocks

## How it showed

Two clients queued heavy calls, and then four traces each. A third client's small trace took 28 s.

## Cause

A trace took one of the gateway's eight turns for large replies, and then waited for a core behind its own client's calls.

## Fix

Traces take no such turn. A trace is encoded, and its room in the reply reserved, while its run still has a core of the slow class. Those cores are few and fairly shared, so they bound the traces that are being built, as the turns did.

## Tests

The reproducer in `lab/cases/reads`.

## Cost

Encoding a trace now counts towards its client's half core, so one client gets large traces more slowly. That was not measured.

## Review

A tester who had not written the fix checked by reading that no trace holds a shared turn while it waits, and that the turns for large outputs end with their calls. The reproducer was run again, and had changed only by its mark. Nothing was found.
