#!/usr/bin/env python3
"""After `key retire`, a relayed gateway can keep records with the old signer, and then fails every lookup until the index next changes.

Trigger: the front stalls for a second during `key retire`, as under a CPU quota, and the index is otherwise idle. It is a race, so the script has
24 relays with a gateway each, and tries up to TURNS (20) times.
Promise (R28): lookups fail only while a copy is 10 s behind or is downloaded again. `key retire`: readers without a pin "follow by themselves".
Cause: front/signed_records.go takes the signing key before the download's turn, and the records after it. So the old key can sign the step
to the position of the retirement. The relay starts again with the new signer, and ends at that same mark. A follower's request names no signer,
so shared/keeper.go, Respond, takes it for up to date, and ErrNotVouched never resets its copy.
The control does not stall the front, and tries three times.
"""

from clients import *

TURNS = 3 if CONTROL else int(os.environ.get("TURNS", "20"))


def test() -> tuple[bool, str]:
    c = Cluster().plan(fronts=1).start().await_healthy()
    chain, content, front = Chain(), hashes("site", 200), c.fronts[0]
    chain.ad(b"site", content)
    server = c.serve(chain)
    c.publish(server)
    relays = [start_proxy(c, "relay", c.take_port(), "--index", front.url, "--records-mib", "4") for _ in range(24)]
    gateways = [start_proxy(c, "gateway", c.take_port(), "--relay", relay) for relay in relays]
    ask = lambda gateway: fetch(gateway + "/routing/v1/providers/" + raw_cid(content[0]), timeout=20)
    wait("the gateways to use the copies", lambda: [ask(g) for g in gateways] and front.metric("hushdex_sealed_named_total") > len(gateways))
    for turn in range(TURNS):
        c.admin("key", "rotate")
        time.sleep(2)
        retiring = threading.Thread(target=c.admin, args=("key", "retire"))
        if not CONTROL:
            front.signal(signal.SIGSTOP)
        retiring.start()
        time.sleep(1.1)
        front.signal(signal.SIGCONT)
        retiring.join()
        time.sleep(13)
        if stuck := [g for g in gateways if "not signed" in ask(g)[1]]:
            began, said = time.time(), ask(stuck[0])
            until(lambda: ask(stuck[0])[0] == 200, 70, 1)
            took = time.time() - began
            chain.ad(b"more", hashes("more", 1))
            c.publish(server)
            cured = until(lambda: ask(stuck[0])[0] == 200, 20, 1)
            return True, "in turn %d, %d gateways fail, one for %.0f s more; a change cures it: %s; %s" % (turn + 1, len(stuck), took, cured, said)
    return False, "all gateways answer after each of %d retirements" % TURNS


main(test)
