# Nothing was acknowledged while large packets were lost between a worker and the leader

Suspected from the code, and then shown by a script.

- **Showed:** `rollback/clients-lose-large-packets`. With packets over 1,400 bytes dropped on that one link, no advertisement was acknowledged, and status said Healthy.
- **Cause:** A worker went through another member only if the leader's pings failed, and those are small.
- **Fix:** While a step has no reply, the client sends large pings after it. If the step times out and none was answered, it goes through another member. That takes about 10 s, and again every five minutes, when it tries the leader.
- **Later:** A model that did not write the code found that a worker whose large packets reached no member kept its chains, and that one could go to and fro between two bad members (`rollback/worker-loses-large-packets-keeps-chains`). The pings go to all members, and it goes only through one that answers. If none does, it says so, fails `/ready` and is left off the roster. `TestAWorkerFindsTheOneMemberThatItsLargeMessagesReach` and `TestWorkerWhoseStepsReachNoMemberLeavesItsChainsToOthers` show that.
- **No bug for nodes:** One whose fetch gets no reply asks the next member. The script with `WHO=nodes` held before the fix.
- **Test:** `TestAcknowledgementsGoOnWhereLargeMessagesToTheLeaderAreLost`, and the script.
