"""One machine's processes for mount_model.py. Each line of input is a call by one of them, as JSON."""

import ctypes
import errno
import fcntl
import json
import mmap
import os
import resource
import signal
import sys
from multiprocessing import Pipe

FLAGS = {"log": os.O_WRONLY | os.O_APPEND | os.O_CREAT, "rewrite": os.O_RDWR | os.O_TRUNC | os.O_CREAT,
         "edit": os.O_RDWR, "read": os.O_RDONLY}
MAPPED = 1 << 20
# Python's own mappings keep a copy of the descriptor.
LIBC = ctypes.CDLL(None)
LIBC.mmap.restype = ctypes.c_void_p


class Process:
    rename, unlink, truncate = os.rename, os.unlink, os.truncate

    def __init__(self):
        self.files, self.mappings, self.addresses = {}, {}, {}

    def open(self, handle, name, way):
        self.files[handle] = os.open(name, FLAGS[way])
        self.mappings[handle] = []

    def write(self, handle, text):
        os.lseek(self.files[handle], 0, os.SEEK_END)
        os.write(self.files[handle], text.encode())

    def store(self, handle, text):
        self.write(handle, " " * len(text))
        self.mappings[handle].append(mmap.mmap(self.files[handle], 0))
        self.mappings[handle][-1][-len(text):] = text.encode()

    def write_at(self, handle, place, letter, count):
        os.pwrite(self.files[handle], letter.encode() * count, place)

    def resize(self, handle, size):
        os.ftruncate(self.files[handle], size)

    def address(self, handle):
        if handle not in self.addresses:
            writes = fcntl.fcntl(self.files[handle], fcntl.F_GETFL) & os.O_RDWR
            self.addresses[handle] = LIBC.mmap(None, MAPPED, mmap.PROT_READ | (writes and mmap.PROT_WRITE),
                                               mmap.MAP_SHARED, self.files[handle], 0)
        return self.addresses[handle]

    def store_at(self, handle, place, letter, count):
        """Says whether the file was large enough."""
        if fits := place + count <= os.fstat(self.files[handle]).st_size:
            ctypes.memset(self.address(handle) + place, ord(letter), count)
        return fits

    def read(self, handle):
        return os.pread(self.files[handle], MAPPED, 0).decode()

    def read_mapping(self, handle):
        return ctypes.string_at(self.address(handle), os.fstat(self.files[handle]).st_size).decode()

    def read_name(self, name):
        with open(name) as file:
            return file.read()

    def close_a_copy(self, handle):
        os.close(os.dup(self.files[handle]))

    def sync(self, handle):
        os.fsync(self.files[handle])

    def close(self, handle):
        del self.mappings[handle]
        if handle in self.addresses:
            LIBC.munmap(ctypes.c_void_p(self.addresses.pop(handle)), MAPPED)
        os.close(self.files.pop(handle))

    def save(self, name, text):
        with open(name, "w") as file:
            file.write(text)

    def flock(self, handle, how):
        fcntl.flock(self.files[handle], how)

    def count(self, handle):
        seen = int(os.pread(self.files[handle], 8, 0))
        os.pwrite(self.files[handle], b"%8d" % (seen + 1), 0)
        return seen

    def in_child(self, *calls):
        """Gives the outcomes of the calls, which a forked child makes."""
        ours, theirs = Pipe()
        if (child := os.fork()) == 0:
            theirs.send([self.outcome(*call) for call in calls])
            os._exit(0)
        os.waitpid(child, 0)
        return ours.recv()

    def outcome(self, call, *arguments):
        try:
            return getattr(self, call)(*arguments)
        except OSError as error:
            return errno.errorcode[error.errno]


def start(folder, others):
    ours, theirs = Pipe()
    if (child := os.fork()) != 0:
        return child, ours
    try:
        for pipe in (ours, *others):
            pipe.close()
        os.chdir(folder)
        process = Process()
        while True:
            theirs.send(process.outcome(*theirs.recv()))
    finally:
        os._exit(0)


def main():
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    processes = {}
    for folder, number, *call in map(json.loads, sys.stdin):
        if (folder, number) not in processes:
            processes[folder, number] = start(folder, [pipe for _, pipe in processes.values()])
        child, pipe = processes[folder, number]
        if call[0] == "die":
            os.kill(child, call[1] if call[1:] else signal.SIGKILL)
            os.waitpid(child, 0)
            del processes[folder, number]
        else:
            pipe.send(call)
        print(json.dumps(None if call[0] == "die" else pipe.recv()), flush=True)


if __name__ == "__main__":
    main()
