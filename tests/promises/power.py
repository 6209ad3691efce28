"""Cuts the power of servers that are emulated machines, each with its own Linux and its own ext4 disk.

Killing QEMU loses whatever its Linux has not written, so this shows a missing sync. The processors and
clients run outside. It needs root, `wick` on PATH, the Python package on PYTHONPATH, and these of Debian:
qemu-system-x86, busybox-static, cpio and linux-image-amd64.
"""

import argparse
import json
import os
import random
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

import judge
from crew import Crew
from record import Recorder, now
from system import enter_namespaces, shell, wait_until

MODULES = ["virtio_pci", "virtio_blk", "virtio_net", "virtio_rng", "crc32c_generic", "ext4"]
INIT = """#!/bin/busybox sh
/bin/busybox --install -s /bin
mkdir /proc /disk; mount -t proc proc /proc; mount -t devtmpfs dev /dev
for module in /modules/*; do insmod $module; done
ip link set lo up; ip link set eth0 up; ip address add $address/24 dev eth0
mount -t ext4 /dev/vda /disk && /bin/wick node run --dir /disk
poweroff -f
"""


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--linux", type=Path, default=Path("/"), help="holds boot/ and lib/modules/")
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=300)
    return parser.parse_args()


def make_boot_image(linux: Path, version: str, image: Path) -> None:
    root, wick = image.with_suffix(".root"), shutil.which("wick")
    for part in ("bin", "dev", "modules"):
        (root / part).mkdir(parents=True)
    shell("cp", wick, "/bin/busybox", root / "bin")
    shell("cp", "--parents", *re.findall(r"/\S+", shell("ldd", wick)), root)
    needed = shell("modprobe", "--dirname", linux, "--set-version", version, "--show-depends", "-a", *MODULES)
    for number, module in enumerate(dict.fromkeys(re.findall(r"insmod (\S+)", needed))):
        shutil.copy(module, root / "modules" / f"{number:02}.ko")
    (root / "init").write_text(INIT)
    (root / "init").chmod(0o755)
    shell("sh", "-c", 'find . | cpio --create --format=newc > "$0"', image, cwd=root)


class Machines:
    def __init__(self, folder: Path, linux: Path, count: int) -> None:
        self.folder = folder
        self.kernel = max(linux.glob("boot/vmlinuz-*"))
        self.addresses = {f"s{number}": f"192.0.2.{10 + number}" for number in range(count)}
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        make_boot_image(linux, self.kernel.name.removeprefix("vmlinuz-"), folder / "boot")
        self.ip("link set lo up", "link add switch address 2:0:0:0:0:1 type bridge", "link set switch up",
                "address add 192.0.2.1/24 dev switch")
        self.found()
        for name, address in self.addresses.items():
            shell("wick", "down", "--dir", folder / name)
            shell("mkfs.ext4", "-d", folder / name, folder / f"{name}.disk", "3G")
            self.ip(f"address delete {address}/32 dev switch", f"tuntap add to-{name} mode tap",
                    f"link set to-{name} master switch up")
        self.switch_on(list(self.addresses))

    @staticmethod
    def ip(*lines: str) -> None:
        shell("ip", "-batch", "-", text="\n".join(lines))

    def found(self) -> None:
        """The servers begin their life here, at the addresses that their machines will have."""
        self.ip(*(f"address add {address}/32 dev switch" for address in self.addresses.values()))
        shell("wick", "found", "--name", "s0", "--dir", self.folder / "s0", "--address", self.addresses["s0"])
        for name, address in list(self.addresses.items())[1:]:
            self.join("server", name, address)
        for port, name in enumerate(["p0", "p1"], 7448):
            self.join("processor", name, f"192.0.2.1:{port}")
        self.join("workstation", "w0", "192.0.2.1")
        os.environ.update(WICK_DIR=str(self.folder / "w0"), WICK_LOGIN=str(self.folder / "s0" / "login.toml"))
        shell("wick", "status", "--wait")

    def join(self, role: str, name: str, address: str) -> None:
        ticket = shell("wick", "ticket", role, name, "-", "--dir", self.folder / "s0")
        shell("wick", "join", "-", "--dir", self.folder / name, "--address", address, text=ticket)

    def switch_on(self, names: list[str]) -> None:
        for name in names:
            with open(self.folder / f"{name}.log", "a") as console:
                self.running[name] = subprocess.Popen([
                    "qemu-system-x86_64", "-cpu", "max", "-m", "1G", "-nographic", "-no-reboot",
                    "-kernel", self.kernel, "-initrd", self.folder / "boot", "-device", "virtio-rng",
                    "-append", f"console=ttyS0 quiet panic=-1 mitigations=off address={self.addresses[name]}",
                    # The disk of this machine never loses power, so it need not be synced in turn.
                    "-drive", f"file={self.folder / name}.disk,format=raw,if=virtio,cache=unsafe",
                    "-nic", f"tap,ifname=to-{name},script=no,model=virtio,mac=2:0:0:0:1:{name[1:]}"],
                    stdin=subprocess.DEVNULL, stdout=console)

    def switch_off(self, names: list[str]) -> None:
        for name in names:
            self.running[name].kill()
        for name in names:
            self.running.pop(name).wait()

    def whole(self) -> bool:
        if fallen := [name for name, machine in self.running.items() if machine.poll() is not None]:
            raise RuntimeError(f"{fallen} stopped unasked")
        status = json.loads(shell("wick", "status", "--json"))
        return (status["files_short_of_copies"] == 0 and all(group["leader"] for group in status["groups"])
                and not any(node.get("waiting_for") for node in status["nodes"] if node["role"] == "server"))


def main() -> int:
    options = parse()
    enter_namespaces()
    folder = options.folder.resolve()
    crew, log = Crew(folder, ["w0"]), Recorder(folder, "faults")
    machines = Machines(folder, options.linux.resolve(), options.servers)
    wait_until(machines.whole, "the servers' start")
    crew.prepare_cluster()
    crew.start(1)
    deadline, count = now() + options.seconds, options.servers
    while now() < deadline:
        time.sleep(random.uniform(2, 15))
        names = random.sample(list(machines.addresses), random.choice([count, random.randint(1, count)]))
        with log.call("fault", fault=f"power cut to {len(names)}", on=names):
            machines.switch_off(names)
            machines.switch_on(names)
            time.sleep(3)  # Until then, status may not have noticed.
            wait_until(machines.whole, f"recovery from a power cut to {names}")
    crew.stop()
    crew.inspect_cluster()
    return judge.main([folder])


if __name__ == "__main__":
    sys.exit(main())
