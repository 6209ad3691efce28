"""A shot's files, and the frames and short compiles that are run on them."""

import argparse
import contextlib
import dataclasses
import json
import os
import random
import shutil
import subprocess
import threading
import time
import zlib
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

from texture import Texture

MB = 1_000_000
# The pixels across a texture and across its tiles, and its channels. Tiles have 12 to 64 KiB, or 3 to 16.
TILES = {
    "large": [(4096, 128, 4), (2048, 128, 4), (2048, 128, 3), (2048, 64, 4), (1024, 128, 4), (1024, 64, 3)],
    "small": [(4096, 64, 3), (2048, 32, 4), (2048, 32, 3), (2048, 64, 4), (1024, 32, 3), (1024, 64, 3)],
}


@dataclasses.dataclass
class Outcome:
    seconds: float
    checksum: int
    steps: list[float]  # The seconds of each, if it is a frame.


@dataclasses.dataclass
class Place:
    """Jobs run in the machines' folders in turn, and their outputs are read at the desk."""

    desk: Path
    machines: list[Path]
    launcher: list[str] = dataclasses.field(default_factory=list)

    def job(self, number: int, command: list[str], output: str) -> Outcome:
        environment = dict(PATH="/usr/bin:/bin", WICK_DIR=os.environ["WICK_DIR"], PYTHONDONTWRITEBYTECODE="1",
                           OPENBLAS_NUM_THREADS="1", OPENIMAGEIO_THREADS="1")
        words = ["env", "-C", str(self.machines[number % len(self.machines)]), *self.launcher, *command]
        began = time.monotonic()
        said = subprocess.run(words, env=environment, check=True, text=True, stdin=subprocess.DEVNULL,
                              stdout=subprocess.PIPE, timeout=300).stdout
        checksum = zlib.crc32((self.desk / output).read_bytes())
        times = [began, *map(float, said.split()), time.monotonic()]
        return Outcome(times[-1] - began, checksum, [end - start for start, end in zip(times, times[1:])])

    def frame(self, number: int) -> Outcome:
        return self.job(number, ["python3", "frame.py", str(number)], f"out/{number}")

    def compile(self, number: int) -> Outcome:
        return self.job(number, ["gcc", "-c", "code/short.c", "-o", f"code/{number}.o"], f"code/{number}.o")

    def render(self, options: argparse.Namespace) -> list[Outcome]:
        with ThreadPoolExecutor(options.at_once) as threads:
            return list(threads.map(self.frame, range(options.frames)))


def make_shot(folder: Path, options: argparse.Namespace) -> dict[str, Any]:
    for name in ("textures", "simulation", "out", "code"):
        (folder / name).mkdir(parents=True)
    textures: list[Texture] = []
    shapes = TILES[options.tiles]
    while sum(texture.size() for texture in textures) < options.texture_mb * MB:
        name = f"textures/{os.urandom(4).hex()}.{options.format}"
        textures.append(Texture(name, *shapes[len(textures) % len(shapes)]))
    with ThreadPoolExecutor(8) as threads:
        list(threads.map(Texture.write, textures, [folder] * len(textures)))
        list(threads.map(lambda number: (folder / f"simulation/{number}").write_bytes(
            os.urandom(options.simulation_mb * MB)), range(options.frames)))
    for name in ("frame.py", "texture.py"):
        shutil.copy(Path(__file__).with_name(name), folder)
    (folder / "code/short.c").write_text('#include <stdio.h>\nint main(void) { return puts("short"); }\n')
    shot = dict(textures=[dataclasses.asdict(texture) for texture in textures], seed=random.getrandbits(32),
                tile_bytes=options.tile_mb * MB, output_bytes=options.output_mb * MB, seconds=options.seconds,
                new_share=options.new_percent / 100, threads=options.threads, readers=options.readers)
    (folder / "shot.json").write_text(json.dumps(shot))
    return shot


def useful_bytes(options: argparse.Namespace) -> int:
    return int(options.frames * (options.tile_mb + options.simulation_mb + options.output_mb) * MB)


@contextlib.contextmanager
def steadily(job: Callable[[int], Outcome], rate: float) -> Iterator[list["Future[Outcome]"]]:
    """Starts them at a steady rate, whether or not the earlier ones have ended."""
    started: list[Future[Outcome]] = []
    ended = threading.Event()

    def keep_starting() -> None:
        while rate and not ended.wait(1 / rate):
            started.append(threads.submit(job, len(started) + 1))

    with ThreadPoolExecutor(64) as threads:
        starter = threads.submit(keep_starting)
        try:
            yield started
        finally:
            ended.set()
            starter.result()
