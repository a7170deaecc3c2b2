#!/usr/bin/env python3
# Shows that behind the supplied deploy/haproxy.cfg, with TLS to the fronts as it ships, ONE busy address makes other readers'
# default lookups fail with 503. Its requests make HAProxy open new connections, whose handshakes a busy front serves last. The check of
# /ready needs a handshake too, and has 500 ms, so HAProxy takes both healthy fronts for down and refuses everyone.
# The busy reader has 1,500 connections (CONNECTIONS; 600 do too) with one request of 16 lookups each at a time, and waits a second after a refusal. The fronts and nodes share
# one core. The other reader is `hushdex find`. CONTROL=1 leaves out TLS between HAProxy and the fronts, and nothing else.
# Needs haproxy, openssl and three cores.
from clients import *
import asyncio
import collections
import multiprocessing
import random
import ssl

SECONDS, CONNECTIONS = 40, int(os.environ.get("CONNECTIONS", "1500"))


def busy_reader():
    seen, end, context = collections.Counter(), time.time() + SECONDS, ssl.create_default_context()

    async def connection():
        await asyncio.sleep(3 * random.random())
        while time.time() < end:
            try:
                reader, writer = await asyncio.open_connection("127.0.0.1", PORT + 81, ssl=context, local_addr=("127.0.0.2", 0))
                while time.time() < end:
                    body = b"\1\x10" + b"".join(bytes([12, random.randrange(256), random.randrange(16) << 4]) for _ in range(16))
                    writer.write(b"POST /hushdex/v1/lookup HTTP/1.1\r\nHost: find.example\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))
                    head = await reader.readuntil(b"\r\n\r\n")
                    if length := re.search(rb"(?i)content-length: (\d+)", head):
                        await reader.readexactly(int(length[1]))
                    else:
                        while await reader.readexactly(int(await reader.readline(), 16) + 2) != b"\r\n":
                            pass
                    seen[int(head[9:12])] += 1
                    if head[9:12] != b"200":
                        await asyncio.sleep(1)
            except (OSError, EOFError, ValueError):
                seen["closed"] += 1

    async def run():
        await asyncio.wait([asyncio.create_task(connection()) for _ in range(CONNECTIONS)], timeout=SECONDS + 5)

    asyncio.run(run())
    print("the busy reader got", dict(seen), flush=True)


def test():
    w = Workspace()
    first, *others = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, {first})
    c = ready_index(w, "cluster", PORT, "--nodes", "3", "--fronts", "2")
    cids = [cid_of(str(i)) for i in range(65000)]
    publish_as(c, "alice", "site", cids)
    subprocess.run(
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=find.example -addext subjectAltName=DNS:find.example,IP:127.0.0.1"
        " -keyout find.key -out find.crt && cat find.crt find.key > find.pem",
        shell=True,
        cwd=w.root,
        check=True,
        capture_output=True,
    )
    os.environ["SSL_CERT_FILE"] = w.path("find.crt")
    text = open(os.path.join(os.environ["SRC"], "deploy", "haproxy.cfg")).read()
    for i, front in enumerate(c.fronts):
        os.kill(front.pid, signal.SIGTERM)
        wait("the front to stop", lambda: request(c.front_urls[i] + "/health")[0] == 0)
        tls = [] if CONTROL else ["--tls-cert", w.path("find.crt"), "--tls-key", w.path("find.key")]
        w.background([a if CONTROL else a.replace("http://", "https://") for a in front.argv] + tls + ["--trusted-proxy", "127.0.0.1"], "front.log")
        text = text.replace("10.0.2.%d:443" % (i + 1), front.flag("--listen"))
    text = (
        text.replace("bind :443", "bind 127.0.0.1:%d" % (PORT + 81))
        .replace("/etc/hushdex", w.root)
        .replace("/etc/ssl/certs/ca-certificates.crt", w.path("find.crt"))
    )
    open(w.path("haproxy.cfg"), "w").write(re.sub(r"(?m)^ *default-server ssl .*$", "", text) if CONTROL else text)
    os.sched_setaffinity(0, set(others))
    time.sleep(5)
    w.background(["haproxy", "-f", w.path("haproxy.cfg")], "haproxy.log")
    find = lambda: w.run("find", "--index", "https://127.0.0.1:%d" % (PORT + 81), random.choice(cids), check=False)
    wait("the balancer", lambda: find().returncode == 0)
    busy, seen = multiprocessing.Process(target=busy_reader, daemon=True), collections.Counter()
    busy.start()
    while busy.is_alive():
        seen[find().stderr.strip().split(": ", 2)[-1] or "found"] += 1
        time.sleep(0.1)
    log = open(w.path("haproxy.log")).read()
    print("the other reader got", dict(seen))
    print("HAProxy had no server %d times:" % log.count("no server available"), dict(collections.Counter(re.findall(r"is DOWN, reason: ([^,]*)", log))))
    failed = sum(seen.values()) - seen["found"]
    return failed > 1, "beside one busy address, %d of another reader's %d lookups failed" % (failed, sum(seen.values()))


main(test)
