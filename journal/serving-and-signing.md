# Serving a provider's advertisements is not signing for it

**Problem.** One permission let a publisher both serve a provider's advertisements and sign them. An import gave it to every listed publisher. So a host that had only ever served its customer's advertisements could remove that customer's content (`operator/import-lets-publisher-sign`).

**In the ledger,** a policy lists the publishers that may only serve, beside the list of all. Old rows have none, so they keep both rights with no migration. The narrower order is a verb of its own and not a flag on the old one, so nothing that drops an unknown field can turn it into the wider.

**What shows that a publisher signs?** The other indexer's list does not.

| Option | Outcome |
|---|---|
| Give serving first, and signing once the listed advertisement is rejected for its signer | No further requests. But a chain whose older advertisements the publisher signed, and whose newest the provider did, would need a rebuild. |
| Have the ledger accept the publisher's signature until the chain passes the listed advertisement | A publisher could serve a branch that never passes it, and sign there. |
| **The import reads the chain back from the listed advertisement** | Built. That CID fixes all before it, so nothing that the publisher adds counts, and `--dry-run` can show the outcome. |

The search stops at 10,000 advertisements, a minute, or a block that is missing or malformed, and then gives serving only. If that was wrong, the ledger rejects the older advertisements, and the import names the provider and is not ready. After any other failure, or one of the listed advertisement, no permission is given, and the import tries again. A permission that exists is never changed, so a second run undoes no decision of the operator's.

**Costs.** The operator's machine must reach such publishers, or the operator must give each permission by hand. It connects to no private host but the other indexer's, unless it has `--allow-private`. A publisher that is down throughout gets no permission, so its provider needs another run.

**Limit.** IPNI's signature leaves out the context ID. So a publisher that only serves can still attach another context ID to an advertisement that the provider has signed, or withhold it.

**A tester's tries,** by a model that did not write the code:

- One 503 in the search gave serving only, and the content then needed a rebuild. And an indexer at any private address let its list, which strangers fill, lead to all others. Both are fixed (`operator/import-cannot-read-chain`).
- An import's second run did not wait for nodes, and a new leader did not know which of them its predecessor had refused. Both are fixed (`operator/import-ends-before-nodes-answer`).
- A host that only serves changed nothing by its own additions, removals, notices, forks or old heads. The limit above is real, though: with one signed removal it removed another context, and it brought back removed content and emptied a list of extended providers.
- A reindex kept the narrower permission, also from a backup of ab2859b0. During a rolling upgrade, an import that needs it fails with the reason, and finishes after the rise.

**Tests.** `TestServingIsNotSigning`, `TestAnImportLetsAPublisherSignOnlyWhereItHasSigned`.
