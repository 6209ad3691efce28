"""The shared textures, and the frames that one desk launches."""

import argparse
import json
import os
import random
import subprocess
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from probe import TEXTURE_BYTES

from rivals import WICK, run

TOP = "/table"
IMAGE_BYTES = 6 << 20
SHOTS = 8
# After SIGTERM a job has 10 s to end.
ENDING_SECONDS = 15


def build_program(folder: Path) -> Path:
    program = folder / "frame"
    if not program.exists():
        run("g++", "-std=c++20", "-O2", "-pthread", Path(__file__).with_name("frame.cc"), "-o", program)
    return program


def save_textures(program: Path, keys: range) -> None:
    def save(key: int) -> None:
        run("bash", "-o", "pipefail", "-c", '"$0" make $1 $2 | "$3" put - "$4" --timeout=3m',
            program, key, TEXTURE_BYTES, WICK, f"{TOP}/textures/{key}.tex")

    with ThreadPoolExecutor(4) as threads:
        list(threads.map(save, keys))


def folder_of(name: str, shot: int) -> str:
    return f"{TOP}/runs/{name}/sh{shot + 1:02}0"


def plan(options: argparse.Namespace, per_second: float) -> list[tuple[float, int, int]]:
    """Each frame's time, shot and number, the same at every desk. A shot's share is inverse to its rank."""
    if options.wave:
        return [(0, 0, number) for number in range(options.wave)]
    dice = random.Random(options.name)
    times = sorted(dice.uniform(0, options.seconds) for _ in range(round(per_second * options.seconds)))
    shots = dice.choices(range(SHOTS), [1 / rank for rank in range(1, SHOTS + 1)], k=len(times))
    return [(at, shot, shots[:place].count(shot)) for place, (at, shot) in enumerate(zip(times, shots))]


def launch(options: argparse.Namespace, program: Path, textures: int, start: float, workstation: str,
           at: float, shot: int, number: int) -> dict[str, Any]:
    """Runs one frame, and reads its image by name. It is timed from when it should have started."""
    seed = (zlib.crc32(options.name.encode()) * SHOTS + shot) << 20
    folder, image, name = folder_of(options.name, shot), f"image.{number}", f"{options.name} {shot} {number}"
    environment = {"WICK_DIR": os.environ["WICK_DIR"], "WICK_NODE": workstation, "PATH": "/usr/bin:/bin"}
    command = ["../../../frame", "render", "../../../textures", textures, seed, number, options.megabytes,
               image]
    time.sleep(max(0, start + at - time.time()))
    record: dict[str, Any] = {"name": name, "shot": shot, "due": start + at, "launched": time.time()}
    with subprocess.Popen([WICK, "run", "--name", name, "--cwd", folder, "--output", image, "--",
                           *map(str, command)], env=environment, text=True, stdin=subprocess.DEVNULL,
                          stdout=subprocess.PIPE, stderr=subprocess.PIPE) as job:
        said = complaint = ""
        for end, patience in ((job.terminate, start + options.seconds + options.patience - time.time()),
                              (job.kill, ENDING_SECONDS)):
            try:
                said, complaint = job.communicate(timeout=patience)
                break
            except subprocess.TimeoutExpired:
                record["outcome"] = "unfinished"
                end()
    record.update(json.loads(said or "{}"), returned=time.time())
    if "WRONG BYTES" in complaint:
        return record | {"outcome": "wrong", "complaint": complaint}
    if job.returncode != 0 or "outcome" in record:
        return {"outcome": "failed", "complaint": f"{job.returncode}: {complaint}"} | record
    read = subprocess.run([WICK, "cat", f"{folder}/{image}"], env=environment, capture_output=True)
    record["read"] = time.time()
    if read.returncode != 0:
        return record | {"outcome": "failed", "complaint": read.stderr.decode()}
    expected = subprocess.check_output([program, "make", str(seed + number), str(IMAGE_BYTES)])
    return record | {"outcome": "right" if read.stdout == expected else "wrong"}
