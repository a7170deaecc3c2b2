#!/usr/bin/env python3
"""A reader with a pin is told "nobody" by a copy that has gone back in time, since that has the same keys.

Trigger: `catalog restore --until` makes a second index, from before some content was published. A relay leads to it.
Promise (docs/client.md): a reader that has the name, or a named pin, accepts no other index.
MODE=same: the restore has --same-index, and the original stops. Running readers must then take the copy for their index,
also when it has started at the original's addresses. Needs node 20."""

from common import *
from readers import app, gateway

SAME = os.environ.get("MODE") == "same"


def test(w: World) -> tuple[bool, str]:
    archive, early, later = "file://" + w.path("archive"), cid_of("early"), cid_of("later")
    os.mkdir(w.path("archive")), os.mkdir(w.path("archive-2"))
    original = w.up("original", PORT, "--nodes", "3", "--archive", archive)
    original.publish("alice", "early", [early])
    time.sleep(1.5)
    then = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    time.sleep(1)
    original.publish("alice", "later", [later])
    status, js = json.loads(original.admin("status", "--json", check=False).stdout), w.js_client()

    def again(word: str) -> str:
        word = re.sub(r"(?<=127\.0\.0\.1:)\d+", lambda port: str(int(port[0]) + (0 if SAME else 30)), word).replace(archive, archive + "-2")
        return word if "credentials" in word else word.replace(original.dir, w.path("copy"))

    urls = [again(url) for url in original.find]
    relay = w.serve("relay", PORT + 80, "--index", urls[0])
    readers = {
        "gateway with the name": gateway(w, PORT + 81, "--index", urls[0], "--expect", status["name"]),
        "gateway with the pin": gateway(w, PORT + 82, "--relay", relay, "--pin", status["named_pin"]),
        "app with the pin": app(w, js, {"relay": relay, "pin": status["named_pin"]}),
    }
    if SAME:
        readers |= {"unnamed gateway": gateway(w, PORT + 83, "--index", ",".join(urls)), "unnamed app": app(w, js, {"index": urls})}
        wait("the original to answer", lambda: {ask(later) for ask in readers.values()} == {"found"})
        original.process.terminate()
        original.process.wait()

    folder = again(flag(original.role("catalog")[0], "--dir"))
    flags = ["--archive", archive, "--until", then, "--into", archive + "-2", "--dir", folder, "--credentials", original.dir + "/credentials"]
    w.run("catalog", "restore", *flags, *(["--same-index"] if SAME else []))
    for p in original.info["processes"]:
        w.start([again(word) for word in p["argv"]], "copy.log")

    def seen() -> dict[str, tuple[str, str]]:
        return {name: (ask(early), ask(later)) for name, ask in readers.items()}

    if SAME:  # they keep asking while the copy starts
        return not until(lambda: set(seen().values()) == {("found", "nobody")}, 90, 0.05), "after the restore: %s" % seen()
    wait("the copy", lambda: w.run("find", "--relay", relay, "--pin", status["pin"], early, check=False).returncode == 0, 90, 1)
    return set((got := seen()).values()) != {("error", "error")}, "through the copy: %s" % got


main(test)
