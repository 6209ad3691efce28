"""Tells a recorder when this machine's nodes are out of reach, and what they hold: `witness.py RECORDER`.

Start it on each machine of a deployed cluster, and again whenever that machine's nodes have been started.
It must be killed, paused and cut off together with them, so that its silences give the faults of the run.
"""

import json
import os
import socket
import sys
import threading
import time
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from record import REACH_SECONDS, Event, Recorder, now
from samples import SAMPLE_SECONDS, processes, samples

PORT = 7445
BEAT_SECONDS, SILENT_SECONDS = 0.1, 1


def local_nodes() -> dict[str, int]:
    """A processor's helpers are forked from it, so they have its command line."""
    found = dict(processes("^[^ ]*wick node run "))

    def parent(pid: int) -> int:
        try:
            return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])
        except OSError:
            return pid

    return {words[3]: pid for pid, words in found.items() if parent(pid) not in found}


def main(recorder: str) -> None:
    udp = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    folders = sorted(Path(os.environ["WICK_DIR"], "nodes").iterdir())
    names, life = [folder.name for folder in folders], uuid.uuid4().hex
    disks = {folder.name: folder / "data" for folder in folders if folder.name[0] == "s"}

    def send(op: str, **facts: Any) -> None:
        udp.sendto(json.dumps({"op": op, **facts}).encode(), (recorder, PORT))

    def beat() -> None:
        while True:
            send("beat", nodes=names, life=life)
            time.sleep(BEAT_SECONDS)

    threading.Thread(target=beat, daemon=True).start()
    missing: set[str] = set()
    while True:
        running = local_nodes()
        # Two looks must agree, because a fault may kill the nodes just before it kills this process.
        if fallen := missing - running.keys():
            send("fell", nodes=sorted(fallen))
        missing = set(names) - running.keys()
        for sample in samples(running, disks):
            send("sample", **sample)
        time.sleep(SAMPLE_SECONDS)


class Listener:
    def __init__(self, folder: Path, host: str) -> None:
        self.log = Recorder(folder, "witnesses")
        self.silences: list[Event] = []
        self.udp = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.udp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8 << 20)
        self.udp.bind((host, PORT))
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self) -> None:
        heard: dict[str, tuple[float, str]] = {}
        while True:
            packet, (address, _) = self.udp.recvfrom(1 << 16)
            if (message := json.loads(packet))["op"] != "beat":
                self.log.note(**message)
                continue
            last, life = heard.get(address, (now(), message["life"]))
            heard[address] = now(), message["life"]
            if now() - last > SILENT_SECONDS or life != message["life"]:
                self.silences.append({"start": last, "undone": now(), "harmed": message["nodes"]})

    def note_faults(self, groups: list[list[str]]) -> None:
        for fault in faults_of(self.silences):
            self.log.note("fault", fault="silence", groups=groups, end=fault["undone"], **fault)


def faults_of(silences: list[Event]) -> Iterator[Event]:
    """Silences count as one fault unless the cluster had time to recover between them."""
    fault: Event = {}
    for silence in sorted(silences, key=lambda silence: silence["start"]):
        if fault and silence["start"] > fault["undone"] + REACH_SECONDS:
            yield fault
            fault = {}
        fault = {"start": fault.get("start", silence["start"]),
                 "undone": max(fault.get("undone", 0), silence["undone"]),
                 "harmed": sorted({*fault.get("harmed", []), *silence["harmed"]})}
    if fault:
        yield fault


if __name__ == "__main__":
    main(sys.argv[1])
