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
from kit import *

RUNS = int(os.environ.get("RUNS", "7000"))


def scenario():
    w = Workspace(patience=PATIENCE)
    index, site = start_index(w), cids("site", int(os.environ.get("SIZE", "500")), "-")
    update = ["--context", "site", "--replace", "--file", w.write("list", site)]
    provider = provider_of(run_publish(index, "chain", "--addr", ADDR, *update))
    quota = "100000000" if CONTROL else os.environ.get("CROWDING")
    if quota:
        require(index.admin("provider", "quota", provider, "--crowding", quota, check=False).returncode == 0, "no quota")
    each, runs, began = os.environ.get("EACH") == "1", 1, time.time()
    while runs < RUNS:
        if not each:
            with concurrent.futures.ThreadPoolExecutor(4) as pool:
                runs += sum(
                    "is saved" in r.stderr for r in pool.map(lambda _: run_publish(index, "chain", *update, "--timeout", "1ns", check=False), range(499))
                )
        r = run_publish(index, "chain", *update, "--timeout", "20s", check=False)
        runs += 1
        if r.returncode and "quota" in r.stderr:
            break
        require(r.returncode == 0, r.stderr)
    print("%d runs in %.0f s. The last said:\n%s" % (runs, time.time() - began, r.stderr[-420:]))
    if r.returncode:
        print("One more run exits", run_publish(index, "chain", *update, "--timeout", "5s", check=False).returncode)
    print(run_publish(index, "chain", "--list", check=False).stdout)
    lost = count_absent(index, site)
    return lost > 0, "after %d runs of --replace with one list, %d of its %d hashes are absent" % (runs, lost, len(site))


main(scenario)
