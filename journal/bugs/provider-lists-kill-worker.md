# Requests for long lists got a worker killed

Found by a model that did not write the code.

- **Showed:** `limits/provider-lists-kill-worker`, and with `MODE=many`: 16 readers of a list of 46 MB killed a worker of 4 GiB. In `limits/provider-queries-stall-ingestion`, 1,000 requests about one large provider took 6 GB and stopped all ingestion.
- **Cause:** Each request read, described and encoded its own answer, at about eight times its size. Only their number was bounded.
- **Fix:** Requests for the same answer share one, if they come before it is begun. Lists are made one at a time and item by item, and are refused past a bound in bytes. Answers about one provider first take room for the largest reply. A large answer is written only when the listener has room for it.
- **Test:** `TestRequestsForLargeAnswersShareThemAndWaitForMemory`, which covers every such path, `TestAListPastTheWorkersMemoryIsRefused` and `TestNoRequestGetsAnAnswerThatWasBegunBeforeIt`.

Streaming was not chosen. The listener sends an answer whole, and a failure in the middle would leave a status of 200.
