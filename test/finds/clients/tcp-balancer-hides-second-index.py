#!/usr/bin/env python3
"""Behind a balancer of TCP with two indexes, a relay and the TypeScript client say "nobody has it" again 30 s after they have seen both.

Only the first index has the content. The readers are made to meet both, and then keep their connections, which lead to the second.
Later the balancer is mended, and those that were told the name must recover. CONTROL=1 leaves the second index out. Needs node 20."""

from clients import *
from readers import Balancer, app


def test():
    w = Workspace()
    js, cid = js_client(w), cid_of("content")
    right, other = ready_index(w, "right", PORT, "--nodes", "3"), ready_index(w, "other", PORT + 100, "--nodes", "3")
    publish_as(right, "alice", "site", [cid])
    a, b = right.find_urls[0], (right if CONTROL else other).find_urls[0]
    balancers = [Balancer(PORT + n) for n in (81, 82, 83, 84)]
    name = json.loads(right.admin("status", "--json", check=False).stdout)["name"]

    def lead_to(*urls):
        for balancer in balancers:
            balancer.lead_to(*urls)

    lead_to(a)
    readers = {}
    for way, url in ("index", balancers[0].url), ("relay", start_proxy(w, "relay", PORT + 80, "--index", balancers[1].url)):
        readers[way] = app(w, js, {way: url})
    readers["named index"] = app(w, js, {"index": balancers[2].url, "expect": name})
    readers["named relay"] = app(w, js, {"relay": start_proxy(w, "relay", PORT + 85, "--index", balancers[3].url, "--expect", name)})

    def ask():
        time.sleep(0.5)
        return {way: reader(cid) for way, reader in readers.items()}

    if set(ask().values()) != {"found"}:
        raise SetupFailed("the index does not serve")
    for first in b, a:
        lead_to(first)
        ask()
    lead_to(*[b] * 6, a, a)
    wrong = sorted({way for _ in range(90) for way, got in ask().items() if got == "nobody"})
    lead_to(a)
    recovered = any({got for way, got in ask().items() if "named" in way} == {"found"} for _ in range(90))
    return bool(wrong) or not recovered, 'said "nobody" in 45 s: %s; recovered once mended: %s' % (wrong, recovered)


main(test)
