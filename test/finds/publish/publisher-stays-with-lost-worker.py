#!/usr/bin/env python3
"""With two workers behind one ingest URL, a publisher stays with one that is lost. It announces nothing, and Wait times out, although the other is sound.

Trigger: the workers serve HTTPS, behind an address that is translated as for a Kubernetes Service. The machine of the worker that has the
publisher's connection dies, so its packets are dropped. All new connections go to the other worker.
MODE=cut needs no TLS: that worker loses the catalog instead, and answers 503.
Promise (C9, I2, P10): a minority of failures stops nothing, and Wait returns once every lookup shows the change.
Cause: publisher/index.go clones http.DefaultTransport. Its one HTTP/2 connection outlasts every timeout, since it is never pinged,
and no refusal makes it take a new connection. ohttp.Pool and localcopy/source.go each avoid the first.
The control also resets the connections to the lost worker. SECS is how long the publisher may wait.
"""

from rig import *
from service import Service

private_namespaces()
CUT, SECS = os.environ.get("MODE") == "cut", int(os.environ.get("SECS", "100"))


def test() -> tuple[bool, str]:
    c = Cluster().plan(workers=2, own_gids=True)
    (first, second), port = c.workers, c.take_port()
    ingest = "%s://127.0.0.1:%d" % ("http" if CUT else "https", port)
    s = Service(c.root, ingest, c.take_port(2))
    if not CUT:
        os.environ["SSL_CERT_FILE"] = pem = c.path("tls.pem")
        make = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=ingest -addext subjectAltName=IP:127.0.0.1"
        sh(*make.split(), "-keyout", pem + ".key", "-out", pem)
        for worker in c.workers:
            worker.flags += ["--tls-cert", pem, "--tls-key", pem + ".key"]
    c.start().await_ready(c.nodes)
    c.nft("table ip vip { chain to { type nat hook output priority -100; }\n chain lost { type filter hook output priority 0; }\n}\n")

    def lead_to(worker: Process) -> None:
        c.nft("flush chain ip vip to\nadd rule ip vip to tcp dport %d redirect to :%d\n" % (port, worker.port))

    def lose_first() -> None:
        if CUT:
            for member in c.members:
                c.cut(first, member)
        else:
            c.nft("add rule ip vip lost tcp sport %d drop\n" % first.port)
            first.signal(signal.SIGSTOP)  # A killed process's kernel would reset the connection, which a dead machine cannot.
        lead_to(second)
        if CONTROL:
            c.nft("flush chain ip vip lost\nadd rule ip vip lost tcp dport %d reject with tcp reset\n" % first.port)

    lead_to(first)
    s.start()
    c.children.append(s)
    s.must("wait", ad=s.must("add", context="first", n=5))
    lose_first()
    began, content, ad = time.time(), hashes("second", 5), s.must("add", context="second", n=5)
    code, said = fetch("http://127.0.0.1:%d/wait?ad=%s&timeout=%ds" % (s.port + 1, ad, SECS), timeout=SECS + 20)
    took, listed = time.time() - began, c.found(content, s.id)
    c.run("publish", "--ingest", ingest, "--dir", c.path("other"), "--timeout", "20s", "--context", "other", cid_of("other"))
    return code != 200, "%d of 5 hashes are listed, and a new publisher gets through; after %.0f s Wait says %s" % (listed, took, said)


main(test)
