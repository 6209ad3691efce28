"""Memory, descriptors and disk must level off, in every process that lived through the whole run.

Each third of a run has the same load. The first fills the caches, so the last is compared with the middle.
A node's caches have bounds, and swell while a shared machine lets the load run faster. So memory that grew is
forgiven if all the growth is in the caches that the node reports.
"""

import statistics
from collections import defaultdict
from collections.abc import Iterator

from record import Event, only

THIRDS = 3
SHORTEST_RUN = 1800  # A third must outlast an idle channel, which is kept for ten minutes.
MIB = 1 << 20
# What each may grow by: a factor, and then some more.
GROWTH = {"memory": (1.05, 2 * MIB), "descriptors": (1, 2), "disk": (1.1, 32 * MIB)}
ROLES = {"s": "server", "p": "processor", "w": "workstation", "m": "mount"}
BUSY_CORES = 0.02  # Of the node alone, without its jobs. An idle one uses a fortieth of that.

Life = list[list[Event]]  # One process's samples, in each third.


def lives(events: list[Event]) -> dict[str, list[Life]]:
    found = defaultdict(list)
    for run in only(events, "loaded"):
        third = (run["end"] - run["start"]) / THIRDS
        samples = defaultdict(list)
        for sample in only(events, "sample"):
            if run["start"] < sample["end"] < run["end"]:
                samples[sample["pid"], sample["node"]].append(sample)
        for life in samples.values():
            if life[0]["end"] < run["start"] + third / 10 and life[-1]["end"] > run["end"] - third / 10:
                cores = (life[-1]["cpu"] - life[0]["cpu"]) / (third * THIRDS)
                role = ROLES[life[0]["node"][0]]
                found[f"busy {role}" if role == "processor" and cores > BUSY_CORES else role].append(
                    [[sample for sample in life if (sample["end"] - run["start"]) // third == number]
                     for number in range(THIRDS)])
    return {role: [life for life in found[role] if all(life)] for role in found}


def medians(life: Life, what: str) -> list[float]:
    return [statistics.median(sample[what] for sample in third) for third in life]


def grew(life: Life, what: str) -> bool:
    factor, more = GROWTH[what]
    *_, middle, last = medians(life, what)
    return last > middle * factor + more


def less_caches(life: Life) -> Life:
    """A mount reports none, and a node none while it is cut off."""
    return [[{"memory": sample["memory"] - sample["cached"]} for sample in third if sample.get("cached")]
            or third for third in life]


def levels(events: list[Event]) -> Iterator[str]:
    if not any(run["end"] - run["start"] >= SHORTEST_RUN for run in only(events, "loaded")):
        return
    found = lives(events)
    for role in ("server", "busy processor", "workstation", "mount"):
        if not found.get(role):
            yield f"no {role} lived through the run; give --spare"
    for role, each in found.items():
        for life in each:
            for what in GROWTH:
                if grew(life, what) and (what != "memory" or grew(less_caches(life), what)):
                    yield f"a {role}'s {what} still grew, as {medians(life, what)}: {life[-1][-1]}"


def table(events: list[Event]) -> Iterator[str]:
    for role, each in sorted(lives(events).items()):
        for what in GROWTH if each else []:
            unit = 1 if what == "descriptors" else MIB
            means = [statistics.fmean(third) / unit for third in zip(*(medians(life, what) for life in each))]
            if any(means):
                yield f"{len(each):9} x {role}, {what} by thirds:" + "".join(f" {mean:.1f}" for mean in means)
