#!/usr/bin/env python3
"""Shows that Ctrl-C on `producer | hushdex publish --replace -` can commit the part of the list read so far.

Ctrl-C signals both processes. The producer dies, publish takes the end of its input for the end of the list,
and appends the replacement before it has noticed its own signal. The next run, or a poll of a running
--serve, then withdraws the rest of the context. It is a race, so the script makes TRIES attempts.
CONTROL=1 has the producer outlive the signal by half a second.
"""

import os
import signal
import subprocess
import time
from kit import *


def scenario():
    w = Workspace(patience=PATIENCE)
    index, tries, size = start_index(w), int(os.environ.get("TRIES", "150")), int(os.environ.get("SIZE", "200"))
    whole = cids("repo", size, "-")
    sample, half, bad, told = whole[:: max(1, size // 100)], w.write("half", whole[: size // 2]), 0, ""
    fill = ["--context", "repo", "--addr", ADDR, "--file", w.write("whole", whole)]
    head = w.path("chain", "v1", provider_of(run_publish(index, "chain", *fill)), "head")
    for _ in range(tries):
        before = open(head).read()
        script = ("trap '' INT; " if CONTROL else "") + 'cat "$0"; exec sleep %s' % (0.8 if CONTROL else 60)
        producer = subprocess.Popen(["sh", "-c", script, half], stdout=subprocess.PIPE, preexec_fn=os.setpgrp)
        run = subprocess.Popen(
            [HUSHDEX, *publish_argv(index, "chain", "--context", "repo", "--replace", "-")],
            stdin=producer.stdout,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            text=True,
            preexec_fn=lambda: os.setpgid(0, producer.pid),
        )
        w.children += [producer, run]
        producer.stdout.close()
        time.sleep(0.3)
        os.killpg(producer.pid, signal.SIGINT)  # what a terminal does
        said = run.communicate(timeout=30)[1]
        producer.wait()
        if open(head).read() != before:
            run_publish(index, "chain", "--context", "other", cid_of("unrelated"))
            if count_absent(index, sample):
                bad, told = bad + 1, "exit %d: %s" % (run.returncode, said)
            run_publish(index, "chain", *fill)
    print(told)
    return bad > 0, "after %d of %d interrupted runs, the unread half of the context was withdrawn" % (bad, tries)


main(scenario)
