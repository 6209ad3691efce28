"""The preloaded library reads large files from the processor's memory, and gives what the mount would."""

import random
import subprocess
import unittest
import zlib

from cluster import Cluster, eventually

MB = 1 << 20
TILE = 20_000

# It evaluates each line. `tiles` reads enough for the mount to hear of hits.
DRIVER = f"""
import ctypes, errno, fcntl, mmap, os, sys, zlib
from concurrent.futures import ThreadPoolExecutor
def tile(file, at):
    return zlib.crc32(os.pread(file, {TILE}, at))
def tiles(file, count=80):
    return [tile(file, 50_001 * (1 + number * 37 % count)) for number in range(count)]
def stores():
    return ["/etc/wick-pages/" + name for name in os.listdir("/etc/wick-pages") if name != "table"]
def change(flags, call, name="texture"):
    file = os.open(name, flags)
    try:
        call(file)
    finally:
        os.close(file)
# The library has no `preadv`, so that gives what Linux would.
def disagreements(files):
    def outcome(call, *arguments):
        try:
            return call(*arguments)
        except OSError as error:
            return error.errno
    def from_linux(file, at):
        out = bytearray(2100)
        return out[:os.preadv(file, [out], at)]
    # A log may be saved between two reads, so only a difference that lasts counts.
    return [(file, at) for file in files for at in range(1, 1_000_000, 49_000)
            if all(outcome(os.pread, file, 2100, at) != outcome(from_linux, file, at) for _ in range(2))]
for line in sys.stdin:
    try:
        print(repr(eval(line)), flush=True)
    except OSError as error:
        print(repr(errno.errorcode[error.errno]), flush=True)
"""

CHANGES = [
    "change(os.O_WRONLY, lambda w: os.pwrite(w, os.urandom(60_000), {at}))",
    "change(os.O_WRONLY | os.O_APPEND, lambda w: os.write(w, os.urandom(60_000)))",
    "change(os.O_WRONLY | os.O_CREAT | os.O_TRUNC, lambda w: os.write(w, os.urandom(900_000)))",
    "change(os.O_RDWR, lambda w: mmap.mmap(w, 0).write(os.urandom(60_000)))",
    "change(os.O_RDWR, lambda w: (os.ftruncate(w, {at}), os.ftruncate(w, 900_000)))",
    "open('new', 'wb').write(os.urandom(900_000)), os.rename('new', 'texture')",
    "os.rename('texture', 'moved'), os.rename('moved', 'texture')",
    "os.link('texture', 'linked'), os.unlink('linked')",
    "os.utime('texture')",
]
OWN_STEPS = [
    "files.append(os.open('texture', os.O_RDONLY))",
    "os.close(files.pop(0)), files.append(os.open('texture', os.O_RDONLY))",
    "fcntl.flock(file := files[{at} % len(files)], fcntl.LOCK_SH), fcntl.flock(file, fcntl.LOCK_UN)",
    "os.stat('texture') and 0, [os.fstat(file) and 0 for file in files]",
    "os.write(os.open('texture', os.O_WRONLY | os.O_APPEND), os.urandom(60_000))",
]


def tiles_of(data, count=80):
    offsets = (50_001 * (1 + number * 37 % count) for number in range(count))
    return [zlib.crc32(data[at:at + TILE]) for at in offsets]


class OfferedPages(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.cluster = Cluster()
        cls.addClassCleanup(cls.cluster.close)
        cls.cluster.up(processors=1, slots=3)
        cls.cluster.configure(file_cache="32M")

    def setUp(self):
        self.folder = "/" + self.id().rpartition(".")[2]
        self.cluster.run("mkdir", self.folder)
        self.data = self.save(5 * MB)

    def save(self, size, name="texture"):
        data = random.randbytes(size)
        self.cluster.run("put", "-", f"{self.folder}/{name}", input=data)
        return data

    def count(self, name):
        return self.cluster.figures()["p0"].get(name, 0)

    def start_job(self, **options):
        """Gives a function that evaluates an expression in it."""
        where = [] if options else ["--cwd", self.folder]
        job = self.cluster.start("run", *where, "--", "/usr/bin/python3", "-c", DRIVER, text=True,
                                 stdin=subprocess.PIPE, stdout=subprocess.PIPE, **options)
        self.addCleanup(job.communicate)

        def ask(expression):
            print(expression, file=job.stdin, flush=True)
            return eval(job.stdout.readline())

        return ask

    def start_reader(self):
        """Its descriptor `f` has been read by the library."""
        ask = self.start_job()
        ask("(f := os.open('texture', os.O_RDONLY))")
        hits = self.count("mount_library_hits_total")
        for _ in range(2):
            self.assertEqual(ask("tiles(f)"), tiles_of(self.data))
        eventually(lambda: self.count("mount_library_hits_total") > hits)
        return ask

    def test_a_warm_job_hardly_crosses_fuse(self):
        data = self.save(24 * MB)
        for _ in range(2):
            ask = self.start_job()
            ask("(f := os.open('texture', os.O_RDONLY))")
            before = self.count("mount_requests_total")
            self.assertEqual(ask("tiles(f, 480)"), tiles_of(data, 480))
        self.assertLess(self.count("mount_requests_total") - before, 200)

    def test_the_jobs_own_write_shows(self):
        ask = self.start_reader()
        ask("os.pwrite(os.open('texture', os.O_WRONLY), b'new', 50_005)")
        self.assertEqual(ask("tiles(f)"), tiles_of(self.data[:50_005] + b"new" + self.data[50_008:]))

    def test_the_jobs_own_store_through_a_mapping_shows(self):
        ask = self.start_reader()
        ask("(m := mmap.mmap(os.open('texture', os.O_RDWR), 0)).__setitem__(slice(50_005, 50_008), b'new')")
        self.assertEqual(ask("tiles(f)"), tiles_of(self.data[:50_005] + b"new" + self.data[50_008:]))

    def test_the_jobs_own_truncation_shows_even_at_the_old_size(self):
        ask = self.start_reader()
        ask(f"os.truncate('texture', 60_000), os.truncate('texture', {5 * MB})")
        self.assertEqual(ask("tiles(f)"), tiles_of(self.data[:60_000].ljust(5 * MB, b"\0")))

    def test_the_jobs_own_append_shows(self):
        ask = self.start_reader()
        ask("os.write(os.open('texture', os.O_WRONLY | os.O_APPEND), b'more')")
        self.assertEqual(ask(f"os.pread(f, 9000, {5 * MB - 5000})"), self.data[-5000:] + b"more")

    def test_a_reader_keeps_its_version_beside_a_newer_one_until_it_locks(self):
        ask = self.start_reader()
        self.start_job()("os.pwrite(w := os.open('texture', os.O_WRONLY), b'new', 50_005), os.close(w)")
        newer = self.data[:50_005] + b"new" + self.data[50_008:]
        ask("(g := os.open('texture', os.O_RDONLY))")
        for _ in range(2):
            self.assertEqual(ask("tiles(g), tiles(f)"), (tiles_of(newer), tiles_of(self.data)))
        ask("fcntl.flock(f, fcntl.LOCK_SH)")
        self.assertEqual(ask("tiles(f)"), tiles_of(newer))

    def test_it_agrees_with_linux_after_random_changes_by_the_job_and_another(self):
        own, other = self.start_job(), self.start_job()
        hits = self.count("mount_library_hits_total")
        # Each story is short, since most changes leave a file to Linux for good.
        for seed in range(40):
            dice = random.Random(seed)
            other(f"os.mkdir(path := '/wick{self.folder}/{seed}'), os.chdir(path), {CHANGES[2]}")
            own(f"os.chdir('/wick{self.folder}/{seed}'), (files := [os.open('texture', os.O_RDONLY)])")
            self.assertEqual(own("disagreements(files)"), [])
            for _ in range(5):
                ask, steps = dice.choice([(own, CHANGES), (other, CHANGES), (own, OWN_STEPS)])
                step = dice.choice(steps).format(at=dice.randrange(300_000, 800_000))
                ask(step)
                self.assertEqual(own("disagreements(files)"), [], (seed, step))
            own("[os.close(file) for file in files]")
        self.assertGreater(self.count("mount_library_hits_total"), hits + 100)

    def test_a_descriptor_that_is_replaced_unseen_reads_its_new_file(self):
        ask = self.start_reader()
        other = self.save(5 * MB, "other")
        ask("os.dup2(os.open('other', os.O_RDONLY), f)")
        self.assertEqual(ask("tiles(f)"), tiles_of(other))
        ask("os.dup2(os.open('texture', os.O_PATH), f)")
        self.assertEqual(ask("tile(f, 50_001)"), "EBADF")

    def test_a_bad_buffer_gives_an_error(self):
        ask = self.start_reader()
        ask("(c := ctypes.CDLL(None, use_errno=True)) and 0")
        said = ask("c.pread(f, 8, 9000, 50_001), errno.errorcode[ctypes.get_errno()]")
        self.assertEqual(said, (-1, "EFAULT"))

    def test_threads_that_share_an_offset_get_each_block_once(self):
        ask = self.start_reader()
        blocks = [zlib.crc32(self.data[at:at + TILE]) for at in range(0, len(self.data), TILE)]
        ask(f"(drain := lambda _: list(map(zlib.crc32, iter(lambda: os.read(f, {TILE}), b'')))) and 0")
        self.assertEqual(ask("sorted(sum(ThreadPoolExecutor(8).map(drain, range(8)), []))"), sorted(blocks))
        self.assertEqual(ask("os.lseek(f, 0, os.SEEK_CUR)"), len(self.data))

    def test_threads_read_right_while_the_cache_evicts(self):
        data = self.save(100 * MB)
        ask = self.start_job()
        ask("(f := os.open('texture', os.O_RDONLY))")
        said = ask("list(ThreadPoolExecutor(4).map(lambda _: tiles(f, 2000), range(4)))")
        self.assertEqual(said, [tiles_of(data, 2000)] * 4)
        self.assertLess(ask("sum(os.stat(name).st_blocks * 512 for name in stores())"), 34 * MB)

    def test_a_revocation_ends_hits_and_a_kept_store_gets_nothing_more(self):
        self.data = self.save(24 * MB)
        ask = self.start_reader()
        ask("(store := os.open(stores()[0], os.O_RDONLY))")
        # Another job brings this tile, so Linux has no copy of it for the first.
        other = self.start_job()
        eventually(lambda: other(f"tile(os.open('texture', os.O_RDONLY), {12 * MB})")
                   == ask(f"tile(store, {12 * MB})"))
        self.cluster.run("cap", "revoke", f"{self.folder}/texture")
        self.assertIsInstance(ask(f"tile(f, {12 * MB})"), str)
        later = self.start_job()
        self.assertEqual(later("tiles(os.open('texture', os.O_RDONLY), 480)"), tiles_of(self.data, 480))
        self.assertEqual(ask("os.pread(store, 9000, 50_001 * 400).strip(bytes(1))"), b"")

    def test_so_does_the_end_of_a_share_while_the_files_owner_reads_on(self):
        data = self.save(24 * MB)
        guest = {"WICK_LOGIN": self.cluster.text("user", "add", "guest")}
        self.cluster.run("ln", self.cluster.text("cap", "restrict", self.folder, "r"), "/shared", env=guest)
        ask, owner = self.start_job(env=guest), self.start_job()
        self.assertEqual(ask("tiles(f := os.open('/wick/shared/texture', os.O_RDONLY))"), tiles_of(data))
        ask("(store := os.open(stores()[0], os.O_RDONLY))")
        eventually(lambda: owner(f"tile(os.open('texture', os.O_RDONLY), {12 * MB})")
                   == ask(f"tile(store, {12 * MB})"))
        self.cluster.run("cap", "revoke", self.folder)
        self.assertIsInstance(ask(f"tile(f, {12 * MB})"), str)
        self.assertEqual(owner(f"tiles(os.open('/wick{self.folder}/texture', os.O_RDONLY), 480)"),
                         tiles_of(data, 480))
        self.assertIsInstance(ask(f"tile(f, {12 * MB})"), str)
        self.assertEqual(ask("os.pread(store, 9000, 50_001 * 400).strip(bytes(1))"), b"")

    def test_a_job_cannot_change_a_store_or_its_table(self):
        ask = self.start_reader()
        for name in ("stores()[0]", "'/etc/wick-pages/table'"):
            ask(f"(kept := os.open({name}, os.O_RDONLY))")
            for attempt in (f"os.open({name}, os.O_RDWR)", "os.open(f'/proc/self/fd/{kept}', os.O_WRONLY)",
                            "os.fchmod(kept, 0o666)", f"os.truncate({name}, 0)", f"os.unlink({name})",
                            f"os.link({name}, '/tmp/link')", "mmap.mmap(kept, 4096) and 0"):
                self.assertIn(ask(attempt), ("EROFS", "EACCES", "EPERM", "EXDEV"), attempt)
        self.assertEqual(ask("tiles(f)"), tiles_of(self.data))

    def test_another_users_job_is_shown_no_store(self):
        self.start_reader()
        ask = self.start_job(env={"WICK_LOGIN": self.cluster.text("user", "add", "ann")})
        self.assertEqual(ask("os.listdir('/etc/wick-pages'), os.listdir('/segments')"), ([], []))
