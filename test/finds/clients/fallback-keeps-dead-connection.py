#!/usr/bin/env python3
"""Once its connection to an HTTPS fallback has been dropped silently, a gateway sends all requests into it. Each hangs for a minute, and gets 502.

Trigger: the packets of that one connection are dropped, as when a NAT forgets it, a laptop changes networks, or one of the router's machines dies.
The router is up, and a new connection reaches it.
Promise (R19): the fallback is asked for what the index lacks.
Cause: gateway/fallback.go clones http.DefaultTransport. Its one HTTP/2 connection outlasts every timeout, since it is never pinged.
The control's router speaks only HTTP/1.1.
"""

from clients import *

private_namespaces()
NGINX = """daemon off; master_process off; pid %(root)s/nginx.pid; error_log stderr; events {} http {
client_body_temp_path %(root)s; proxy_temp_path %(root)s; fastcgi_temp_path %(root)s; uwsgi_temp_path %(root)s; scgi_temp_path %(root)s; access_log off;
server { listen 127.0.0.1:%(port)d ssl %(h2)s; ssl_certificate %(pem)s; ssl_certificate_key %(pem)s.key; default_type application/json;
return 200 '{"Providers":[{"Schema":"peer","ID":"%(id)s","Addrs":[]}]}'; } }"""


def test() -> tuple[bool, str]:
    c = Cluster().plan().start().await_healthy()
    port, pem = c.take_port(), c.path("tls.pem")
    make = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=router -addext subjectAltName=IP:127.0.0.1"
    sh(*make.split(), "-keyout", pem + ".key", "-out", pem)
    conf = c.write("nginx.conf", NGINX % {"root": c.root, "port": port, "pem": pem, "h2": "" if CONTROL else "http2", "id": Key().id})
    c.background(["nginx", "-e", "stderr", "-c", conf], "nginx.log")
    os.environ["SSL_CERT_FILE"] = pem
    flags = ["--index", c.nodes[0].url, "--fallback", "https://127.0.0.1:%d" % port]
    gateway = start_proxy(c, "gateway", c.take_port(), *flags)
    ask = lambda url, timeout: fetch(url + "/routing/v1/providers/" + cid_of("absent"), timeout=timeout)[0]
    wait("the fallback's answer", lambda: ask(gateway, 5) == 200)
    for line in sh("ss", "-Htn", "state", "established", "dport = :%d" % port).splitlines():
        own = line.split()[2].rsplit(":", 1)[1]
        c.nft("table ip nat%s { chain in { type filter hook input priority 0; tcp sport %s drop; tcp dport %s drop; }\n}\n" % (own, own, own))
    began, statuses = time.time(), [ask(gateway, 70)]
    while statuses[-1] != 200 and time.time() - began < 100:
        statuses.append(ask(gateway, 70))
    took = time.time() - began
    if ask(start_proxy(c, "gateway", c.take_port(), *flags), 10) != 200:
        raise SetupFailed("a new gateway does not reach the fallback")
    return statuses[-1] != 200, "the requests of %.0f s got %s, and a new gateway gets 200" % (took, statuses)


main(test)
