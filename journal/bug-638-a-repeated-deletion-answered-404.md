# Bug 638: on a store that answers 404 to a repeated deletion, proofs stopped

**Fixed.** It was found on real processes by a model that tried other systems' bugs, with an imitation of what public reports say of Google's S3 endpoint. No real cloud was tried.

Two history nodes delete the same old vow. The second got `NoSuchKey`, so it never forgot that vow, and every later proof failed. A lost object of `unsealed/` was not written again either, since it is deleted first.
`Store.Delete` promises to remove an object *if it exists*, and the bucket passed the 404 on.

It now succeeds if the answer is `NoSuchKey` and a listing lacks the object, as a read already does. The code alone would not do: the client makes that code up for any 404 without a body of its own, such as a proxy's. The listing is made only after such an answer.

The test is `TestADeletionThatAnswers404SucceedsOnlyIfTheObjectIsGone`.
