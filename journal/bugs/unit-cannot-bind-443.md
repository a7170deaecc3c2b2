# The systemd unit could not run the manual's front

**Found by** a model that did not write the code (`tools/unit-cannot-bind-443`).

**How it showed.** The front exited with "bind: permission denied" for port 443.

**Cause.** The unit has an unprivileged user, and dropped every capability.

**Fix.** It grants `CAP_NET_BIND_SERVICE`, and no other.

**Test.** The script, which applies the unit's settings with `setpriv`.
