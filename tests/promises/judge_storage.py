"""Third copies, further disks, and what jobs read from peers and from shared sealed trees."""

from collections.abc import Iterator

from record import Event, only

THIRD_COPY_SECONDS = 10  # The manual says "within seconds".
# The counters of what the long check's clients are there to try.
SHORTCUTS = {"file_peer_bytes_sent_total": "tiles", "mount_names_guessed_total": "burster",
             "mount_changes_behind_total": "stepper"}


def saves(events: list[Event]) -> dict[str, Event]:
    return {event["file"]: event for event in only(events, "create") if event["outcome"] == "ok"}


def third_copy_times(events: list[Event]) -> Iterator[float]:
    saved = saves(events)
    return (look["end"] - saved[look["file"]]["end"] for look in only(events, "holders")
            if len(look["servers"]) == 3)


def copies(events: list[Event]) -> Iterator[str]:
    saved = saves(events)
    harms = [fault for fault in only(events, "fault") if fault["harmed"] or fault.get("cut")]
    for look in only(events, "holders"):
        since = look["end"] - THIRD_COPY_SECONDS
        if len(set(look["servers"])) < 3 and saved[look["file"]]["end"] < since and not any(
                fault["start"] < look["end"] and since < fault["end"] for fault in harms):
            yield f"a third copy is overdue: {look}"
    yield from (f"a copy that was counted is not on its disk: {found}"
                for found in only(events, "three_copies") if len(set(found["servers"])) < 3)
    for look in only(events, "survivors"):
        removed = {event["file"] for event in only(events, "destroy") if event["start"] < look["end"]}
        if lost := [file for file, event in saved.items() if file.startswith(look["folder"])
                    and event["end"] < look["end"] and file not in removed
                    and event["value"] not in look["values"]]:
            yield f"two failures took {len(lost)} files, such as {lost[0]}: {look['said']}"


def disks(events: list[Event]) -> Iterator[str]:
    yield from (f"a disk did not come to the state that the manual gives: {look}"
                for look in only(events, "disk") if look["state"] not in look["expected"])


def readers(events: list[Event]) -> Iterator[str]:
    yield from (f"parts of a file differ from what was saved: {look}" for look in only(events, "tiles")
                if look["found"] != look["expected"])
    yield from (f"a job saw a sealed tree that was old, changed or revoked: {look}"
                for look in only(events, "sealed") if look["found"] != look["expected"])


def exercised(events: list[Event]) -> Iterator[str]:
    """A load that never took a shortcut says nothing about it."""
    looks, ops = only(events, "shortcuts"), {event["op"] for event in events}
    yield from (f"the load never raised {counter}" for counter, op in SHORTCUTS.items()
                if looks and op in ops and not any(look["counts"][counter] for look in looks))


def starvation(events: list[Event]) -> Iterator[str]:
    """It is for the reader, and excuses nothing."""
    if shares := sorted(look["share"] for look in only(events, "starved")):
        yield (f"The most starved server waited for a core for {shares[len(shares) // 2]:.0%} "
               f"of the median second, and {shares[-1]:.0%} of the worst.")
