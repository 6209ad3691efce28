"""Real servers whose links are full, and have long queues."""

import os
import subprocess
import time

from cluster import eventually, slow
from machines import MachinesTest

SERVERS, SECONDS, MEGABITS = ("s0", "s1", "s2"), 30, 50

# It reads scattered tiles with 16 threads until the given time, and prints how many bytes it got by then.
READER = """
import os, random, sys, time
from concurrent.futures import ThreadPoolExecutor
files, end = [os.open(f"/wick/texture{n}", os.O_RDONLY) for n in range(8)], float(sys.argv[1])
def shade(_):
    got = 0
    while time.time() < end:
        got += len(os.pread(random.choice(files), 32768, random.randrange(1024) << 15)) * (time.time() < end)
    return got
os.write(1, b" %d " % sum(ThreadPoolExecutor(16).map(shade, range(16))))
"""


@slow
class FullLinks(MachinesTest):
    def shape_links(self, *change):
        for name in SERVERS:
            for network, device in ((self.networks[name], "eth0"), (self.switch, f"to-{name}")):
                subprocess.run(["nsenter", f"--net=/proc/{network}/ns/net", "tc", "qdisc", "replace", "dev",
                                device, "root", *change], check=True)

    def test_readers_get_most_of_full_links(self):
        for name in (f"p{number}" for number in range(8)):
            processor = self.machines.get(name) or self.join("processor", name)
            processor.write_settings(file_cache="16M", slots=4)
            processor.run("node", "restart", name)
        for number in range(8):
            self.desk.run("put", "-", f"/texture{number}", input=os.urandom(32 << 20))
        eventually(lambda: self.machines["s0"].json("status")["files_short_of_third_copy"] == 0, 300)
        self.addCleanup(self.shape_links, "pfifo")
        self.shape_links("tbf", "rate", f"{MEGABITS}mbit", "burst", "32k", "latency", "500ms")
        read = self.desk.text("run", "--frames=1-32", "--", "python3", "-c", READER, time.time() + SECONDS,
                              status=None, seconds=400)
        carried = len(SERVERS) * MEGABITS * 1e6 / 8 * SECONDS
        self.assertGreater(sum(int(word) for word in read.split() if word.isdigit()) / carried, 0.8)
