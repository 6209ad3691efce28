"""Wick, MooseFS and SeaweedFS side by side, each with two copies of every file, on one lossy network.

The network is the loopback device of a namespace of the benchmark's own, with 1,500-byte packets. The
rivals are tuned: TCP resends after 5 ms instead of 200, and their mounts cache names for as long as they
can. They need root, Debian's moosefs-master, moosefs-chunkserver and moosefs-client, and `weed` on PATH.
"""

import contextlib
import mmap
import os
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path

WICK = Path(os.environ.get("WICK_BUILD", Path(__file__).resolve().parents[1] / "build")) / "wick"
HOSTS = ["10.0.0.1", "10.0.0.2", "10.0.0.3"]  # MooseFS refuses 127.0.0.1.


def run(*words: object, input: str | None = None) -> str:
    command = [str(word) for word in words]
    return subprocess.run(command, input=input, text=True, check=True, stdout=subprocess.PIPE).stdout


def stop_for_good(folder: str | Path | None = None) -> None:
    """Stops a cluster that is about to be deleted, and removes what its servers keep in memory."""
    folder = Path(folder or os.environ["WICK_DIR"]).resolve()
    run(WICK, "--dir", folder, "down")
    for witness in Path("/dev/shm").glob("wick-witness-*"):
        with contextlib.suppress(OSError):
            if os.fsencode(f"\n{folder}/nodes/") in witness.read_bytes():
                witness.unlink()


def enter_private_network() -> None:
    """Starts the program again in new network and mount namespaces."""
    if "WICK_BENCH_INSIDE" not in os.environ:
        os.environ["WICK_BENCH_INSIDE"] = "1"
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # So that the servers are stopped.
    run("ip", "link", "set", "lo", "up", "mtu", "1500")
    for host in HOSTS:
        run("ip", "address", "add", f"{host}/24", "dev", "lo")
    Path("/proc/sys/net/ipv4/tcp_rto_min_us").write_text("5000")


def set_loss(percent: int) -> None:
    """Drops that share of packets, one by one, in each direction."""
    run("ip", "link", "set", "lo", "gso_max_segs", "1" if percent else "65535")
    rule = f"numgen random mod 100 < {percent} drop" if percent else ""
    run("nft", "-f", "-", input="flush ruleset\ntable ip loss {\nchain arriving {\n"
                                f"type filter hook prerouting priority -300\n{rule}\n}}\n}}\n")


def touch_memory(mebibytes: int) -> None:
    """A virtual machine's first use of a page can cost more than the transfer, and only some runs pay."""
    with mmap.mmap(-1, mebibytes << 20, flags=mmap.MAP_PRIVATE | mmap.MAP_POPULATE):
        pass


def wait_until(holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 90
    while not holds():
        if time.monotonic() > deadline:
            raise TimeoutError("a file system did not start")
        time.sleep(0.05)


def listens(host: str, port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex((host, port)) == 0


class FileSystem(contextlib.ExitStack):
    """Its servers run from `start` until it is closed. This base class is the local disk."""

    name = "local"
    read_ahead_kib = ""  # Where the default is not its best.

    def __init__(self, scratch: Path) -> None:
        super().__init__()
        self.folder = scratch / self.name
        self.folder.mkdir()
        self.mounts = 0
        self.pids: list[int] = []
        self.scatters_reads = False  # Then it is tuned not to read ahead.

    def start(self) -> None:
        pass

    def mount_command(self, point: Path) -> list[str | Path] | None:
        return None

    def spawn(self, *words: str | Path) -> "subprocess.Popen[bytes]":
        with open(self.folder / "log", "ab") as log:
            process = subprocess.Popen(words, cwd=self.folder, stdout=log, stderr=log)
        self.callback(process.wait)
        self.callback(process.kill)
        self.pids.append(process.pid)
        return process

    @contextlib.contextmanager
    def mount(self) -> Iterator[Path]:
        """A new client, whose caches are empty."""
        self.mounts += 1
        point = self.folder / f"mount{self.mounts}"
        command = self.mount_command(point)
        if command is None:
            yield self.folder
            return
        point.mkdir()
        client = self.spawn(*command)
        wait_until(point.is_mount)
        if read_ahead := os.environ.get("READ_AHEAD_KIB", "" if self.scatters_reads else self.read_ahead_kib):
            Path(f"/sys/class/bdi/0:{os.minor(point.stat().st_dev)}/read_ahead_kb").write_text(read_ahead)
        try:
            yield point
        finally:
            run("umount", "--lazy", point)
            client.kill()


class Wick(FileSystem):
    name = "wick"

    def command(self, *words: str | Path) -> str:
        return run(WICK, "--dir", self.folder / "cluster", *words)

    def start(self) -> None:
        self.command("up", "--processors", "1")
        self.callback(stop_for_good, self.folder / "cluster")

    def mount_command(self, point: Path) -> list[str | Path]:
        return [WICK, "--dir", self.folder / "cluster", "mount", "--foreground", point]


class MooseFs(FileSystem):
    """On its defaults, it acknowledges writes that it has not synced."""

    name = "moosefs"
    read_ahead_kib = "4096"

    def serve(self, program: str, name: str, **settings: str | Path) -> None:
        (self.folder / name).mkdir(exist_ok=True)
        settings.update(WORKING_USER="root", WORKING_GROUP="root", NICE_LEVEL="0",
                        DATA_PATH=self.folder / name)
        file = self.folder / f"{name}.cfg"
        file.write_text("".join(f"{key} = {value}\n" for key, value in settings.items()))
        self.spawn(program, "-f", "-c", file)

    def start(self) -> None:
        (self.folder / "master").mkdir()
        (self.folder / "master/metadata.mfs").write_text("MFSM NEW")
        (self.folder / "exports").write_text("* / rw,alldirs,admin,maproot=0:0\n")
        self.serve("mfsmaster", "master", EXPORTS_FILENAME=self.folder / "exports", ATIME_MODE="4")
        wait_until(lambda: listens(HOSTS[0], 9421))
        for host in HOSTS[1:]:
            disk = self.folder / f"disk-{host}"
            disk.mkdir()
            disk.with_name(f"{disk.name}.list").write_text(f"{disk}\n")
            self.serve("mfschunkserver", host, HDD_CONF_FILENAME=f"{disk}.list", MASTER_HOST=HOSTS[0],
                       BIND_HOST=host, CSSERV_LISTEN_HOST=host)
        time.sleep(4)
        with self.mount() as root:
            run("mfssetgoal", "-r", "2", root)
            run("mfssettrashtime", "-r", "0", root)

    def mount_command(self, point: Path) -> list[str | Path]:
        caching = [f"mfs{kind}cacheto=60" for kind in ("attr", "entry", "direntry", "negentry")]
        reading = ["mfsreadaheadleng=0"] if self.scatters_reads else []
        return ["mfsmount", "-f", "-H", HOSTS[0], "-o", ",".join(["mfsnice=0", *caching, *reading]), point]


class SeaweedFs(FileSystem):
    """It too acknowledges writes that it has not synced."""

    name = "seaweedfs"

    def start(self) -> None:
        weed = ("weed", f"-logdir={self.folder}")
        master = f"-master={HOSTS[0]}:9333"
        self.spawn(*weed, "master", f"-ip={HOSTS[0]}", "-mdir=master", "-peers=none", "-telemetry=false",
                   "-defaultReplication=001", "-volumeSizeLimitMB=4096")
        wait_until(lambda: listens(HOSTS[0], 9333))
        for host in HOSTS[1:]:
            (self.folder / host).mkdir()
            self.spawn(*weed, "volume", f"-ip={host}", f"-dir={host}", "-max=20", master)
        self.spawn(*weed, "filer", f"-ip={HOSTS[0]}", master, "-defaultStoreDir=filer",
                   "-localSocket=filer.socket")
        wait_until(lambda: listens(HOSTS[0], 18888))
        with self.mount() as root:
            probe = ["cp", __file__, str(root / "probe")]
            wait_until(lambda: subprocess.run(probe, capture_output=True).returncode == 0)
        time.sleep(20)  # A large write any sooner fails with EIO.

    def mount_command(self, point: Path) -> list[str | Path]:
        cache = self.folder / f"{point.name}.cache"
        cache.mkdir()
        return ["weed", f"-logdir={self.folder}", "mount", f"-filer={HOSTS[0]}:8888", f"-dir={point}",
                f"-cacheDir={cache}", "-cacheCapacityMB=1024", f"-localSocket={cache}/socket"]


SYSTEMS = {system.name: system for system in (FileSystem, Wick, MooseFs, SeaweedFs)}
