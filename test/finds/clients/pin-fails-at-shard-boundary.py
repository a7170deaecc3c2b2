#!/usr/bin/env python3
# Shows that a relayed lookup whose bucket lies across a boundary between shards is refused as too large once the index
# is 16 times the pin's size, and not about 60. The same refuses `--relay --candidates 512`, with about 600 entries in the
# bucket, where the limit is 2,048. The other buckets are as large, and are answered.
# Here: nine nodes, `key size 1000`, and then 25,000 hashes. CONTROL=1 has six nodes, whose one boundary no bucket crosses.
from clients import *
import collections
import re


def test():
    w = Workspace()
    c = ready_index(w, "cluster", PORT, "--nodes", "6" if CONTROL else "9", "--fronts", "1")
    pin = re.search(r"hdx1\.\S{46,47}", c.admin("key", "size", "1000").stdout).group(0)
    cids = [cid_of(str(i)) for i in range(25000)]
    publish_as(c, "alice", "site", cids)
    relay = start_proxy(w, "relay", PORT + 80, "--index", c.front_urls[0])
    wait("the estimate", lambda: json.loads(request(c.front_urls[0] + "/hushdex/v1/layout")[1])["keys"] > 20000)
    failed = 0
    for name, flags in ("pin " + pin[:7], ["--pin", pin]), ("--candidates 512", ["--candidates", "512"]):
        lines = [json.loads(line) for line in w.run("find", "--relay", relay, "--json", *flags, stdin="\n".join(cids[:600]), check=False).stdout.splitlines()]
        seen = collections.Counter(line.get("error", "found" if line.get("records") else "nobody") for line in lines)
        print(name, dict(seen))
        failed += sum(n for why, n in seen.items() if "exceed" in why)
    print(*[line for line in c.admin("status", check=False).stdout.splitlines() if "pin" in line.lower()], sep="\n")
    return failed > 0, "%d of 1,200 relayed lookups were refused as too large, at 25 times the pin's size" % failed


main(test)
