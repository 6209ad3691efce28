"""What `--memory` counts on a processor that has no cgroup."""

import json

from cluster import ClusterTest, eventually, known_bug

PYTHON = "/usr/bin/python3"  # The one that jobs see.
PRELUDE = """
import ctypes, mmap, os, threading, time
MIB = 1 << 20
libc = ctypes.CDLL(None)
def fill(target, size):
    for _ in range(size):
        target.write(b"x" * MIB)
    return target
"""


class MemoryMeter(ClusterTest):
    shape = {"processors": 1}

    def ending(self, script):
        result = self.cluster.run("--json", "run", "--memory", "100M", "--", PYTHON, "-c", PRELUDE + script,
                                  status=None)
        return json.loads(result.stdout)["ending"]

    def test_a_process_counts_after_its_main_thread_has_exited(self):
        self.assertEqual(self.ending("""
def work():
    while "zombie" not in open(f"/proc/{os.getpid()}/status").read():
        time.sleep(0.01)
    held = b"x" * (200 * MIB)
    time.sleep(20)
    os._exit(0)
threading.Thread(target=work).start()
libc.syscall(60, 0)  # It ends this thread alone.
"""), "memory_limit")

    def test_shared_memory_adds_to_tmp(self):
        self.assertEqual(self.ending("fill(open('/tmp/a', 'wb'), 70).close()\n"
                                     "held = fill(mmap.mmap(-1, 70 * MIB), 70); time.sleep(20)"),
                         "memory_limit")

    def test_shared_memory_counts_when_it_is_not_mapped(self):
        self.assertEqual(self.ending("held = fill(open(os.memfd_create('m'), 'wb'), 200); time.sleep(20)"),
                         "memory_limit")
        self.assertEqual(self.ending("""
libc.shmat.restype = ctypes.c_void_p
for _ in range(20):
    address = libc.shmat(libc.shmget(0, 10 * MIB, 0o1600), None, 0)
    ctypes.memset(address, 1, 10 * MIB)
    libc.shmdt(ctypes.c_void_p(address))
time.sleep(20)
"""), "memory_limit")

    @known_bug("without a cgroup, a shared mapping's pages are not counted once they are out of its tables")
    def test_it_counts_after_its_mapping_has_dropped_the_pages(self):
        self.assertEqual(self.ending("""
held = []
for _ in range(20):
    held.append(fill(mmap.mmap(-1, 10 * MIB), 10))
    held[-1].madvise(mmap.MADV_DONTNEED)
time.sleep(2)
"""), "memory_limit")

    @known_bug("without a cgroup, a memfd is not counted while it waits in a socket")
    def test_it_counts_while_it_waits_in_a_socket(self):
        self.assertEqual(self.ending("""
import socket
sender, receiver = socket.socketpair()
for _ in range(20):
    with fill(open(os.memfd_create('m'), 'wb'), 10) as file:
        socket.send_fds(sender, [b"."], [file.fileno()])
time.sleep(2)
"""), "memory_limit")

    def test_a_memfd_can_be_sealed_and_executed(self):
        self.cluster.run("run", "--memory", "100M", "--", PYTHON, "-c", PRELUDE + """
import fcntl
assert libc.syscall(319, b"as a static program does", 0) >= 0
file = os.memfd_create("m", os.MFD_ALLOW_SEALING)
os.write(file, open("/bin/true", "rb").read())
fcntl.fcntl(file, fcntl.F_ADD_SEALS, fcntl.F_SEAL_WRITE)
os.execve(file, ["true"], {})
""")

    def test_what_has_waited_in_a_socket_still_arrives(self):
        self.cluster.run("run", "--memory", "100M", "--", PYTHON, "-c", PRELUDE + """
import socket
sender, receiver = socket.socketpair()
for word in b"a", b"b":
    with fill(open(os.memfd_create('m'), 'wb'), 30) as file:
        socket.send_fds(sender, [word], [file.fileno()])
time.sleep(2)
for word in b"a", b"b":
    said, [file], *_ = socket.recv_fds(receiver, 1, 1)
    assert (said, os.fstat(file).st_size) == (word, 30 * MIB)
""")

    @known_bug("without a cgroup, a memfd is not counted while it waits in a socket")
    def test_it_counts_in_a_socket_whose_queue_keeps_growing(self):
        self.assertEqual(self.ending("""
import socket
sender, receiver = socket.socketpair()
for _ in range(150):
    with fill(open(os.memfd_create('m'), 'wb'), 2) as file:
        socket.send_fds(sender, [b"."], [file.fileno()])
    time.sleep(0.04)
"""), "memory_limit")

    @known_bug("without a cgroup, a memfd is not counted in a connection that has yet to be accepted")
    def test_and_in_one_that_nobody_has_accepted(self):
        self.assertEqual(self.ending("""
import socket
listener, sender = socket.create_server("/tmp/s", family=socket.AF_UNIX), socket.socket(socket.AF_UNIX)
sender.connect("/tmp/s")
for _ in range(20):
    with fill(open(os.memfd_create('m'), 'wb'), 10) as file:
        socket.send_fds(sender, [b"."], [file.fileno()])
time.sleep(2)
"""), "memory_limit")

    def test_a_peek_always_gives_the_first_message(self):
        self.cluster.run("run", "--memory", "100M", "--", PYTHON, "-c", PRELUDE + """
import socket
sender, receiver = socket.socketpair()
for word in b"a", b"b":
    socket.send_fds(sender, [word], [0])
end = time.monotonic() + 6
while time.monotonic() < end:
    assert receiver.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT) == b"a"
""")

    def test_the_pool_says_that_there_is_no_cgroup(self):
        self.assertEqual({each["cgroup"] for each in self.cluster.json("pool")["processors"]}, {False})

    def test_a_mapped_file_in_memory_counts_once(self):
        for file in ("os.open('/dev/shm/a', os.O_RDWR | os.O_CREAT)", "os.memfd_create('m')"):
            self.assertEqual(self.ending(f"file = {file}; os.ftruncate(file, 60 * MIB)\n"
                                         "held = fill(mmap.mmap(file, 0), 60); time.sleep(1)"), "exited")

    def test_a_mapped_segment_does_not_count(self):
        segment = self.cluster.text("segment", "create", "p0", "150M")
        script = PRELUDE + "held = fill(mmap.mmap(os.open('/segments/s', os.O_RDWR), 0), 150); time.sleep(1)"
        self.cluster.run("wait", self.cluster.text("spawn", "--on", "p0", "--memory", "100M", "--segment",
                                                   f"s={segment}", "--", PYTHON, "-c", script))

    def test_what_a_destroyed_process_added_to_a_segment_is_cut_off(self):
        segment = self.cluster.text("segment", "create", "p0", "4K")

        def spawn(script):
            return self.cluster.text("spawn", "--on", "p0", "--segment", f"s={segment}", "--",
                                     "sh", "-c", script)

        grower = spawn("head -c 1M /dev/zero >> /segments/s; echo grown; sleep 600")
        eventually(lambda: self.cluster.text("logs", grower))
        self.cluster.run("destroy", grower)
        self.cluster.run("wait", spawn("test $(stat -c %s /segments/s) = 4096"))
