#!/usr/bin/env python3
"""Shows that, at default settings, a small honest provider that keeps running `publish --replace` loses all its content (L1, I24).

The crowding quota counts every entry that was ever sent, and a removal takes nothing off. A few hundred ordinary hashes are
never spread evenly over 256 regions, so sending the same ones again adds to the excess each time, until it passes 40,000.
The replacement's removal is then applied and its addition refused, and every later --replace of that list fails too.

To save time, the earlier runs only save their advertisements (--timeout 1ns), and each 500 are acknowledged together.
That takes 3 to 4 minutes. CROWDING=2000 RUNS=500 lowers the quota, and shows the same in under a minute.
EACH=1 waits for every run. CONTROL=1 makes as many runs with --crowding raised.
"""

import concurrent.futures
import os
import tempfile
import time

if os.path.isdir("/dev/shm"):
    tempfile.tempdir = "/dev/shm"  # thousands of synced runs
import hx

RUNS = int(os.environ.get("RUNS", "7000"))


def scenario(w):
    index, site = w.up(), hx.cids("site", int(os.environ.get("SIZE", "500")))
    update = ["--context", "site", "--replace", "--file", w.write("list", site)]
    provider = hx.provider_of(index.must_publish("chain", "--addr", hx.ADDR, *update))
    quota = "100000000" if hx.CONTROL else os.environ.get("CROWDING")
    if quota:
        hx.need(index.admin("provider", "quota", provider, "--crowding", quota).returncode == 0, "no quota")
    each, runs, began = os.environ.get("EACH") == "1", 1, time.time()
    while runs < RUNS:
        if not each:
            with concurrent.futures.ThreadPoolExecutor(4) as pool:
                runs += sum("is saved" in r.stderr for r in pool.map(lambda _: index.publish("chain", *update, "--timeout", "1ns"), range(499)))
        r = index.publish("chain", *update, "--timeout", "20s")
        runs += 1
        if r.returncode and "quota" in r.stderr:
            break
        hx.need(r.returncode == 0, r.stderr)
    print("%d runs in %.0f s. The last said:\n%s" % (runs, time.time() - began, r.stderr[-420:]))
    if r.returncode:
        print("One more run exits", index.publish("chain", *update, "--timeout", "5s").returncode)
    print(index.publish("chain", "--list").stdout)
    lost = index.absent(site)
    return lost > 0, "after %d runs of --replace with one list, %d of its %d hashes are absent" % (runs, lost, len(site))


hx.main(scenario)
