#!/usr/bin/env python3
# Shows that behind the supplied deploy/nginx.conf, with TLS to the fronts as it ships, the loss of ONE group makes lookups of the healthy
# groups time out, at a load that was carried easily. nginx repeats each 503 and drops its connection each time, so every refused lookup
# costs up to 16 new TLS connections. 1,000 apps (RATE) each make a lookup a second on a kept connection, with up to four tries in 5 s as the
# TypeScript client does. One of three groups is killed. CONTROL=1 leaves out TLS between the balancer and the fronts, and nothing else.
# BALANCER=haproxy takes deploy/haproxy.cfg, which holds at this rate. Needs nginx, openssl and three cores.
from clients import *
import asyncio
import collections
import random
import ssl

RATE, NGINX = int(os.environ.get("RATE", "1000")), os.environ.get("BALANCER", "nginx") == "nginx"


async def apps(is_healthy, kill):
    seen, context, phase = collections.defaultdict(collections.Counter), ssl.create_default_context(), "start"

    async def app(i):
        connection = None

        async def post(body):
            nonlocal connection
            reader, writer = connection or await asyncio.open_connection("127.0.0.1", PORT + 81, ssl=context, local_addr=("127.1.%d.%d" % divmod(i, 256), 0))
            connection = None
            writer.write(b"POST /hushdex/v1/lookup HTTP/1.1\r\nHost: find.example\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))
            head = (await reader.readuntil(b"\r\n\r\n")).lower()
            if length := re.search(rb"content-length: (\d+)", head):
                await reader.readexactly(int(length[1]))
            else:
                while await reader.readexactly(int(await reader.readline(), 16) + 2) != b"\r\n":
                    pass
            connection = None if b"connection: close" in head else (reader, writer)
            return int(head[9:12])

        async def look_up(slot):
            for _ in range(4):
                try:
                    status = await post(b"\1\1\x0c" + slot.to_bytes(2, "big"))
                except (OSError, EOFError):
                    status = "closed"
                if status in (200, 429):
                    break
            return status

        await asyncio.sleep(5 * random.random())
        while phase != "end":
            slot, began, begun_in = random.randrange(4096) << 4, time.time(), phase
            try:
                status = await asyncio.wait_for(look_up(slot), 5)
            except asyncio.TimeoutError:
                status = "timeout"
            if is_healthy(slot):
                seen[begun_in][status] += 1
            await asyncio.sleep(max(began + 1 - time.time(), 0 if status == 200 else 1))

    tasks = [asyncio.create_task(app(i)) for i in range(RATE)]
    for phase, seconds in ("start", 8), ("before", 5), ("killed", 5), ("after", 20), ("end", 0):
        if phase == "killed":
            kill()
        await asyncio.sleep(seconds)
    await asyncio.wait(tasks, timeout=10)
    return seen


def test():
    w = Workspace()
    first, *others = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, {first})
    c = ready_index(w, "cluster", PORT, "--nodes", "9", "--fronts", "2")
    publish_as(c, "alice", "site", [cid_of(str(i)) for i in range(65000)])
    subprocess.run(
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=find.example -addext subjectAltName=DNS:find.example,IP:127.0.0.1"
        " -keyout find.key -out find.crt && cat find.crt find.key > find.pem",
        shell=True,
        cwd=w.root,
        check=True,
        capture_output=True,
    )
    os.environ["SSL_CERT_FILE"] = w.path("find.crt")
    text = open(os.path.join(os.environ["SRC"], "deploy", "nginx.conf" if NGINX else "haproxy.cfg")).read()
    for i, front in enumerate(c.fronts):
        os.kill(front.pid, signal.SIGTERM)
        wait("the front to stop", lambda: request(c.front_urls[i] + "/health")[0] == 0)
        tls = [] if CONTROL else ["--tls-cert", w.path("find.crt"), "--tls-key", w.path("find.key")]
        w.background([a if CONTROL else a.replace("http://", "https://") for a in front.argv] + tls + ["--trusted-proxy", "127.0.0.1"], "front.log")
        text = text.replace("10.0.2.%d:443" % (i + 1), front.flag("--listen"))
    text = re.sub(r"(bind :|listen )443", lambda m: m[1].rstrip(":") + "127.0.0.1:%d" % (PORT + 81), text)
    text = text.replace("/etc/hushdex", w.root).replace("/etc/ssl/certs/ca-certificates.crt", w.path("find.crt"))
    if CONTROL:
        text = re.sub(r"(?m)^ *default-server ssl .*$", "", text).replace("https://hushdex", "http://hushdex")
    if NGINX:
        temporary = "".join("%s_temp_path %s;" % (name, w.path("nginx")) for name in "client_body proxy fastcgi uwsgi scgi".split())
        text = "daemon off; worker_processes 2; pid %s; error_log stderr; events { worker_connections 16000; } http { %s %s }" % (
            w.path("nginx.pid"),
            temporary,
            text,
        )
    open(w.path("balancer.conf"), "w").write(text)
    os.sched_setaffinity(0, set(others))
    time.sleep(5)
    w.background(["nginx", "-e", "stderr", "-c", w.path("balancer.conf")] if NGINX else ["haproxy", "-f", w.path("balancer.conf")], "balancer.log")
    wait("the balancer", lambda: w.run("find", "--index", "https://127.0.0.1:%d" % (PORT + 81), cid_of("1"), check=False).returncode == 0)
    layout = json.loads(request(c.find_urls[0] + "/hushdex/v1/layout")[1])
    group_of = lambda slot: next(s["group"] for s in layout["shards"] if s["last"] >= slot)

    def opened():
        names, values = [line.split() for line in open("/proc/net/snmp") if line.startswith("Tcp:")]
        return int(values[names.index("PassiveOpens")])

    def kill():
        kill.opened = opened()
        for node in c.nodes:
            if "http://" + node.flag("--listen") in layout["groups"][0]:
                os.kill(node.pid, signal.SIGKILL)

    seen = asyncio.run(apps(lambda slot: 0 not in (group_of(slot), group_of(slot + 15)), kill))
    print("lookups of the healthy groups:", {phase: dict(counts) for phase, counts in seen.items()})
    print("TCP connections accepted in this network namespace since the fault: %d" % (opened() - kill.opened))
    if set(seen["before"]) != {200}:
        raise SetupFailed("lookups fail before the fault")
    total = sum(seen["after"].values())
    failed = total - seen["after"][200]
    return failed > total / 100, "from 5 s to 25 s after one of three groups died, %d of %d lookups of the other two failed" % (failed, total)


main(test)
