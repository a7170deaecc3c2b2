#!/usr/bin/env python3
# Shows that a gateway that dies while it sends a large NDJSON answer gives a reader behind a plain nginx `proxy_pass`
# a complete 200 with only a part of the providers. The answer has no length,
# and its parts end at ends of lines. Both /routing/v1/providers/ and /cid/ are tried; the gateway gets SIGKILL at the first byte.
# CONTROL=1 adds `proxy_http_version 1.1`, so that the cut is an error. Needs nginx.
from rig import *
import collections
import http.client
import socket

PROVIDERS, TRIES = 600, 15
LONG = "/dns4/example.org/tcp/443/https/http-path/" + "p" * 900  # fewer providers then make a large answer


def test():
    c = Cluster().plan().start().await_healthy()
    service, content = Publisher(c, "service"), hashes("popular", 1)
    keys = [Key("provider %d" % i) for i in range(PROVIDERS)]
    for key in keys:
        c.admin("provider", "allow-publisher", key.id, service.id, quiet=True)
        service.add("site", content, provider=key, addr=LONG)
    service.publish("other", hashes("other", 1))
    gateway_port, nginx_port = c.take_port(), c.take_port()
    temporary = "".join("%s_temp_path %s;" % (name, c.path("nginx")) for name in "client_body proxy fastcgi uwsgi scgi".split())
    with open(c.path("nginx.conf"), "w") as f:
        f.write(
            "daemon off; master_process off; pid %s; error_log stderr; events {} http { access_log off; %s server { listen 127.0.0.1:%d; "
            "location / { proxy_pass http://127.0.0.1:%d; proxy_http_version %s; } } }"
            % (c.path("nginx.pid"), temporary, nginx_port, gateway_port, "1.1" if CONTROL else "1.0")
        )
    c.children.append(subprocess.Popen(["nginx", "-e", "stderr", "-c", c.path("nginx.conf")], stderr=subprocess.DEVNULL))

    def ask(path, kill):
        gateway = subprocess.Popen(
            [HUSHDEX, "gateway", "--index", c.nodes[0].url, "--listen", "127.0.0.1:%d" % gateway_port, "--records-mib", "16"], stderr=subprocess.DEVNULL
        )
        c.children.append(gateway)
        wait("the gateway", lambda: fetch("http://127.0.0.1:%d/health" % nginx_port)[0] == 200, pause=0.02)
        conn = http.client.HTTPConnection("127.0.0.1", nginx_port, timeout=20)
        conn.request("GET", path + cids_of(content)[0], headers={"Accept": "application/x-ndjson"})
        conn.sock.recv(1, socket.MSG_PEEK)
        if kill:
            gateway.kill()
        try:
            r = conn.getresponse()
            lines = [json.loads(line) for line in r.read().splitlines()]
            return "HTTP %d" % r.status if r.status != 200 else "whole" if len(lines) == PROVIDERS else "clean 200 with %d" % len(lines)
        except (OSError, http.client.HTTPException, ValueError) as e:
            return "error " + type(e).__name__
        finally:
            gateway.kill()
            gateway.wait()

    partial = 0
    for path in "/routing/v1/providers/", "/cid/":
        if (got := ask(path, False)) != "whole":
            raise SetupFailed("without a fault: " + got)
        seen = collections.Counter(ask(path, True) for _ in range(TRIES))
        say(path, dict(seen))
        partial += sum(n for kind, n in seen.items() if kind.startswith("clean"))
    return partial, "%d of %d answers of a killed gateway were a well-formed, complete 200 with a part of the %d providers" % (partial, 2 * TRIES, PROVIDERS)


main(test)
