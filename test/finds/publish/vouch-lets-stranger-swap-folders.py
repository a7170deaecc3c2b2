#!/usr/bin/env python3
"""A provider has one key and two folders, for two indexes, each with its own `--serve`, as `publish` advises. A stranger announces to
the first index the address that the second was given. The signed header does not say which index it is for, so the first
takes the other folder's chain while home still answers: its removal wipes acknowledged content, and its content shows.
CONTROL=1: the stranger announces a relay of that address, for which the header does not count."""

import base64
import json
import hx


def scenario(w):
    real, staging = w.up(), w.up("staging", hx.PORT + 40)
    key, site, draft = hx.Key(), hx.cids("site", 5), hx.cids("draft", 5)
    identity = ["--key", w.write("key", key.private)]
    here, there = ["--listen", "127.0.0.1:%d" % (hx.PORT + 30)], ["--listen", "127.0.0.1:%d" % (hx.PORT + 31)]
    real.must_publish("real", *identity, *here, "--context", "site", "--addr", hx.ADDR, *site)
    staging.must_publish("trial", *identity, *there, "--context", "site", "--addr", hx.ADDR, *hx.cids("trial", 5))
    last = staging.must_publish("trial", *identity, *there, "--context", "site", "--replace", *draft)
    for index, folder, listen in ((real, "real", here), (staging, "trial", there)):
        w.start([hx.HUSHDEX, *index.publish_argv(folder, *identity, *listen, "--serve")], folder + ".log")
        hx.need(hx.until(lambda folder=folder: "Acknowledged" in open(w.path(folder + ".log")).read(), 30), "--serve did not settle")
    hx.need(real.absent(site) == 0 and real.absent(draft) == 5, "wrong before the announce")

    # The stranger needs only what the second index's /providers shows.
    shown = staging.get("/providers/" + key.id)
    head, path = last.stdout.split()[1], "/" + shown["Publisher"]["Addrs"][0].rsplit("%2F", 1)[1]
    port = hx.PORT + 31
    if hx.CONTROL:
        w.serve(port + 1, lambda request: request.reply(*hx.http_call("http://127.0.0.1:%d%s" % (hx.PORT + 31, request.path))))
        port += 1
    addr = b"\x04\x7f\0\0\x01\x06" + port.to_bytes(2, "big") + hx.varint(480) + hx.varint(481) + hx.varint(len(path)) + path.encode()
    addr += hx.varint(421) + hx.varint(len(key.raw_id)) + key.raw_id
    body = json.dumps({"Cid": {"/": head}, "Addrs": [base64.b64encode(addr).decode()]}).encode()
    status, text = hx.http_call(real.ingest + "/announce", "PUT", body, {"Content-Type": "application/json"})
    hx.need(status == 204, "the announce got %d %r" % (status, text))
    hx.until(lambda: real.get("/sync/status/ad/" + head).get("Indexed"), 15)
    print(real.get("/sync/status/" + key.id))
    gone, leaked = real.absent(site), 5 - real.absent(draft)
    return bool(gone or leaked), "%d of 5 acknowledged hashes are gone, and %d of 5 that were meant for the other index are found" % (gone, leaked)


hx.main(scenario)
