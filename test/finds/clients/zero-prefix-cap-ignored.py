#!/usr/bin/env python3
# Shows that `--max-prefix-bits 0`, which asks to send no prefix at all and is what the manual's log2(n / candidates) gives for a
# small index, is taken without a word as 32. A server that claims a large index then gets 32 bits of the key. The TypeScript
# client refuses 0. Here the server is a stand-in that claims 60 billion keys and notes each query. CONTROL=1 gives 1.
from clients import *
import http.server
import threading

asked = []


class Server(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.answer(
            200,
            json.dumps(
                {"format": "compact", "keys": 60 * 10**9, "map_version": 1, "groups": [["http://127.0.0.1:%d" % PORT]], "shards": [{"last": 65535, "group": 0}]}
            ).encode(),
        )

    def do_POST(self):
        asked.append(self.rfile.read(int(self.headers["Content-Length"]))[2] & 0x7F)
        self.answer(429, b"")

    def answer(self, status, body):
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


def test():
    w = Workspace()
    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", PORT), Server).serve_forever, daemon=True).start()
    cap = 1 if CONTROL else 0
    r = w.run("find", "--index", "http://127.0.0.1:%d" % PORT, "--max-prefix-bits", str(cap), cid_of("secret"), check=False)
    if not asked:
        if "prefix" not in r.stderr:
            raise SetupFailed(r.stderr)
        return False, "it was refused: " + r.stderr.strip()
    return max(asked) > cap, "with --max-prefix-bits %d the server got %d bits" % (cap, max(asked))


main(test)
