# go-libipni's private reader says "nobody" if a worker's URL hangs behind a firewall, or hangs while another worker is replaced under a new name

Found by a model that did not write the code.

**Cause.** A new name takes the place of the first absent worker, whatever its URL. And only absent workers' URLs are tried.

**Open.** No fix has been tried. `tools/replacing-a-worker-forgets-the-hung-one` shows it, and is expected to fail.
