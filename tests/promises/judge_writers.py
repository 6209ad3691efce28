"""What other machines see of a writer: locks, the five rules, and changes that are committed behind a job."""

import bisect
from collections import defaultdict
from collections.abc import Iterator

from judge_failures import hinders
from needs import on_processors
from record import REACH_SECONDS, Event, only


def locks(events: list[Event]) -> Iterator[str]:
    """The file, as it is in the end, gives the order of the turns."""
    for file in only(events, "locked_file"):
        lines, turns = file["lines"], [turn for turn in only(events, "turn") if turn["way"] == file["way"]]
        written = sorted(turn["place"] for turn in turns if turn["line"])
        if len(set(lines)) < len(lines):
            yield f"a line is twice in the file {file['way']}"
        for turn in turns:
            place, (beside, beside_later) = turn["place"], turn["besides"]
            if turn["line"] and lines[place:place + 1] != [turn["line"]]:
                yield f"a write under a lock was lost, or two held the lock at once: {turn}"
            if lines[place - 1:place] != [turn["last"]]:
                yield f"the taker of a lock saw what was never kept: {turn}"
            if beside_later != beside:
                yield f"somebody made a change while another held the lock: {turn}"
            if (before := bisect.bisect_left(written, place)) and beside < written[before - 1]:
                yield f"the taker of a lock missed its last holder's change to another file: {turn}"
            if not turn["line"] and beside > place:
                yield f"a shared lock showed an old version of its file: {turn}"
    for database in only(events, "database"):
        if database["integrity"] != "ok":
            yield f"the database is corrupt: {database['integrity']}"
        if lost := {row["row"] for row in only(events, "row")} - set(database["rows"]):
            yield f"the database has lost {len(lost)} acknowledged rows, such as {min(lost)}"


def looks_by_job(events: list[Event], op: str) -> dict[str, list[Event]]:
    looks = defaultdict(list)
    for look in only(events, op):
        if look["outcome"] == "ok":
            looks[look["job"]].append(look)
    return looks


def changed_after_its_end(looks: list[Event]) -> bool:
    found = [look["found"][::-1 if look.get("first") else 1] for look in looks if look["ended"]]
    return any(each != found[0] for each in found)


def steps(events: list[Event]) -> Iterator[str]:
    """A look lists one directory and then the other. A job's clock is the recorder's only on one machine."""
    looks, one_clock = looks_by_job(events, "stepped"), not only(events, "machine")
    for job in only(events, "stepper"):
        done_at = {int(step): time for step, time in job["times"].items()}
        for look in looks[job["job"]]:
            first, second = ({int(name): size for name, size in listing.items() if name.isdigit()}
                             for listing in look["found"])
            found = {**first, **second}
            missing = min(set(range(1, len(found) + 2)) - set(found))
            if missing <= max(look["told"], max(done_at, default=0) if look["ended"] else 0):
                yield f"a job's output overtook its change {missing}: {look}"
            elif missing < max(found if look["ended"] else first, default=0):
                yield f"a job's later change overtook its change {missing}: {look}"
            elif one_clock and missing in done_at and done_at[missing] < look["start"]:
                yield f"a job had made its change {missing} at {done_at[missing]}, but it was missed: {look}"
            if any(size not in (None, step) for step, size in found.items()):
                yield f"part of a file was published: {look}"
        if changed_after_its_end(looks[job["job"]]):
            yield f"a job changed names after its end was reported: {job}"


def shuffles(events: list[Event]) -> Iterator[str]:
    for job in only(events, "shuffler"):
        refused = "was expelled" in job.get("said", "") and job.get("differs", [""])[-1] == "EACCES"
        if "differs" in job and not refused:
            yield f"a job's mount answered otherwise than its local disk: {job}"
        if job.get("found", job.get("made")) != job.get("made"):
            yield f"a job left another tree than on its local disk: {job}"


def could_not_save(death: Event, faults: list[Event]) -> bool:
    """Only a job's log may stay in the history, and only if a fault took what its save needed."""
    met = [fault for fault in faults
           if fault["start"] < death["end"] and death["start"] < fault["undone"] + REACH_SECONDS]
    return on_processors(death) and any(hinders(fault, {**death, "outcome": outcome}, [])
                                        for fault in met for outcome in ("no_space", "unknown"))


def drafts(events: list[Event]) -> Iterator[str]:
    looks = looks_by_job(events, "outputs")
    for job in only(events, "declarer"):
        for look in looks[job["job"]]:
            # They may change between one listing and the next.
            between = look["found"] == ["old", "new"] and look["listings"] == 2
            if look["found"] not in (["old", "old"], ["new", "new"]) and not between:
                yield f"declared outputs did not change in one step: {look} {job}"
            if "new" in look["found"] and (job["fate"] != "exit 0" or job.get("status")):
                yield f"a job that failed changed a declared output: {look} {job}"
            if "old" in look["found"] and look["ended"] and job["status"] == 0:
                yield f"a job succeeded without its declared outputs: {look} {job}"
        if changed_after_its_end(looks[job["job"]]):
            yield f"a job changed its outputs after its end was reported: {job}"
    for death in only(events, "dier"):
        if death.get("frame", "old\n") != "old\n":
            yield f"a killed writer replaced the old version: {death}"
        if missing := {"logs", "unfinished"} - set(death.get("kept", ["logs", "unfinished"])):
            yield f"what a killed writer had written was thrown away, {sorted(missing)}: {death}"
        elif death.get("named") is False and not could_not_save(death, only(events, "fault")):
            yield f"what a killed writer had logged was not named: {death}"


def desks(events: list[Event]) -> Iterator[str]:
    """Only the call that the mount's death or a fault has interrupted may be either done or not."""
    looks = looks_by_job(events, "desk_left")
    for desk in only(events, "desk"):
        for look in looks[desk["job"]]:
            if look["found"] not in desk["possible"]:
                yield f"a dead mount left other than what its calls had returned for: {look} {desk}"
