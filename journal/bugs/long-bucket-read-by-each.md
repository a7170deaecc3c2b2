# Each lookup of a long bucket that kept changing read it all, and waited for a round, in its slot

**Found** by the lab: `crowded-hash` [had timeouts](../faults.md#two-failures-on-cold-nodes) as its hash neared 26,000 contexts. [Bounding buckets](../bounded-buckets.md#what-is-left) had left it open.

**How it showed.** `guards/provider-keeps-bucket-slow` with `PROVIDERS=6`: three cold nodes on one core answered 38 of the 200 lookups a second that readers wanted, and half took over 0.8 s. One provider alone, with 36,000 entries, did no harm.

**Cause.** A bucket that changes in every round is in doubt, and its memo is void. Lookups waited for a first reading, which said only that. Each then asked the catalog and read the bucket itself, holding one of a few slots. We infer that `crowded-hash` failed so, on a machine that was short of cores: it did not fail again.

**Fix.** One lookup at a time reads a bucket. Its reading answers all that were received before it began, also those still in the queue, since that instant lies within each of them. The same script then had 123 answers a second, and nine in ten within 0.33 s.

**Not a stall.** That run's "96 s for an acknowledgement" is the time to walk four chains of 6,500 advertisements that are announced at once, a round trip each. On a quiet machine it is 27 s, to the hundredth the time until the last is acknowledged. Other providers are served meanwhile.

**Test.** `TestLookupsOfALongBucketShareReadingsThatBeganAfterThem`.
