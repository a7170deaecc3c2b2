# A reader that was given a local copy also sent lookups to the index

- **Showed:** `find` and both clients used all of their URLs. A gateway refused the mix, but only once the copy was running.
- **Cause:** Only the gateway looked at the copy's header, and a copy that is not running sends none.
- **Fix:** Both clients stop for good once they have heard from a copy and from the index. Their first lookup waits for every URL beside a copy, and for any URL on loopback beside a remote one. A gateway's fallback waits too.
- **Cost:** A reader cannot start while such a loopback URL is down. One that expects a name now asks all of its URLs once.
- **Left:** A copy on another machine looks like a server of the index until it answers. Waiting for every URL would cure that, but then one server that is down would keep every reader from starting.
- **Tests:** The cases with `+` in `client/testdata/indexes.json`, which both clients run.
