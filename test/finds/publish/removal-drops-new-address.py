#!/usr/bin/env python3
"""`hushdex publish` exits with 0, and lookups keep the provider's old address for all of its content, for good.

Trigger: a run gives a new --addr with content that exceeds the quota, and the operator skips it. The provider removes that context, as the error tells it to.
MODE=first: it was the first run, so there is no address at all.
CONTROL=1 mends the context with --replace, which gives the address again.
Promise (P2, I3): `publish` exits with 0 only once "every lookup shows all that you have advertised". --addr "replaces the addresses of all your contexts".
Cause: a skipped advertisement's addresses have no effect. settling.missedAddrs (publisher/settle.go) repeats them only with a stage of a
replacement or a stray's removal, and settling.failure forgets the advertisement once its context is removed.
"""

from ipni import *

MODE = os.environ.get("MODE")
OLD, NEW = "/dns4/old.example/tcp/4001", "/dns4/new.example/tcp/4001"


def test() -> tuple[bool, str]:
    c = Cluster()
    command = ["publish", "--ingest", c.info["ingest"][0], "--dir", c.tmp + "/chain", "--listen", "127.0.0.1:%d" % (PORT + 40)]

    def publish(*args: str, check: bool = True) -> subprocess.CompletedProcess:
        return c.run(*command, *args, check=check)

    c.admin("provider", "quota", "--hashes", "20")
    if MODE != "first":
        publish("--context", "site", "--addr", OLD, cid("site/0"))
    r = publish("--context", "video", "--addr", NEW, "--timeout", "4s", *[cid("video/%d" % i) for i in range(50)], check=False)
    need(lambda: "The advertisement is saved" in r.stderr, 0, "the quota to stop the run")
    # The chain waits at the advertisement only while a run serves it. Otherwise it soon waits for the head.
    provider, finishing = r.stderr.split("Provider ")[1].split(",")[0], spawn([HUSHDEX, *command], c.tmp + "/finishing.log")
    c.commands.append(finishing)
    need(lambda: c.admin("provider", "skip", provider, check=False).returncode == 0, 30, "the skip")
    need(lambda: finishing.poll() is not None, 60, "the run to learn of the skip")
    say(open(c.tmp + "/finishing.log").read())
    publish("--context", "video", *(["--replace", cid("video/0")] if CONTROL else ["--remove"]))
    publish("--context", "site", cid("site/1"))
    said = publish()
    addrs = [record.get("addrs") for record in c.find(hashes("site", 2))[1]]
    return addrs != [[NEW]], "three runs exit with 0, the last with %r; lookups give the addresses %s" % (said.stdout[:22], addrs)


main(test)
