"""Records on one workstation of a deployed cluster, which should be new. Run it on several at the same time.

The faults are yours to apply, to the servers, the processors and the network. The failures that they cause
are judged too if each machine runs `witness.py`, with the first of the hosts. To move a service, start
`client.py FOLDER serve-red NODE NODE` on any of these machines, and leave the cluster alone for the next 6 s.
Mend everything before the time is up, or before making FOLDER/stop. Then gather the folders for `judge.py`.
"""

import argparse
import contextlib
import json
import os
import subprocess
import time
from pathlib import Path

import clocks
from crew import SERVICES, Crew
from judge_levels import THIRDS
from peak import Peak
from record import now
from system import shell, wait_until
from witness import Listener

SERVICE_FILES = [f"{service}.{part}" for service in SERVICES for part in ("key", "capabilities")]


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--node", required=True, help="this machine's workstation")
    parser.add_argument("--host", required=True, help="this machine, as it is named in --hosts")
    parser.add_argument("--hosts", nargs="+", required=True, help="all that record, in one order everywhere")
    parser.add_argument("--seconds", type=float, default=24 * 3600, help="how long the run lasts")
    parser.add_argument("--crews", type=int, default=1)
    parser.add_argument("--peak", type=int, default=0, help="seconds of the studio's peak, in each third")
    parser.add_argument("--share", type=float, default=1, help="how much of that peak this machine makes")
    return parser.parse_args()


def meet(stage: str, host: str, hosts: list[str]) -> None:
    """Returns once every machine has reached this stage."""
    def all_there() -> bool:
        listing = subprocess.run(["wick", "ls", f"/{stage}"], capture_output=True, text=True)
        return len(listing.stdout.splitlines()) == len(hosts)

    shell("wick", "mkdir", "-p", f"/{stage}/{host}")
    wait_until(all_there, f"every machine being {stage}", 600)


def main() -> None:
    options = parse()
    folder, host, hosts = options.folder.resolve(), options.host, options.hosts
    os.environ["WICK_NODE"] = options.node
    crew = Crew(folder, [options.node])
    clocks.keep_comparing(folder, host, [other for other in hosts if other != host])
    if host == hosts[0]:
        witnesses = Listener(folder, host)
        crew.prepare_cluster()
        for name in SERVICE_FILES:
            shell("wick", "put", folder / name, f"/{name}")
    meet("prepared", host, hosts)
    if host != hosts[0]:
        for name in SERVICE_FILES:
            shell("wick", "get", f"/{name}", folder / name)
    crew.start(options.crews)
    meet("started", host, hosts)
    print("The faults may begin.", flush=True)
    began = now()
    for third in range(THIRDS):
        if options.peak:
            Peak(crew.log, options.peak, options.share, contextlib.nullcontext()).clear()
        deadline = began + options.seconds * (third + 1) / THIRDS
        while now() < deadline and not (folder / "stop").exists():
            time.sleep(0.2)
    ended = now()
    crew.stop()
    meet("stopped", host, hosts)
    if host == hosts[0]:
        groups = json.loads(shell("wick", "status", "--json"))["groups"]
        witnesses.note_faults([group["members"] for group in groups])
        crew.log.note("loaded", start=began, end=ended)
        crew.inspect_cluster()
    for instance in crew.instances.values():
        instance.kill()


if __name__ == "__main__":
    main()
