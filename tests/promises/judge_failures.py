"""A call may fail only while a fault keeps it from what it needs. Else refusing all would keep every promise.

These rules need the faults in the record, so a deployed cluster needs witnesses.
"""

from collections.abc import Iterator

from record import REACH_SECONDS, Event, only

FAILURES = {"unknown", "timeout", "unavailable", "no_space", "unreadable:timeout", "unreadable:unavailable",
            "incomplete"}
NAMES_ONLY = {"remove", "remove_source", "rename", "move_directory", "remove_folder", "call", "peak_call",
              "destroy", "seal", "tidy", "stale_condition"}
SMALL_SAVES = {"put", "put_source", "enter", "fill_folder", "claim"}
NEED_NO_ROOM = {"read", "get", "get_source", "page", "lines", "remove", "remove_source", "destroy", "call"}
ON_PROCESSORS = {"job", "child", "crowd", "segment", "free", "peak_job", "pool", "spawn", "spawn-ledger",
                 "pool-turns", "pool-rows", "pool-deaths", "stepper", "declarer", "leaver", "tenant",
                 "borrower", "shuffler", "steer", "drain", "count", "dependants", "bursts", "tiler",
                 "toolchain", "habits"}
PLANNED = {"restart", "clock_jump", "retire_server", "add_groups", "retire_disk", "upgrade_some_servers",
           "upgrade_all_servers"}
WHOLE_PROGRAMS = {"locker", "inserter", "growing_log"}  # A lock or a draft that is lost shows only later.


def failures(events: list[Event]) -> list[Event]:
    # The benchmark holds calls back once too many are unanswered.
    outcomes = {*FAILURES, "not_sent", "stale"}
    return [event for event in events if event.get("outcome") in outcomes]


def on_processors(call: Event) -> bool:
    return not ON_PROCESSORS.isdisjoint([call["op"], call["who"].partition(".")[0]])


def hinders(fault: Event, call: Event, nodes: list[str]) -> bool:
    """Whether the manual lets this fault fail that call, which was made on or to those nodes."""
    harmed = set(fault["harmed"])
    servers = {name for name in harmed if name[0] == "s" and name[1:].isdigit()}
    # That is two servers or more, so it also holds if fewer than two are left to save a file on.
    majority = any(2 * len(servers.intersection(members)) > len(members) for members in fault["groups"])
    if call["outcome"] == "stale":  # An exclusive create loses its name only if its mount was silent.
        return not harmed.isdisjoint(["network", "addresses", call["who"]])
    if "space" in harmed or call["outcome"] == "no_space":
        return "space" in harmed and majority and (on_processors(call) or call["op"] not in NEED_NO_ROOM)
    if "network" in harmed or call.get("service") in harmed or call["who"] in harmed:
        return True
    if "addresses" in harmed and (not nodes or not harmed.isdisjoint(nodes)):
        return True
    if on_processors(call):
        return len(servers) > 1 or any(name[0] == "p" for name in harmed)
    # A new file that is sent at once can go to any two servers.
    if call["op"] in NAMES_ONLY | SMALL_SAVES or call.get("sent_at_once"):
        return majority
    if "holders_before" in call:
        return majority or servers >= set(call["holders_before"]).intersection(fault["servers"])
    if "holders" in call:
        return majority or len(servers.intersection(call["holders"])) > 1
    return len(servers) > 1  # They may hold both copies of a file.


def excuses(events: list[Event]) -> Iterator[str]:
    faults = only(events, "fault")
    nodes_of = {client["who"]: client["nodes"] for client in only(events, "client")}
    instances = sorted(only(events, "instance"), key=lambda instance: instance["end"])
    drains = only(events, "drain")
    for call in failures(events) if faults else []:
        if call["op"] == "count" and any(drain["start"] < call["end"] < drain["end"] + REACH_SECONDS
                                         for drain in drains):
            continue  # Another client has drained the processor of this one's service.
        serving = [nodes_of[instance["who"]][0] for instance in instances
                   if instance["service"] == call.get("service") and instance["end"] < call["end"]]
        nodes = call.get("nodes", nodes_of.get(call["who"], [])) + serving[-2:]
        # What was lost with a processor or a service can be reported long after. All else must try again.
        late = on_processors(call) or serving or call["op"] in WHOLE_PROGRAMS
        since = call["start"] if late else call["end"]
        if not any(fault["start"] < call["end"] and since < fault["undone"] + REACH_SECONDS
                   and hinders(fault, call, nodes) for fault in faults):
            yield f"a call failed though no fault hindered it: {call}"


def unnoticed(events: list[Event]) -> Iterator[str]:
    """No call fails for a planned change to the servers, a clock's jump, or want of room that there is."""
    faults = only(events, "fault")
    for call in failures(events) if faults else []:
        met = [fault["fault"] for fault in faults
               if fault["start"] < call["end"] and call["start"] < fault["undone"]]
        if call["outcome"] == "no_space" and "full_disk" not in met:
            yield f"a call found no space though no disk was full: {call}"
        if call["op"] in ("get", "put", "rename", "remove", "create", "read", "enter"):
            yield from (f"a call failed during {fault['fault']}: {call}" for fault in faults
                        if fault["fault"] in PLANNED
                        and fault["start"] < call["start"] and call["end"] < fault["end"])


def peaks(events: list[Event]) -> Iterator[str]:
    """Each failure that the benchmark counted must have come before the other rules."""
    listed = sum(event["failed"] for event in only(events, "peak_job", "peak_call"))
    counted = [peak.get("failed") for peak in only(events, "peak")]
    if None in counted or sum(filter(None, counted)) != listed:
        yield f"the peaks counted {counted} failures, and listed {listed}"
