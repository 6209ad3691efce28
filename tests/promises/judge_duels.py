"""Two machines' calls on a few files must have an order, within their times, that gives all their answers."""

import math
from collections import defaultdict
from collections.abc import Iterator

from record import Event, only

Files = frozenset[tuple[str, str]]
ANSWERS = ("ok", "not_found", "exists")


def after(call: Event, before: Files) -> Files | None:
    """None if the call could not have given its answer then."""
    files, way, name = dict(before), call["way"], call["file"]
    if way in ("write", "replace", "append"):
        files[name] = (files.get(name, "") if way == "append" else "") + call["value"]
    elif way == "link":
        if call["outcome"] == ("ok" if name in files else "exists"):
            return None
        files.setdefault(name, call["value"])
    elif name not in files:
        return None if call["outcome"] == "ok" else before
    elif way == "add":
        files[name] += call["value"]
    elif way == "edit":
        files[name] = call["value"] + files[name][len(call["value"]):]
    elif way == "rename":
        files[call["other"]] = files.pop(name)
    elif way == "unlink":
        del files[name]
    elif call["outcome"] == "ok" and files[name] != call["value"]:
        return None
    return None if call["outcome"] == "not_found" else frozenset(files.items())


def first_unexplained(calls: list[Event]) -> Event | None:
    """A call that failed may take effect at any later time, or never."""
    moments = sorted((time, number, has_ended) for number, call in enumerate(calls) for time, has_ended in (
        (call["start"], False), (call["end"] if call["outcome"] in ANSWERS else math.inf, True)))
    # Each is what the files may hold, and the calls that have begun and have then yet to take effect.
    worlds: set[tuple[Files, frozenset[int]]] = {(frozenset(), frozenset())}
    for time, number, has_ended in moments:
        if not has_ended:
            worlds = {(files, waiting | {number}) for files, waiting in worlds}
        elif time < math.inf:
            while new := {(later, waiting - {each}) for files, waiting in worlds for each in waiting
                          if (later := after(calls[each], files)) is not None} - worlds:
                worlds |= new
            if not (worlds := {world for world in worlds if number not in world[1]}):
                return calls[number]
    return None


def duels(events: list[Event]) -> Iterator[str]:
    folders = defaultdict(list)
    for call in only(events, "duel"):
        folders[call["folder"]].append(call)
    yield from (f"no order of the calls before it explains this answer: {call}"
                for call in map(first_unexplained, folders.values()) if call)
