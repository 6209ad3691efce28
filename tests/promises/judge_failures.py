"""A call may fail only while a fault keeps it from what it needs. Else refusing all would keep every promise.

These rules need the faults in the record, so a deployed cluster needs witnesses.
"""

import errno
import os
from collections.abc import Iterator

from needs import ANY_PROCESSOR, on_processors
from record import FAILURES, REACH_SECONDS, Event, only

NAMES_ONLY = {"remove", "remove_source", "rename", "move_directory", "remove_folder", "call", "peak_call",
              "destroy", "seal", "tidy", "stale_condition"}
SMALL_SAVES = {"put", "put_source", "enter", "fill_folder", "claim"}
NEED_NO_ROOM = {"read", "get", "get_source", "page", "lines", "remove", "remove_source", "destroy", "call"}
READ_NO_FILES = NAMES_ONLY | SMALL_SAVES | {"job", "segment", "free", "steer", "drain", "dependants"}
# Their clients, or those whom they call, hold leases, which 2 s of silence end.
UNDER_LEASES = {"call", "append", "claim", "locker", "inserter", "dier", "growing_log", "desk", "duel"}
PLANNED = {"restart", "clock_jump", "retire_server", "add_groups", "retire_disk", "upgrade_some_servers",
           "upgrade_all_servers"}
WHOLE_PROGRAMS = {"locker", "inserter", "growing_log"}  # A lock or a draft that is lost shows only later.


def failures(events: list[Event]) -> list[Event]:
    # The benchmark holds calls back once too many are unanswered.
    outcomes = {*FAILURES, "not_sent", "stale"}
    return [event for event in events if event.get("outcome") in outcomes]


def takes_servers(servers: set[str], fault: Event, call: Event) -> bool:
    """Whether the call cannot do without all of those."""
    # That is two servers or more, so it also holds if fewer than two are left to save a file on.
    if any(2 * len(servers.intersection(members)) > len(members) for members in fault["groups"]):
        return True
    # A new file that is sent at once can go to any two servers.
    if call["op"] in READ_NO_FILES or call.get("sent_at_once") or "space" in fault["harmed"]:
        return False
    if "holders_before" in call:
        return servers >= set(call["holders_before"]).intersection(fault["servers"])
    return len(servers.intersection(call.get("holders", servers))) > 1  # They may hold both copies of a file.


def needs_quick_answers(call: Event) -> bool:
    """Once one of its calls has timed out, a mount waits only a second. The benchmark never waits long."""
    by_a_mount = any(os.strerror(number) in call.get("said", "") for number in (errno.EIO, errno.ETIMEDOUT))
    return (call["end"] - call["start"] > REACH_SECONDS or by_a_mount or on_processors(call)
            or call["op"] in {*UNDER_LEASES, "peak_call"})


def is_server(name: str) -> bool:
    return name[0] == "s" and name[1:].isdigit()


def hinders(fault: Event, call: Event, nodes: list[str]) -> bool:
    """Whether this fault took something that the call needed, which was made on or to those workstations."""
    harmed, cut = set(fault["harmed"]), set(fault.get("cut", []))
    down = set(filter(is_server, harmed))
    if call["outcome"] == "stale":  # An exclusive create loses its name only if its mount was silent.
        return not harmed.isdisjoint(["network", call["who"]]) or bool(cut)
    if "space" in harmed or call["outcome"] == "no_space":
        return ("space" in harmed and takes_servers(down, fault, call)
                and (on_processors(call) or call["op"] not in NEED_NO_ROOM))
    # A bad network still delivers, so it takes only time.
    if "network" in harmed and needs_quick_answers(call):
        return True
    processors = set(call.get("processors", [ANY_PROCESSOR]) if on_processors(call) else [])
    if ANY_PROCESSOR in processors:
        processors.update(name for name in harmed | cut if name[0] == "p")
    if not harmed.isdisjoint([call.get("service"), call["who"], *processors]):
        return True
    servers = set(filter(is_server, cut.union(fault.get("servers", []), *fault["groups"])))
    sides = {name in cut for name in [*nodes, *processors]} if nodes else {False, bool(cut)}
    return any(takes_servers(down | (servers - cut if inside else servers & cut), fault, call)
               for inside in sides)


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
