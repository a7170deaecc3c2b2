#!/usr/bin/env python3
"""`group replace` counts a spare that has no data yet as a complete node, and so can wedge the cluster.

While a provider publishes, a group's three nodes are given to three spares with three `group replace NODE`
commands at once. The guard ("too few other nodes are up and complete") should refuse the second and the third.
When it lets all three through, nothing is acknowledged any more, and no `group` command ends that.
MODE=loop gives the commands one after the other, as a shell loop does. CONTROL=1 adds --wait and a pause to that."""

from rig import *


def test():
    c = Cluster().plan().start().await_healthy()
    p = Publisher(c, "provider")
    p.publish("a", hashes("a", 300000))
    c.start_spares(3)
    stop = threading.Event()

    def feed():
        for i in range(10**6):
            p.add("s%d" % i, hashes("s%d" % i, 200))
            p.announce()
            if stop.wait(0.03):
                return

    feeder = threading.Thread(target=feed, daemon=True)
    feeder.start()
    try:
        passed = []
        for _ in range(4 if CONTROL else 20):
            time.sleep(2)
            c.await_healthy()
            names = [n["name"] for n in c.status()["nodes"] if n.get("group")]
            if CONTROL:
                codes = [time.sleep(2) or c.admin("group", "replace", n, "--wait", check=False, quiet=True).returncode for n in names]
            elif os.environ.get("MODE") == "loop":
                codes = [c.admin("group", "replace", n, check=False, quiet=True).returncode for n in names]
            else:
                codes = [child.wait() for child in [c.spawn("group", "replace", n) for n in names]]
            passed.append(codes.count(0))
            if codes.count(0) == 3:
                time.sleep(5)
                if c.status().get("stalled"):
                    break
        else:
            return False, "the cluster never stalled; orders accepted in each try: %s" % passed
    finally:
        stop.set()
        feeder.join()
    say("orders accepted in each try:", passed)
    c.admin("group", "cancel", check=False)
    for n in c.status()["nodes"]:
        if n.get("group"):
            c.admin("group", "replace", n["name"], check=False)
    ad = p.add("late", hashes("late", 10))
    p.announce()
    time.sleep(30)
    say("lookups:", c.count(hashes("a", 1000), p))
    for problem in c.status()["problems"]:
        say("Problem:", problem)
    state = c.state(ad)
    return state != "acknowledged", "in try %d all three orders were accepted; 30 s later a new advertisement is %s" % (len(passed), state)


main(test)
