#!/usr/bin/env python3
"""`hushdex publish` exits with 0, and lookups keep the provider's old address for all of its content, for good.

Trigger: a run gives a new --addr with content that exceeds the quota, and the operator skips it. The provider removes that context, as the error tells it to.
MODE=first: it was the first run, so there is no address at all.
SKIP=late: the skip comes after the publisher has exited, and the next run learns of it.
CONTROL=1 mends the context with --replace, which gives the address again.
Promise (P2, I3): `publish` exits with 0 only once "every lookup shows all that you have advertised". --addr "replaces the addresses of all your contexts".
Cause: a skipped advertisement's addresses have no effect. settling.missedAddrs (publisher/settle.go) repeats them only with a stage of a
replacement or a stray's removal, and settling.failure forgets the advertisement once its context is removed.
"""

from rig import *

MODE, LATE = os.environ.get("MODE"), os.environ.get("SKIP") == "late"
OLD, NEW = "/dns4/old.example/tcp/4001", "/dns4/new.example/tcp/4001"


def skip_after_exit(c: Cluster, provider: str, publisher: subprocess.Popen) -> None:
    """Pauses the workers meanwhile, so that the skip does not race with their finding the publisher gone."""
    waits = lambda: "quota" in str([p.get("last_error") for p in c.status()["providers"] if p["id"] == provider])
    wait("the chain to wait at the quota", waits, 30)
    for worker in c.workers:
        worker.signal(signal.SIGSTOP)
    publisher.terminate()
    publisher.wait(20)
    c.admin("provider", "skip", provider)
    for worker in c.workers:
        worker.signal(signal.SIGCONT)


def test() -> tuple[bool, str]:
    c = Cluster().up()
    command = ["publish", "--ingest", c.ingest_urls[0], "--dir", c.root + "/chain", "--listen", "127.0.0.1:%d" % (PORT + 40)]

    def publish(*args: str, check: bool = True) -> subprocess.CompletedProcess:
        return c.run(*command, *args, check=check)

    c.admin("provider", "quota", "--hashes", "20")
    if MODE != "first":
        publish("--context", "site", "--addr", OLD, cid_of("site/0"))
    r = publish("--context", "video", "--addr", NEW, "--timeout", "4s", *[cid_of("video/%d" % i) for i in range(50)], check=False)
    wait("the quota to stop the run", lambda: "The advertisement is saved" in r.stderr, 0)
    # The chain waits at the advertisement only while a run serves it. Otherwise it soon waits for the head.
    provider, finishing = r.stderr.split("Provider ")[1].split(",")[0], spawn([HUSHDEX, *command], c.root + "/finishing.log")
    c.children.append(finishing)
    if LATE:
        skip_after_exit(c, provider, finishing)
        say(publish(check=False).stderr)
    else:
        wait("the skip", lambda: c.admin("provider", "skip", provider, check=False).returncode == 0, 30, 0.05)
        wait("the run to learn of the skip", lambda: finishing.poll() is not None, 60, 0.05)
        say(open(c.root + "/finishing.log").read())
    publish("--context", "video", *(["--replace", cid_of("video/0")] if CONTROL else ["--remove"]))
    publish("--context", "site", cid_of("site/1"))
    said = publish()
    addrs = [record.get("addrs") for record in c.records(hashes("site", 2))[1]]
    return addrs != [[NEW]], "three runs exit with 0, the last with %r; lookups give the addresses %s" % (said.stdout[:22], addrs)


main(test)
