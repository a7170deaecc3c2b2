#!/usr/bin/env python3
"""`hushdex publish` "corrects" the protocol that the provider chose, back to the one before, on the provider's one true folder.

Trigger: the provider has once restored its folder, so the index has it as forked for good. Later, `--replace --protocol http` exceeds its quota. It tries `--replace` with less,
which is still too much, and repeats that run without --context, as the error says. The operator raises the quota. CONTROL=1: it has never restored its folder.
Promise (P2, P7): "a context keeps its last" protocol, and exit 0 means that lookups show all that was advertised.
Cause: settling.correct (publisher/inherited.go) takes any verdict on the advertisement that chose the protocol to mean that the index's metadata is newer.
That one was superseded, so the index has the older one.
"""

from rig import *


def test() -> tuple[bool, str]:
    c = Cluster().up()
    folder = c.root + "/chain"

    def publish(*args: str, check: bool = True) -> subprocess.CompletedProcess:
        return c.run("publish", "--ingest", c.ingest_urls[0], "--dir", folder, "--listen", "127.0.0.1:%d" % (PORT + 40), *args, check=check)

    def stuck(*args: str) -> None:
        wait("the quota to stop the run", lambda: "The advertisement is saved" in publish("--timeout", "4s", *args, check=False).stderr, 0)

    publish("--context", "first", "--addr", "/dns4/a.example/tcp/443/https", cid_of("first"))
    publish("--context", "second", cid_of("second"))
    if not CONTROL:
        shutil.copytree(folder, folder + ".backup")
        publish("--context", "lost", cid_of("lost"))
        shutil.rmtree(folder)
        os.rename(folder + ".backup", folder)
    publish("--context", "site", "--protocol", "bitswap", cid_of("site/0"))
    c.admin("provider", "quota", "--hashes", "20")
    stuck("--context", "site", "--replace", "--protocol", "http", *[cid_of("site/%d" % i) for i in range(50)])
    stuck("--context", "site", "--replace", *[cid_of("site/%d" % i) for i in range(30)])
    stuck()
    c.admin("provider", "quota", "--hashes", "1000")
    publish()
    protocols = [record["protocols"] for record in c.records(hashes("site", 30))[-1]]
    return protocols != [["transport-ipfs-gateway-http"]], "publish exits with 0, and the site is listed with %s" % protocols


main(test)
