#!/usr/bin/env python3
"""Shows that a second `publish --replace` unlists acknowledged content that is in both its list and the first's.

Trigger: a --replace is cut short, and the index acknowledges its advertisement all the same, so lookups show the new files.
The next --replace has those files too, and more. Readers are told "nobody" for them until all of its entries are in.
MODE=quota: the second list exceeds the quota, so they stay unlisted.
Promise (P5; providers.md): content that is in both the old and the new stays listed throughout, even if interrupted or short of quota.
Cause: underWay.drafts (publisher/replace.go) removes the earlier temporary context before it adds the new one, even if the index lists that.
CONTROL=1 lets the first replacement finish.
"""

from rig import *

QUOTA = os.environ.get("MODE") == "quota"


def test() -> tuple[bool, str]:
    c = Cluster().up()
    url = "http://127.0.0.1:%d" % (PORT + 40)
    publish = ["publish", "--ingest", c.ingest_urls[0], "--dir", c.root + "/chain", "--url", url]

    def name(h: bytes) -> str:
        return str(Cid(b"\x01\x55" + h))

    def site(port: int, hs: list[bytes], *flags: str) -> subprocess.CompletedProcess[str]:
        with open(c.root + "/list", "w") as f:
            f.write("\n".join(map(name, hs)))
        return c.run(*publish, "--listen", "127.0.0.1:%d" % port, "--context", "site", "--file", c.root + "/list", *flags, check=False)

    first, second, third = hashes("first", 5), hashes("second", 5), hashes("third", 400000)
    provider = site(PORT + 40, first, "--addr", "/dns4/a.example/tcp/1").stderr.split("Provider ")[1].split(",")[0]
    c.children.append(spawn([HUSHDEX, *publish, "--listen", url[7:], "--serve"], c.root + "/serve.log"))
    c.children.append(spawn([HUSHDEX, "gateway", "--index", c.find_urls[0], "--listen", "127.0.0.1:%d" % (PORT + 42)], c.root + "/gateway.log"))
    wait("--serve", lambda: "Acknowledged" in open(c.root + "/serve.log").read(), 20, 0.05)
    site(PORT + 41, first + second, "--replace", "--timeout", "1m" if CONTROL else "60ms")
    wait("the first replacement's content", lambda: c.found(second, provider) == 5, 90, 0.05)
    wait("its acknowledgement", lambda: c.ad_status(c.chain_status(type("Chain", (), {"id": provider}))["Head"]["/"]).get("Indexed"), 10, 0.05)

    answers: list[int] = []
    done = threading.Event()

    def read() -> None:
        while not done.wait(0.005):
            answers.append(request("http://127.0.0.1:%d/cid/%s" % (PORT + 42, name(second[0])))[0])

    if QUOTA:
        c.admin("provider", "quota", provider, "--hashes", "1000")
    threading.Thread(target=read, daemon=True).start()
    run = site(PORT + 41, first + second + third, "--replace", "--timeout", "15s" if QUOTA else "80s")
    done.set()
    wait("the gateway", lambda: 200 in answers, 0)
    return 404 in answers, "%d of %d lookups of a file in both lists said nobody; the run exits with %d, and %d of 5 such files are then listed" % (
        answers.count(404),
        len(answers),
        run.returncode,
        c.found(second, provider),
    )


main(test)
