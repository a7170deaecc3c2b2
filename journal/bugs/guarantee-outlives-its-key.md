# A connection kept a key's floor after its revocation, and for a proxy's other readers

Found by a model that did not write the code.

- **Showed:** By reading. Such a connection was read first, and never closed to make room.
- **Cause:** `Conn.Guarantee` marked the connection for good, whoever used it next.
- **Fix:** The mark holds only while its key has a floor. Through a trusted proxy, only a stream gets it, since that is one reader's.
- **Tests:** `TestAGuaranteeEndsWithItsKey`, `TestStrangersBehindAProxyInheritNoGuarantee`.
- **Cost:** behind a proxy, a POST within its floor goes first only once it has been read. Before, any connection of the proxy that had carried one such POST went first for everybody.
