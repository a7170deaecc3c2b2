#!/usr/bin/env python3
"""A provider whose publisher answers every request for its head is hidden, or deleted, as silent. Lookups say "nobody".

Trigger: workers have --hide-after (with MODE=delete, --delete-after). The publisher's store of entries is down for 8 s, and it
answers those requests with 503: for the last 4 s with "Retry-After: 3600". Then it serves everything, and announces again.
With MODE=limit there is one worker, and one request for entries gets 429 with that header. That takes over five minutes.

Promise (I22, C7, P12): only a silent provider is hidden, "until it responds". Silence counts only time spent asking (chain/silence.go).

Cause: pacer.acquire (ingest/fetch/pacer.go) fails each later request to the address with errPaused, also for the head, without sending it.
round.catchUp (ingest/chain/round.go) calls unheard for any missing head, so the pause that the workers keep counts as the publisher's silence.

CONTROL=1 leaves the header out.
"""

from rig import *

MODE = os.environ.get("MODE", "hide")


def test() -> tuple[bool, str]:
    c, chain, other = Cluster().up(), Chain(), Chain()
    for i, name in enumerate(c.named("ingest")):
        c[name].kill()
        if i == 0 or MODE != "limit":
            c[name].start("--poll", "1s", "--delete-after" if MODE == "delete" else "--hide-after", "20s")
    other.ad(b"other", hashes("other", 5))
    c.publish(c.serve(other))
    server, content = c.serve(chain), hashes("old", 20)
    first = chain.ad(b"old", content)
    c.publish(server)
    entries, began, refused = str(chain.chunks(hashes("new", 20))), time.time(), []
    pause = {} if CONTROL else {"Retry-After": "3600"}

    def hook(name: str, handler: QuietHandler) -> bool:
        age = time.time() - began
        if name != entries or age > 8 or MODE == "limit" and refused:
            return False
        refused.append(age)
        return handler.reply(429 if MODE == "limit" else 503, b"", pause if MODE == "limit" or age > 4 else {})

    server.hook = hook
    chain.ad(b"new", hashes("new", 20))
    while (found := c.found(content, chain.id)) == len(content) and time.time() < began + (360 if MODE == "limit" else 60):
        c.announce(server)
        time.sleep(2)
    seen = "%.0f s after %d requests for entries were refused, and none for the head, %d of %d acknowledged hashes are found; their status is %s"
    return found < len(content), seen % (time.time() - began, len(refused), found, len(content), c.ad_status(first))


main(test)
