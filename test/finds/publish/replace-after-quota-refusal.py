#!/usr/bin/env python3
"""A `publish --replace` takes a temporary context that the index holds only in part for one that it holds.

MODE=unlist (default): a --replace is cut short, and acknowledged. A second and a third have its files too, and exceed the quota. The third unlists them.
MODE=stuck: one --replace exceeds the quota. The next has a list that fits it three times, and never ends.
CONTROL=1: the quota is so small during the oversized run that none of its entries get in.
Promise P5: content in both old and new stays listed throughout, even if interrupted or short of quota.
Cause: underWay.override (publisher/replace.go) keeps the newest temporary context that /contexts lists, and removes the older ones first.
"""

from rig import *

STUCK = os.environ.get("MODE") == "stuck"


def test() -> tuple[bool, str]:
    c = Cluster().up()
    url = "http://127.0.0.1:%d" % (PORT + 40)
    publish = ["publish", "--ingest", c.ingest_urls[0], "--dir", c.root + "/chain", "--url", url]

    def site(port: int, hs: list[bytes], *flags: str) -> subprocess.CompletedProcess[str]:
        with open(c.root + "/list", "w") as f:
            f.write("\n".join(str(Cid(b"\x01\x55" + h)) for h in hs))
        run = c.run(*publish, "--listen", "127.0.0.1:%d" % port, "--context", "site", "--file", c.root + "/list", *flags, check=False)
        say(len(hs), flags, "exit", run.returncode, run.stderr[-400:])
        return run

    first, second, third = hashes("first", 5), hashes("second", 50), hashes("third", 300000)
    provider = site(PORT + 40, first, "--addr", "/dns4/a.example/tcp/1").stderr.split("Provider ")[1].split(",")[0]
    c.admin("provider", "quota", provider, "--hashes", "1000" if CONTROL else "150000")
    if STUCK:
        site(PORT + 40, first + third, "--replace", "--timeout", "10s")
        if CONTROL:
            site(PORT + 40, first + third[:45000], "--replace", "--timeout", "5s")
            c.admin("provider", "quota", provider, "--hashes", "150000")
        run = site(PORT + 40, first + third[:45000], "--replace", "--timeout", "30s")
        return run.returncode != 0, "with a quota of 150,000, replacing 5 hashes by 45,005 exits with %d: %s" % (run.returncode, run.stderr[-250:])
    c.children.append(spawn([HUSHDEX, *publish, "--listen", url[7:], "--serve"], c.root + "/serve.log"))
    wait("--serve", lambda: "Acknowledged" in open(c.root + "/serve.log").read(), 20, 0.05)
    site(PORT + 41, first + second, "--replace", "--timeout", "60ms")
    wait("the first replacement's content", lambda: c.found(second, provider) == 50, 90, 0.05)
    site(PORT + 41, first + second[:25] + third + second[25:], "--replace", "--timeout", "10s")
    before = c.found(second, provider)
    site(PORT + 41, first + second[:25] + third[:250000] + second[25:], "--replace", "--timeout", "10s")
    after = c.found(second, provider)
    return after < 50, "of 50 files in all three lists, %d are listed after the second run and %d after the third" % (before, after)


main(test)
