#!/usr/bin/env python3
"""`catalog restore --until`, from the archive of a cluster that was itself made so, must give the right name.

The default: the first copy has --same-index, and the second is a drill, which must not pass for the index.
MODE=same: the first copy has a name of its own, which the second must keep with --same-index."""

from clients import *
from drills import archived, moment, start_copy

SAME = os.environ.get("MODE") == "same"


def test() -> tuple[bool, str]:
    w = Workspace()
    original, cid = archived(w, PORT), cid_of("a")
    publish_as(original, "alice", "site", [cid])

    def name_at(urls: list[str]) -> str:
        wait("an answer", lambda: w.run("find", "--index", urls[0], cid, check=False).returncode == 0, 90, 0.5)
        layout = json.loads(request(urls[0] + "/hushdex/v1/layout")[1])
        return layout.get("index") or layout["cluster"]

    names = [name_at(original.find_urls), name_at(start_copy(w, original, moment(), 30, *([] if SAME else ["--same-index"])))]
    names.append(name_at(start_copy(w, original, moment(), 60, *(["--same-index"] if SAME else []), of="-copy")))
    right = names[0] != names[1] == names[2] if SAME else names[0] == names[1] != names[2]
    return not right, "the original, the copy and its copy are named %s" % names


main(test)
