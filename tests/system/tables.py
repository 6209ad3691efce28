"""The tables of a server's RocksDB store."""

import contextlib
from pathlib import Path

from cluster import eventually


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number % 128 + 128]) + varint(number // 128)


def tables_in_use(store: Path) -> dict[Path, int]:
    """With their sizes. A start deletes, unread, any table whose number and size are in no manifest."""
    while True:
        with contextlib.suppress(FileNotFoundError):
            manifests = b"".join(file.read_bytes() for file in store.glob("MANIFEST-*"))
            sizes = {table: table.stat().st_size for table in store.glob("*.sst")}
            return {table: size for table, size in sizes.items()
                    if size > 127 and varint(int(table.stem)) + varint(size) in manifests}


def await_tables(store: Path) -> None:
    eventually(lambda: sum(tables_in_use(store).values()) > 2 << 20, what="2 MiB of finished tables")


def largest_table(store: Path) -> Path:
    sizes = tables_in_use(store)
    return max(sizes, key=sizes.get)
