"""Set-ups that follow the manual of 7273c2bc, and work with its programs, no longer do. None of them leaks or misreads anything.

Trigger:
  MODE=empty-list (default)  A worker's file has `car-mirror: []`, `follow-indexer: []` and `gossip-peer: []`, as a template writes for none.
  MODE=copy-name             A copy with a key has `--listen NAME:PORT`, and a reader asks it by that name.
Promise: a program that follows its user docs keeps working.
Cause: valuesOf (cli/config.go) makes "" of every empty list, not only of `relay`. A copy's own name comes from --url, and never from --listen.
The control leaves out the lists or the key.
"""

from clients import *

private_namespaces()


def test() -> tuple[bool, str]:
    mode = os.environ.get("MODE", "empty-list")
    c, chain, content = Cluster().plan().start().await_healthy(), Chain(), hashes("site", 1)
    chain.ad(b"site", content)
    c.publish(c.serve(chain))
    port, cid = c.take_port(), cids_of(content)[0]
    if mode == "empty-list":
        file = c.write("worker.yaml", "poll: 1m\n" + ("" if CONTROL else "car-mirror: []\nfollow-indexer: []\ngossip-peer: []\n"))
        worker = c.add("ingest", ["--config", file])
        done = c.run(*worker.args(c.credentials, c.catalog()), "--check", check=False)
        return done.returncode != 0, "--check exits with %d: %s" % (done.returncode, done.text[-200:].replace("\n", " "))
    sh("ip", "address", "add", "10.9.0.1/32", "dev", "lo")
    sh("mount", "--bind", c.write("hosts", "127.0.0.1 localhost\n10.9.0.1 copy.example\n"), "/etc/hosts")
    token = {} if CONTROL else {"HUSHDEX_TOKEN": c.admin("reader", "add", "staff", quiet=True).stdout.split()[-1]}
    exporter, listen = c.add("export").start(), "copy.example:%d" % port
    wait("the exporter", exporter.ready)
    c.background([HUSHDEX, "copy", "--listen", listen, "--from", exporter.url, "--dir", c.path("copy"), "--cache-mib", "32"], env=os.environ | token)
    wait("the copy", lambda: fetch("http://%s/ready" % listen)[0] == 200)
    done = c.run("find", "--index", "http://" + listen, cid, check=False)
    return done.returncode != 0, "find exits with %d: %s" % (done.returncode, done.text[-200:].replace("\n", " "))


main(test)
