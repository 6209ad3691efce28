"""Fails the build if a file includes a header of a layer that it may not use."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]

# A layer may use itself and the rows before its own.
ROWS = [
    ["platform"],
    ["capability"],
    ["kernel"],
    ["protocol", "shards"],
    ["replica", "client"],
    ["servers/common", "preload", "mount/names", "backup"],
    ["servers/storage", "mount/files"],
    ["servers/locate", "servers/directory", "servers/catalogue", "servers/process", "servers/run", "mount"],
    ["node"],
    ["admin"],
    ["watch"],
    ["cli", "python"],
    ["web", "tools"],
]
ROW_OF = {layer: number for number, row in enumerate(ROWS) for layer in row}

# What programs link must not use what only servers need, even from an earlier row.
CLIENT_SIDE = {"client", "preload", "mount/names", "mount/files", "mount", "python"}
SERVER_SIDE = {"shards", "replica"}

# The mount's core runs in the simulator too, so it reaches Linux only through its own interfaces.
SIMULATED = {"mount/names", "mount/files"}
REAL_LINUX = re.compile(r"platform/linux/|wick/linux_loop|preload/|fuse|linux/|syslog|thread$|future$")

# The layers of the headers in include/wick. The rest are the client's.
PUBLIC = {
    "platform": ["address", "bytes", "detail", "error", "linux_loop", "loop", "threads", "time", "urgency",
                 "version"],
    "capability": ["capability"],
    "kernel": ["kernel"],
    "protocol": ["object", "options", "service"],
}


def layer_of(name: str) -> str | None:
    """For a file as it is named in an #include."""
    if public := re.match(r"wick/(\w+)", name):
        return next((layer for layer, stems in PUBLIC.items() if public[1] in stems), "client")
    return next((layer for layer in ROW_OF if name.startswith(layer + "/")), None)


def problems(path: Path, name: str) -> Iterator[str]:
    layer = layer_of(name)
    if layer is None:
        yield f"{path}: this is in no layer; add its folder to cmake/check_layers.py"
        return
    for number, line in enumerate(path.read_text().splitlines(), 1):
        found = re.match(r'\s*(?:#\s*include|import)\s*["<]([^">]+)', line)
        if not found:
            continue
        used = layer_of(found[1])
        generated = found[1].endswith((".pb.h", ".wick.h"))
        if ".." in found[1]:
            yield f"{path}:{number}: name {found[1]} from the top of src"
        elif used and used != layer and ROW_OF[used] >= ROW_OF[layer]:
            yield f"{path}:{number}: {layer} may not use {used}"
        elif layer in SIMULATED and REAL_LINUX.match(found[1]):
            yield f"{path}:{number}: {layer} may not use {found[1]}, which the simulator lacks"
        elif layer in CLIENT_SIDE and used in SERVER_SIDE:
            yield f"{path}:{number}: {layer} may not use {used}, which only servers link"
        elif used and name.startswith("wick/") and not found[1].startswith("wick/") and not generated:
            yield f"{path}:{number}: a public header may not include {found[1]}, which is not installed"


def main() -> int:
    found: list[str] = []
    for folder, base in (("include", "include"), ("src", "src"), ("tools", ""), ("python", "")):
        for path in sorted((ROOT / folder).rglob("*")):
            if path.suffix in (".h", ".cc", ".proto"):
                found += problems(path, str(path.relative_to(ROOT / base)))
    sys.stderr.writelines(line + "\n" for line in found)
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())
