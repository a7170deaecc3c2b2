#!/usr/bin/env python3
"""A bare line feed can end a chunked body or set a request's length, and gets 200. docs/security.md promises 400 for what a proxy could frame differently.

To a proxy that ends lines only at CRLF, the first two inputs are one request each, and the third has no body.
CONTROL=1 sends other ambiguous framings, which do get 400.
"""

import re
from kit import *

POST, NEXT = b"POST /hushdex/v1/lookup HTTP/1.1\r\nHost: index\r\n", b"GET /health HTTP/1.1\r\nHost: index\r\n\r\n"
CHUNKED = POST + b"Transfer-Encoding: chunked\r\n"
INPUTS = [CHUNKED + b"\r\n2\r\n\x01\0\r\n0\r\n\n" + NEXT, CHUNKED + b"\r\n2\r\n\x01\0\r\n0\r\nX: y\n\n" + NEXT, POST + b"X: y\nContent-Length: 2\r\n\r\n\x01\0"]
CONTROLS = [CHUNKED + b"\r\n2\n\x01\0\r\n0\r\n\r\n" + NEXT, CHUNKED + b"Content-Length: 2\r\n\r\n0\r\n\r\n", POST + b"X: y\rContent-Length: 2\r\n\r\n\x01\0"]


def test():
    cluster = Cluster()
    start_closed(cluster)
    statuses = []
    for data in CONTROLS if CONTROL else INPUTS:
        with socket.create_connection(("127.0.0.1", cluster["node-0"].port), 5) as s:
            s.sendall(data)
            time.sleep(0.3)
            statuses.append([int(code) for code in re.findall(rb"HTTP/1.1 (\d+)", s.recv(65536))])
    return any(codes != [400] for codes in statuses), "the statuses are %s" % statuses


main(test, join_threads=False)
