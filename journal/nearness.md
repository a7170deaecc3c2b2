# Keeping lookups near their reader

## The problem

With zones 80 to 150 ms apart, 5 to 45% of lookups [left their zone](failure-benchmarks.md), and each of those was late. The router lets a target's delay fade within a second, so that lookups return to a node that was only busy. They returned to distant ones just as often.

## Distant zones

| Option | Verdict |
|---|---|
| Fade ever more slowly, and send a second copy with a lookup that returns | Not built. Any stall of the near target would still send lookups to a distant one whose delay had faded. |
| Never expect less than the quickest answer ever seen | Not built. A slow first answer would shut a target out for good, and a route that gets longer would go unnoticed. |
| Never expect less than the quickest answer of the last second or so, and probe with copies | Built. No lookup waits for a probe, and one quick answer brings a target back. |

It needs no setting and no zone names, so it also helps a gateway that was given URLs in several regions. A front's layout used to give each span to three fronts that were neighbours by name, which could all be in one region. Each span now has a front in every zone.

## Close zones

At 1 ms no measurement can tell what the operator pays for, so this is a setting. Its price is cache. With a seventh cached, the store's own benchmark takes 0.47 to 0.51 reads a lookup if slots prefer replicas, and 0.73 if a node serves all its slots.

A gateway needs no flag: its zone is that of the URLs that it was given.

## Results

These are single runs of `bench regions --quick --rate 6000 --apps 600`, on a busy machine.

| | f9691e9 | Now |
|---|---|---|
| Leaving their zone, 1 ms apart | 66 to 70% | 0.7 to 1.1%, with `--prefer-own-zone` |
| Far apart, no ingestion: leaving their zone; worst p99 | Not run | 1.0 to 1.4%; 14 ms |
| Far apart, with ingestion: leaving their zone; worst p99 | 5 to 19%; 328 ms | 1 to 24%; 377 ms |

So the routing works, and the target was still missed during ingestion, [for two reasons](regions.md).
