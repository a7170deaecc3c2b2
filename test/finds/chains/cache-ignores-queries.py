#!/usr/bin/env python3
"""Behind nginx with a cache that ignores queries, a reindex opens with a removal undone and an addition lost.

The provider makes both changes after the backup, and the cache then has the backup's head. Every folder of the cluster is lost.
The publisher answers any method, as go-libipni's does.
MODE=static: it refuses a POST, and the workers keep their folders. CONTROL=1: the cache heeds queries.
"""

from rig import *

STATIC = os.environ.get("MODE") == "static"
NGINX = """daemon off; master_process off; user root; pid {tmp}/nginx.pid; error_log stderr; events {{}}
http {{ access_log off; client_body_temp_path {tmp}/body; proxy_temp_path {tmp}/proxy; proxy_cache_path {tmp}/cache keys_zone=ads:1m;
  server {{ listen 127.0.0.1:{port}; set $pass 0; if (-f {tmp}/pass) {{ set $pass 1; }}
    location / {{ proxy_pass http://127.0.0.1:{origin}; proxy_cache ads; proxy_cache_key {key}; proxy_cache_valid 200 10m;
      proxy_cache_bypass $pass; proxy_no_cache $pass; }} }} }}
"""


def test() -> tuple[bool, str]:
    c, chain, removed, added = Cluster().up(), Chain(), hashes("removed", 5), hashes("added", 5)
    server = c.serve(chain)
    if not STATIC:
        handler = server.httpd.RequestHandlerClass
        handler.do_POST = handler.do_GET
    with open(c.root + "/nginx.conf", "w") as f:
        f.write(NGINX.format(tmp=c.root, port=PORT + 60, origin=server.port, key="$request_uri" if CONTROL else "$uri"))
    c.children.append(spawn(["nginx", "-c", f.name], c.root + "/nginx.log"))
    server.port = PORT + 60
    chain.ad(b"removed", removed)
    wait("nginx", lambda: request("http://127.0.0.1:%d/ipni/v1/ad/head" % server.port)[0] == 200, 10, 0.05)
    c.publish(server)
    c.admin("catalog", "backup", c.root + "/backup")
    open(c.root + "/pass", "w").close()  # as when a CDN sends the requests to another of its caches
    chain.ad(b"removed", remove=True)
    chain.ad(b"added", added)
    c.publish(server)
    os.remove(c.root + "/pass")
    time.sleep(3)  # Workers save their notes each second.
    for p in c.procs:
        p.kill()
        if not (STATIC and p.role == "ingest"):
            shutil.rmtree(p.dir)
    c.run("catalog", "restore", c.root + "/backup", "--dir", c["catalog-1"].dir, "--keep", c.dir + "/credentials/admin/orders", "--reindex", "--nodes-stopped")
    for process in c.procs:
        process.start()
    if not until(lambda: c.admin("catalog", "open", check=False).returncode == 0, 20 if STATIC else 60, 1):
        return not STATIC, "the index stays closed: %s" % c.chain_status(chain).get("Reason")
    got = c.found(removed, chain.id), c.found(added, chain.id)
    return got != (0, 5), "the index is open; %d of 5 removed hashes are listed, and %d of 5 added ones" % got


main(test)
