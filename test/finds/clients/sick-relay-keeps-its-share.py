#!/usr/bin/env python3
"""A relay whose small replies arrive, and whose answers do not, keeps its share of a reader's lookups. They fail, although another relay is sound.

Trigger: packets of over 1,200 bytes from one of two relays are lost, as with a wrong MTU.
MODE=narrow gives that relay 200 kbit/s instead, as on a saturated uplink.
Promise (R13): several relays "survive the loss of one", retries "go to the others", and "A reader leaves a relay that is silent for 3 to 4 s".
Cause: client/relay_condition.go, examine, takes any reply to a bare OPTIONS for health. The test of the link, which is as long as an answer,
goes only to the other relays. So the relay never counts as frozen or down, and no lookup that was given to it is moved. js/src does the same.
The control loses all of that relay's packets.
"""

import collections

from clients import *

private_namespaces()


def test() -> tuple[bool, str]:
    c = Cluster().plan(fronts=1).start().await_healthy()
    chain, content = Chain(), hashes("site", 5000)
    chain.ad(b"site", content)
    c.publish(c.serve(chain))
    sh(*"ip link set lo mtu 1500 gso_max_size 1500".split())
    port = c.take_port()
    relays = [start_proxy(c, "relay", p, "--index", c.fronts[0].url, "--records-mib", "0") for p in (port, c.take_port())]
    gateway = start_proxy(c, "gateway", c.take_port(), "--relay", relays[0], "--relay", relays[1])

    def read_for(seconds: int) -> collections.Counter[int]:
        statuses, asking = [], []
        for multihash in content[: 10 * seconds]:
            url = gateway + "/routing/v1/providers/" + raw_cid(multihash)
            asking.append(threading.Thread(target=lambda url=url: statuses.append(fetch(url, timeout=70)[0])))
            asking[-1].start()
            time.sleep(0.1)
        for thread in asking:
            thread.join()
        return collections.Counter(statuses)

    if set(read_for(3)) != {200}:
        raise SetupFailed("lookups fail before the fault")
    if os.environ.get("MODE") == "narrow" and not CONTROL:
        sh(*"tc qdisc add dev lo root handle 1: htb".split())
        sh(*"tc class add dev lo parent 1: classid 1:2 htb rate 1gbit quantum 1500".split())
        sh(*"tc qdisc add dev lo parent 1:2 handle 2: tbf rate 200kbit burst 4k latency 200ms".split())
        sh(*f"tc filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:2".split())
    else:
        c.nft("table ip mtu { chain in { type filter hook input priority 0; tcp sport %d meta length > %d drop; }\n}\n" % (port, 0 if CONTROL else 1200))
    read_for(10)
    statuses = read_for(30)
    return set(statuses) != {200}, "from 10 s after the fault, the gateway's lookups get %s" % dict(statuses)


main(test)
