#!/usr/bin/env python3
# Shows that a relay whose --index URLs lead to two indexes makes readers without a pin say "nobody has it" for acknowledged content,
# about half of the time, in turns of 3 s. The relay has no check of `cluster` at all: it offers the key of whichever index it asked
# last, and readers try again until they reach that one. Both URLs are healthy from the start, where the Go client gives ErrMixedIndexes.
# CONTROL=1 gives the relay two URLs of the same index.
from clients import *
import collections


def test():
    w = Workspace()
    production, staging = ready_index(w, "production", PORT, "--nodes", "3"), ready_index(w, "staging", PORT + 30, "--nodes", "3")
    cids = [cid_of(str(i)) for i in range(100)]
    publish_as(production, "alice", "site", cids)
    publish_as(staging, "bob", "site", [cid_of("other")])
    urls = ["--index", production.find_urls[0], "--index", (production if CONTROL else staging).find_urls[1]]
    print("asked directly:", w.run("find", *urls, cids[0], check=False).stderr.strip() or "found")
    relay = start_proxy(w, "relay", PORT + 80, *urls)
    seen, end = collections.Counter(), time.time() + 40
    while time.time() < end:
        seen[("found", "nobody has it", "error")[w.run("find", "--relay", relay, cids[0], check=False).returncode]] += 1
        time.sleep(0.2)
    print("the relay's /ready: %d, and its log: %r" % (request(relay + "/ready")[0], open(w.path("relay-%d.log" % (PORT + 80))).read()))
    return seen["nobody has it"] > 0, "through the relay: %s" % dict(seen)


main(test)
