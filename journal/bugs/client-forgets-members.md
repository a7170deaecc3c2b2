# Workers never learnt of new members

Found by a model that did not write the code.

- **Showed:** `catalog/worker-forgets-members`, `operator/workers-miss-new-members` and `record/worker-loses-catalog`: after two replacements, one crash stopped ingestion.
- **Cause:** The client learnt only of members that had led.
- **Fix:** A client in use pings its leader twice a second, and the reply lists the members.
- **Test:** `TestClientFollowsTheMembers`.
