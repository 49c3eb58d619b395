# Bug 276: a refusal for a quota went to other clients too, with the team's name and use

## How it showed
A tester had a team that was at its quota, and a client without a key, send the same bytes to one gateway at the same moment, as a relayer and its user may.
In 18 of 20 tries the second was told "quota exceeded", with the team's name, its use and its quota. That breaks X4. It was also not that client's quota, so its own send would have run.

## Cause
A duplicate joins the first client's job. `refuse` gave all of a job's requests the words that the quota had chosen for that client.

## Fix
A quota's refusal goes only to the requests of the job's own client. Others are told to try again, in words without a name or a figure, and their next send is admitted by their own quota.
The same holds where the answer is "unknown", which quotes the refusal. No other refusal of the pool names a client.

## Test
`TestAQuotasRefusalIsOnlyForItsOwnClient`, in `gateway/txpool`, fails without the fix. With the tester's script on real processes, the second client now got "try again" 16 times and its hash 4 times.

## Cost
None. The second client still has to send again, and learns that somebody else had sent those bytes and was not admitted.

## Review
Another tester ran the script on real processes: "try again" 17 times and the hash 3 times, and never the team's name. The test passed ten times, and fails without the fix. The answer "unknown" was only read.
