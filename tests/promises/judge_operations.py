"""Rolling upgrades, fleets, a change of the secret, and a recovery from backups."""

from collections import Counter
from collections.abc import Iterator

from record import Event, only


def upgrades(events: list[Event]) -> Iterator[str]:
    yield from (f"the cluster's protocol is not that of its oldest server: {look}"
                for look in only(events, "protocol")
                if look["cluster"] != min(protocol or 0 for protocol in look["servers"]))


def fleets(events: list[Event]) -> Iterator[str]:
    yield from (f"{step['what']} {'worked' if step['worked'] else 'failed'}: {step}"
                for step in only(events, "fleet") if step["worked"] != step["expected"])


def rereadings(events: list[Event]) -> Iterator[tuple[Event, Event]]:
    saved = {event["path"]: event for event in only(events, "inscribe")}
    return ((saved[read["path"]], read) for read in only(events, "reread"))


def rekeying(events: list[Event]) -> Iterator[str]:
    events = [event for event in events if event.get("who") == "rekey"]
    for saved, read in rereadings(events):
        if read["by"] == "path" and read.get("value") != saved["value"]:
            yield f"a rekey lost a file: {read}"
        if read["by"] != "path" and read["outcome"] == "ok":
            yield f"what was noted before a rekey still works: {read}"
    for done in only(events, "rekeyed"):
        yield from (f"a connection outlived a rekey: {call}" for call in only(events, "inscribe")
                    if call["start"] > done["end"] and call["numbers"])
    yield from (f"jobs outlived a rekey: {look}" for look in only(events, "jobs_left") if look["count"])


def recovery(events: list[Event]) -> Iterator[str]:
    events = [event for event in events if event.get("who") == "going_back"]
    for began, back, recover in zip(*(only(events, op) for op in ("backups_began", "went_back", "recover"))):
        warned = any(group["may_lose_after"] is not None for group in recover["report"]["groups"])
        for saved, read in rereadings(events):
            if read.get("value", saved["value"]) != saved["value"]:
                yield f"a name or a capability leads to another file: {read}"
            elif "value" not in read and (saved["end"] < began["end"] or saved["start"] > back["end"]):
                yield f"a recovery lost a file from before the backups, or from after itself: {read}"
            elif "value" not in read and not warned:
                yield f"a recovery lost a file, and had said that nothing was missing: {read}"
        yield from (f"servers that had gone back served unasked: {call}" for call in only(events, "inscribe")
                    if back["end"] < call["start"] and call["end"] < recover["start"] and call["numbers"])
    good = [read for read in only(events, "reread") if "value" in read]
    by_path, by_mount = ({read["path"] for read in good if read["by"] == by} for by in ("path", "mount"))
    if differing := by_path ^ by_mount:
        yield f"a mount from before the recovery and a new process disagree on {min(differing)}"
    uses = Counter(number for call in only(events, "inscribe") for number in call["numbers"])
    yield from (f"{number} was given out twice" for number, count in uses.items() if count > 1)
