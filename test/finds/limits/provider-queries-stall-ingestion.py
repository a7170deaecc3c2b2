"""One stranger asks a worker about one provider with many contextual extended providers, and all providers' announces and removals wait.

Trigger: a provider has 1,900 contexts with an extended provider, within its 4 MiB. One address keeps 1,000 requests for /explain/ID
waiting at one of two workers, which is within its limit. Each answer is under 1 kB. The worker that is asked can take over 6 GB.
Promise: docs/promises.md, "Users are isolated from each other", and docs/ingestion.md: an announce gets 204 once it is logged.
Cause: view.providerStatus (ledger/view/provider.go) reads and returns every contextual extension, also for /explain, which shows none.
The leader runs strangers' queries and the rounds' own in the same four queues, oldest first (catalog/queries.go), and bounds only their number.
So every worker's queries wait for longer than control.CallTimeout, and no round begins.
The control makes the same requests about a small provider.
"""

import collections
from concurrent.futures import ThreadPoolExecutor

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().plan(workers=2).start().await_healthy()
    large, servers = Chain(), [c.serve(Chain()) for _ in range(6)]
    addrs = ["/dns4/mirror-%d.storage-provider.example.org/tcp/443/https" % n for n in range(30)]
    mirror = Key()
    for i in range(1900):
        large.ad(b"%d" % i, hashes("large %d" % i, 1), extended=[(large.key, [], b""), (mirror, addrs, BITSWAP)])
    c.announce(c.serve(large))
    c.await_state(large.head, seconds=120)
    for server in servers:
        server.chain.ad(b"site", hashes(server.chain.id, 1))
        c.publish(server)

    url = c.workers[0].url + "/explain/" + (servers[0].chain if CONTROL else large).id
    done, asked, refused = threading.Event(), collections.Counter(), collections.Counter()

    def ask(first: float) -> None:
        time.sleep(first)
        while not done.is_set():
            asked[request(url, timeout=30)[0]] += 1
            time.sleep(1)

    def remove(server: Server) -> int:
        """Announces a removal to the other worker, and returns the seconds until lookups show it, up to 60."""
        began = time.time()
        announce = json_announce(server.chain.ad(b"site", remove=True), server.multiaddr())
        while (status := request(c.workers[1].url + "/announce", *announce, timeout=15)[0]) != 204 and time.time() < began + 60:
            refused[status] += 1
        until(lambda: c.providers_of(hashes(server.chain.id, 1)) == [set()], began + 60 - time.time(), 1)
        return min(round(time.time() - began), 60)

    for i in range(1000):
        threading.Thread(target=ask, args=(i / 200,), daemon=True).start()
    time.sleep(10)
    with ThreadPoolExecutor(len(servers)) as pool:
        took = sorted(pool.map(remove, servers))
    say("problems:", c.problems(), "MiB:", {p.name: p.mib() for p in c.procs})
    done.set()
    return took[-1] >= 30, "other providers' removals showed after %s s (60 means not yet); their announces failed with %s, and the stranger got %s" % (
        took, dict(refused), dict(asked))


main(test, join_threads=False)
