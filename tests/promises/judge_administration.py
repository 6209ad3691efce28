"""What administrators and wranglers are promised: users, shares, limits, services, dependants and disks."""

import itertools
import re
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

from record import Event, only

SURELY_KEPT_SECONDS = 15  # The retention is 20 s.


def users(events: list[Event]) -> Iterator[str]:
    yield from (f"a removed user could still act: {call}" for call in only(events, "shut_out")
                if call["outcome"] == "ok")
    yield from (f"a removed user's job went on: {look}" for look in only(events, "leavers_job")
                if look.get("ended") is False)
    yield from (f"an owner lost a file, or a right to it: {look}"
                for look in only(events, "leaver", "custody") if look.get("intact") is False)
    yield from (f"a file was moved out of a share: {call}" for call in only(events, "crossing")
                if call["outcome"] == "ok")
    yield from (f"a version from before a restore still held: {call}"
                for call in only(events, "stale_condition") if call["outcome"] == "ok")
    yield from (f"a job saw other than its own user's files: {job}" for job in only(events, "tenant")
                if "shown" in job and job["shown"] != job["expected"])
    yield from (f"a job opened a file that had been revoked: {job}" for job in only(events, "borrower")
                if job.get("bytes"))


def shows(events: list[Event]) -> Iterator[str]:
    yield from (f"a member did what their role does not allow: {call}" for call in only(events, "overreach")
                if call["outcome"] == "ok")
    yield from (f"a reserved file has changed: {look}" for look in only(events, "show")
                if look.get("intact") is False)


def quotas(events: list[Event]) -> Iterator[str]:
    yield from (f"a quota cost a file, or refused another tree: {look}" for look in only(events, "quota")
                if look.get("intact") is False or look.get("neighbour_refused"))


def is_author(shown: list[Any], expected: list[Any]) -> bool:
    """An account shows as its number while the locate group is away, and a distant desk as its address."""
    user, node, job = (str(each) for each in shown)
    return ((user == expected[0] or user.startswith("#")) and job == str(expected[2])
            and (node == expected[1] or (expected[2] is None and bool(re.fullmatch(r"[\d.]+", node)))))


def authors(events: list[Event]) -> Iterator[str]:
    for look in (look for look in only(events, "authors") if "shown" in look):
        expected = {ending: pair for ending, *pair in look["expected"]}
        if any(ending not in expected or not all(map(is_author, pair, expected[ending]))
               for ending, *pair in look["shown"]):
            yield f"the history names the wrong author: {look}"
        if look["seconds"] < SURELY_KEPT_SECONDS and [line[0] for line in look["shown"]] != list(expected):
            yield f"the history lacks a change: {look}"


def changes(events: list[Event]) -> Iterator[str]:
    for look in (look for look in only(events, "authors") if "heard" in look):
        done = iter(look["done"])
        if not all(change in done for change in look["heard"]):
            yield f"a change was listed that was not made, or out of order: {look}"
        elif look["heard_after"] < SURELY_KEPT_SECONDS and look["heard"] != look["done"]:
            yield f"a change was not listed: {look}"


def tree_after(changes: int) -> dict[str, str]:
    """What the first changes of load_snapshots.py leave."""
    hero = changes + changes % 2
    return {f"{hero % 3}/hero{hero}": "hero",
            **{f"{number % 3}/count": str(number) for number in range(2, changes + 1, 2)}}


def snapshots(events: list[Event]) -> Iterator[str]:
    for look in (look for look in only(events, "snapshot") if "shown" in look):
        if look["shown"] not in map(tree_after, range(look["earliest"], look["latest"] + 1)):
            yield f"a snapshot shows no instant of its call: {look}"


def backups(events: list[Event]) -> Iterator[str]:
    for look in only(events, "backup"):
        if look["failures"] or not look["live"] or look["restored"] != look["live"]:
            yield f"a backup failed, or did not give back what the cluster had: {look}"


def steering(events: list[Event]) -> Iterator[str]:
    yield from (f"a counted limit was exceeded: {look}" for look in only(events, "seats")
                if look["held"] > look["units"])
    yield from (f"a dependant ran {job['runs']} times: {job}" for job in only(events, "dependants")
                if job.get("runs", job["expected"]) != job["expected"])
    answers = defaultdict(list)
    for call in only(events, "count"):
        if call["outcome"] == "ok":
            answers[call["who"]].append(call)
    for calls in answers.values():
        for earlier, later in itertools.pairwise(calls):
            if later["number"] <= earlier["number"] or later["attempt"] < earlier["attempt"]:
                yield f"a service was doubled, or lost its saved state: {earlier} {later}"


def membership(events: list[Event]) -> Iterator[str]:
    yield from (f"a foreign disk was accepted or changed: {trial}" for trial in only(events, "foreign")
                if trial["started"] or trial["changed"])
    expelled = {event["node"]: event["end"] for event in only(events, "expelled")}
    yield from (f"an expelled processor ran a job: {job}" for job in only(events, "job")
                if job.get("status") == 0 and expelled.get(job.get("node"), job["start"]) < job["start"])
