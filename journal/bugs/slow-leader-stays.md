# A leader with a slow link or slow reads kept the lead

Found by a model that did not write the code.

**How it showed.** A leader with an uplink of 100 kB/s, or with reads of 0.5 s, still led after 12 s, while ingestion crawled.

**Cause.** A leader gave way only if large messages stopped altogether, or one read took 4 s.

**Fix.** Large messages that arrive 2 s behind the heartbeats count as stopped, unless they bring 1 MiB in 5 s, as in a mere overload. A leader that has had reads of over 0.25 s in seven seconds in a row hands over, to a member that has had no such run in ten minutes. So the lead does not circle among equally slow disks.

**Cost.** If every link is slower than 0.2 MB/s and is kept full, the lead moves every few seconds. That was already so with large steps.

**Tests.** `TestLeaderThatCannotMakeProgressGivesWay`, `TestLeaderWhoseReadsAreSlowGivesWayOnlyToAQuickerMember`.
