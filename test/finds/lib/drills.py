"""A second cluster that `catalog restore --until` makes of a running one."""

import os
import re
import time

from clients import *


def archived(w: Workspace, port: int) -> Cluster:
    os.mkdir(w.path("archive"))
    return ready_index(w, "original", port, "--nodes", "3", "--archive", "file://" + w.path("archive"))


def moment() -> str:
    """Returns a time that has all earlier changes, and no later one."""
    time.sleep(1.5)
    then = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    time.sleep(1)
    return then


def moved(word: str, by: int) -> str:
    return re.sub(r"(?<=127\.0\.0\.1:)\d+", lambda port: str(int(port[0]) + by), word)


def start_copy(w: Workspace, original: Cluster, then: str, by: int, *flags: str, of: str = "") -> list[str]:
    """Restores an archived cluster, starts it so many ports higher, and returns its find URLs. With of="-copy", it copies the first copy."""
    archive, suffix = "file://" + w.path("archive"), of + "-copy"
    os.mkdir(w.path("archive" + suffix))

    def again(word: str) -> str:
        word = moved(word, by).replace(archive, archive + suffix)
        return word if "credentials" in word else word.replace(original.dir, original.dir + suffix)

    folders = ["--dir", again(original.members[0].flag("--dir")), "--credentials", original.dir + "/credentials"]
    w.run("catalog", "restore", "--archive", archive + of, "--until", then, "--into", archive + suffix, *folders, *flags)
    for p in original.procs:
        w.background([again(word) for word in p.argv], "original%s.log" % suffix)
    return [again(url) for url in original.find_urls]
