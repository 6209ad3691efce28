#!/usr/bin/python3
"""Offers a cluster a multiple of what its servers' slow links carry, and says what comes of it.

It needs root, cc, tc and nft. The loads are jobs, each with a `wick run` of its own:

  tiles   each reads tiles of 32 KiB, scattered over more textures than the processors' caches hold
  shared  the same, but every eight jobs in a row read the same tiles, so peers can help
  saves   each writes one image. The links carry a third of their rate of those, for three copies
  both    tiles and saves, each at that factor of its direction
  tcp     the tiles' load over plain TCP, as a yardstick; Wick carries only the probes

When the load ends, readers stop and saves that have not begun are left out. The cluster has recovered once
the probes are quick again. Every byte is checked, and it exits with 1 if anything failed or was wrong.
"""

import argparse
import json
import math
import os
import random
import re
import signal
import subprocess
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from pathlib import Path

from slow_studio import BUILD, JOB, Studio, Traffic, isolate, sh

Work = Callable[[int], object]
SERVICE = """import sys; sys.path.insert(0, "/wick/python"); import wick
service = wick.Service(wick.connect(), "/wick/key"); print(service.capability(), flush=True)
service.serve(lambda *call: b"")"""
QUICK = {"lookup": 0.25, "small save": 0.5, "short job": 1.0}  # In seconds.


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--load", choices=["tiles", "shared", "saves", "both", "tcp"], default="tiles")
    for flag, default, meaning in [
            ("factor", 4.0, "the offered load, as a multiple of the capacity"), ("seconds", 30, "of load"),
            ("seed", 1, "of the load"), ("mbit", 50, "each server's link, each way"),
            ("queue-ms", 500, "its queue"), ("loss", 0.0, "percent, on every link"),
            ("servers", 3, "how many"), ("processors", 12, "how many"),
            ("slots", 0, "of each processor; 0 for the factor, but at least 4"),
            ("threads", 16, "of each reader"), ("cache", "16M", "of each processor"),
            ("textures", 16, "of 32 MiB"), ("read-mb", 16, "by each reader"), ("save-mb", 6, "by each saver"),
            ("kill-at", 0.0, "seconds into the load at which the last server is killed; 0 for never"),
            ("patience", 90, "seconds for which jobs are awaited after the load"),
            ("keep", "", "a folder for logs and counters")]:
        parser.add_argument("--" + flag, type=type(default), default=default, help=f"{meaning} ({default})")
    parser.add_argument("--wave", action="store_true", help="launch the whole load at once")
    parser.add_argument("--fast", action="store_true", help="the control: the links are not slowed")
    return parser.parse_args()


def background(work: Callable[..., object], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


def run(*command: object, launcher: Sequence[str] = ("wick", "run", "--clean-env")) -> str:
    ran = subprocess.run([*launcher, *map(str, command)], stdin=subprocess.DEVNULL, capture_output=True,
                         text=True)
    if ran.returncode:
        raise RuntimeError(f"status {ran.returncode}: {ran.stderr.strip()[-200:]}")
    return ran.stdout


class Trial:
    def __init__(self, options: argparse.Namespace) -> None:
        import wick

        self.options = o = options
        self.capacity = o.servers * o.mbit * 1e6 / 8
        self.failures: Counter[tuple[str, str]] = Counter()
        self.bytes_read: list[int] = []
        self.saved: dict[int, float] = {}  # When each image was.
        self.probes: defaultdict[str, list[tuple[float, float]]] = defaultdict(list)
        self.over = threading.Event()
        self.start = self.end = 0.0
        slots = o.slots or max(4, math.ceil(o.factor))
        self.tcp_slots = threading.Semaphore(o.processors * slots)
        self.studio = studio = Studio(o.servers, o.processors + 1, slots, o.cache)
        sh("wick", "tag", "load", *studio.processors[:-1])
        sh("wick", "tag", "short", studio.processors[-1])  # So that short jobs never wait for a slot.
        studio.save_textures(0 if o.load in ("saves", "tcp") else o.textures)
        self.client = wick.connect()
        self.client.mkdir("/images")
        for folder in range(8):
            self.client.mkdir(f"/small/{folder}", parents=True)
            self.client.change(f"/small/{folder}", {str(name): str(name).encode() for name in range(100)})
        sh("wick", "put", "-r", BUILD / "python", "/python")
        self.service = self.client.submit(["/usr/bin/python3", "-c", SERVICE], service=True, tags=["short"])
        while not (said := sh("wick", "logs", self.service.capability)):
            time.sleep(0.2)
        self.port = said.decode().strip()
        for number, name in enumerate(studio.servers if o.load == "tcp" else []):
            subprocess.Popen([*studio.inside(name), JOB, "serve", str(number)])
        time.sleep(2)

    def attempt(self, kind: str, work: Work, number: int) -> None:
        try:
            work(number)
        except Exception as error:
            said = f"{type(error).__name__}: {error}"
            self.failures[kind, re.sub(r"\b[0-9a-f:]{12,}\b|(?<=job )\d+|(?<=\bp)\d+", "N", said)] += 1

    def read(self, number: int) -> None:
        o = self.options
        seed = o.seed << 20 | (number // 8 if o.load == "shared" else number)
        words = ["tiles", o.textures, seed, o.read_mb << 20, o.threads, self.end]
        if o.load == "tcp":
            with self.tcp_slots:
                launcher = self.studio.inside(self.studio.processors[number % o.processors])
                said = run(JOB, *words, o.servers, launcher=launcher)
        else:
            said = run("--tag", "load", "--priority", -1, "--", "/wick/job", *words, 0)
        self.bytes_read.append(int(said))

    def save(self, number: int) -> None:
        make = f"/wick/job make {1000 + number} {self.options.save_mb << 20} > images/{number} && echo made"
        script = f"[ $(date +%s) -ge {int(self.end) + 1} ] || {{ {make}; }}"
        if run("--tag", "load", "--priority", -1, "--", "sh", "-c", script):
            self.saved[number] = time.time()

    def check_image(self, number: int) -> None:
        wanted = sh(JOB, "make", 1000 + number, self.options.save_mb << 20)
        assert self.client.read(f"/images/{number}") == wanted, "wrong bytes"

    def short_job(self, number: int) -> None:
        said = run("--tag", "short", "--", "cat", f"small/{number % 8}/{number % 100}")
        assert said == str(number % 100), "wrong bytes"

    def probe(self, kind: str, pause: float, work: Work) -> None:
        while True:
            began = time.time()
            self.attempt(kind, work, len(self.probes[kind]))
            self.probes[kind].append((began, time.time() - began))
            if self.over.wait(pause):
                return

    def start_probes(self) -> list[threading.Thread]:
        client = self.client
        probes: list[tuple[str, float, Work]] = [
            ("lookup", 0.1, lambda number: client.lookup(f"/small/{number % 8}/{number // 8 % 100}")),
            ("small save", 0.25, lambda number: client.save(f"/small/{number % 8}/new", b"x" * 1000)),
            ("service call", 0.25, lambda number: client.call(self.port, 0)),
            ("short job", 0.5, self.short_job)]
        return [background(self.probe, *probe) for probe in probes]

    def launch(self) -> list[threading.Thread]:
        o = self.options
        dice = random.Random(o.seed)
        plan: list[tuple[float, str, Work, int]] = []
        for kind, work, size, wanted in (("read job", self.read, o.read_mb, o.load != "saves"),
                                         ("save job", self.save, 3 * o.save_mb, o.load in ("saves", "both"))):
            count = round(o.factor * self.capacity / (size << 20) * o.seconds) if wanted else 0
            times = sorted(0 if o.wave else dice.uniform(0, o.seconds) for _ in range(count))
            plan += [(at, kind, work, number) for number, at in enumerate(times)]
        self.start = time.time()
        self.end = self.start + o.seconds
        if o.kill_at:
            victim = self.studio.pid(self.studio.servers[-1])
            threading.Timer(o.kill_at, os.kill, (victim, signal.SIGKILL)).start()
        jobs = []
        for at, *job in sorted(plan, key=lambda step: step[0]):
            time.sleep(max(0, self.start + at - time.time()))
            jobs.append(background(self.attempt, *job))
        time.sleep(max(0, self.end - time.time()))
        return jobs

    def measure(self) -> None:
        o, studio = self.options, self.studio
        studio.slow_down(studio.servers, 10000 if o.fast else o.mbit, o.queue_ms)
        if o.loss:
            studio.lose(o.loss)
        probers = self.start_probes()
        time.sleep(2)
        before, leaderships = studio.traffic(), studio.leaderships()
        jobs = self.launch()
        traffic = Traffic(*(new - old for new, old in zip(studio.traffic(), before)))
        for job in jobs:
            job.join(max(0, self.end + o.patience - time.time()))
            if job.is_alive():
                self.failures["load job", f"unfinished {o.patience} s after the load"] += 1
        drained = time.time() - self.end
        time.sleep(5)
        self.over.set()
        for prober in probers:
            prober.join(10)
        leaderships = studio.leaderships() - leaderships
        received = studio.traffic().received - before.received
        studio.slow_down(studio.servers, 10000, 5)
        for number in list(self.saved):
            self.attempt("reading an image", self.check_image, number)
        print(f"capacity:     {self.capacity / 1e6:.1f} MB/s each way; {o.factor:g} times that offered,"
              f" in {len(jobs)} jobs")
        self.report_bytes(traffic, received)
        print(f"new leaders:  {leaderships}; restarts of the service: {self.service.tasks()[0].attempts - 1}")
        self.report_times(drained)

    def report_bytes(self, traffic: Traffic, received: int) -> None:
        o = self.options
        carried = self.capacity * o.seconds
        if o.load != "saves":
            read = sum(self.bytes_read)
            print(f"useful reads: {read / carried:.0%} of capacity;"
                  f" servers sent {traffic.sent / max(read, 1):.2f} bytes for each")
        if o.load in ("saves", "both"):
            size = len(self.saved) * (o.save_mb << 20)
            rate = size / (max([self.end, *self.saved.values()]) - self.start)
            print(f"useful saves: {3 * rate / self.capacity:.0%} of capacity until the last ended;"
                  f" servers received {received / max(size, 1):.2f} bytes for each")
        print(f"links:        {traffic.sent / carried:.0%} full out, {traffic.received / carried:.0%} in;"
              f" queues dropped {traffic.drops / max(traffic.packets + traffic.drops, 1):.1%}")

    def report_times(self, drained: float) -> None:
        recovered = self.end
        for kind, quick in QUICK.items():
            probes = self.probes[kind]
            times = sorted(1000 * took for at, took in probes if at < self.end and at + took > self.start)
            p50, p99 = times[len(times) // 2], times[len(times) * 99 // 100]
            print(f"{kind + ':':13} p50 {p50:.0f} ms, p99 {p99:.0f} ms")
            recovered = max([recovered, *(at + took for at, took in probes if took > quick)])
        print(f"recovered:    after {recovered - self.end:.1f} s; the last job ended after {drained:.1f} s")
        print(f"failed:       {self.failures.total()}")
        for (kind, why), count in self.failures.most_common(12):
            print(f"  {count} x {kind}: {why!r}")

    def keep(self, folder: Path) -> None:
        studio = self.studio
        folder.mkdir(parents=True, exist_ok=True)
        for name in studio.servers + studio.processors:
            (folder / f"{name}.log").write_text(studio.log(name))
        living = studio.servers[:-1] if self.options.kill_at else studio.servers
        figures = {"servers": studio.counters(living), "processors": studio.counters(studio.processors),
                   "probes": self.probes, "start": self.start}
        (folder / "counters.json").write_text(json.dumps(figures, indent=1))


def main() -> None:
    options = parse()
    isolate()
    trial = Trial(options)
    trial.measure()
    if options.keep:
        trial.keep(Path(options.keep))
    print(end="", flush=True)
    # Jobs that never ended still have their threads.
    os._exit(1 if trial.failures else 0)


if __name__ == "__main__":
    main()
