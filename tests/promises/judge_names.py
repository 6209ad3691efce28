"""Promise 3: the calls on each name must fit one order that agrees with real time.

Each value is written once, so a write and its reads must be together in that order. If one of them ended
before another began, the name *held* that value in between, and nothing else may have happened wholly within
that span (Gibbons and Korach, "Testing shared memories", 1997). Absence is not unique, and is checked apart.
"""

import bisect
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterator

from record import Event


def settled(events: list[Event]) -> Iterator[Event]:
    """The calls on one name. What became of a rename's source settles whether an unknown rename happened."""
    sources = {event["value"]: event for event in events if event["op"] == "remove_source"}
    drafts = {(event["who"], event["value"]) for event in events if event["op"] == "die_mapping"}
    for event in events:
        is_own = event["op"] == "get" and not event.get("version")  # A mount shows no version.
        if drafts and is_own and (event["who"], event.get("value")) in drafts:
            continue  # A mount shows its own drafts, and this one had no close to wait for.
        if event["op"] == "rename" and event["outcome"] == "unknown":
            source = sources[event["value"]]
            outcome = {"ok": "never", "not_found": "ok"}.get(source["outcome"], "unknown")
            event = {**event, "outcome": outcome, "end": source["end"]}
        if event["op"] == "die_mapping":  # Nobody is told whether or when that file is published.
            event = {**event, "op": "put", "outcome": "unknown"}
        if event["op"] in ("get", "put", "rename", "remove"):
            yield {**event, "end": math.inf} if event["outcome"] == "unknown" else event


def renames(events: list[Event]) -> Iterator[str]:
    outcomes = {event["value"]: event["outcome"] for event in events if event["op"] == "rename"}
    for event in events:
        if event["op"] == "get_source" and event["outcome"] == "ok":
            yield f"a renamed file was seen under its new name and then its old: {event}"
        if event["op"] == "remove_source":
            renamed = outcomes.get(event["value"], "unknown")
            if renamed != "unknown" and event["outcome"] == ("ok" if renamed == "ok" else "not_found"):
                yield f"a rename that said {renamed} left its source otherwise: {event}"


def order(calls: list[Event]) -> Iterator[str]:
    writes = {call["value"]: call for call in calls
              if call["op"] in ("put", "rename") and call["outcome"] in ("ok", "unknown")}
    together = {value: [write] for value, write in writes.items()}
    for read in (call for call in calls if call["op"] == "get" and call["outcome"] == "ok"):
        if read["value"] in writes and writes[read["value"]]["start"] < read["end"]:
            together[read["value"]].append(read)
        else:
            yield f"a read gave what was never written, or was refused: {read}"
    spans = [(min(call["end"] for call in group), max(call["start"] for call in group), value)
             for value, group in together.items()]
    removals = [call for call in calls if call["op"] == "remove" and call["outcome"] in ("ok", "unknown")]
    absences = [call for call in calls if call["op"] in ("get", "remove") and call["outcome"] == "not_found"]

    held = sorted(span for span in spans if span[0] < span[1])
    for earlier, later in itertools.pairwise(held):
        if later[0] < earlier[1]:
            yield f"a stale read: {calls[0]['name']} held two values at once: {earlier} and {later}"
    moments = [(began, ended, value) for ended, began, value in spans if ended >= began]
    for start, end, what in moments + [(call["start"], call["end"], call) for call in removals + absences]:
        if (at := bisect.bisect(held, (start,))) and end < held[at - 1][1]:
            yield f"a stale read: {calls[0]['name']} held {held[at - 1]} all through {what} at {start}"

    spans.sort()
    removals.sort(key=lambda call: call["start"])
    existed = [-math.inf, *itertools.accumulate((span[1] for span in spans), max)]
    removed = [-math.inf, *itertools.accumulate((call["end"] for call in removals), max)]
    for absence in absences:
        last_removal = removed[bisect.bisect(removals, absence["end"], key=lambda call: call["start"])]
        if last_removal < existed[bisect.bisect(spans, (absence["start"],))]:
            yield f"a name was missing though nobody had removed it: {absence}"


def versions(calls: list[Event]) -> Iterator[str]:
    shown = sorted((call for call in calls if call["outcome"] == "ok" and call.get("version")),
                   key=lambda call: call["end"])
    highest = [0, *itertools.accumulate((call["version"] for call in shown), max)]
    known = sorted({call["version"] for call in shown})
    value_of: dict[int, str] = {}
    version_of: dict[str, int] = {}
    for call in shown:
        version, value = call["version"], call["value"]
        before = highest[bisect.bisect(shown, call["start"], key=lambda other: other["end"])]
        if version < before + (call["op"] == "put"):
            yield f"the version did not rise from {before}: {call}"
        if value_of.setdefault(version, value) != value or version_of.setdefault(value, version) != version:
            yield f"a version was used twice, or a change was made twice: {call}"
        if call.get("if_version") and known[bisect.bisect_left(known, version) - 1] != call["if_version"]:
            yield f"a change was made though its condition had failed: {call}"


def by_name(events: list[Event]) -> dict[str, list[Event]]:
    grouped = defaultdict(list)
    for event in events:
        if "name" in event:
            grouped[event["name"]].append(event)
    return grouped


def names(events: list[Event]) -> Iterator[str]:
    yield from (f"a directory was cut off or doubled: {event}" for event in events
                if event["op"] == "tree" and event["found"] != event["made"])
    winners = Counter(event["folder"] for event in events
                      if event["op"] in ("fill_folder", "remove_folder") and event["outcome"] == "ok")
    yield from (f"{folder} was removed though a file was saved in it" for folder, count in winners.items()
                if count > 1)
    for history in by_name(events).values():
        calls = list(settled(history))
        yield from itertools.chain(renames(history), order(calls), versions(calls))
