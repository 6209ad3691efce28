"""One frame: reads its simulation cache and its tiles, and writes an image that depends on every byte.

Usage: frame.py NUMBER, in a folder that has shot.json. It sleeps in place of computing.
"""

import json
import mmap
import os
import random
import struct
import sys
import threading
import time
import zlib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from typing import Any

from texture import Texture

Tile = tuple[Texture, int, int]  # With its level, and its number in that level.
BUCKET_SIZE = 48 << 10
# The camera moves, so a part of the scene is in view for this many frames.
FRAMES_IN_VIEW = 240


def patch(textures: list[Texture], seed: str) -> Iterator[Tile]:
    """A few neighbouring tiles. The first textures are far more popular than the last."""
    dice = random.Random(seed)
    texture, = dice.choices(textures, [1 / rank for rank in range(1, len(textures) + 1)])
    level, = dice.choices(range(texture.levels()), [3.0 ** -level for level in range(texture.levels())])
    across = texture.tiles_across(level)
    left, top, width, height = dice.randrange(across), dice.randrange(across), *dice.choices([1, 1, 2], k=2)
    for row in range(top, min(top + height, across)):
        for column in range(left, min(left + width, across)):
            yield texture, level, row * across + column


def tiles_of(shot: dict[str, Any], number: int) -> list[Tile]:
    """Each tile is read once, as it would be by a renderer with a cache of its own."""
    textures = [Texture(**each) for each in shot["textures"]]
    dice = random.Random(number)
    tiles: dict[Tile, None] = {}
    size = place = 0
    while size < shot["tile_bytes"]:
        place += 1
        is_new = dice.random() < shot["new_share"]
        scenery = f"frame {number}" if is_new else (number + place) // FRAMES_IN_VIEW
        for tile in patch(textures, f"{shot['seed']} {place} {scenery}"):
            size += 0 if tile in tiles else tile[0].tile_size()
            tiles[tile] = None
    return list(tiles)


@cache
def opened(texture: Texture) -> int:
    return os.open(texture.name, os.O_RDONLY)


def by_pread() -> Callable[[Texture, int, int], int]:
    return lambda texture, level, tile: zlib.crc32(
        os.pread(opened(texture), texture.tile_size(), texture.tile_offset(level, tile)))


def by_mapping() -> Callable[[Texture, int, int], int]:
    @cache
    def mapped(texture: Texture) -> memoryview:
        return memoryview(mmap.mmap(opened(texture), 0, prot=mmap.PROT_READ))

    return lambda texture, level, tile: zlib.crc32(
        mapped(texture)[texture.tile_offset(level, tile):][:texture.tile_size()])


def by_openimageio() -> Callable[[Texture, int, int], int]:
    __import__("numpy")  # If this is missing, threads hang in OpenImageIO in place of failing.
    library = __import__("OpenImageIO")

    @cache
    def image(texture: Texture, thread: int) -> Any:
        return library.ImageInput.open(texture.name)

    def checksum(texture: Texture, level: int, tile: int) -> int:
        top, left = (texture.tile_side * each for each in divmod(tile, texture.tiles_across(level)))
        return zlib.crc32(image(texture, threading.get_ident()).read_tiles(
            0, level, left, left + texture.tile_side, top, top + texture.tile_side, 0, 1, 0, texture.channels,
            "uint8"))

    return checksum


READERS = {"pread": by_pread, "mapping": by_mapping, "openimageio": by_openimageio}


def reader_of(shot: dict[str, Any], number: int) -> str:
    return str(shot["readers"][number % len(shot["readers"])])


def write_image(name: str, size: int, checksums: list[int]) -> None:
    """Buckets end in any order, and the header is filled in last."""
    header = struct.pack(f"<{len(checksums)}I", *checksums)
    dice = random.Random(header)
    with open(name, "wb", buffering=0) as image:
        for bucket in dice.sample(range(size // BUCKET_SIZE), size // BUCKET_SIZE):
            image.seek(len(header) + bucket * BUCKET_SIZE)
            image.write(dice.randbytes(BUCKET_SIZE))
        image.seek(0)
        image.write(header)


def main() -> None:
    number = int(sys.argv[1])
    with open("shot.json") as file:
        shot = json.load(file)
    tiles, checksum = tiles_of(shot, number), READERS[reader_of(shot, number)]()
    times = [time.monotonic()]
    simulation = 0
    with open(f"simulation/{number}", "rb", buffering=0) as particles:
        while part := particles.read(1 << 20):
            simulation = zlib.crc32(part, simulation)
    times.append(time.monotonic())

    def shade(tile: Tile) -> int:
        time.sleep(shot["seconds"] * shot["threads"] / len(tiles))
        return checksum(*tile)

    with ThreadPoolExecutor(shot["threads"]) as threads:
        checksums = list(threads.map(shade, tiles))
    times.append(time.monotonic())
    write_image(f"out/{number}", shot["output_bytes"], [simulation, *checksums])
    times.append(time.monotonic())
    print(*times)


if __name__ == "__main__":
    main()
