#!/usr/bin/env python3
# Shows that behind the supplied deploy/nginx.conf, listing every node of a cluster without fronts, one node that loses its way to another
# group answers 504 for it. nginx neither repeats nor counts that, though five other nodes would answer. Stock readers, which do not
# retry, fail for as long as the cut lasts. CONTROL=1 cuts nothing. OLD_CONF=1 takes Hushdex-Repeats-503 out of the file.
# VERDICT='reject with tcp reset' cuts as a firewall may. Needs root, unshare, ip, nft and nginx.
from clients import *
from concurrent.futures import ThreadPoolExecutor
import collections


def stock_path(text):
    return "/encrypted/multihash/5620" + hashlib.sha256(b"CR_DOUBLEHASH".ljust(64, b"\0") + mh(text.encode())).hexdigest()


def test():
    w = Workspace()
    c = ready_index(w, "cluster", PORT, "--nodes", "6", "--format", "ipni")
    publish_as(c, "alice", "site", [cid_of(str(i)) for i in range(2000)])
    layout = json.loads(request(c.find_urls[0] + "/hushdex/v1/layout")[1])
    node_at = {"http://" + p.flag("--listen"): p for p in c.nodes}
    cut = layout["groups"][0][0]
    os.kill(node_at[cut].pid, signal.SIGTERM)
    wait("the node to stop", lambda: request(cut + "/health")[0] == 0)
    w.children.append(subprocess.Popen(node_at[cut].argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, group=GROUP))
    wait("the node", lambda: request(cut + "/ready")[0] == 200)
    # The supplied file, with its two servers made six.
    text = open(os.path.join(os.environ["SRC"], "deploy", "nginx.conf")).read()
    text = re.sub(r"(?m)^.*10\.0\.2\.2:443.*\n", "", text)
    text = re.sub(r"(?m)^.*10\.0\.2\.1:443.*\n", lambda m: "".join(m[0].replace("10.0.2.1:", "10.0.2.%d:" % (i + 1)) for i in range(6)), text)
    if os.environ.get("OLD_CONF"):
        text = re.sub(r"(?m)^.*Hushdex-Repeats-503.*\n", "", text)
    os.makedirs(w.path("deploy"))
    open(w.path("deploy", "nginx.conf"), "w").write(text)
    os.environ["SRC"] = w.root
    url = balancer(w, list(node_at), "nginx")
    far = [str(i) for i in range(2000) if next(s["group"] for s in layout["shards"] if s["last"] >= slot(str(i))) == 1]

    def ask(seconds):
        with ThreadPoolExecutor(64) as pool:
            asked = [time.sleep(0.1) or pool.submit(request, url + stock_path(text)) for text in far[: 10 * seconds]]
        return collections.Counter(a.result()[0] for a in asked)

    time.sleep(3)
    if set(before := ask(3)) != {200}:
        raise SetupFailed("lookups fail before the cut: %s" % before)
    ports = ",".join(node_at[u].flag("--mesh").split(":")[1] for u in layout["groups"][1])
    if not CONTROL:
        rule = "meta skgid %d tcp dport { %s } %s;" % (GROUP, ports, os.environ.get("VERDICT", "drop"))
        subprocess.run(["nft", "-f", "-"], check=True, text=True, input="table inet cut { chain out { type filter hook output priority 0; %s }; }" % rule)
    print("the first 10 s of the cut:", dict(ask(10)))
    seen = ask(30)
    print("the node's /ready:", request(cut + "/ready")[0], "status:", c.admin("status", check=False).stdout.split("\n")[0])
    total = sum(seen.values())
    return seen[200] < total, "from 10 s to 40 s after one of six nodes lost a group, %d of %d stock lookups of it failed: %s" % (
        total - seen[200],
        total,
        dict(seen),
    )


private_namespaces()
main(test)
