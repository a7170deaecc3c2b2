#!/usr/bin/env python3
# Shows that `content deny CID && catalog backup FILE`, from one admin machine, can give a backup without that takedown, and
# replace admin/orders by an older one, with exit 0 and no word. The leader has just been cut from the rest of the cluster
# (the admin machine still reaches it), and answers the backup although another leads. The restore then serves the content.
# CONTROL=1 waits 3 s between the two commands. Needs root, for a network namespace of its own and nftables.
from rig import *

private_namespaces()
GROUP = 4200  # each process has a group ID of its own, by which its packets are told apart


def nft(rules):
    subprocess.run(["nft", "-f", "-"], check=True, text=True, input=rules)


def test():
    c = Cluster().plan()
    own = os.getgid()
    for i, p in enumerate(c.procs):
        p.group = GROUP + i
        os.setgid(p.group)
        p.start()
    os.setgid(own)
    c.await_healthy()
    p, content = Publisher(c, "provider"), hashes("content", 400)
    p.publish("site", content)
    unused, port, end, tries = list(content), lambda x: x.mesh.split(":")[1], time.time() + (60 if CONTROL else 140), 0
    while time.time() < end:
        tries += 1
        name = c.await_healthy().status()["leader"]
        leader = next(m for m in c.members if name in (m.mesh, m.name))
        rest = [x for x in c.procs if x is not leader]
        nft(
            "table inet cut { chain out { type filter hook output priority 0; meta skgid %d tcp dport { %s } drop; meta skgid { %s } tcp dport %s drop; }; }"
            % (leader.group, ",".join(map(port, rest)), ",".join(str(x.group) for x in rest), port(leader))
        )
        cut, orders, done = time.time(), [], None
        while not done:  # takedowns keep coming, and the first to succeed is followed by a backup
            if time.time() - cut > 0.5 + 0.1 * len(orders) and len(orders) < 12:
                orders.append((unused[-1], c.spawn("content", "deny", *cids_of([unused.pop()]))))
            done = next((h for h, order in orders if order.poll() == 0), None)
            if time.time() - cut > 20:
                raise SetupFailed("no takedown succeeded")
            time.sleep(0.005)
        succeeded = time.time() - cut
        for _, order in orders:
            order.kill()
            order.wait()
        time.sleep(3 * CONTROL)
        r = c.admin("catalog", "backup", c.path("backup"), check=False, quiet=True)
        nft("delete table inet cut")
        has = [r.returncode != 0 or cids_of([done])[0].encode() in open(f, "rb").read() for f in (c.path("backup"), c.orders())]
        say(
            "takedown succeeded %.2f s after the cut; backup: exit %d %r; it is in the backup and in admin/orders: %s"
            % (succeeded, r.returncode, r.stderr, has)
        )
        if not any(has) or len(unused) < 12:
            break
    if any(has):
        return False, "the backup or admin/orders had the takedown in all of %d tries" % tries
    before = c.await_healthy().providers_of([done])[0]
    say("the admin's folder:", sorted(os.listdir(os.path.dirname(c.orders()))))
    c.restore(c.path("backup"), "--keep", c.orders(), "--reindex")
    c.open()
    after = c.count([done], p)
    return "found" in after, "in try %d, neither the backup nor admin/orders had the takedown; the hash was %s before the restore, and %s after" % (
        tries,
        before,
        after,
    )


main(test)
