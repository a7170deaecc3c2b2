#!/usr/bin/env python3
"""One publisher behind a plain rate limit keeps a restored index closed, although its whole chain has been read.

Trigger: nginx limits a publisher to RATE (2) requests a second, with no burst, and has no cache. The operator restores with --reindex.
STATUS=503 refuses with nginx's default status, in place of 429.
Promise (O14, O15, C15, P12): `catalog open` succeeds once the chains are at their heads, and a chain gets through a rate limit.
Cause: a restored chain asks for the head twice, back to back. headPastCaches (ingest/fetch/cache.go) sends the second request only once,
so it always meets the limit, and doubtHead keeps the chain from catching up. Every later round starts with the plain request again.
CONTROL=1 has no limit.
"""

from rig import *

NGINX = """daemon off; master_process off; user root; pid {tmp}/nginx.pid; error_log stderr; events {{}}
http {{ access_log off; client_body_temp_path {tmp}/body; proxy_temp_path {tmp}/proxy; limit_req_zone $binary_remote_addr zone=ads:1m rate={rate}r/s;
  server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass http://127.0.0.1:{origin}; limit_req_status {status}; {limit} }} }} }}
"""


def test() -> tuple[bool, str]:
    c, chain = Cluster().up(), Chain()
    server, limit = c.serve(chain), "limit_req zone=ads;" * (not CONTROL)
    with open(c.root + "/nginx.conf", "w") as f:
        rate, status = os.environ.get("RATE", "2"), os.environ.get("STATUS", "429")
        f.write(NGINX.format(tmp=c.root, port=PORT + 60, origin=server.port, limit=limit, rate=rate, status=status))
    c.children.append(spawn(["nginx", "-c", f.name], c.root + "/nginx.log"))
    server.port = PORT + 60  # which is the one announced
    wait("nginx", lambda: request("http://127.0.0.1:%d/" % server.port)[0], 10, 0.05)
    chain.ad(b"one", hashes("one", 5))
    chain.ad(b"two", hashes("two", 5))
    c.publish(server)
    c.restore_reindex()
    began = time.time()
    if until(lambda: c.admin("catalog", "open", check=False).returncode == 0, 150, 1):
        return False, "the index opened after %.0f s" % (time.time() - began)
    say(c.admin("catalog", "open", check=False))
    return True, "`catalog open` still refuses after 150 s: %s" % c.chain_status(chain).get("Reason")


main(test)
