"""Past a cap, go-libipni's reader says that nobody has acknowledged content, with no error.

Trigger: in format ipni, readers without a key have a cap of 10. One program looks up a long list, of which the index has one CID in twenty.
Promise: docs/protocol.md, "Hushdex tries to fail the first request, and never a later one". No listed case applies: the reader has no timeout.
Cause: each try of /metadata now competes for the cap with new lookups, and gets no precedence (stockLookup.try in internal/front/stock.go).
It tries four times a second, and after a minute gets 429, which the reader takes for a removal.
The control has no cap.
"""

import collections

from rig import *

SECONDS = 100


def test() -> tuple[bool, str]:
    program = Workspace().path("readers")
    subprocess.run(["go", "build", "-o", program, "./test/finds/operator/readers"], cwd=os.environ["SRC"], check=True)
    c, chain, content = Cluster().up("--format", "ipni"), Chain(), hashes("site", 1)
    chain.ad(b"site", content)
    c.publish(c.serve(chain))
    if not CONTROL:
        c.admin("reader", "keyless", "allow", "--cap", "10")
    held, counts = cids_of(content)[0], collections.Counter[str]()
    reader = subprocess.Popen([program, c.find_urls[0], c.workers[0].url], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    c.children.append(reader)

    def feed() -> None:
        end, batch = time.time() + SECONDS, "\n".join([held] + [cid_of("elsewhere %d" % i) for i in range(19)]) + "\n"
        while time.time() < end and not counts["nobody"]:
            reader.stdin.write(batch)
        reader.stdin.close()

    threading.Thread(target=feed, daemon=True).start()
    for line in reader.stdout:
        if held in line:
            answer = json.loads(line)
            counts["error" if "error" in answer else "found" if answer["records"] else "nobody"] += 1
    if not counts["found"] + counts["nobody"]:
        raise SetupFailed("nothing was answered")
    return counts["nobody"] > 0, "lookups of an acknowledged CID gave %s" % dict(counts)


main(test)
