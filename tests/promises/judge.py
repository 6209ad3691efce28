"""Judges a run: `judge.py FOLDER...`, with a folder from each machine that recorded it.

Each rule takes all the events, and yields a line for each breach.
"""

import errno
import gc
import itertools
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path

from clocks import merged
from judge_administration import (authors, backups, changes, membership, quotas, shows, snapshots, steering,
                                  users)
from judge_duels import duels
from judge_failures import excuses, peaks, unnoticed
from judge_levels import levels, table
from judge_names import names
from judge_operations import fleets, recovery, rekeying, upgrades
from judge_storage import copies, disks, exercised, readers, starvation, third_copy_times
from judge_writers import desks, drafts, locks, shuffles, steps
from record import FAILURES, REACH_SECONDS, TIMEOUT, Event, only

Rule = Callable[[list[Event]], Iterator[str]]
MOST_SHOWN = 12  # Of each rule's breaches.
LATE_SECONDS = 3  # For a busy machine to wake a caller whose time is up.
LAST_CALLS = ["get", "read", "guard", "job_left", "call", "locker", "inserter", "stepper", "declarer", "dier",
              "shuffler", "leaver", "tenant", "custody", "count", "dependants", "burster", "tiler",
              "toolchain", "desk", "authors", "snapshot", "show", "quota"]
MANY_CALLS = ["mount", "pool", "spawn", "bursts", "habits"]  # Each of their steps has its own timeout.
ANY_CALL = {"ok", *FAILURES}
ALSO = {**dict.fromkeys(["get", "get_source", "remove", "remove_source"], {"not_found"}),
        "duel": {"not_found", "exists", "stale", f"errno {errno.EPERM}"},
        "put": {"version_conflict", "exists"}, "stale_condition": {"version_conflict"},
        "crossing": {"cross_grant"},
        **dict.fromkeys(["forbidden", "shut_out", "overreach"],
                        {"denied", "bad_capability", "not_found"}),
        "claim": {"exists", "stale"}, "lines": {"not_found"}, "tidy": {"not_found", "not_empty"},
        "move_directory": {"not_found", "invalid"},
        "segment": {"not_found"}, "free": {"not_found"},
        "fill_folder": {"not_found"}, "remove_folder": {"not_empty"}, "peak_call": {"not_sent"},
        **dict.fromkeys(["inscribe", "reread"], {"denied", "bad_capability", "not_found"})}


def calls(events: list[Event]) -> Iterator[str]:
    """Promise 1."""
    runs = Counter(event["id"] for event in only(events, "executed"))
    for call in only(events, "call"):
        if runs[call["id"]] not in {"ok": [1], "unknown": [0, 1]}.get(call["outcome"], [0]):
            yield f"a call ran {runs[call['id']]} times: {call}"
    for call in only(events, "call", "forbidden", "put", "rename", "remove", "destroy"):
        door = call["who"].partition(".")[0]
        many_calls = door in MANY_CALLS or (door, call["op"]) == ("command", "put")
        if call["end"] - call["start"] > TIMEOUT + LATE_SECONDS and not many_calls:
            yield f"a call outlived its timeout: {call}"
    for event in events:
        if event.get("outcome", "ok") not in ANY_CALL and event["outcome"] not in ALSO.get(event["op"], ()):
            yield f"no fault explains this answer, {event['outcome']} ({event.get('said')}): {event}"


def files(events: list[Event]) -> Iterator[str]:
    """Promise 2."""
    saved = {event["file"]: event["value"] for event in only(events, "create") if event["outcome"] == "ok"}
    for read in only(events, "read"):
        if read["outcome"] == "ok" and read["value"] != saved[read["file"]]:
            yield f"a read gave other bytes than were saved: {read}"
        if read["outcome"] != "ok" and read["last"]:
            yield f"a saved file was lost: {read}"
    for found in only(events, "copies"):
        if len(found["servers"]) < 2:
            yield f"a saved file is not on two disks: {found}"


def ledgers(events: list[Event]) -> Iterator[str]:
    """Promises 2 and 3, for listings and sealed trees too."""
    entered = defaultdict(list)
    for entry in only(events, "enter"):
        entered[entry["page"]].append(entry)
    for look in only(events, "page"):
        if look["outcome"] == "ok":
            tried = [((str(entry["number"]), entry["value"]), entry["outcome"])
                     for entry in entered[look["page"]] if entry["number"] < look["count"]]
            found = set(look["entries"].items())
            lost = {entry for entry, outcome in tried if outcome == "ok"} - found
            strange = found - {entry for entry, outcome in tried if outcome in ("ok", "unknown")}
            if lost or strange:
                yield f"{look['path']} has lost {lost or 'nothing'} and gained {strange or 'nothing'}"
        elif look["last"]:
            yield f"a directory of saved files cannot be read: {look}"


def segments(events: list[Event]) -> Iterator[str]:
    yield from (f"a segment gave other bytes than were written: {use}" for use in only(events, "segment")
                if set(use["reads"]) - {use["value"]})


def capabilities(events: list[Event]) -> Iterator[str]:
    """Promise 4."""
    yield from (f"a capability was accepted: {call}" for call in only(events, "forbidden")
                if call["outcome"] == "ok")
    yield from (f"a guarded file changed: {look}" for look in only(events, "guarded")
                if look.get("intact") is False)


def reach_times(events: list[Event]) -> Iterator[tuple[float, str]]:
    """For each move and each caller, the time until it had an answer from the new place."""
    answered: dict[tuple[str, str], float] = {}
    callers = defaultdict(set)
    for call in only(events, "call"):
        callers[call["service"]].add(call["who"])
        if call["outcome"] == "ok":
            answered.setdefault((call["instance"], call["who"]), call["end"])
    for instance in (event for event in only(events, "instance") if event["moved"]):
        for caller in callers[instance["service"]]:
            yield (answered.get((instance["who"], caller), float("inf")) - instance["end"],
                   f"{caller} to reach {instance['who']}")
    # One client only reads between several jobs.
    gets = [get for get in only(events, "get") if not get["who"].startswith("habits")]
    for move in only(events, "servers_moved"):
        first = dict.fromkeys((get["who"] for get in gets), float("inf"))
        for get in only(events, "get", "get_source"):
            if get["who"] in first and get["start"] > move["end"] and get["outcome"] in ("ok", "not_found"):
                first[get["who"]] = min(first[get["who"]], get["end"] - move["end"])
        yield from ((seconds, f"{who} to reach the moved servers") for who, seconds in first.items())


def moves(events: list[Event]) -> Iterator[str]:
    """Promise 5."""
    runs = {event["id"]: event for event in only(events, "executed")}
    born = {event["who"]: event["end"] for event in only(events, "instance")}
    first_run: dict[str, Event] = {}
    for run in sorted(runs.values(), key=lambda run: run["end"]):
        first_run.setdefault(run["who"], run)
    for call in only(events, "call"):
        if not (run := runs.get(call["id"], {})):
            continue
        if (run["service"], run["object"]) != (call["service"], call["object"]):
            yield f"a call went to the wrong object: {call} {run}"
        if call["outcome"] == "ok" and (call["echo"], call["instance"]) != (call["id"], run["who"]):
            yield f"a call got another's reply: {call}"
        if any(first["service"] == run["service"] and born[who] > born[run["who"]]
               and first["end"] < call["start"] for who, first in first_run.items()):
            yield f"a replaced instance served: {call} {run}"
    yield from (f"it took {seconds:.1f} s for {what}" for seconds, what in reach_times(events)
                if seconds > REACH_SECONDS)


def jobs(events: list[Event]) -> Iterator[str]:
    looks = defaultdict(list)
    for look in only(events, "job_left"):
        if look["outcome"] == "ok":
            looks[look["job"]].append((sorted(look["attempts"]), look["output"]))
    children = {child["job"]: child for child in only(events, "child") if child.get("status") == 0}
    for job in only(events, "job"):
        if "status" in job and children.get(job["job"], job)["stdout"] != job["stdout"]:
            yield f"a job ran before the one that it depends on had succeeded: {children[job['job']]} {job}"
        refused = not job.get("queued") and job["outcome"] != "unknown"
        for attempts, output in looks[job["job"]]:
            if len(set(attempts)) < len(attempts) or len(attempts) > (0 if refused else job["retries"] + 1):
                yield f"a job started too often, as attempts {attempts}: {job}"
            if job.get("status") == 0 and (output != job["stdout"] or output.strip() not in attempts):
                yield f"a job succeeded, but its output is {output!r}: {job}"
            if output == "":
                yield f"an empty output was published: {job}"
            if job.get("ended") and (attempts, output) != looks[job["job"]][0]:
                yield f"a job changed names after its end was reported: {job} {looks[job['job']]}"


def sharing(events: list[Event]) -> Iterator[str]:
    writes = defaultdict(list)
    for write in only(events, "append", "claim"):
        writes[write["path"]].append(write)
    for look in (look for look in only(events, "lines") if look["outcome"] in ("ok", "not_found")):
        lines, tried = look.get("lines", []), writes[look["path"]]
        possible = {write["line"] for write in tried if write["outcome"] in ("ok", "unknown")}
        certain = {write["line"] for write in tried
                   if write["outcome"] == "ok" and write["end"] < look["start"]}
        # An exclusive file shows, empty, once a second machine has asked for its name.
        rivals = {(write["who"], write.get("by")) for write in tried
                  if write["op"] == "claim" and write["start"] < look["end"]}
        is_wrongly_empty = look.get("lines") == [] and len(rivals) < 2
        if not certain <= set(lines) <= possible or len(set(lines)) < len(lines) or is_wrongly_empty:
            yield f"a shared file lacks {certain - set(lines)}, or has a line too many: {look}"
    for path, tried in writes.items():
        if sum(write["op"] == "claim" and write["outcome"] == "ok" for write in tried) > 1:
            yield f"two exclusive creates of {path} succeeded"
    for job in (job for job in only(events, "crowd") if job.get("status") == 0):
        if job["stdout"] != "".join(f"{frame + 1} {job['value']} -\n" for frame in range(job["frames"])):
            yield f"a frame was missed or repeated, or read other bytes than were saved: {job}"


def survival(events: list[Event]) -> Iterator[str]:
    """Nothing died unasked, and all works again in the end: else a cluster that refused all would pass."""
    yield from (f"the run could not go on: {event['said']}" for event in only(events, "stuck"))
    yield from (f"a node fell: {event}" for event in only(events, "fell"))
    yield from (f"a server's state differed from another's: {event}" for event in only(events, "differed"))
    yield from (f"a client failed: {event}" for event in only(events, "exit") if event["status"] != 0)
    yield from (f"fsck failed: {event}" for event in only(events, "fsck") if event["status"] != 0)
    if len(counts := {event["said"] for event in only(events, "census")}) > 1:
        yield f"a tree that nobody touched has changed: {counts}"
    last = {event["who"]: event for event in only(events, *LAST_CALLS)}
    yield from (f"a client's last call failed: {event}" for event in last.values()
                if event["outcome"] not in ("ok", "not_found"))


RULES: list[Rule] = [calls, files, names, ledgers, segments, capabilities, moves, jobs, sharing, locks, steps,
                     shuffles, drafts, users, steering, membership, unnoticed, excuses, peaks, survival,
                     levels, copies, disks, readers, desks, duels, upgrades, fleets, rekeying, recovery,
                     authors, changes, snapshots, backups, shows, quotas, exercised]


def listed(tally: Counter[str]) -> str:
    return ", ".join(f"{count} {what}" for what, count in tally.most_common())


def summary(events: list[Event]) -> Iterator[str]:
    if faults := only(events, "fault"):
        kinds = Counter(fault["fault"] for fault in faults)
        yield f"{len(faults)} faults in {faults[-1]['end'] - faults[0]['start']:.0f} s: {listed(kinds)}"
    tallies: dict[str, Counter[str]] = defaultdict(Counter)
    for event in events:
        if "outcome" in event and event["op"] != "fault":
            tallies[event["op"]][event["outcome"]] += event.get("failed", 1)
    for op, tally in sorted(tallies.items()):
        yield f"{tally.total():9} {op}: {listed(tally)}"
    yield from (peak["said"] for peak in only(events, "peak"))
    yield from table(events)
    yield from starvation(events)
    if waits := sorted(third_copy_times(events)):
        yield f"Half of {len(waits)} files were seen to have a third copy in {waits[len(waits) // 2]:.1f} s."
    if times := [seconds for seconds, _ in reach_times(events)]:
        yield f"The slowest of {len(times)} callers reached a moved service in {max(times):.2f} s."


def breaches(events: list[Event], rules: list[Rule]) -> list[tuple[str, str]]:
    return [(rule.__name__, line) for rule in rules for line in itertools.islice(rule(events), MOST_SHOWN)]


def verdict(found: list[tuple[str, str]]) -> int:
    """The end repeats the first breach of each rule in short, for a reader who sees only the end."""
    first = dict(reversed(found))
    print(*(f"BREACH ({rule}) {line}" for rule, line in found),
          *(f"First of {rule}: {line[:1400 // len(first)]}" for rule, line in first.items()),
          f"{len(found)} breaches. {listed(Counter(rule for rule, _ in found))}", sep="\n")
    return 1 if found else 0


def main(folders: list[Path]) -> int:
    """Judges by each machine's clock in turn, since only that machine's calls keep their exact times."""
    gc.disable()  # It would walk millions of events again and again.
    found: list[tuple[str, str]] = []
    with_clients = [folder for folder in folders[1:] if any(folder.glob("record/*.*.*.jsonl"))]
    for here in [folders[0], *with_clients]:
        events = merged(here, [other for other in folders if other != here])
        if here == folders[0]:
            print(*summary(events), sep="\n")
        found = found or breaches(events, RULES)
    status = verdict(found)
    faults, operations = len(only(events, "fault")), sum("outcome" in event for event in events)
    print(f"Judged {operations - faults} operations under {faults} recorded faults.")
    return status


if __name__ == "__main__":
    sys.exit(main([Path(word) for word in sys.argv[1:]]))
