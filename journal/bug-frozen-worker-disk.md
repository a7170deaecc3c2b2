# A worker whose disk hangs keeps its chains

**Found by** a model that did not write the code (`store/frozen-worker-disk-stalls-chains`).

**How it shows.** With one of two workers' disks frozen, 6 of 12 publishers had no acknowledgement after 70 s.

**Cause.** A step writes the file of keys with no deadline. The heartbeat knows nothing of the disk, and only an error hands a chain over.

**Open.** No fix has been tried. Nothing is lost, and no answer is wrong. CI runs the script, and expects it to fail.
