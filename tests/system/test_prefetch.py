"""What a processor fetches ahead saves waits, and changes no answer."""

import hashlib
import random
import subprocess

from cluster import ClusterTest, eventually

import wick

FILES = 120
LARGE = 24 << 20

# The names are worked out, so that neither the command nor any text mentions them.
READER = f"""
import hashlib, sys, time
time.sleep(1)
total = hashlib.sha256()
for number in range({FILES}):
    total.update(open(sys.argv[1] + chr(47) + "d%d" % (number % 30) + chr(47) + "f%d" % number, "rb").read())
print(total.hexdigest())
"""

# It opens the files that it is given, which the command therefore does not mention.
OPENER = """
import sys
while path := sys.stdin.readline().strip():
    print(len(open(path, "rb", buffering=0).read(1)), flush=True)
"""

# Python's own mapping would keep the file open.
LOADER = """
import ctypes, mmap, os, sys
file = os.open(sys.stdin.readline().strip(), os.O_RDONLY)
size, libc = os.fstat(file).st_size, ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
start = libc.mmap(None, ctypes.c_size_t(size), mmap.PROT_READ, mmap.MAP_PRIVATE, file, ctypes.c_long(0))
os.close(file)
print("closed", flush=True)
sys.stdin.readline()
print(bytes(ctypes.string_at(start + at, 1)[0] for at in range(0, size, 2 << 20)).hex(), flush=True)
sys.stdin.readline()
"""

LOCKER = """
import fcntl, hashlib, os, sys
file = os.open(sys.argv[1], os.O_RDONLY)
while command := sys.stdin.readline():
    if command == "lock\\n":
        fcntl.flock(file, fcntl.LOCK_SH)
    print(hashlib.sha256(os.pread(file, 1 << 30, 0)).hexdigest(), flush=True)
    fcntl.flock(file, fcntl.LOCK_UN)
"""


def digest(data):
    return hashlib.sha256(data).hexdigest()


class Prefetch(ClusterTest):
    shape = {"processors": 1, "slots": 4}

    def setUp(self):
        self.w = wick.connect(dir=str(self.cluster.dir))
        self.random = random.Random(self.id())

    def make_library(self, folder):
        contents = [self.random.randbytes(2000) for _ in range(FILES)]
        for number, data in enumerate(contents):
            self.w.mkdir(f"{folder}/d{number % 30}", parents=True)
            self.w.save(f"{folder}/d{number % 30}/f{number}", data)
        return contents

    def read_library(self, folder, **options):
        job = self.w.submit(["/usr/bin/python3", "-c", READER, folder], **options)
        result = job.wait(60)
        self.assertEqual(result.status, 0, result.stderr)
        waits = self.cluster.json("trace", str(job.capability))["attempts"][0]["waits"]
        return result.stdout.decode().strip(), waits

    def make_cold(self):
        self.cluster.run("node", "restart", "s0", "s1", "s2", "p0")
        self.cluster.run("status", "--wait")
        eventually(lambda: " up " in self.cluster.text("pool"))
        # A server that takes its groups back during a job makes the job wait, whatever was fetched ahead.
        eventually(self.leaders_are_spread, 120)

    def leaders_are_spread(self):
        leaders = [group["leader"] for group in self.cluster.full_status()["groups"]]
        counts = [leaders.count(server) for server in ("s0", "s1", "s2")]
        return all(leaders) and max(counts) - min(counts) <= 1

    def talk_to(self, script, *words):
        job = self.cluster.start("run", "--", "/usr/bin/python3", "-c", script, *words,
                                 stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        self.addCleanup(job.communicate, timeout=60)
        return job

    def ask(self, job, line=b"\n"):
        job.stdin.write(line)
        return job.stdout.readline().decode().strip()

    def wait_for_cache(self, grown_by):
        """Gives a function that waits until the processor's cache has so many more bytes than now."""
        def cached():
            return self.cluster.figures("--memory")["p0"].get("file_cache_bytes", 0)

        wanted = cached() + grown_by
        return lambda: eventually(lambda: cached() >= wanted, what="the fetching ahead")

    def test_a_programs_libraries_are_fetched_when_it_is_opened(self):
        (home := self.cluster.root / "software" / "lib").mkdir(parents=True)
        for name, options in (("lib/libinner.so", ["-shared"]), ("lib/libouter.so", ["-shared", "-linner"]),
                              ("tool", ["-louter", "-Wl,-rpath,$ORIGIN/lib,-rpath-link,lib"])):
            subprocess.run(["cc", "-xc", "-", "-o", name, "-Llib", "-Wl,--no-as-needed", *options],
                           input=b"char data[2 << 20] = {1}; int main() {}", cwd=home.parent, check=True)
        self.cluster.run("put", "-r", home.parent, "/software")
        fetched = self.wait_for_cache(5 << 20)
        self.assertEqual(self.ask(self.talk_to(OPENER), b"/wick/software/tool\n"), "1")
        fetched()

    def test_the_next_frames_of_a_sequence_are_fetched_ahead(self):
        self.w.mkdir("/plates")
        for frame in range(1001, 1007):
            self.w.save(f"/plates/a.{frame}.exr", self.random.randbytes(1 << 20))
        fetched, job = self.wait_for_cache(4 << 20), self.talk_to(OPENER)
        for frame in (1001, 1002):
            self.assertEqual(self.ask(job, b"/wick/plates/a.%d.exr\n" % frame), "1")
        fetched()

    def test_a_program_that_is_mapped_and_closed_is_still_read_ahead(self):
        self.w.save("/closed", data := b"\x7fELF" + self.random.randbytes(LARGE - 4))
        fetched, job = self.wait_for_cache(LARGE * 3 // 4), self.talk_to(LOADER)
        self.assertEqual(self.ask(job, b"/wick/closed\n"), "closed")
        self.assertEqual(self.ask(job), data[::2 << 20].hex())
        fetched()

    def test_a_restarted_cluster_waits_for_nothing_that_a_similar_job_read(self):
        expected = digest(b"".join(self.make_library("/cold")))
        # Far above any stall of a busy machine, so that only waits for the network are this long.
        self.cluster.run("fault", "net", "--delay", "15ms")
        self.addCleanup(self.cluster.run, "fault", "heal")
        first, first_waits = self.read_library("/wick/cold")
        self.read_library("/wick/cold")
        self.cluster.run("run", "--", "sleep", "0.5")
        self.make_cold()
        second, second_waits = self.read_library("/wick/cold")
        self.assertEqual((first, second), (expected, expected))
        self.assertTrue(any(each["path"].startswith("/cold/d") for each in first_waits["longest"]))
        self.assertGreaterEqual(sum(each["ms"] > 25 for each in first_waits["longest"]), 5)
        for_bytes = [each["ms"] for each in second_waits["longest"] if each["for"] == "bytes"]
        self.assertLess(sum(ms > 25 for ms in for_bytes), 4)

    def test_a_listed_namesake_of_a_mentioned_path_is_fetched_ahead(self):
        self.w.mkdir("/rules/src", parents=True)
        self.w.save("/rules/plan.txt", b"all: src/unit.o\n")
        source = self.random.randbytes(20_000)
        self.w.save("/rules/src/unit.c", source)
        self.cluster.run("fault", "net", "--delay", "40ms")
        self.addCleanup(self.cluster.run, "fault", "heal")
        script = "cd /wick/rules; sleep 1; set -- src/*; sleep 1; cat $1"
        job = self.w.submit(["sh", "-c", script, "/wick/rules/plan.txt"])
        self.assertEqual(job.wait(60).stdout, source)
        waits = self.cluster.json("trace", str(job.capability))["attempts"][0]["waits"]
        slow = [each["path"] for each in waits["longest"] if each["for"] == "bytes" and each["ms"] > 70]
        self.assertNotIn("/rules/src/unit.c", slow)

    def test_a_change_is_seen_whatever_the_profile_says(self):
        contents = self.make_library("/changing")
        for number in (3, 77, 119):
            self.assertEqual(self.read_library("/wick/changing")[0], digest(b"".join(contents)))
            contents[number] = b"version %d" % number
            self.w.save(f"/changing/d{number % 30}/f{number}", contents[number])

    def test_a_profile_shows_another_root_none_of_its_names(self):
        self.make_library("/unannounced")
        self.w.save("/look.sh", b"cat unannounced/d1/f1 unannounced/d2/f2 unannounced/d3/f3 > /dev/null")
        self.w.mkdir("/other")
        self.w.save("/other/look.sh", b"sleep 1; grep -c 'unannounce[d]' /etc/wick-index; ls")
        self.cluster.run("run", "--cwd", "/", "--", "sh", "look.sh")
        seen = self.cluster.text("run", "--root", "/other", "--", "sh", "look.sh")
        self.assertEqual(seen.split(), ["0", "look.sh"])

    def test_cached_bytes_serve_no_revoked_capability(self):
        data = self.random.randbytes(1 << 20)
        self.w.save("/secret", data)
        self.w.link("/kept", self.w.lookup("/secret").capability)
        self.assertEqual(self.cluster.run("run", "--", "cat", "/wick/kept").stdout, data)
        self.cluster.run("cap", "revoke", "/secret")
        self.assertEqual(self.cluster.run("run", "--", "cat", "/wick/kept", status=1).stdout, b"")
        self.assertEqual(self.cluster.run("run", "--", "cat", "/wick/secret").stdout, data)

    def test_a_job_rewrites_a_large_file_that_it_has_open(self):
        data = self.random.randbytes(1 << 20)
        self.w.save("/grows", data)
        script = "exec 3< grows; echo more >> grows; sha256sum <&3; sha256sum < grows"
        sums = self.cluster.text("run", "--cwd", "/", "--", "sh", "-c", script).split()[::2]
        self.assertEqual(sums, [digest(data + b"more\n")] * 2)

    def test_a_lock_brings_a_large_open_file_up_to_date(self):
        data = self.random.randbytes(1 << 20)
        self.w.save("/ledger", data)
        readers = [self.talk_to(LOCKER, "/wick/ledger") for _ in range(2)]
        for edit, size in ((b"longer", 3 << 20), (b"shorter", 300 << 10), (b"same", 300 << 10)):
            self.assertEqual([self.ask(reader, b"lock\n") for reader in readers], [digest(data)] * 2)
            self.cluster.run("run", "--cwd", "/", "--", "flock", "ledger", "sh", "-c",
                             f"printf {edit.decode()} 1<> ledger; truncate -s {size} ledger")
            data = (edit + data[len(edit):]).ljust(size, b"\0")[:size]
        self.assertEqual([self.ask(reader, b"lock\n") for reader in readers], [digest(data)] * 2)

    def test_a_reader_without_a_lock_keeps_its_version(self):
        data = self.random.randbytes(1 << 20)
        self.w.save("/snapshot", data)
        plain, locker = (self.talk_to(LOCKER, "/wick/snapshot") for _ in range(2))
        self.assertEqual([self.ask(plain), self.ask(locker)], [digest(data)] * 2)
        self.cluster.run("run", "--cwd", "/", "--", "flock", "snapshot", "sh", "-c",
                         "printf new 1<> snapshot")
        locker.stdin.write(b"lock\n")
        self.cluster.run("run", "--", "sleep", "0.5")
        self.assertEqual(self.ask(plain), digest(data))
        plain.stdin.close()
        plain.stdin = None
        self.assertEqual(locker.stdout.readline().decode().strip(), digest(b"new" + data[3:]))
