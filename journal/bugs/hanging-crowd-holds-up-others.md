# Publishers that hung held up a sound one that was once late

Found by a model that did not write the code. It came with [a worker's budget](../a-workers-budget.md), and was never released.

- **Showed:** `limits/hanging-crowd-holds-up-others`. Beside 5,000 publishers that hung, entries that needed 1.5 s took 23 s.
- **Cause:** A first try gets a second. Missing that marked the address as unanswered, so the second try queued behind every hanging publisher's poll.
- **Fix:** Second tries have a quarter of the connections, and do not queue for it. If it is full, the newest ends the oldest, which then queues as unanswered. The same entries take 2.6 s, as in 7273c2bc.
- **Cost:** Unanswered addresses have three eighths of the connections, where they had half, so a hanging crowd is polled a quarter less often. In the seconds in which thousands begin to hang, a late answer can still lose its place.
- **Test:** `TestALateAnswerDoesNotWaitBehindPublishersThatHang`.
