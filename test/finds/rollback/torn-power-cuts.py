#!/usr/bin/env python3
"""Checks C2 under power cuts of everything that tear and reorder unsynced writes. Not a find unless it exits 1.

Members, nodes and the worker keep their folders on powerfs.py. Three providers add and remove
contexts. At a random moment the power is cut inside a sync, and everything starts again on what is left. Every context whose
last change was acknowledged is then looked up. It runs for SECONDS_TO_RUN (120). Needs root and /dev/fuse.
The folders are made and synced beforehand (MAKE_DIRS=0 leaves that to the programs).
LOSSY=1 makes the disks forget synced writes too, and must exit 1.
"""

import os
import random
import select
import signal
import subprocess
import sys
import threading
import time
from rig import *

private_namespaces()
SEED = int(os.environ.get("SEED", "1"))


def scenario():
    c = Cluster()
    rng = random.Random(SEED)
    disk = os.path.join(c.root, "disk")
    os.mkdir(disk)
    device = subprocess.Popen(
        [sys.executable, os.path.join(os.path.dirname(os.path.abspath(__file__)), "powerfs.py"), disk, str(SEED)], stdout=subprocess.PIPE, text=True
    )
    c.children.append(device), c.mounts.append(disk)
    device.stdout.readline()
    c.plan(member_flags=["--log-retention", "4"], cache=64, patience=90, own_gids=True)
    for p in c.procs:
        p.dir = os.path.join(disk, p.name)
        if os.environ.get("MAKE_DIRS") != "0":
            os.mkdir(p.dir)
    root = os.open(disk, os.O_RDONLY)
    os.fsync(root), os.close(root)
    c.start().await_healthy()
    truth, serial, cuts, checked, wrong = {}, [0], 0, 0, 0  # truth: context -> whether it is live; none while undecided
    for who in "abc":
        c.provider_port(who)

    def publisher(who, stop):
        own = random.Random(rng.random())
        while not stop.is_set():
            live = [k for k, v in list(truth.items()) if v and k[0] == who]
            if len(live) > 4 and own.random() < 0.45:
                name = own.choice(live)
                del truth[name]
                if c.publish_cids(name, provider=who, flags=["--remove"], timeout=3, check=False):
                    truth[name] = False
            else:
                serial[0] += 1
                name = "%s-%d" % (who, serial[0])
                if c.publish_cids(name, cids(name, own.choice([20, 2000, 20000])), provider=who, timeout=3, check=False):
                    truth[name] = True

    end = time.time() + int(os.environ.get("SECONDS_TO_RUN", "120"))
    while time.time() < end:
        stop = threading.Event()
        threads = [threading.Thread(target=publisher, args=(who, stop)) for who in "abc"]
        [t.start() for t in threads]
        time.sleep(rng.uniform(0.5, 6))
        device.send_signal(signal.SIGUSR1)
        if not select.select([device.stdout], [], [], 30)[0]:
            stop.set()
            raise SetupFailed("no sync came")
        how = device.stdout.readline().strip()
        stop.set()
        for p in c.procs:
            p.signal(signal.SIGKILL)
        device.send_signal(signal.SIGUSR2)
        for p in c.procs:
            p.child.wait()
        subprocess.run(["umount", disk], check=True)
        device.stdout.readline()
        if len(os.listdir(disk)) < len(c.procs):
            say("the only folders left:", os.listdir(disk))
        [t.join() for t in threads]
        cuts += 1
        for p in c.procs:
            p.start()
        if not wait("", lambda: all(n.ready() for n in c.nodes + c.members + c.workers), 45, needed=False):
            say([(p.name, p.running(), p.why()[:80], p.tail(2)) for p in c.procs])
            return True, "no recovery after cut %d (%s)" % (cuts, how)
        for live in (True, False):
            sample = [x for name, v in truth.items() if v == live for x in cids(name, 20)]
            got = c.tally(sample) if sample else (0, 0, 0)
            checked, wrong = checked + len(sample), wrong + got[1 if live else 0] + got[2]
        say(how, "; checked", checked, "wrong", wrong)
        if wrong:
            break
    mended = {t: sum(p.logged(t) for p in c.procs) for t in ("cut a damaged end", "starting again", "damaged", "level=ERROR")}
    for p in c.procs:
        p.kill()
    return wrong > 0, "%d cuts, %d answers, %d wrong or failed; logged: %s" % (cuts, checked, wrong, mended)


main(scenario)
