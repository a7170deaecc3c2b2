# An order could arrive late, be given twice, or go unnoted

Found by a model that did not write the code.

- **Showed:** `operator/failed-order-arrives-late`: a dead `content allow` undid a later takedown. `operator/interrupted-takedown-is-undone`: a restore undid a takedown whose command had been cut off. `operator/retried-group-add-adds-two`: a failed command had added a group, and the history lacked it.
- **Cause:** The leader took an order of any age, and orders had no ID. The note for the workers and the line for the history were later requests from the command.
- **Fix:** A command first gets a ticket from the leader, which is void after 8 s, or once a later ticket is used. A live command then asks for another, and gets a head start. The order's entry in the log carries its ID, its note and its line for the history. A command that loses the reply repeats the order with that ID for 30 s, and gets the first outcome. Any leader adds a line that the history still lacks. Tickets were chosen over naming the last order seen: a long takedown can then keep several steps under way, and a failed order cannot take effect minutes later.
- **Cost:** One more round trip for each order. A new kind of entry, and a row with the last 1,024 receipts. A change of members, `catalog ended` and `catalog trust` have no single record to wrap, so their line is lost if both the leader and the command die just then. `admin/orders` is still written only by the command, so a restore without the order stays closed until it is repeated.
- **Tests:** `TestALateOrderNeverOvertakesALaterOne`, `TestAnOrderIsCarriedOutOnceWhereverItsLeaderOrCommandDies`, `TestADistantCommandGetsPastABusyOne`.
