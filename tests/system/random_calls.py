"""Makes random calls on a few files below the working directory, and prints what each one gave.

Usage: random_calls.py SEED STEPS local|wick. It leaves out what the manual lists as different from a local
disk. After a call that promises durability it prints `synced DIGEST PATH`, and in Wick it then waits for a
line of input, so that another machine can look.
"""

import ctypes
import errno
import fcntl
import functools
import mmap
import os
import random
import struct
import sys
import zlib
from dataclasses import dataclass

FOLDERS = [".", "sub"]
PATHS = [f"{folder}/{name}" for folder in FOLDERS for name in "abc"]
# Another machine has made this file exclusively, and keeps it open.
HELD = "held/lock"
SIZES = [1, 7, 100, 4096, 5000, 70_000, 300_000, 1_200_000]
PAST_THE_LIMIT = 2 << 40
RWF_NOAPPEND = 0x20

libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_void_p
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long]
libc.munmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t]
libc.msync.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]


def digest(data):
    return f"{len(data)}:{zlib.crc32(data):08x}"


def digest_of(path):
    with open(path, "rb") as file:
        return digest(file.read())


def describe(top="."):
    """Names that share a number share an inode."""
    numbers, lines = {}, []
    for folder in FOLDERS:
        for name in sorted(set(os.listdir(f"{top}/{folder}")) - {"sub", "held"}):
            info = os.stat(path := f"{top}/{folder}/{name}")
            number = numbers.setdefault(info.st_ino, len(numbers))
            lines.append(f"{folder}/{name} #{number} x{info.st_nlink} {info.st_mode:o} {info.st_size} "
                         f"{digest_of(path)}")
    return lines


def checked(result):
    if result in (-1, ctypes.c_void_p(-1).value):
        raise OSError(ctypes.get_errno(), "")
    return result


@dataclass
class Handle:
    """A descriptor, or a mapping if it has a size. Python's own mappings would keep a descriptor open."""

    number: int
    inode: int
    writes: bool
    size: int = 0


class LeftOut(Exception):
    pass


class Caller:
    def __init__(self, seed, in_wick):
        self.chance = random.Random(seed)
        self.in_wick = in_wick
        self.files, self.mappings = [], []
        self.lines = []

    def run(self, steps):
        calls = [*[self.open] * 7, *[self.close] * 3, *[self.write] * 5, *[self.read] * 3,
                 self.write_with_flag, self.dup, self.toggle_append, self.truncate, self.allocate,
                 self.grow_too_far, self.sync, self.read_ahead, self.copy, self.stat, self.map, self.map,
                 self.store, self.store, self.load, self.sync_mapping, self.unmap, self.lock, self.lock_range,
                 self.link, self.rename, self.unlink, self.chmod, describe]
        for step in range(steps):
            call = self.chance.choice(calls)
            self.chosen = []
            try:
                result = call()
            except LeftOut:
                continue
            except OSError as error:
                result = errno.errorcode[error.errno]
            self.lines.append(f"{step} {call.__name__} {self.chosen}: {result}")
        while self.files:
            os.close(self.files.pop().number)
        while self.mappings:
            self.unmap()
        print(*self.lines, *describe(), sep="\n")

    def pick(self, choices):
        if not choices:
            raise LeftOut
        index = self.chance.randrange(len(choices))
        self.chosen.append(index if isinstance(choices[index], Handle) else choices[index])
        return choices[index]

    def bytes(self):
        return self.chance.randbytes(self.pick(SIZES))

    def place(self):
        return self.pick([0, 0, *SIZES[:-1]])

    def holders(self, inode):
        return [each for each in self.files + self.mappings if each.inode == inode]

    def is_mapped(self, inode):
        return any(each.inode == inode for each in self.mappings)

    def is_written(self, inode):
        return any(each.writes for each in self.holders(inode))

    def synced(self, inode):
        for path in PATHS:
            if os.path.exists(path) and os.stat(path).st_ino == inode:
                print(*self.lines, f"synced {digest_of(path)} {path}", sep="\n", flush=True)
                self.lines = []
                if self.in_wick:
                    sys.stdin.readline()

    def wrote_durably(self, inode):
        # Such a write promises nothing about what has been stored elsewhere in a mapping.
        if not self.is_mapped(inode):
            self.synced(inode)

    def open(self):
        path, access = self.pick(PATHS), self.pick(["O_RDONLY", "O_WRONLY", "O_RDWR", "O_RDWR"])
        odds = {"O_CREAT": 0.7, "O_APPEND": 0.35, "O_TRUNC": 0.2, "O_EXCL": 0.1, "O_SYNC": 0.1,
                "O_DSYNC": 0.1, "O_DIRECT": 0.1, "O_NONBLOCK": 0.1, "O_NOFOLLOW": 0.1, "O_NOATIME": 0.1}
        names = [access, *(name for name, odd in odds.items() if self.chance.random() < odd)]
        self.chosen += names[1:]
        writes = access != "O_RDONLY"
        if len(self.files) >= 5 or (not writes and "O_TRUNC" in names):
            raise LeftOut
        if writes and os.path.exists(path):
            info = os.stat(path)
            # A reader keeps its bytes, and a file with several names cannot be written in place.
            has_only_readers = self.holders(info.st_ino) and not self.is_written(info.st_ino)
            if has_only_readers or info.st_nlink > 1 or ("O_TRUNC" in names and self.is_mapped(info.st_ino)):
                raise LeftOut
        # A local disk would want aligned buffers.
        flags = [getattr(os, name) for name in names if self.in_wick or name != "O_DIRECT"]
        file = os.open(path, functools.reduce(int.__or__, flags), 0o644)
        self.files.append(Handle(file, os.fstat(file).st_ino, writes))

    def close(self):
        self.files.remove(file := self.pick(self.files))
        os.close(file.number)

    def dup(self):
        if len(self.files) >= 5:
            raise LeftOut
        file = self.pick(self.files)
        self.files.append(Handle(os.dup(file.number), file.inode, file.writes))

    def toggle_append(self):
        file = self.pick(self.files).number
        fcntl.fcntl(file, fcntl.F_SETFL, fcntl.fcntl(file, fcntl.F_GETFL) ^ os.O_APPEND)

    def write(self):
        file, data, place = self.pick(self.files), self.bytes(), self.pick([None, None, 0, 3, 4090, 200_000])
        written = os.write(file.number, data) if place is None else os.pwrite(file.number, data, place)
        if fcntl.fcntl(file.number, fcntl.F_GETFL) & os.O_DSYNC:
            self.wrote_durably(file.inode)
        return written, os.lseek(file.number, 0, os.SEEK_CUR)

    def write_with_flag(self):
        file, data, place = self.pick(self.files), self.bytes(), self.place()
        flag = self.pick([os.RWF_APPEND, os.RWF_DSYNC, os.RWF_SYNC, RWF_NOAPPEND])
        try:
            written = os.pwritev(file.number, [data], place, flag)
        except OSError as error:
            # A flag may be refused, as an older Linux does, but then nothing may have been written.
            if error.errno != errno.EOPNOTSUPP or flag != RWF_NOAPPEND:
                raise
            flags = fcntl.fcntl(file.number, fcntl.F_GETFL)
            fcntl.fcntl(file.number, fcntl.F_SETFL, flags & ~os.O_APPEND)
            written = os.pwrite(file.number, data, place)
            fcntl.fcntl(file.number, fcntl.F_SETFL, flags)
        if flag in (os.RWF_DSYNC, os.RWF_SYNC):
            self.wrote_durably(file.inode)
        return written

    def read(self):
        file, size = self.pick(self.files).number, self.pick(SIZES)
        place = self.pick([None, 0, 0, 4090, 69_000])
        return digest(os.read(file, size) if place is None else os.pread(file, size, place))

    def read_ahead(self):
        os.posix_fadvise(self.pick(self.files).number, 0, 0,
                         self.pick([os.POSIX_FADV_WILLNEED, os.POSIX_FADV_DONTNEED]))

    def copy(self):
        source, target, size = self.pick(self.files), self.pick(self.files), self.pick(SIZES)
        if source.inode == target.inode:
            raise LeftOut
        return os.sendfile(target.number, source.number, 0, size)

    def stat(self):
        file = self.pick(self.files).number
        info = os.fstat(file)
        return info.st_size, info.st_nlink, os.lseek(file, 0, os.SEEK_END)

    def truncate(self):
        file, size = self.pick(self.files), self.place()
        if self.is_mapped(file.inode) and size < os.fstat(file.number).st_size:
            raise LeftOut
        os.ftruncate(file.number, size)

    def allocate(self):
        os.posix_fallocate(self.pick(self.files).number, self.place(), self.pick(SIZES))

    def grow_too_far(self):
        file = self.pick([each for each in self.files if each.writes]).number
        way = self.pick(["truncate", "allocate", "write"])
        if way == "write" and fcntl.fcntl(file, fcntl.F_GETFL) & os.O_APPEND:
            raise LeftOut
        if not self.in_wick:
            raise OSError(errno.EFBIG, "")
        {"truncate": lambda: os.ftruncate(file, PAST_THE_LIMIT),
         "allocate": lambda: os.posix_fallocate(file, 0, PAST_THE_LIMIT),
         "write": lambda: os.pwrite(file, b"x", PAST_THE_LIMIT)}[way]()

    def sync(self):
        file = self.pick(self.files)
        getattr(os, self.pick(["fsync", "fdatasync"]))(file.number)
        self.synced(file.inode)

    def map(self):
        file, writes = self.pick(self.files), self.pick([False, True, True])
        size = os.fstat(file.number).st_size
        if len(self.mappings) >= 3:
            raise LeftOut
        protection = mmap.PROT_READ | (mmap.PROT_WRITE if writes else 0)
        address = checked(libc.mmap(None, size, protection, mmap.MAP_SHARED, file.number, 0))
        self.mappings.append(Handle(address, file.inode, writes, size))

    def store(self):
        mapping, data = self.pick([each for each in self.mappings if each.writes]), self.bytes()
        place = self.place() % mapping.size
        ctypes.memmove(mapping.number + place, data, min(len(data), mapping.size - place))

    def load(self):
        mapping = self.pick(self.mappings)
        return digest(ctypes.string_at(mapping.number, mapping.size))

    def sync_mapping(self):
        mapping = self.pick([each for each in self.mappings if each.writes])
        checked(libc.msync(mapping.number, mapping.size, 4))
        self.synced(mapping.inode)

    def unmap(self):
        self.mappings.remove(mapping := self.pick(self.mappings))
        checked(libc.munmap(mapping.number, mapping.size))

    def lock(self):
        way = self.pick([fcntl.LOCK_SH, fcntl.LOCK_EX, fcntl.LOCK_UN])
        fcntl.flock(self.pick(self.files).number, way | fcntl.LOCK_NB)

    def lock_range(self):
        way = self.pick([fcntl.F_RDLCK, fcntl.F_WRLCK, fcntl.F_UNLCK])
        request = struct.pack("hhqqi4x", way, os.SEEK_SET, self.pick([0, 5, 10]), self.pick([0, 5]), 0)
        fcntl.fcntl(self.pick(self.files).number, fcntl.F_OFD_SETLK, request)

    def link(self):
        old, new = self.pick(PATHS), self.pick([*PATHS, HELD, HELD])
        if self.is_written(os.stat(old).st_ino):
            raise LeftOut
        os.link(old, new)

    def rename(self):
        old, new = self.pick(PATHS), self.pick(PATHS)
        # A draft takes the new name's place only when it is published, so that name counts until then.
        if os.path.exists(new) and os.stat(new).st_nlink > 1 and self.is_written(os.stat(old).st_ino):
            raise LeftOut
        os.rename(old, new)

    def unlink(self):
        os.unlink(self.pick(PATHS))

    def chmod(self):
        path = self.pick(PATHS)
        if os.stat(path).st_nlink > 1:
            raise LeftOut
        os.chmod(path, self.pick([0o600, 0o644, 0o755]))


if __name__ == "__main__":
    os.umask(0o022)
    Caller(sys.argv[1], sys.argv[3] == "wick").run(int(sys.argv[2]))
