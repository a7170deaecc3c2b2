#!/usr/bin/env python3
"""A provider has one key and two folders, for two indexes, each with its own `--serve`, as `publish` advises. A stranger announces to
the first index the address that the second was given. The signed header does not say which index it is for, so the first
takes the other folder's chain while home still answers: its removal wipes acknowledged content, and its content shows.
CONTROL=1: the stranger announces a relay of that address, for which the header does not count."""

import base64
import json
from kit import *


def scenario():
    w = Workspace(patience=PATIENCE)
    real, staging = start_index(w), start_index(w, "staging", PORT + 40)
    key, site, draft = Key(), cids("site", 5, "-"), cids("draft", 5, "-")
    identity = ["--key", w.write("key", key.private)]
    here, there = ["--listen", "127.0.0.1:%d" % (PORT + 30)], ["--listen", "127.0.0.1:%d" % (PORT + 31)]
    run_publish(real, "real", *identity, *here, "--context", "site", "--addr", ADDR, *site)
    run_publish(staging, "trial", *identity, *there, "--context", "site", "--addr", ADDR, *cids("trial", 5, "-"))
    last = run_publish(staging, "trial", *identity, *there, "--context", "site", "--replace", *draft)
    for index, folder, listen in ((real, "real", here), (staging, "trial", there)):
        w.background([HUSHDEX, *publish_argv(index, folder, *identity, *listen, "--serve")], folder + ".log")
        require(until(lambda folder=folder: "Acknowledged" in open(w.path(folder + ".log")).read(), 30), "--serve did not settle")
    require(count_absent(real, site) == 0 and count_absent(real, draft) == 5, "wrong before the announce")

    # The stranger needs only what the second index's /providers shows.
    shown = first_worker_json(staging, "/providers/" + key.id)
    head, path = last.stdout.split()[1], "/" + shown["Publisher"]["Addrs"][0].rsplit("%2F", 1)[1]
    port = PORT + 31
    if CONTROL:
        serve_gets(port + 1, lambda request: request.reply(*http_call("http://127.0.0.1:%d%s" % (PORT + 31, request.path))))
        port += 1
    addr = b"\x04\x7f\0\0\x01\x06" + port.to_bytes(2, "big") + varint(480) + varint(481) + varint(len(path)) + path.encode()
    addr += varint(421) + varint(len(key.raw_id)) + key.raw_id
    body = json.dumps({"Cid": {"/": head}, "Addrs": [base64.b64encode(addr).decode()]}).encode()
    status, text = http_call(real.ingest_urls[0] + "/announce", "PUT", body, {"Content-Type": "application/json"})
    require(status == 204, "the announce got %d %r" % (status, text))
    until(lambda: first_worker_json(real, "/sync/status/ad/" + head).get("Indexed"), 15)
    print(first_worker_json(real, "/sync/status/" + key.id))
    gone, leaked = count_absent(real, site), 5 - count_absent(real, draft)
    return bool(gone or leaked), "%d of 5 acknowledged hashes are gone, and %d of 5 that were meant for the other index are found" % (gone, leaked)


main(scenario)
