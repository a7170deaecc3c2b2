# Followers that lag can renew a panel beside a working leader

A model that did not write the code suspected a wrong answer here, from reading. The renewal does happen, and it is safe.

A member renews until it has seen its leader commit. So followers whose tables are far behind go on renewing a panel that the leader has closed.

But no rule relies on there being no leader. A leader stops waiting for a closed panel only when half of the panel's members say that they have known of the close for a whole period. A member gives that answer, and decides on a renewal, from the same `panel.State`. One that lags therefore renews and is no witness, and every majority that renews meets every half that witnesses. While the panel stands, rounds wait for it, so its nodes miss nothing.

The cost is a longer wait for changes, while most members lag and most panel nodes are cut off from the leader. Status then says that it waits for half of the members.

`internal/sim/models/term.pml` already lets any member renew that does not know of the close, with a leader or without. `TestAPanelStandsWhileFollowersThatLagCanRenewIt` shows the same of the code.
