#!/usr/bin/env python3
"""`provider deny` succeeds while lookups still return the provider, if another provider is denied at about the same time.

E is an extended provider of 4,500 contexts, so its denial takes two steps. A second `provider deny`, of an unrelated ID, makes the
catalog forget that the first one's last step is not published. A lookup begun after the first command's exit 0 then returns E.
The nodes' syncs are slowed by 0.3 s (strace) to make that likely; FAST=1 leaves them alone, and shows it only now and then.
CONTROL=1 leaves out the second order."""

from rig import *


def test():
    c = Cluster().up()
    chain, e, content = Chain(), Key(), hashes("a", 4500)
    server = c.serve(chain)
    for i, h in enumerate(content):
        chain.ad(b"%05d" % i, [h], extended=[(chain.key, [], b""), (e, ["/dns4/e.example/tcp/1"], b"")])
    c.announce(server)
    c.await_state(chain.head, seconds=120)
    gateway = "127.0.0.1:%d" % (PORT + 25)
    proxy = c.background([HUSHDEX, "gateway", "--index", c.find_urls[0], "--listen", gateway], "gateway.log")
    shows = lambda: e.id.encode() in request("http://%s/routing/v1/providers/%s" % (gateway, Cid(b"\x01\x55" + content[-1])))[1]
    tracers = [
        subprocess.Popen(
            [
                "strace",
                "-f",
                "-qq",
                "-o",
                "/dev/null",
                "-e",
                "trace=fsync,fdatasync",
                "-e",
                "inject=fsync,fdatasync:delay_exit=300000",
                "-p",
                str(c[n].pid),
            ]
        )
        for n in ([] if os.environ.get("FAST") else c.named("node"))
    ]
    try:
        late = []
        for attempt in range(12):
            wait("E in an answer", shows, 20, 0.05)
            time.sleep(0.5)
            second = threading.Timer(0.06 + 0.02 * attempt, c.admin, ("provider", "deny", "--unseen", Key().id))
            if not CONTROL:
                second.start()
            c.admin("provider", "deny", e.id)
            ended = time.time()
            if shows():
                wait("the denial", lambda: not shows(), 20, 0.05)
                late.append(round(time.time() - ended, 2))
            if not CONTROL:
                second.join()
            c.admin("provider", "allow", e.id)
        return late, "after %d of 12 successful denials a later lookup returned the provider (for seconds: %s)" % (len(late), late)
    finally:
        for child in tracers + [proxy]:
            child.kill()


main(test)
