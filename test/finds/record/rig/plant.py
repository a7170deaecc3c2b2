#!/usr/bin/env python3
"""Shows that the checker can fail: plants one error at a time in a clean record. Usage: plant.py DRIVER RECORD.

The record must come from chaos.py. Exits 1 if the clean record fails, or a planted error passes.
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
clean, missed = faults({}), 0
print("clean record:", clean)
for name, plant in PLANTS.items():
    found = faults(plant())
    missed += not found
    print(f"{name:40}", ", ".join(found) or "MISSED")
print(f"{len(PLANTS) - missed} of {len(PLANTS)} planted errors were caught")
sys.exit(bool(clean or missed))
