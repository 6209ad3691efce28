"""Records on one workstation of a deployed cluster, which should be new. Run it on several at the same time.

The faults are yours to apply, to the servers, the processors and the network. To move a service, start
`client.py FOLDER serve-red NODE NODE` on any of these machines, and leave the cluster alone for the next 6 s.
The run ends when FOLDER/stop exists, so mend everything first. Then gather the folders for `judge.py`.
"""

import argparse
import os
import subprocess
from pathlib import Path

import clocks
from crew import SERVICES, Crew
from system import shell, wait_until

SERVICE_FILES = [f"{service}.{part}" for service in SERVICES for part in ("key", "capabilities")]
LONGEST_RUN = 24 * 3600


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--node", required=True, help="this machine's workstation")
    parser.add_argument("--host", required=True, help="this machine, as it is named in --hosts")
    parser.add_argument("--hosts", nargs="+", required=True, help="all that record, in one order everywhere")
    parser.add_argument("--crews", type=int, default=1)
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
        crew.prepare_cluster()
        for name in SERVICE_FILES:
            shell("wick", "put", folder / name, f"/{name}")
    meet("prepared", host, hosts)
    if host != hosts[0]:
        for name in SERVICE_FILES:
            shell("wick", "get", f"/{name}", folder / name)
    crew.start(options.crews)
    wait_until((folder / "stop").exists, "the end of the run", LONGEST_RUN)
    crew.stop()
    meet("stopped", host, hosts)
    if host == hosts[0]:
        crew.inspect_cluster()
    for instance in crew.instances.values():
        instance.kill()


if __name__ == "__main__":
    main()
