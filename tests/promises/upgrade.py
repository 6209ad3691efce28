"""Upgrades a loaded cluster, and reads everything back: `upgrade.py FOLDER CHECKOUT`.

CHECKOUT is the earlier release, built. Its own clients load it until its nodes are stopped under them. Then
this release takes over as the changelog says, and one record of both is judged. It runs as `check.py` does.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import time
from pathlib import Path

import judge
import load_heirs
import load_ledger
import load_locks
from crew import Crew
from doors import Command
from judge_writers import locks
from record import Event, Recorder, load, only
from system import enter_namespaces, shell, wait_until

LOAD_SECONDS = 40  # Too short for a client to give up a file that has a name.
GIVING_UP_SECONDS = 130  # Until each call that the stop met is in the record.
OLD_CREW = """
import pathlib, sys, crew
old = crew.Crew(pathlib.Path(sys.argv[1]), ["w0", "w1", "w2"])
old.prepare_cluster()
old.start(1)
print(*(client.pid for client in [*old.clients, *old.instances.values()]), flush=True)
"""


def inventory(env: dict[str, str]) -> list[object]:
    """What must look the same to both releases."""
    return [shell("wick", "fsck", "/many", env=env), shell("wick", "cat", "/own", env={
                **env, "WICK_LOGIN": f"{env['WICK_DIR']}/logins/ann.toml"}),
            [(entry["name"], entry["version"]) for entry in
             json.loads(shell("wick", "ls", "--json", "/many", env=env))]]


def load_and_stop(folder: Path, release: Path, kill: bool) -> tuple[list[object], str]:
    env = {**os.environ, "PATH": f"{release}/build:{os.environ['PATH']}",
           "PYTHONPATH": f"{release}/build/python:{release}/tests/promises"}
    shell("wick", "up", "--servers", 5, "--workstations", 3, "--slots", 8, env=env)
    shell("wick", "bench", "names", "--tree", "/many", "--names", 50_000, "--files", 5000,
          "--work", "lookups", "--duration", "1s", env=env)
    shell("wick", "user", "add", "ann", env=env)
    shell("wick", "put", "-", "/users/ann/own", text="hers", env=env)
    queued = shell("wick", "submit", "--paused", "--frames", "1-3", "--", "echo", "{frame}", env=env).strip()
    found = inventory(env)
    with subprocess.Popen([sys.executable, "-Pc", OLD_CREW, folder], env=env, stdout=subprocess.PIPE) as crew:
        assert crew.stdout
        clients = crew.stdout.readline().split()
    time.sleep(LOAD_SECONDS)
    nodes = [node["name"] for node in json.loads(shell("wick", "status", "--json", env=env))["nodes"]]
    shell("wick", *(["fault", "kill", *nodes] if kill else ["down"]), env=env)
    time.sleep(GIVING_UP_SECONDS)
    for client in clients:
        with contextlib.suppress(ProcessLookupError):
            os.kill(int(client), 9)
    return found, queued


def read_back(log: Recorder, events: list[Event]) -> None:
    command = Command("w0")
    destroyed = {event["file"] for event in only(events, "destroy")}
    for saved in only(events, "create"):
        if saved["outcome"] == "ok" and saved["file"] not in destroyed and "edits" not in saved["who"]:
            load_heirs.read_back(log, command, saved["file"], saved["file"], last=True)
    read_and_removed = {look["page"] for look in only(events, "page") if look["outcome"] == "ok"}
    for page in {entry["page"] for entry in only(events, "enter")} - read_and_removed:
        load_ledger.read_page(log, command, page, page, load_ledger.PAGE, last=True)


def only_services_run() -> bool:
    jobs = json.loads(shell("wick", "jobs", "--json", "--unfinished"))["jobs"]
    return all(job["service"] or job["state"] != "running" for job in jobs)


def differences(cluster: Path) -> list[tuple[str, str]]:
    """A group goes on without a member whose state differs, so no client would notice."""
    return [("digests", line) for log in cluster.glob("nodes/*/log") for line in log.read_text().splitlines()
            if "differs from that of" in line][:judge.MOST_SHOWN]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("release", type=Path)
    parser.add_argument("--kill", action="store_true", help="kill the old nodes instead of stopping them")
    options = parser.parse_args()
    enter_namespaces()
    shell("ip", "link", "set", "lo", "up")
    folder = options.folder.resolve()
    os.environ["WICK_DIR"] = str(folder / "cluster")
    found, queued = load_and_stop(folder / "old", options.release.resolve(), options.kill)
    before = load(folder / "old")

    shell("wick", "up")
    shell("wick", "status", "--wait")
    shell("wick", "fsck", "--renumber")
    readers = Crew(folder / "opened", [])
    read_back(readers.log, before)
    shell("wick", "resume", queued)
    shell("wick", "wait", queued)
    assert shell("wick", "logs", queued).split() == ["1", "2", "3"]
    assert inventory(dict(os.environ)) == found
    wait_until(only_services_run, "the end of the old clients' jobs")
    if not (made := folder / "old/locks-at-first").exists():
        load_locks.prepare(made)  # 0.1.0 had no locks.
    readers.inspect_cluster()
    shell("wick", "rm", "-r", "/tree")
    shell("wick", "rm", "-r", "/locks")  # SQLite would roll a journal that is left into the new database.
    crew = Crew(folder / "new", ["w0", "w1", "w2"])
    crew.prepare_cluster()
    crew.start(1)
    time.sleep(LOAD_SECONDS)
    crew.stop()
    crew.inspect_cluster()
    wait_until(lambda: json.loads(shell("wick", "status", "--json"))["files_short_of_third_copy"] == 0,
               "repair")

    opened, after = load(folder / "opened"), load(folder / "new")
    print(*judge.summary(before + opened + after), sep="\n")
    # Each crew makes the tree and the locked files afresh, so each is judged by what it left of them.
    of_one_crew: list[judge.Rule] = [judge.moves, locks]
    of_both = [rule for rule in judge.RULES if rule not in (*of_one_crew, judge.survival)]
    # The old clients were killed, so only their calls count, and not how they ended.
    return judge.verdict(judge.breaches(before + opened + after, of_both)
                         + judge.breaches(before + opened, of_one_crew) + judge.breaches(after, of_one_crew)
                         + judge.breaches(opened + after, [judge.survival])
                         + differences(folder / "cluster"))


if __name__ == "__main__":
    sys.exit(main())
