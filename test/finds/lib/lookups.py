"""Lookups through `hushdex find`, and the ways in which scripts sum up their answers."""

import collections
import json
import time
from collections.abc import Iterable, Sequence
from typing import Any, Protocol

from blocks import cids_of, raw_cid
from deployment import Deployment
from processes import Process
from script import HUSHDEX, SetupFailed, naming_if_needed
from workspace import NO_LIMIT

Line = dict[str, Any]


class Identified(Protocol):
    id: str


class Lookups(Deployment):
    last_find = ""  # what the last `hushdex find` printed, for a message
    reader = HUSHDEX  # the program that try_records() runs, whatever the cluster's

    def _find(self, cids: Iterable[str], urls: Sequence[str], flags: Sequence[str], whole: bool, **options: Any) -> tuple[list[Line], str]:
        """Returns the command's lines and its error. whole says that the URLs are all of the cluster's."""
        args = ["find", "--json", *flags, *(word for url in urls for word in ("--index", url))]
        r = naming_if_needed(lambda more: self.run(*args, *more, stdin="\n".join(cids), check=False, **options), list(urls) if whole else [])
        self.last_find = (r.stderr + r.stdout).strip()[:400]
        return [json.loads(line) for line in r.stdout.splitlines()], r.stderr.strip()

    def find(self, cids: Sequence[str], via: Sequence[Process] | None = None, flags: Sequence[str] = ()) -> list[Line]:
        """Returns a line for each CID, from some servers or from all nodes. One that got none has the reason "no answer"."""
        lines, error = self._find(cids, [p.url for p in via] if via else self.find_urls, flags, not via, timeout=NO_LIMIT)
        return lines + [{"error": error or "no answer", "reason": "no answer"}] * (len(cids) - len(lines))

    def tally(self, cids: Sequence[str], **options: Any) -> tuple[int, int, int]:
        """Returns how many were found, absent and failed."""
        lines = self.find(cids, **options)
        found = sum(1 for line in lines if line.get("records"))
        absent = sum(1 for line in lines if not line.get("records") and not line.get("error"))
        return found, absent, len(cids) - found - absent

    def reasons(self, cids: Sequence[str], **options: Any) -> collections.Counter[str]:
        """Counts the lookups that say "found" or "nobody", and those that fail for each reason."""
        return collections.Counter(line.get("reason") or ("found" if line["records"] else "nobody") for line in self.find(cids, **options))

    def providers_of(self, multihashes: Sequence[bytes], via: Sequence[Process] | None = None, flags: Sequence[str] = ()) -> list[set[str] | str]:
        """Returns, for each hash, the set of its providers, or the error as text. It asks some servers, or all fronts and nodes that run."""
        urls = [p.url for p in via or [p for p in self.fronts + self.nodes if p.running()]]
        lines, error = self._find(cids_of(multihashes), urls, flags, not via, may_hang=True)
        answers = [line.get("reason") or line["error"] if line.get("error") else {r["provider"] for r in line["records"]} for line in lines]
        return answers + ["failed: " + error[:200]] * (len(multihashes) - len(answers))

    def count(self, multihashes: Sequence[bytes], provider: Identified, **options: Any) -> dict[str, int]:
        """Counts the hashes that are "found" at a provider, that are "absent", and that give each error."""
        answers = self.providers_of(multihashes, **options)
        return dict(collections.Counter(a if isinstance(a, str) else "found" if provider.id in a else "absent" for a in answers))

    def try_records(self, multihashes: Sequence[bytes]) -> dict[bytes, list[Line]]:
        """Returns all records of each hash that is answered without an error."""
        by_name = {raw_cid(h): h for h in multihashes}
        lines, _ = self._find(by_name, self.find_urls, ["--all"], True, timeout=120, program=self.reader)
        return {by_name[line["cid"]]: line.get("records") or [] for line in lines if not line.get("error")}

    def records(self, multihashes: Sequence[bytes]) -> list[list[Line]]:
        """Returns all records of each hash. The set-up fails if ten tries have an error."""
        for _ in range(10):
            if len(got := self.try_records(multihashes)) == len(set(multihashes)):
                return [got[h] for h in multihashes]
            time.sleep(1)
        raise SetupFailed("find: " + self.last_find)

    def found(self, multihashes: Sequence[bytes], provider: str) -> int:
        return sum(any(r["provider"] == provider for r in records) for records in self.records(multihashes))
