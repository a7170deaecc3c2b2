"""Many publishers with a backlog are slow to serve their entries. A sound provider then publishes bursts of advertisements.

Promise (docs/promises.md, Users are isolated from each other): a failing or hanging publisher delays only its own chain.
Cause: apply.(*builder).loadAhead takes 650 kB of limits.Claim for a batch, however slowly the chain uses it, and keeps that for
limits.LongestHold or more. About a hundred slow chains hold the whole share, and the sound one queues behind those that wait. Each of their
rounds starts young again, so they also fill the quarter that is reserved for quiet chains.

CHAINS publishers have 600 advertisements each, and take DELAY seconds for a chunk of entries. The worker has MIB. A burst has ADS.
In the control the slow publishers announce nothing.
"""

import asyncio
import contextlib

from kit import *

CHAINS, DELAY, ADS, MIB = (int(os.environ.get(k, v)) for k, v in {"CHAINS": 250, "DELAY": 5, "ADS": 1000, "MIB": 1024}.items())


async def slow_proxy(port: int, origin: int) -> None:
    tasks = []  # The loop itself keeps none alive.

    async def serve(requests: asyncio.StreamReader, out: asyncio.StreamWriter) -> None:
        tasks.append(asyncio.current_task())
        answers, onward = await asyncio.open_connection(out.get_extra_info("sockname")[0], origin)
        with contextlib.suppress(OSError, EOFError), contextlib.closing(out), contextlib.closing(onward):
            while True:
                onward.write(asked := await requests.readuntil(b"\r\n\r\n"))
                header = await answers.readuntil(b"\r\n\r\n")
                body = await answers.readexactly(int(re.search(rb"Length: (\d+)", header)[1]))
                if b"entries=" in asked:  # Only advertisements come in batches, which shortens the set-up.
                    header, body = b"HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\n\r\n", b""
                elif body[1:9] == b"\x67Entries":
                    await asyncio.sleep(DELAY)
                out.write(header + body)

    await (await asyncio.start_server(serve, "0.0.0.0", port, backlog=4096)).serve_forever()


def raw_id(name: str) -> bytes:
    digits = "123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz"
    return sum(digits.index(digit) * 58**i for i, digit in enumerate(reversed(name))).to_bytes(38, "big")


def test() -> tuple[bool, str]:
    private_namespaces()
    c = Cluster().plan()
    worker, slow, sound, who, other = c.workers[0], Crowd(c), Crowd(c), range(CHAINS), range(20_000, 20_001)
    worker.start(wrap=limited(MIB))
    c.start().await_healthy()
    origin, port = int(slow.child.args[1]), c.take_port()
    threading.Thread(target=asyncio.run, args=[slow_proxy(port, origin)], daemon=True).start()
    sound.publish("add", other, ads=1, hashes=5, context="first")
    if not CONTROL:
        slow.do("add", who, ads=600, hashes=5)
        slow.do("announce", who, urls=["http://127.0.0.1:%d" % c.take_port()])  # which only signs the heads, since nobody listens there
        for i, name in enumerate(slow.do("ids", who)):
            address = http_addr(port, "127.2.%d.%d" % divmod(i + 1, 256)) + varint(421) + lp(raw_id(name))
            request(worker.url + "/announce", *json_announce(slow.do("head", range(i, i + 1)), address))
        time.sleep(30)
    waits, end = [], time.time() + 25
    while (began := time.time()) < end and max(waits, default=0) <= 10:
        sound.do("add", other, ads=ADS, hashes=5, context="burst-%d-" % len(waits))
        sound.announce(other)
        until(lambda: sound.acknowledged(other), 90, 0.2)
        waits.append(time.time() - began)
        say("%.1f s, and %s chains wait for memory" % (waits[-1], worker.metric("hushdex_ingest_chains_awaiting_memory")))
        time.sleep(3)
    return max(waits) > 10, "a sound provider's bursts of %d advertisements took up to %.1f s" % (ADS, max(waits))


main(test)
