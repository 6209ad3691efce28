#!/usr/bin/env python3
"""Says where the time went in runs of run.py, as Markdown. It exits with 1 if any answer was wrong."""

import argparse
import math
import sys
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from operator import itemgetter
from pathlib import Path
from statistics import fmean
from typing import Any

from figures import Echo, Record, Run, Span, added, bytes_read, end_of, percentile

ROLES = ("server", "processor", "workstation")
PERCENTS = (50, 90, 99, 100)
# Each phase of a frame ends at the time that its record has under this name.
PHASES = {"queued and started": "began", "tiles": "shaded", "image written": "written",
          "saved and reported": "returned", "read at the desk": "read"}
IMAGE_BYTES = 6 << 20
OWN_SHARE = 0.2


def text(cell: object) -> str:
    if not isinstance(cell, float):
        return f"{cell:,}" if isinstance(cell, int) else str(cell)
    if not math.isfinite(cell):
        return "never" if cell == math.inf else "-"
    return f"{cell:,.{0 if abs(cell) >= 100 else 1 if abs(cell) >= 10 else 2}f}"


def table(head: Sequence[object], rows: Iterable[Sequence[object]]) -> None:
    print()
    for row in (head, ["---"] * len(head), *rows):
        print("|", " | ".join(map(text, row)), "|")


def spread(values: Iterable[float]) -> list[float]:
    counts = Counter(values)
    return [float(percentile(counts, percent)) for percent in PERCENTS]


def share(part: float, whole: float = 1) -> str:
    return f"{part / whole:.0%}" if whole else "-"


def hardware(run: Run) -> None:
    units = {"bytes in": (1e-6, "MB/s"), "bytes in, while sending": (1e-6, "MB/s"),
             "cores for that": (1, "cores"), "round trip": (1e3, "ms"), "disk writes": (1e-6, "MB/s"),
             "disk reads": (1e-6, "MB/s"), "sync": (1e3, "ms"), "local frame": (1, "s"),
             "local frame's cores": (1, "core-s")}
    table(["Without Wick: least, median, most", *(f"{len(run.of_role(role))} {role}s'" for role in ROLES)],
          ([f"{name}, {unit}", *(", ".join(text(percentile(run.probed(role, name), percent) * float(scale))
                                           for percent in (0, 50, 100)) for role in ROLES)]
           for name, (scale, unit) in units.items()))


def outcomes(run: Run) -> bool:
    """Returns whether every answer was right."""
    frames = Counter(frame["outcome"] for frame in run.frames)
    print(f"{len(run.machines)} of {run.options['count']} machines reported. Frames: {dict(frames)}. "
          f"New leaders: {len(run.new_leaders)}.")
    for name, done in (("jobs_per_minute", "overhead"), ("calls_per_second", "call_latency")):
        offered, failed = (sum(each[name][key] for each in run.shorts) for key in ("offered", "failed"))
        print(f"{name}: {offered:,.0f} offered; {sum(each[done]['count'] for each in run.shorts):,} right, "
              f"{failed:,} failed.")
    troubles: Counter[str] = Counter()
    for failure in (failure for each in run.shorts for failure in each["failures"]):
        troubles[f"a {failure['what']}, {failure['code']}: {failure['message'][:150]}"] += failure["count"]
    troubles.update(f"a frame: {each.get('complaint', '')[:150]}" for each in run.frames
                    if each["outcome"] in ("failed", "wrong"))
    troubles.update(f"no short load: {each['short']['said'][-150:]!r}" for each in run.machines.values()
                    if each["short"] and "overhead" not in each["short"])
    for trouble, count in troubles.most_common(12):
        print(f"- {count} times {trouble.strip()}")
    for each in run.machines.values():
        if "killed" in each:
            print(f"{each['nodes'][0]} was killed at {each['killed'] - run.start} s. It led {each['leads']}.")
    return not frames["wrong"] and not any(", corrupt: " in trouble for trouble in troubles)


def outage(run: Run) -> None:
    """Each machine's longest call tells of the fault, but the worst machine's may only tell of its host."""
    starts = [each["restarted"] - run.start for each in run.machines.values() if "restarted" in each]
    if starts:
        print(f"{len(starts)} servers were started again from {min(starts):.2f} to {max(starts):.2f} s.")
    if not (at := run.options["kill_after"] or run.options.get("restart_after")):
        return
    second = round(at * 10)
    tenths = [each["longest_call_by_tenth"] for each in run.shorts]
    table(["Of each machine's calls", *(f"p{percent}" for percent in PERCENTS)], [
        ["The longest that began 1 to 2 s before the fault, ms",
         *spread(max(each[second - 20:second - 10]) for each in tenths)],
        ["The longest that began within 1 s of it, ms",
         *spread(max(each[second - 10:second + 10]) for each in tenths)],
        ["From the fault to the first second with none over 350 ms, s",
         *spread(next((tenth - second for tenth in range(second, len(each) - 10)
                       if max(each[tenth:tenth + 10]) <= 350), math.inf) / 10 for each in tenths)]])


def limits(run: Run) -> None:
    """A processor stands for a machine of its own, so each must fetch whatever it lacks over a link."""
    size, links = run.options["megabytes"] * 1e6, run.probed("processor", "bytes in")
    link, sync = percentile(links, 50), percentile(run.probed("server", "sync"), 50)
    rest = 3 * IMAGE_BYTES / link + 7 * percentile(run.probed("processor", "round trip"), 50) + 3 * sync
    local = percentile(run.probed("processor", "local frame"), 50)
    done = sum(map(bytes_read, run.frames))
    took = max(frame.get("read", math.inf) for frame in run.frames) - run.start
    last_launch = run.frames[-1]["due"] - run.start
    table(["Seconds", "Measured", "Limit", "The limit is"], [
        ["A frame's overhead, p50", percentile(map(run.overhead, run.frames), 50),
         max(0, size / link - local) + rest, "its tiles over the median link, less its local time; its image "
         "sent twice and read once; 7 round trips and 3 syncs"],
        ["The same, with all shared tiles cached", "", max(0, OWN_SHARE * size / link - local) + rest, ""],
        [f"All {len(run.frames)} frames, which read {done / 1e9:.0f} GB", took,
         max(len(run.frames) * size / sum(links), last_launch + size / link) + rest,
         "all the tiles over all the processors' links, or the last launch and one frame"]])


def phases(run: Run) -> None:
    right = [frame for frame in run.frames if frame["outcome"] == "right"]
    rows: list[list[object]] = []
    for (phase, end), before in zip(PHASES.items(), ("due", *PHASES.values())):
        last = {frame["machine"]: frame[end] - run.start for frame in sorted(right, key=itemgetter(end))}
        ends = spread(last.values())
        rows.append([phase, *spread(frame[end] - frame[before] for frame in right), *ends[:2], ends[3]])
    rows.append(["overhead, with unfinished frames", *spread(map(run.overhead, run.frames)), "", "", ""])
    table(["A frame's phases, s", "p50", "p90", "p99", "last", "Half the machines done", "90%", "All"],
          rows)


def requests(run: Run) -> None:
    def of_shorts(part: Callable[[Record], Any]) -> "Counter[float]":
        return added((part(each)["counts_by_us"] for each in run.shorts), 1e-3)

    rows = {"A tile": added((frame.get("tiles", {}) for frame in run.frames), 1e-3),
            "Opening a texture": added((frame.get("opens", {}) for frame in run.frames), 1e-3),
            "A call": of_shorts(lambda each: each["call_latency"]),
            "A short job's overhead": of_shorts(lambda each: each["overhead"]),
            "Its local time": of_shorts(lambda each: each["local_time"])}
    for step in run.shorts[0]["steps"] if run.shorts else ():
        rows[f"Its step `{step}`"] = of_shorts(lambda each: each["steps"][step])
    table(["Milliseconds", "Count", "p50", "p90", "p99", "last"],
          ([name, counts.total(), *spread(counts)] for name, counts in rows.items() if counts))


def machines(run: Run) -> None:
    spans = {role: [(each, Span.of(each, run.start, run.nine_tenths())) for each in run.of_role(role)]
             for role in ROLES}
    programs: Counter[str] = Counter()
    for _, span in sum(spans.values(), []):
        programs.update(span.programs)
    devices = [name.split()[0] for name, rate in spans["server"][0][1].totals.items()
               if name.endswith(" packets in") and rate > 100 and not name.startswith("lo:")]

    def row(name: str, figure: Callable[[Record, Span], Any],
            shown: Callable[[float], str] = text) -> list[str]:
        values = ([float(figure(*each)) for each in spans[role]] for role in ROLES)
        return [name, *(f"{shown(fmean(each))}; {shown(max(each))}" for each in values)]

    rows = [row("Cores computing", lambda machine, span: span.busy() / machine["cores"], share)]
    rows += [row(f"of which `{name}`", lambda machine, span: span.programs.get(name, 0) / machine["cores"],
                 share) for name, _ in programs.most_common(6)]
    rows += [row(f"Cores: {state}", lambda machine, span: span.totals[state] / machine["cores"], share)
             for state in ("system", "softirq", "stolen", "iowait", "idle")]
    rows += [row(f"The nodes' busiest thread {state}", lambda _, span: span.busiest_thread[place], share)
             for place, state in enumerate(("ran", "waited for a core"))]
    for device in devices:
        for way in ("in", "out"):
            rows += [row(f"{device} MB/s {way}", lambda _, span: span.totals[f"{device} bytes {way}"] / 1e6),
                     row("of the probed rate", lambda machine, span: span.totals[f"{device} bytes {way}"]
                         / run.hardware[machine["index"]]["bytes in"], share),
                     row("packets a second", lambda _, span: span.totals[f"{device} packets {way}"])]
        rows.append(row(f"{device} dropped a second", lambda _, span: span.totals[f"{device} dropped out"]))
    if done := sum(map(bytes_read, run.frames)):
        seconds = max(map(end_of, run.frames)) - run.start
        rows.append(["The nodes' core-seconds for each GB of tiles, in the whole run", *(
            text(sum(Span.of(each, run.start, run.start + seconds).programs.get("nodes", 0)
                     for each in run.of_role(role)) * seconds / done * 1e9) for role in ROLES)])
    rows += [row("Dropped by full sockets", lambda _, span: span.totals["sockets full"]),
             row("Disk busy", lambda _, span: span.totals["disk busy"], share),
             *(row(f"{name} MB/s", lambda _, span: span.totals[name] / 1e6)
               for name in ("disk read", "disk written"))]
    table([f"Up to the 90%, at {run.nine_tenths() - run.start:.0f} s: mean; most", *ROLES], rows)


def queues(run: Run) -> None:
    """Between two servers an echo meets only their queues. Those from other machines meet theirs too."""
    ended, servers = run.nine_tenths(), run.options["servers"]
    echoes = [echo for echo in run.echoes if run.start <= echo.at < ended]

    def cells(some: list[Echo]) -> list[str]:
        came = [echo for echo in some if echo.there < math.inf]
        ways = ([echo.there for echo in came], [echo.back for echo in came])
        return [*("; ".join(text(each * 1e3) for each in spread(way)[:3]) for way in ways),
                share(len(some) - len(came), len(some))]

    head = ["There, ms: p50; p90; p99", "Back", "Lost"]
    table(["Echoes' waits, up to the 90%", *head], [
        ["To servers, with no load", *cells([echo for echo in run.echoes if echo.receiver < servers
                                             and run.start - 10 <= echo.at < run.start - 2])],
        ["Between servers", *cells([echo for echo in echoes if max(echo.sender, echo.receiver) < servers])],
        ["From others to servers", *cells([echo for echo in echoes
                                           if echo.receiver < servers <= echo.sender])],
        ["Among the others", *cells([echo for echo in echoes
                                     if min(echo.sender, echo.receiver) >= servers])]])
    rows = []
    for server in run.of_role("server"):
        span, index = Span.of(server, run.start, ended), server["index"]
        ways = (max(rate for name, rate in span.totals.items() if name.endswith(way)) / 1e6
                for way in (" bytes in", " bytes out"))
        rows.append([server["nodes"][0], *cells([echo for echo in echoes if echo.receiver == index]), *ways,
                     run.hardware[index]["bytes in"] / 1e6, share(span.totals["stolen"], server["cores"]),
                     len(server.get("led", []))])
    table(["Echoes to", *head, "MB/s in", "Out", "Probed", "Stolen", "Became a leader"], rows)


def waits(run: Run) -> None:
    threads: Counter[str] = Counter()
    for frame in run.frames:
        threads.update(frame.get("threads", {}))
    if threads:
        running, runnable, opening = (threads[state] / threads["all"]
                                      for state in ("running", "runnable", "opening"))
        print(f"\nThe frames' threads ran for {running:.1%} of their time, and waited for a core for "
              f"{runnable:.1%}. Opening took {opening:.1%}. For the rest they waited for tiles.")
    columns = []
    for attempts in (run.short_attempts, [frame["attempt"] for frame in run.frames if frame["attempt"]]):
        spent: Counter[str] = Counter()
        for attempt in attempts:
            spent.update({**attempt["ms"], "of `run`: computing, on all threads": attempt["cpu_ms"], **{
                f"of `run`: waiting for {kind}": wait["ms"] for kind, wait in attempt["waits"].items()
                if kind != "longest"}})
        columns.append({name: total / len(attempts) for name, total in spent.items()})
    table(["Mean ms, by `wick trace`", "A short job", "A frame"],
          ([name, *(column.get(name, math.nan) for column in columns)] for name in columns[0] | columns[1]))


def the_last(run: Run) -> None:
    """The slowest frames beside the others. The row in which they differ says why they were last."""
    ran = [frame for frame in run.frames if "began" in frame and frame["machine"]]
    # An unfinished frame is ranked by the time that it would have taken at its pace.
    ran.sort(key=lambda frame: (end_of(frame) - float(frame["due"])) / max(1, bytes_read(frame)))
    spans = {frame["name"]: Span.of(run.machines[frame["machine"]], frame["began"], frame["shaded"])
             for frame in ran}

    def beside(frame: Record) -> float:
        shared = sum(max(0, min(frame["shaded"], other["shaded"]) - max(frame["began"], other["began"]))
                     for other in ran if other["machine"] == frame["machine"])
        return float(shared / (frame["shaded"] - frame["began"]))

    rows: dict[str, Callable[[Record], Any]] = {
        "Launched at, s": lambda frame: frame["due"] - run.start,
        "Queued, s": lambda frame: frame["began"] - frame["due"],
        "Tiles, s": lambda frame: frame["shaded"] - frame["began"],
        "Read, MB": lambda frame: bytes_read(frame) / 1e6,
        "After the tiles, s": lambda frame: end_of(frame) - frame["shaded"],
        "Its median tile, ms": lambda frame: percentile(added([frame["tiles"]], 1e-3), 50),
        "Its slowest tile, ms": lambda frame: max(added([frame["tiles"]], 1e-3), default=0),
        "Earlier frames of its shot there": lambda frame: sum(
            (other["attempt"]["node"], other["shot"]) == (frame["attempt"]["node"], frame["shot"])
            and other["began"] < frame["began"] for other in ran),
        "Frames at once on its machine": beside,
        "That machine's busy cores": lambda frame: spans[frame["name"]].busy(),
        "Its stolen cores": lambda frame: spans[frame["name"]].totals["stolen"],
        "Its probed link, MB/s": lambda frame: run.hardware[frame["machine"]]["bytes in"] / 1e6,
        "Its local frame, s": lambda frame: run.hardware[frame["machine"]]["local frame"]}
    groups = [ran[len(ran) * low // 100:math.ceil(len(ran) * high / 100)]
              for low, high in ((0, 50), (50, 90), (90, 100))]
    table(["Means", "The faster half of the frames", "Up to 90%", "The last tenth"],
          [*([name, *(fmean(map(figure, group)) for group in groups)] for name, figure in rows.items()),
           ["Machines", *(len({frame["machine"] for frame in group}) for group in groups)]])


def timeline(run: Run, step: int) -> None:
    read = added(frame.get("bytes_by_second", {}) for frame in run.frames)
    rows = []
    for began in range(0, max(run.options["seconds"], int(max(read, default=0)) - run.start + 1), step):
        at = run.start + began
        calls = [each.get("longest_call_by_tenth", [])[10 * began:10 * (began + step)] for each in run.shorts]
        rows.append([
            began, sum(read[at + second] for second in range(step)) / step / 1e9,
            sum(frame.get("began", math.inf) <= at + step < frame.get("shaded", 0) for frame in run.frames),
            sum(frame["due"] <= at + step < frame.get("began", frame["returned"]) for frame in run.frames),
            percentile((run.overhead(frame) for frame in run.frames if at <= frame["due"] < at + step), 50),
            percentile((float(max(each)) for each in calls if any(each)), 50),
            "; ".join(text(each * 1e3) for each in spread(
                echo.there + echo.back for echo in run.echoes if at <= echo.at < at + step
                and echo.receiver < run.options["servers"] and echo.there < math.inf)[:3]),
            sum(at <= each < at + step for each in run.new_leaders)])
    table(["From, s", "Tiles, GB/s", "Frames running", "Queued", "Overhead of those launched, p50 s",
           "The median machine's longest call, ms", "Echoes to servers wait, ms: p50; p90; p99",
           "New leaders"], rows)


def counters(run: Run) -> None:
    counted = [run.counted(role) for role in ROLES]
    table(["Counter", *ROLES],
          ([name, *(int(each[name]) for each in counted)] for name in sorted(sum(counted, Counter()))))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="every machine's files are somewhere below it")
    parser.add_argument("name", nargs="+", help="of each run")
    parser.add_argument("--step", type=int, default=5, help="seconds in each row of the timeline")
    parser.add_argument("--counters", action="store_true", help="also says how far the nodes' counters rose")
    options = parser.parse_args()
    runs, all_right = [Run(options.folder, name) for name in options.name], True
    hardware(runs[0])
    for run in runs:
        print(f"\n## {run.name}\n")
        all_right &= outcomes(run)
        outage(run)
        if run.frames:
            limits(run)
            phases(run)
        requests(run)
        machines(run)
        queues(run)
        waits(run)
        if sum("began" in frame and bool(frame["machine"]) for frame in run.frames) > 1:
            the_last(run)
        timeline(run, options.step)
        if options.counters:
            counters(run)
    sys.exit(0 if all_right else "an answer was wrong")


if __name__ == "__main__":
    main()
