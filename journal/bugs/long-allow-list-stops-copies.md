# A long allow list stopped every copy

Found by a model that did not write the code.

- **Showed:** `clients/long-allow-list-stops-copies`: with 316,000 allowed providers, no report of an exporter was answered in time.
- **Cause:** The leader decoded every policy to list the denied providers.
- **Fix:** It goes through the stored providers. A cache would have had to know every step that changes a policy or a number.
- **Cost:** It still takes one read for each provider that has published.
- **Tests:** `TestListingDeniedProvidersCostsTheSameWithALongAllowList`.
