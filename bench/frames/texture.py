"""Tiled, mipmapped textures of noise. A `.tif` is not compressed, so each tile's place can be computed."""

import os
import struct
import subprocess
from dataclasses import dataclass
from pathlib import Path

FORMATS = ("tif", "tx", "exr")
HEADER_SIZE = 8
FORMAT_NAME = b"Plain Texture\0"
TAG_COUNT = 11
SHORT, LONG, TEXT = 3, 4, 2
MAKE_TEXTURE = """
import sys, numpy, OpenImageIO as library
name, (side, tile_side, channels) = sys.argv[1], map(int, sys.argv[2:])
settings = library.ImageSpec()
settings.tile_width = settings.tile_height = tile_side
settings.set_format("half" if name.endswith(".exr") else "uint8")
image = library.ImageBuf(numpy.random.randint(0, 256, (side, side, channels), numpy.uint8))
if not library.ImageBufAlgo.make_texture(library.MakeTxTexture, image, name, settings):
    sys.exit(library.geterror())
"""


@dataclass(frozen=True)
class Texture:
    """Each level is its directory, its tables of offsets and sizes, and then its tiles, row by row."""

    name: str
    side: int
    tile_side: int
    channels: int

    def tile_size(self) -> int:
        return self.tile_side ** 2 * self.channels

    def levels(self) -> int:
        return (self.side // self.tile_side).bit_length()

    def tiles_across(self, level: int) -> int:
        return self.side // self.tile_side >> level

    def level_offset(self, level: int) -> int:
        return self.tile_offset(level - 1, self.tiles_across(level - 1) ** 2) if level else HEADER_SIZE

    def tables_offset(self, level: int) -> int:
        return self.level_offset(level) + 2 + 12 * TAG_COUNT + 4 + len(FORMAT_NAME)

    def tile_offset(self, level: int, tile: int) -> int:
        return self.tables_offset(level) + 8 * self.tiles_across(level) ** 2 + tile * self.tile_size()

    def size(self) -> int:
        return self.level_offset(self.levels())

    def write(self, folder: Path) -> None:
        (self._write_plain if self.name.endswith(".tif") else self._write_compressed)(folder)

    def _write_compressed(self, folder: Path) -> None:
        """As `maketx` does. Only Debian's own Python has the library."""
        shape = map(str, (self.side, self.tile_side, self.channels))
        subprocess.run(["/usr/bin/python3", "-c", MAKE_TEXTURE, folder / self.name, *shape], check=True)

    def _write_plain(self, folder: Path) -> None:
        with open(folder / self.name, "wb") as file:
            file.write(struct.pack("<2sHI", b"II", 42, HEADER_SIZE))
            for level in range(self.levels()):
                file.write(self._directory(level))
                file.write(os.urandom(self.tiles_across(level) ** 2 * self.tile_size()))

    def _directory(self, level: int) -> bytes:
        count, tables = self.tiles_across(level) ** 2, self.tables_offset(level)
        first, size = self.tile_offset(level, 0), self.tile_size()
        # TIFF keeps a table of one number in the tag itself.
        offsets, sizes = (tables, tables + 4 * count) if count > 1 else (first, size)
        tags = [(256, LONG, 1, self.side >> level), (257, LONG, 1, self.side >> level), (258, SHORT, 1, 8),
                (259, SHORT, 1, 1), (262, SHORT, 1, 2), (277, SHORT, 1, self.channels),
                (322, LONG, 1, self.tile_side), (323, LONG, 1, self.tile_side), (324, LONG, count, offsets),
                (325, LONG, count, sizes), (33302, TEXT, len(FORMAT_NAME), tables - len(FORMAT_NAME))]
        following = self.level_offset(level + 1) if level + 1 < self.levels() else 0
        return b"".join([struct.pack("<H", TAG_COUNT), *(struct.pack("<HHII", *tag) for tag in tags),
                         struct.pack("<I", following), FORMAT_NAME,
                         struct.pack(f"<{count}I", *range(first, first + count * size, size)),
                         struct.pack("<I", size) * count])
