"""Two workstations and jobs take turns at random calls on the same files, beside a local disk.

`WICK_SEEDS=200` runs more seeds, and `WICK_SEED=7` only that one.
"""

import os
import random
import shutil
import subprocess
from pathlib import Path

import random_calls
from mounts import MountTest

PROGRAM = Path(random_calls.__file__)
ONE_SEED = os.getenv("WICK_SEED")
SEEDS = [int(ONE_SEED)] if ONE_SEED else range(int(os.getenv("WICK_SEEDS", 6)))
TURNS = 6
STEPS = 120


class RandomCalls(MountTest):
    shape = {"workstations": 3, "processors": 2}

    def transcript(self, caller: subprocess.Popen, other: Path) -> list[str]:
        """What the caller prints, but with what another machine reads of each file that it has synced."""
        lines = []
        with caller:
            for line in caller.stdout:
                words = line.decode().split()
                if words[0] == "synced":
                    words[1] = random_calls.digest_of(other / words[2])
                    os.write(caller.stdin.fileno(), b"\n")
                lines.append(" ".join(words))
        return [*lines, f"status {caller.returncode}"]

    def take_turn(self, seed: int, turn: int, where: str, local: Path, third: Path) -> None:
        words = ["/usr/bin/python3", f"../{PROGRAM.name}", f"{seed}.{turn}", str(STEPS)]
        printed = subprocess.check_output([*words, "local"], cwd=local, text=True).splitlines()
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        if where == "job":
            caller = self.cluster.start("run", "--cwd", f"{self.name}/{seed}", "--", *words, "wick", **pipes)
        else:
            caller = subprocess.Popen([*words, "wick"], cwd=getattr(self, where) / str(seed), **pipes)
        lines = self.transcript(caller, third)
        for number, (got, expected) in enumerate(zip(lines, [*printed, "status 0"])):
            before = "\n".join(lines[:number])
            self.assertEqual(got, expected, f"in turn {turn}, at {where}, after:\n{before}")
        self.assertEqual(random_calls.describe(third), random_calls.describe(local), "\n".join(lines))

    def test_they_give_what_a_local_disk_gives(self) -> None:
        _, watching = self.new_mount("w2")
        _, holding = self.new_mount("w2")
        for top in (self.a, self.cluster.scratch):
            shutil.copy(PROGRAM, top)
        for seed in SEEDS:
            local, chance = self.cluster.scratch / str(seed), random.Random(seed)
            for top in (local, self.a / str(seed)):
                for folder in ("sub", "held"):
                    (top / folder).mkdir(parents=True)
            (local / random_calls.HELD).touch()
            with self.subTest(seed=seed), open(holding / str(seed) / random_calls.HELD, "x"):
                for turn in range(TURNS):
                    self.take_turn(seed, turn, chance.choice(["a", "b", "job"]), local, watching / str(seed))
            shutil.rmtree(local)
