#!/usr/bin/env python3
"""The main job at full size, on a cluster that studio/machines.py has started. Run it as root.

Every machine gets the same commands but for its index, and writes its figures for report.py.
"""

import argparse
import contextlib
import json
import lzma
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from functools import partial
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import frames  # noqa: E402
from meter import Meter  # noqa: E402
from probe import TEXTURE_BYTES, disk, local_frame, network  # noqa: E402

from rivals import WICK, run  # noqa: E402
from studio.machines import CALLS, JOBS, PROCESSORS, add_layout, nodes_of  # noqa: E402

# Wick was not tuned on any but the first.
KINDS = "gcc,sox,rsvg,pngquant,cwebp,assimp,exiftool,glslang,dot"
FRAMES_SHARE = 1 / 3
LONGEST_WAIT = 300


def ask(*words: object) -> Any:
    """A command's JSON, or None. If an overloaded cluster gives no answer, the other figures still count."""
    said = subprocess.run([WICK, *map(str, words), "--json"], capture_output=True).stdout
    answer = json.loads(said or "null")
    return None if isinstance(answer, dict) and "error" in answer else answer


def await_file(path: str, seconds: float) -> str:
    """The machines keep in step through small files in the name space."""
    deadline = time.monotonic() + seconds
    while (read := subprocess.run([WICK, "cat", path], capture_output=True, text=True)).returncode != 0:
        if time.monotonic() > deadline:
            raise TimeoutError(f"no other machine has made {path}")
        time.sleep(1)
    return read.stdout


def write_figures(options: argparse.Namespace, name: str, figures: dict[str, Any]) -> None:
    options.out.mkdir(parents=True, exist_ok=True)
    figures.update(index=options.index, role=options.role, nodes=options.nodes, cores=os.cpu_count())
    (options.out / f"{name}.{options.index}.json.xz").write_bytes(lzma.compress(json.dumps(figures).encode()))


def probe(options: argparse.Namespace) -> None:
    """Measures the network, the disk and a local frame. Do it before the network is made to lose packets."""
    figures = network(options.partner, options.index % 2 == 0)
    figures |= disk(options.folder)
    figures |= local_frame(options.folder, frames.build_program(options.folder), options.megabytes)
    write_figures(options, "hardware", figures)


def stock(options: argparse.Namespace) -> None:
    """The desks save the textures and the renderer."""
    if options.role != "workstation":
        return
    program, count = frames.build_program(options.folder), round(options.gigabytes * 1e9 / TEXTURE_BYTES)
    run(WICK, "mkdir", "-p", f"{frames.TOP}/textures")
    frames.save_textures(program, range(options.desk, count, options.desks))
    if options.desk == 0:
        run(WICK, "put", program, f"{frames.TOP}/frame")
        run(WICK, "put", "-", f"{frames.TOP}/texture-count", input=str(count))


def agree_on_start(options: argparse.Namespace) -> int:
    path = f"{frames.TOP}/runs/{options.name}/start"
    if options.desk == 0:
        for shot in range(frames.SHOTS):
            run(WICK, "mkdir", "-p", frames.folder_of(options.name, shot))
        run(WICK, "put", "-", path, input=str(int(time.time() + options.lead)))
    return int(await_file(path, LONGEST_WAIT))


def short_jobs_and_calls(options: argparse.Namespace, start: int) -> Any:
    scale = options.processors / PROCESSORS
    times = options.times if options.jobs_times is None else options.jobs_times
    jobs = scale * times * JOBS * (1 - FRAMES_SHARE) / options.desks if options.role == "workstation" else 0
    calls = scale * options.times * CALLS * len(options.nodes) / (options.processors + options.workstations)
    seed = start * options.count + options.index
    done = subprocess.run(
        [WICK, "bench", "studio", "--json", "--keep", "--progress", "--held=0", "--control=0",
         "--real-shape" if options.real_shape else "--shows=1",
         "--timeout=1m", f"--kinds={options.kinds}", f"--start-at={start}", f"--duration={options.seconds}s",
         f"--jobs-per-minute={jobs:.0f}", f"--calls-per-second={calls:.0f}", f"--seed={seed}"],
        capture_output=True, text=True)
    return json.loads(done.stdout or "{}") | {"said": done.stderr}


def heavy_frames(options: argparse.Namespace, start: int) -> list[dict[str, Any]]:
    times = options.times if options.frames_times is None else options.frames_times
    planned = frames.plan(options, times * JOBS * FRAMES_SHARE / 60 * options.processors / PROCESSORS)
    own = list(enumerate(planned[options.desk::options.desks]))
    program = frames.build_program(options.folder)
    textures = int(run(WICK, "cat", f"{frames.TOP}/texture-count"))
    with ThreadPoolExecutor(len(own) + 1) as threads:
        launched = [threads.submit(frames.launch, options, program, textures, start,
                                   options.nodes[place % len(options.nodes)], *frame) for place, frame in own]
    return [each.result() for each in launched]


def traces(options: argparse.Namespace, start: int) -> list[dict[str, Any]]:
    """This desk's share of all the jobs that were submitted since the start."""
    most = round(JOBS / 60 * max(options.times, 1) * options.seconds) + options.wave + 2000
    listed = ask("jobs", "--all", "--limit", most)
    jobs = [job for job in (listed or {}).get("jobs", [])
            if job["id"] % options.desks == options.desk and job["submitted"] / 1e9 > start - 0.5]
    with ThreadPoolExecutor(8) as threads:
        traced = threads.map(partial(ask, "trace"), [job["id"] for job in jobs])
    return [{"id": job["id"], "name": job["name"], "submitted": job["submitted"] / 1e9, **trace}
            for job, trace in zip(jobs, traced) if trace]


def times_of_leading(server: str, start: int) -> list[tuple[float, str]]:
    """When that server has become a group's leader since the start, by its log."""
    log = Path(os.environ["WICK_DIR"], "nodes", server, "log").read_text(errors="replace")
    led = [(datetime.fromisoformat(at).timestamp(), group)
           for at, group in re.findall(r"^\[(.+?)\] .* leads (\S+) from index", log, re.MULTILINE)]
    return [each for each in led if each[0] >= start]


@contextlib.contextmanager
def echoing(options: argparse.Namespace, nodes: list[dict[str, Any]],
            figures: dict[str, Any]) -> Iterator[None]:
    """Times the way to each server, and to one other machine of processors. It needs a process of its own."""
    others = options.servers + options.desks
    other = others + (options.index + 1 - others) % (options.count - others)
    hosts = {node["name"]: node["address"].partition(":")[0] for node in nodes}
    asked = {hosts[nodes_of(index, options)[0][1]]: index for index in (*range(options.servers), other)
             if index != options.index}
    with subprocess.Popen([sys.executable, Path(__file__).with_name("echo.py"), *asked],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as echo:
        yield
        figures["echoes"] = [[asked[host], *times] for host, *times in json.loads(echo.communicate()[0])]


def measure(options: argparse.Namespace) -> None:
    """One run. The desks launch the jobs, all but the servers make calls, and each machine watches itself."""
    if options.cold and options.role == "processor":
        run(WICK, "down")
        run(WICK, "node", "start", "--timeout=3m", *options.nodes)
    start = agree_on_start(options)
    nodes = ask("status", "--all")["nodes"]
    own = [node for node in nodes if node["name"] in options.nodes]
    settings = {name: value for name, value in vars(options).items() if isinstance(value, int | float | str)}
    figures: dict[str, Any] = {"start": start, "options": settings, "leads": own[0].get("leads", [])}
    dies = options.kill_after and "run" in figures["leads"]
    if dies:
        figures["killed"] = start + options.kill_after
        threading.Timer(figures["killed"] - time.time(), os.kill, (own[0]["pid"], signal.SIGKILL)).start()

    def restart() -> None:
        os.kill(own[0]["pid"], signal.SIGKILL)
        time.sleep(1)
        figures["restarted"] = time.time()
        run(WICK, "node", "start", "--timeout=3m", *options.nodes)

    if options.restart_after and options.index < options.servers * 2 / 3:
        threading.Timer(start + options.restart_after - time.time(), restart).start()

    def counters() -> dict[str, Any]:
        answers = ask("status", "--counters") or {}
        return {name: answers.get(name) for name in options.nodes}

    with (ThreadPoolExecutor() as threads, Meter({node["pid"] for node in own}) as meter,
          echoing(options, nodes, figures)):
        short = threads.submit(short_jobs_and_calls, options, start) if options.role != "server" else None
        heavy = threads.submit(heavy_frames, options, start) if options.role == "workstation" else None
        time.sleep(max(0, start - 2 - time.time()))
        figures["counters before"] = counters()
        time.sleep(max(0, start + options.seconds - time.time()))
        figures.update(short=short and short.result(), frames=heavy.result() if heavy else [])
        if heavy:
            run(WICK, "put", "-", f"{frames.TOP}/runs/{options.name}/ended{options.desk}", input="")
        for desk in range(options.desks):
            await_file(f"{frames.TOP}/runs/{options.name}/ended{desk}", options.patience + LONGEST_WAIT)
    figures.update({"counters after": counters(), "traces": traces(options, start) if heavy else [],
                    "samples": [sample for sample in meter.samples if sample["at"] > start - 0.5]})
    if options.role == "server":
        figures["led"] = times_of_leading(options.nodes[0], start)
    write_figures(options, options.name, figures)
    if dies:
        run(WICK, "node", "start", "--timeout=3m", *options.nodes)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    probing, stocking, measuring = (commands.add_parser(each.__name__, help=each.__doc__, allow_abbrev=False)
                                    for each in (probe, stock, measure))
    for command, function in ((probing, probe), (stocking, stock), (measuring, measure)):
        command.set_defaults(function=function)
        add_layout(command)
        command.add_argument("--folder", type=Path, default=Path(tempfile.gettempdir()),
                             help="for scratch files, on the disk that a server would use")
    for command in (probing, measuring):
        command.add_argument("--out", type=Path, required=True, help="the folder for this machine's figures")
        command.add_argument("--megabytes", type=int, default=1000, help="that a frame reads")
    probing.add_argument("--partner", required=True, help="the host whose index is this one's, xor 1")
    stocking.add_argument("--gigabytes", type=float, default=100, help="of textures")
    measuring.add_argument("name", help="of this run, which no earlier one on the cluster has had")
    measuring.add_argument("--seconds", type=int, default=60, help="for which jobs and calls keep starting")
    measuring.add_argument("--patience", type=int, default=60, help="more seconds, before frames are ended")
    measuring.add_argument("--lead", type=int, default=70, help="seconds for preparing the short jobs")
    measuring.add_argument("--times", type=float, default=1, help="multiplies the peak's rates")
    measuring.add_argument("--frames-times", type=float, help="multiplies the frames' rate instead of that")
    measuring.add_argument("--jobs-times", type=float, help="likewise the short jobs' rate")
    measuring.add_argument("--wave", type=int, default=0, help="only this many frames of one shot, at once")
    measuring.add_argument("--cold", action="store_true", help="first restarts the processors")
    measuring.add_argument("--kill-after", type=float, default=0, help="seconds; the queue's leader dies")
    measuring.add_argument("--restart-after", type=float, default=0,
                           help="seconds; two thirds of the servers die, and start again a second later")
    measuring.add_argument("--real-shape", action="store_true", help="as for `wick bench studio`")
    measuring.add_argument("--kinds", default=KINDS, help="of the short jobs")
    options = parser.parse_args()
    roles, options.nodes = zip(*nodes_of(options.index, options))
    options.role, options.desk = roles[0], options.index - options.servers
    options.function(options)


if __name__ == "__main__":
    main()
