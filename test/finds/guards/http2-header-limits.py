#!/usr/bin/env python3
"""Over HTTP/2, one field of over 8 KiB ends the whole connection and its other requests in place of a 431, and a header that never ends is kept past 10 s.

It needs openssl. CONTROL=1 spreads the same 9,000 bytes over two fields, and leaves a body unfinished in place of a header.
"""

import ssl
from kit import *


def frame(kind, flags, stream, payload=b""):
    return struct.pack(">IBI", len(payload) << 8 | kind, flags, stream) + payload


def field(name, value):
    return b"\0" + lp(name) + (lp(value) if len(value) < 127 else b"\x7f" + varint(len(value) - 127) + value)


def exchange(port, data, seconds):
    """Returns the frames that came, and whether the server closed."""
    context = ssl._create_unverified_context()
    context.set_alpn_protocols(["h2"])
    got, closed = b"", True
    with context.wrap_socket(socket.create_connection(("127.0.0.1", port), seconds)) as s:
        s.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0) + data)
        try:
            while more := s.recv(65536):
                got += more
        except TimeoutError:
            closed = False
        except OSError:
            pass
    frames = []
    while got:
        head, _, stream = struct.unpack(">IBI", got[:9])
        frames.append((head & 255, stream, got[9 : 9 + (head >> 8)]))
        got = got[9 + (head >> 8) :]
    return frames, closed


def test():
    cluster = Cluster()
    start_closed(cluster)
    cert, key = os.path.join(cluster.root, "cert.pem"), os.path.join(cluster.root, "key.pem")
    subprocess.run(
        ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", key, "-out", cert, "-subj", "/CN=index"], check=True, capture_output=True
    )
    cluster.add("front", ["--cache-mib", "16", "--tls-cert", cert, "--tls-key", key], "front").start()
    port = cluster["front"].port
    if not until(lambda: call(port, "GET", "/health")[0] == 400, 20):
        raise SetupFailed("the front does not listen")
    get = b"\x82\x87" + field(b":path", b"/health")
    cookies = field(b"cookie", b"a" * 4500) * 2 if CONTROL else field(b"cookie", b"a" * 9000)
    frames, _ = exchange(port, frame(1, 5, 1, get + cookies) + frame(1, 5, 3, get), 2)
    answered = sorted({stream for kind, stream, _ in frames if kind == 1})
    goaway = [int.from_bytes(payload[4:8], "big") for kind, _, payload in frames if kind == 7]
    _, closed = exchange(port, frame(1, 4 if CONTROL else 0, 1, get), 20)
    return answered != [1, 3] or not closed, "streams answered %s, GOAWAY codes %s; the unfinished request was %s in 20 s" % (
        answered,
        goaway,
        "closed" if closed else "not closed",
    )


main(test, join_threads=False)
