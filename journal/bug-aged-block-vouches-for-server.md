# Under `skip-missing`, a cache that ignores queries can vouch for a misrouted server, whose backlog is then skipped

Found by a model that did not write the code.

**Cause.** `Client.Serves` does not look at `Age`, as the request for a head does. A cache without `Age` would need a POST.

**Open.** No fix has been tried. `chains/aged-block-vouches-for-server` shows it, and is expected to fail.
