# Going back to an earlier release undid takedowns in silence

*The file that kept earlier releases from starting is no longer written, since it served only old programs. The script now goes back to f9691e9, which reads the workers' note itself and stays closed.*

Found by a model that did not write the code.

- **Showed:** `tools/way-back-undoes-takedowns`. The old program restored its own backup with `--reindex`, as the changelog says, and served what had been taken down since the upgrade.
- **Cause:** Every program on that path is the old one. It reads only its backup and the workers' folders, and does not know their note of the last order.
- **Fix:** An old worker exits unless it can make the folder `keys`. The key files have moved to `key-files`, and before a worker notes an order it writes a file `keys`, which says what going back would undo. With no worker, the restored index stays closed. If no order was given, the way back is as it was.
- **Not chosen:** A file in place of `spool`, which 92966d8 needs too. The old worker renames it as it fails, so its second start succeeds.
- **Limits:** The old worker says only that `keys` is not a directory, and the changelog explains that. Nothing stops 92966d8, or an operator who empties the workers' folders too. We cannot change those programs. A worker that has been down since the order lacks the file too. The others still stop, and the order's command says so if there were none.
- **Tests:** `TestEarlierReleaseCannotStartAfterAnOrder`, and the script.
