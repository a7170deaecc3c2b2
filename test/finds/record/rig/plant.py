#!/usr/bin/env python3
"""Shows that the checker can fail: plants one error at a time in a clean record. Usage: plant.py DRIVER RECORD [SCENE].

The record must come from chaos.py, or from one of the scenes copies, keys, can-stop and queues. Exits 1 if the clean record fails, or a planted error passes.
"""

import copy
import json
import random
import subprocess
import sys
import tempfile

driver, lines = sys.argv[1], open(sys.argv[2]).read().splitlines()
events, rng = [json.loads(line) for line in lines], random.Random(1)
ads = {(e.get("P", 0), e["Seq"]): e for e in events if e["K"] == "ad"}
acks = [e for e in events if e["K"] == "status"]
acked = lambda p, at: max((e.get("Seq", 0) for e in acks if e.get("P", 0) == p and e["T1"] < at), default=0)
steady = lambda r: r["P"] >= 3 and not r.get("Ext")  # the operator leaves these providers alone
answers = [i for i, e in enumerate(events) if e["K"] == "get" and "Err" not in e]
stable = [i for i in answers if events[i]["H"] >> 24 == 3]


def faults(changed):
    with tempfile.NamedTemporaryFile("w") as f:
        f.write("\n".join(json.dumps(changed[i]) if i in changed else line for i, line in enumerate(lines)) + "\n")
        f.flush()
        return json.loads(subprocess.run([driver, "check", "-show", "0", f.name], capture_output=True, text=True).stdout)["faults"]


def edit(candidates, change):
    """Changes one event, at random among those for which change does not return False."""
    for i in rng.sample(candidates, len(candidates)):
        e = copy.deepcopy(events[i])
        if change(e) is not False:
            return {i: e}
    sys.exit("the record has no place for this error")


def record(change):
    def apply(e):
        found = [r for r in e.get("Recs", []) if steady(r)]
        return change(e, found[0]) if found else False

    return apply


def removed_shows(e):
    for (p, seq), ad in ads.items():
        if p >= 3 and any(b[0] == e["H"] >> 24 for b in ad.get("Blocks", [])):
            later = [x for (q, s), x in ads.items() if q == p and s > seq and x.get("C") == ad["C"]]
            if any(x.get("Rm") and x["Seq"] <= acked(p, e["T0"]) for x in later) and not any(b[0] == e["H"] >> 24 for x in later for b in x.get("Blocks", [])):
                return e.setdefault("Recs", []).append({"P": p, "C": ad["C"], "Who": p, "Meta": seq, "Addr": ads[p, acked(p, e["T0"])]["Addr"]})
    return False


def unacknowledged_goes_back(e, r):
    """Shows an address again that another reader has seen replaced, before any acknowledgement of that."""
    if (
        r["Addr"] > acked(r["P"], e["T0"])
        and r["Addr"] > 1
        and any(o["T1"] < e["T0"] and any(x["P"] == r["P"] and x["Addr"] == r["Addr"] for x in o.get("Recs", [])) for o in map(events.__getitem__, stable))
    ):
        return r.update(Addr=ads[r["P"], r["Addr"] - 1]["Addr"])
    return False


def replaced_metadata(e: dict, r: dict) -> bool | None:
    older = [seq for (p, seq), ad in ads.items() if (p, ad.get("C")) == (r["P"], r["C"]) and ad.get("Meta") and seq < r["Meta"]]
    return r.update(Meta=older[-1]) if older and r["Meta"] <= acked(r["P"], e["T0"]) else False


def foreign_metadata(e: dict, r: dict) -> bool | None:
    later = r["Meta"] + 1
    return r.update(Meta=later) if later <= acked(r["P"], e["T0"]) and ads[r["P"], later].get("C") != r["C"] else False


def hidden_shows(e):
    given = [o for o in orders if o["Text"] in ("provider deny", "provider allow")]
    for deny, allow in zip(given[::2], given[1::2]):
        if deny["T1"] < e["T0"] and e["T1"] < allow["T0"]:
            p = deny.get("P", 0)
            return e["Recs"].append({"P": p, "C": 7, "Who": p, "Meta": 1, "Addr": 1})
    return False


def takedown_served(e):
    given = [o for o in orders if o.get("H") == e["H"] and o["T0"] < e["T1"]]
    return e.pop("Err") if given and given[-1]["T1"] < e["T0"] and given[-1]["Text"] == "content deny" else False


def lost_in_reset(e):
    """Leaves out a provider while it is reset, and no order hides it."""
    near = lambda what, margin: {o.get("P", 0) for o in orders if o["Text"] in what and o["T0"] - margin < e["T1"] and e["T0"] < o["T1"] + margin}
    lost = near(["provider reset"], 0) - near(["provider deny", "provider allow"], 10**6)
    return e.update(Recs=[r for r in e["Recs"] if r["P"] not in lost]) if lost else False


orders = [o for o in events if o["K"] == "order"]
of = lambda test: [i for i, e in enumerate(events) if test(e)]
PLANTS = {
    "empty answer": lambda: edit(stable, lambda e: e.update(Recs=[])),
    "one provider missing": lambda: edit(stable, record(lambda e, r: e["Recs"].remove(r))),
    "extended provider missing": lambda: edit(
        stable, lambda e: next((e["Recs"].remove(r) for r in e["Recs"] if r.get("Ext") and r["P"] >= 3 and r["Who"] == 4), False)
    ),
    "record twice": lambda: edit(stable, record(lambda e, r: e["Recs"].append(r))),
    "false provider": lambda: edit(
        [i for i in answers if events[i]["H"] >> 24 == 2], lambda e: e.update(Recs=[{"P": 5, "C": 7, "Who": 5, "Meta": 1, "Addr": 1}])
    ),
    "garbled metadata": lambda: edit(stable, record(lambda e, r: r.update(Meta=-1))),
    "metadata from the future": lambda: edit(stable, record(lambda e, r: r.update(Meta=9999))),
    "old address": lambda: edit(stable, lambda e: next((r.update(Addr=1) for r in e["Recs"] if steady(r) and 1 < r["Addr"] <= acked(r["P"], e["T0"])), False)),
    "removed context shows": lambda: edit(answers, removed_shows),
    "goes back before the acknowledgement": lambda: edit(
        stable, lambda e: next((True for r in e["Recs"] if steady(r) and unacknowledged_goes_back(e, r) is not False), False)
    ),
    "hidden provider shows": lambda: edit(stable, hidden_shows),
    "takedown served": lambda: edit(of(lambda e: e.get("Err") == "denied"), takedown_served),
    "denied without an order": lambda: edit(stable, lambda e: e.update(Err="denied")),
    "wrong kind of error": lambda: edit(stable, lambda e: e.update(Err="bad-answer")),
    "past the timeout": lambda: edit(stable, lambda e: e.update(T1=e["T0"] + 9 * 10**6)),
    "LastAdvertisement goes back": lambda: edit(of(lambda e: e["K"] == "status" and e.get("P", 0) >= 3 and e.get("Seq", 0) > 20), lambda e: e.update(Seq=2)),
    "acknowledged too early": lambda: edit(
        of(lambda e: e["K"] == "status" and e.get("P") == 7 and 5 < e.get("Seq", 0) < 30), lambda e: e.update(Seq=e["Seq"] + 6)
    ),
    "provider missing during a reset": lambda: edit(stable, lost_in_reset),
    "a change that is due does not show": lambda: edit(
        of(lambda e: e["K"] == "status" and e.get("P") == 7 and 5 < e.get("Seq", 0) < 30), lambda e: e.update(K="due", Seq=e["Seq"] + 6)
    ),
    "a replica lacks one entry": lambda: edit(of(lambda e: e["K"] == "audit"), lambda e: e["Sums"][9].__setitem__(0, e["Sums"][9][0] - 1)),
}
if stock := [i for i in answers if events[i].get("Stock")]:
    PLANTS |= {
        "stock: one provider missing": lambda: edit(sorted(set(stock) & set(stable)), record(lambda e, r: e["Recs"].remove(r))),
        "stock: replaced metadata": lambda: edit(stock, record(replaced_metadata)),
        "stock: another context's metadata": lambda: edit(stock, record(foreign_metadata)),
    }


def of_copy_later(seconds: int, name: str | None):
    """Moves a copy's answer that has an address which was soon replaced. Under a new name, nothing is known of that copy."""

    def change(e: dict) -> bool | None:
        soon = e["T0"] + 4 * 10**6
        if not e.get("Copy") or not any(r["P"] == 3 and r["Addr"] < ads[3, acked(3, soon)]["Addr"] for r in e["Recs"]) or soon + seconds * 10**6 > acks[-1]["T1"]:
            return False
        return e.update(T0=e["T0"] + seconds * 10**6, T1=e["T1"] + seconds * 10**6, Copy=name or e["Copy"])

    return change


def two_positions(e: dict) -> bool | None:
    """Gives one provider the address that it had 20 s before, which alone a copy may."""
    old = ads.get((3, acked(3, e["T0"] - 20 * 10**6)), {}).get("Addr")
    own = [r for r in e["Recs"] if r["P"] == 3 and not r.get("Ext")]
    if not e.get("Copy") or not old or old >= ads[3, acked(3, e["T0"] - 15 * 10**6) or 1]["Addr"]:
        return False
    own[0]["Addr"], e["Copy"] = old, "another"


def in_force(what: str, first: int, last: int) -> list[dict]:
    """Returns the orders of a kind that had succeeded at one time, and whose target got no other until a later one."""
    target = lambda o: (o["Text"].split()[0], o.get("P"), o.get("H"), o.get("Key"))
    undone = lambda o: any(target(x) == target(o) and o["T0"] < x["T0"] < last for x in orders)
    return [o for o in orders if o["Text"] == what and o["T1"] < first and not undone(o)]


def base_has(what: str):
    def change(e: dict) -> bool | None:
        for o in in_force(what, e["T0"], e["T1"]):
            own = [b[0] << 24 for (p, _), ad in ads.items() if p == o.get("P") and ad["T0"] < e["T0"] for b in ad.get("Blocks", []) if b[0] > 28]
            return e.update(Hashes=sorted(e["Hashes"] + ([o["H"]] if "H" in o else own[:1])))
        return False

    return change


def answered_after(what: str, seconds: int = 0):
    barred = lambda e: any(o.get("Key") == e.get("Key") for o in in_force(what, e["T0"] - seconds * 10**6, e["T1"]))
    return lambda e: e.pop("Err") if barred(e) else False


def old_takedown_served(e: dict) -> bool | None:
    """The takedown is 10 s old, and so older than what the copy has shown since."""
    return e["Err"] == "denied" and any(o["H"] == e["H"] for o in in_force("content deny", e["T0"] - 10**7, e["T1"])) and e.pop("Err")


def calm_without_acknowledgements() -> dict[int, dict]:
    calm = next(e for e in events if e["K"] == "calm")
    return {i: {"K": "none"} for i in of(lambda e: e["K"] in ("status", "state") and 0 < e["T1"] - calm["T0"] - 10**7 < 12 * 10**6)}


def in_calm(e: dict) -> bool:
    return e["K"] == "get" and e["Via"] == "fronts" and any(x["T0"] < e["T0"] and e["T1"] < x["T1"] for x in calms)


def kept_context_forgotten(e: dict) -> bool | None:
    return e.update(Text="unknown", All=False) if e["Seq"] == 1 and acked(7, e["T0"]) > 11000 else False


calms, bases = [e for e in events if e["K"] == "calm"], of(lambda e: e["K"] == "base")
refused = lambda kind, **fields: of(lambda e: e["K"] == kind and "Err" in e and all(bool(e.get(k)) == v for k, v in fields.items()))
absent = lambda places: [i for i in places if events[i]["H"] >> 24 == 2]
# Each of these must give the fault that its name starts with.
SCENE_PLANTS = {
    "copies": {
        "copy-stale: over 60 s behind": lambda: edit(stable, of_copy_later(66, "another")),
        "copy-stale: goes back by 20 s": lambda: edit(stable, of_copy_later(20, None)),
        "copy: two positions in one answer": lambda: edit(stable, two_positions),
        "copy: a provider missing": lambda: edit([i for i in stable if events[i].get("Copy")], record(lambda e, r: e["Recs"].remove(r))),
        "takedown-served: by a copy": lambda: edit(refused("get", Copy=True), old_takedown_served),
        "taken-down-content-in-base": lambda: edit(bases, base_has("content deny")),
        "taken-down-provider-in-base": lambda: edit(bases, base_has("provider deny")),
        "base-lacks-content": lambda: edit(bases, lambda e: e.update(Hashes=[])),
    },
    "keys": {
        "answered-without-key: revoked": lambda: edit(absent(refused("get", Key=True, Copy=False)), answered_after("reader revoke")),
        "answered-without-key: none": lambda: edit(absent(refused("get", Key=False)), answered_after("reader keyless refuse")),
        "answered-without-key: a probe": lambda: edit(refused("probe", Key=True), answered_after("reader revoke")),
        "answered-without-key: a copy, after 60 s": lambda: edit(absent(refused("get", Copy=True)), answered_after("reader revoke", 60)),
        "turned-away-without-order": lambda: edit([i for i in answers if events[i].get("Key") == "lasting"], lambda e: e.update(Err="unauthorized")),
    },
    "can-stop": {
        "refused-in-calm": lambda: edit(of(in_calm), lambda e: e.update(Err="unavailable")),
        "ingestion-paused-in-calm": calm_without_acknowledgements,
    },
    "queues": {
        "acknowledged-no-more: a live context's row is deleted": lambda: edit(of(lambda e: e["K"] == "state" and e.get("P") == 7), kept_context_forgotten),
    },
}
if scene := sys.argv[3:]:
    PLANTS = SCENE_PLANTS[scene[0]]
clean, missed = faults({}), 0
print("clean record:", clean)
for name, plant in PLANTS.items():
    found = [kind for kind in faults(plant()) if not scene or kind.startswith(name.split(":")[0])]
    missed += not found
    print(f"{name:56}", ", ".join(found) or "MISSED")
print(f"{len(PLANTS) - missed} of {len(PLANTS)} planted errors were caught")
sys.exit(bool(clean or missed))
