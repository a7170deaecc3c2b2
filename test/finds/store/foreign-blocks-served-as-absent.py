#!/usr/bin/env python3
"""Shows "nobody has it" for acknowledged content after a running node's file is overwritten with another node's of the same name.

A block's checksum names its file's number and its offset, but not its store. One entry file of a cold node is overwritten in place,
as `cp` does, with the same-named file of another group's node. Where both files have a block of one length at one offset (about 1 in
10,000), the foreign block passes. The node repairs only the other slots, and answers for these from keys that are not theirs.
If a merge comes before the scrub, the loss is permanent.
CONTROL=1 overwrites the file with random bytes instead, which is wholly repaired.
"""

import glob
from kit import *


def blocks(data):
    at, found = 0, {}
    while at + 20 <= len(data):
        size = int.from_bytes(data[at + 4 : at + 6], "big")
        if size < 20 or size > 2000 or data[at + 7] != 16:
            break
        found[at], at = size, at + size
    return found


def keys(block):
    prefix, width = block[6] >> 4, block[6] >> 1 & 7
    rest = 12 - prefix
    return [block[8 : 8 + prefix] + block[at : at + rest] for at in range(8 + prefix, len(block), rest + width + block[7])]


def read(path):
    with open(path, "rb") as f:
        return f.read()


def test():
    c = planned(nodes=6, cache=1).start().await_ready()
    until(lambda: all(node.metric("hushdex_node_group") for node in c.nodes), 10)
    group = {n: c[n].metric("hushdex_node_group") for n in c.named("node")}
    v = c.named("node")[0]
    other = next(n for n in c.named("node") if group[n] != group[v])
    by_key = {}
    for attempt in range(6):
        content = hex_hashes("c%d" % attempt, 40000 if attempt else 600000)
        publish_as(c, "p", "c", content)
        by_key.update((hashlib.sha256(b"CR_DOUBLEHASH".ljust(64, b"\0") + bytes.fromhex(h)).digest()[:12], h) for h in content)
        time.sleep(9)  # the nodes flush and merge
        for path in sorted(glob.glob(c.path(v) + "/data/store/*.hx")):
            twin = path.replace(c.path(v), c.path(other))
            if os.path.exists(twin) and os.path.getsize(path) > 1 << 21:
                own, foreign = read(path), read(twin)
                common = blocks(own).items() & blocks(foreign).items()
                if common:
                    break
        else:
            continue
        break
    else:
        raise SetupFailed("no two files have a block in the same place")
    victims = [by_key[k] for at, size in common for k in keys(own[at : at + size])]
    others = [by_key[k] for at, size in list(blocks(own).items())[::200] for k in keys(own[at : at + size])[:1]]
    say("%s has %d blocks in the same place as %s's, with %d hashes" % (os.path.basename(path), len(common), other, len(victims)))
    with open(path, "r+b") as f:
        f.write(os.urandom(len(foreign)) if CONTROL else foreign)
        os.fsync(f.fileno())
    at_victim = lambda content: c.reasons(content, via=[c[v]], flags=["--only-given-urls"])
    first = at_victim(victims + others)  # which also meets the damage
    say("at once, at that node:", dict(first))
    time.sleep(20)
    late = at_victim(victims)
    say("20 s later, at that node:", dict(late), " corruptions:", c[v].metric("hushdex_node_corruptions_total"), " ready:", c[v].ready())
    say([line.split("msg=")[1][:90] for line in c[v].read_log().splitlines() if "corrupt" in line or "dropped" in line][:8])
    default = c.reasons(victims * 3)
    say("by a default client with every URL:", dict(default), c.admin("status", check=False).text.splitlines()[0][:60])
    c[v].stop(None)
    say("inspect exits with", subprocess.run([HUSHDEX, "inspect", c.path(v) + "/data/store"], capture_output=True).returncode)
    c[v].start()
    until(lambda: c[v].ready(), 20)
    again = at_victim(victims)
    return first["nobody"] + late["nobody"] + again[
        "nobody"
    ] > 0, '%d of %d acknowledged hashes read as "nobody has it" at once, %d after the repair, and %d after a restart' % (
        first["nobody"],
        len(victims),
        late["nobody"],
        again["nobody"],
    )


main(test)
