# A deleted provider that returns without some entries waits for `provider skip`, if its server answers 404 to every URL with a query

Found by a model that did not write the code.

**Cause.** Giving entries up now needs a block from past caches, and such a server looks like a misrouted one. No release had it.

**Open.** No fix has been tried. `chains/returned-provider-stays-deleted` shows it, and is expected to fail.
