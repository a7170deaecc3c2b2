#!/usr/bin/env python3
"""A folder is restored from before an interrupted replacement, which leaves a stray at the index (P2, P5, P7).

MODE=protocol: the context was confirmed as HTTP after the copy. An addition without --protocol exits with 0, and turns all of its content to Bitswap.
  chain.Metadata finds the target emptied, asks for no stray, and takes the folder's; sweep.follow passes that on. CONTROL=1 has no replacement.
MODE=quota: the quota fits two copies of the content, as the manual asks. The advised --replace needs three, never ends, and holds up the whole chain.
  sweep.remove waits for the third stage, though the first holds all that must stay. CONTROL=1 keeps the folder.
MODE=rerun: the advised --remove times out, and the run that it advises exits with 0, with all the content listed.
  The withdrawal is noted only in memory. CONTROL=1 lets the removal finish.
"""

from rig import *

MODE = os.environ.get("MODE", "protocol")


def test() -> tuple[bool, str]:
    c = Cluster().up()
    folder = c.root + "/chain"

    def publish(*args: str, check: bool = True) -> subprocess.CompletedProcess:
        return c.run("publish", "--ingest", c.ingest_urls[0], "--dir", folder, "--listen", "127.0.0.1:%d" % (PORT + 40), *args, check=check)

    def site(n: int) -> list[str]:
        return ["--context", "site", *[cid_of("site/%d" % i) for i in range(n)]]

    def protocols() -> set[str]:
        return {p for record in c.records(hashes("site", 1))[0] for p in record["protocols"]}

    c.admin("provider", "quota", "--hashes", "80")
    publish("--addr", "/dns4/a.example/tcp/443/https", *site(5))
    provider = os.listdir(folder + "/v1")[0]
    shutil.copytree(folder, folder + ".backup")
    if MODE == "protocol":
        publish("--protocol", "http", *site(5))
    if not (CONTROL and MODE == "protocol"):
        wait("the quota to stop the second stage", lambda: "is saved" in publish("--timeout", "6s", "--replace", *site(50), check=False).stderr, 0)
    if not CONTROL or MODE != "quota":
        shutil.rmtree(folder)
        os.rename(folder + ".backup", folder)
    if MODE == "protocol":
        before = protocols()
        r = publish("--context", "site", cid_of("page"), check=False)
        return protocols() != before, "the addition exits with %d; the site had %s, and has %s" % (r.returncode, before, protocols())
    if MODE == "quota":
        c.admin("provider", "quota", "--hashes", "120")
        publish("--context", "other", cid_of("other/0"))
        r = publish("--timeout", "15s", "--replace", *site(50), check=False)
        later = publish("--timeout", "10s", "--context", "other", cid_of("other/1"), check=False)
        say(r.stderr)
        return r.returncode != 0, "--replace of 50 hashes under a quota of 120 exits with %d, and a later addition with %d" % (r.returncode, later.returncode)
    say(publish("--context", "site", "--remove", "--timeout", "30s" if CONTROL else "1ms", check=False).stderr)
    r = publish(check=False)
    say(r.stderr)
    found = c.found(hashes("site", 50), provider)
    return r.returncode == 0 and found > 0, "the run exits with %d, and %d of 50 removed hashes are listed" % (r.returncode, found)


main(test)
