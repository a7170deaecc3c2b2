"""Fixtures of the scripts on readers: an index that answers, and what stands between it and them."""

from rig import *

GROUP = 4242  # a process that is started with this group ID can be cut off


def slot(text: str) -> int:
    """Returns the first 16 bits of the key of cid_of(text)."""
    return int.from_bytes(hashlib.sha256(b"CR_DOUBLEHASH".ljust(64, b"\0") + mh(text.encode())).digest()[:2], "big")


def ready_index(w: Workspace, name: str, port: int, *flags: str) -> Cluster:
    c = Cluster(w.root).up(*flags, name=name, port=port, nodes=None, patience=w.patience)
    for url in c.find_urls + c.front_urls:
        wait(url, lambda: request(url + "/ready")[0] == 200)
    return c


def publish_as(c: Cluster, provider: str, context: str, cids: Iterable[str], *flags: str) -> None:
    """Publishes for a provider whose address has its name."""
    address = "/dns4/%s.example/tcp/4001" % provider
    c.run(*c.publish_args(c.dir + "-" + provider, "--context", context, "--addr", address, *flags, "-"), stdin="\n".join(cids) + "\n")


def start_proxy(w: Workspace, command: str, port: int, *flags: str) -> str:
    """Starts a gateway or a relay, and returns its URL."""
    w.background([HUSHDEX, command, "--listen", "127.0.0.1:%d" % port, *flags], "%s-%d.log" % (command, port))
    url = "http://127.0.0.1:%d" % port
    wait(command, lambda: request(url + "/health")[0] == 200)
    return url


def js_client(w: Workspace) -> str:
    """Builds a copy of the TypeScript package, and returns its folder."""
    source, copy = os.path.join(os.environ["SRC"], "js"), w.path("js")
    shutil.copytree(source, copy, ignore=shutil.ignore_patterns("node_modules", "dist", "build"))
    if os.path.isdir(os.path.join(source, "node_modules")):
        os.symlink(os.path.join(os.path.abspath(source), "node_modules"), os.path.join(copy, "node_modules"))
    else:
        subprocess.run(["npm", "ci", "--ignore-scripts"], cwd=copy, check=True, capture_output=True)
    subprocess.run(["node", "node_modules/typescript/bin/tsc"], cwd=copy, check=True, capture_output=True)
    return copy


def cut_off(cluster: Cluster, process: Process) -> None:
    """Drops all mesh traffic from and to a process of GROUP. Readers still reach it."""
    if os.readlink("/proc/self/ns/net") == os.readlink("/proc/%d/ns/net" % os.getppid()):
        raise SetupFailed("not in a network namespace of its own")
    mesh = ",".join(str(p.mesh_port) for p in cluster.procs)
    rules = "meta skgid %d tcp dport { %s } drop; tcp dport %s drop;" % (GROUP, mesh, process.mesh_port)
    subprocess.run(["nft", "-f", "-"], check=True, text=True, input="table inet cut { chain out { type filter hook output priority 0; %s }; }" % rules)


def balancer(w: Workspace, fronts: Sequence[str], kind: str) -> str:
    """Starts the supplied configuration without TLS."""
    nginx, here = kind == "nginx", "127.0.0.1:%d" % (PORT + 81)
    text = open(os.path.join(os.environ["SRC"], "deploy", "nginx.conf" if nginx else "haproxy.cfg")).read()
    for i, url in enumerate(fronts):
        text = text.replace("10.0.2.%d:443" % (i + 1), url[len("http://") :])
    if nginx:
        text = re.sub(r"(?m)^ *(proxy_)?ssl_.*$", "", text.replace("listen 443 ssl http2", "listen " + here).replace("https://hushdex", "http://hushdex"))
        temporary = "".join("%s_temp_path %s;" % (name, w.path("nginx")) for name in "client_body proxy fastcgi uwsgi scgi".split())
        text = "daemon off; pid %s; error_log stderr; events {} http { %s %s }" % (w.path("nginx.pid"), temporary, text)
    else:
        text = re.sub(r"(?m)^ *default-server ssl .*$", "", re.sub(r"bind :443 .*", "bind " + here, text))
    open(w.path("balancer.conf"), "w").write(text)
    w.background(["nginx", "-e", "stderr", "-c", w.path("balancer.conf")] if nginx else ["haproxy", "-f", w.path("balancer.conf")], "balancer.log")
    wait("the balancer", lambda: request("http://" + here + "/ready")[0] == 200)
    return "http://" + here
