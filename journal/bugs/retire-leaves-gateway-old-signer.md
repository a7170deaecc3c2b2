# After `key retire`, a relayed gateway could keep the old signer

Found by a model that did not write the code.

- **Showed:** `clients/retire-leaves-gateway-old-signer`, about once in 200 for each gateway and retirement. Every lookup failed until the index next changed.
- **Cause:** A front took the signing key before a download's turn, and the records after it. So the old key could sign the position of its own retirement. The relay's new chain ended at the same mark, and the gateway's copy seemed up to date.
- **Fix:** The front takes the key after it has read the records.
- **Tests:** `TestAKeyThatIsRetiredWhileADownloadWaitsSignsNothing`.
