"""A cluster whose machines are network namespaces on one bridge, and whose links can be made slow.

The calling process is the workstation. Call `isolate` first: everything then ends with that process.
"""

import json
import os
import re
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

BUILD = Path(os.environ.get("WICK_BUILD", Path(__file__).resolve().parents[2] / "build"))
TEXTURE_BYTES = 32 << 20
# In memory, so that no disk is the limit. But on ext4, since a server's shards cannot read from a tmpfs.
FOLDER = Path("/dev/shm/disk")
JOB = FOLDER / "job"


def isolate() -> None:
    if "WICK_BENCH_INSIDE" not in os.environ:
        os.environ["WICK_BENCH_INSIDE"] = "1"
        os.execvp("unshare", ["unshare", "-nmpf", "--mount-proc", "--kill-child", sys.executable, *sys.argv])
    sys.path.insert(0, str(BUILD / "python"))


def sh(*words: object, input: bytes | None = None) -> bytes:
    command = [str(word) for word in words]
    return subprocess.run(command, input=input, check=True, stdout=subprocess.PIPE, timeout=120).stdout


class Traffic(NamedTuple):
    """Of all the servers' links."""

    sent: int
    received: int
    packets: int
    drops: int


class Studio:
    def __init__(self, servers: int, processors: int, slots: int, cache: str) -> None:
        self.servers = [f"s{number}" for number in range(servers)]
        self.processors = [f"p{number}" for number in range(processors)]
        sh("sh", "-ec", "mount -t tmpfs none /dev/shm; cd /dev/shm; truncate -s 32G image; mkdir disk;"
           "mkfs.ext4 -q -E lazy_journal_init=1 image; mount -o loop,noinit_itable image disk")
        self.spaces = {"w0": os.getpid()}
        self.make_network()
        os.environ.update(PATH=f"{BUILD}:{os.environ['PATH']}", WICK_DIR=str(FOLDER / "w0"),
                          WICK_LOGIN=str(FOLDER / "s0/login.toml"))
        self.wick("s0", "found", "--name", "s0")
        for name in self.servers[1:]:
            self.join("server", name, "server_cores = 2\n")
        for name in self.processors:
            self.join("processor", name, f'slots = {slots}\nfile_cache = "{cache}"\n')
        self.join("workstation", "w0", "")
        self.wick("s0", "status", "--wait")
        sh("cc", "-O2", "-w", "-pthread", Path(__file__).with_name("job.c"), "-o", JOB)
        sh("wick", "put", JOB, "/job")

    def make_network(self) -> None:
        for name in [*self.servers, *self.processors, "switch"]:
            holder = subprocess.Popen(["unshare", "-n", "sh", "-c", "echo; exec sleep infinity"],
                                      stdout=subprocess.PIPE)
            assert holder.stdout is not None
            holder.stdout.readline()
            self.spaces[name] = holder.pid
        self.batch("switch", "ip", "link add switch type bridge", "link set switch up")
        numbers = {name: place + 1 for place, name in enumerate(self.spaces) if name != "switch"}
        # Neighbours are fixed, so that a full link cannot fail ARP.
        neighbours = [f"neighbour add 192.0.2.{number} lladdr 02:00:00:00:00:{number:02x} dev eth0"
                      for number in numbers.values()]
        for name, number in numbers.items():
            self.batch("switch", "ip", f"link add to-{name} type veth peer eth0 netns {self.spaces[name]}",
                       f"link set to-{name} master switch up")
            self.batch(name, "ip", "link set lo up", f"address add 192.0.2.{number}/24 dev eth0",
                       f"link set eth0 address 02:00:00:00:00:{number:02x} gso_max_segs 1 up", *neighbours)
        time.sleep(1.2)  # Linux notices a link's carrier once a second.

    def join(self, role: str, name: str, settings: str) -> None:
        self.wick(name, "join", "-", "--no-start", input=self.wick("s0", "ticket", role, name, "-"))
        file = FOLDER / name / "wick.toml"
        file.write_text(settings + re.sub(r"(?m)^slots.*", "", file.read_text()))
        self.wick(name, "node", "start", name)

    def inside(self, name: str) -> list[str]:
        return ["nsenter", f"--net=/proc/{self.spaces[name]}/ns/net"]

    def batch(self, name: str, tool: str, *lines: str) -> None:
        sh(*self.inside(name), tool, "-batch", "-", input="\n".join(lines).encode())

    def wick(self, name: str, *words: object, input: bytes | None = None) -> bytes:
        return sh(*self.inside(name), "wick", *words, "--dir", FOLDER / name, input=input)

    def status(self, name: str, *words: str) -> Any:
        return json.loads(self.wick(name, "--json", "status", *words))

    def save_textures(self, count: int) -> None:
        def save(key: int) -> None:
            sh("sh", "-c", f"{JOB} make {key} {TEXTURE_BYTES} | wick put - /textures/{key}")

        sh("wick", "mkdir", "/textures")
        with ThreadPoolExecutor(3) as threads:
            list(threads.map(save, range(count)))
        while self.status("s0")["files_short_of_third_copy"] > 0:
            time.sleep(0.5)

    def slow_down(self, names: list[str], mbit: int, queue_ms: int) -> None:
        """Each way: out of the machine's own device, and out of its port of the switch."""
        shape = f"tbf rate {mbit}mbit burst 32k latency {queue_ms}ms"
        for name in names:
            self.batch(name, "tc", f"qdisc replace dev eth0 root {shape}")
            self.batch("switch", "tc", f"qdisc replace dev to-{name} root {shape}")

    def lose(self, percent: float) -> None:
        rule = f"iifname eth0 numgen random mod 10000 < {round(percent * 100)} drop"
        for name in ["w0", *self.servers, *self.processors]:
            sh(*self.inside(name), "nft",
               f"table ip loss {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}")

    def traffic(self) -> Traffic:
        def look(space: str, device: str) -> Any:
            return json.loads(sh(*self.inside(space), "tc", "-s", "-j", "qdisc", "show", "dev", device))[0]

        out = [look(name, "eth0") for name in self.servers]
        into = [look("switch", f"to-{name}") for name in self.servers]
        columns = ("bytes", out), ("bytes", into), ("packets", out + into), ("drops", out + into)
        return Traffic(*(sum(queue[key] for queue in queues) for key, queues in columns))

    def pid(self, name: str) -> int:
        return int(next(node["pid"] for node in self.status(name)["nodes"] if node["name"] == name))

    def log(self, name: str) -> str:
        return (FOLDER / name / "nodes" / name / "log").read_text()

    def leaderships(self) -> int:
        return sum(len(re.findall(r"server \d+ leads", self.log(name))) for name in self.servers)

    def counters(self, names: list[str]) -> Counter[str]:
        sums: Counter[str] = Counter()
        for name in names:
            sums.update(self.status(name, "--counters").get(name, {}))
        return sums
