"""The fixture that makes a story's calls on two workstations and in a job.

`WICK_SEEDS=2000` runs more seeds, and `WICK_SEED=7` only that one.
"""

import contextlib
import json
import os
import select
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import model_agent
from mounts import MountTest

AGENT = ["/usr/bin/python3", "-c", Path(model_agent.__file__).read_text()]
ONE_SEED = os.getenv("WICK_SEED")
SEEDS = [int(ONE_SEED)] if ONE_SEED else range(int(os.getenv("WICK_SEEDS", 32)))
AT_ONCE = 8


class StoriesTest(MountTest):
    shape = {"workstations": 3, "processors": 1, "slots": AT_ONCE}

    def folder_on(self, machine):
        return getattr(self, machine)

    @contextlib.contextmanager
    def agent(self, machine):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
        with (self.cluster.start("run", "--cwd", self.name, "--", *AGENT, **pipes) if machine == "job"
              else subprocess.Popen(AGENT, cwd=self.folder_on(machine), **pipes)) as agent:
            try:
                yield agent
            except AssertionError:
                agent.terminate()
                raise

    def tell(self, story, seed, watched):
        with contextlib.ExitStack() as stack:
            agents = {}

            def ask(machine, *call):
                if machine not in agents:
                    agents[machine] = stack.enter_context(self.agent(machine))
                agents[machine].stdin.write(json.dumps([str(seed), *call]).encode() + b"\n")
                answered = select.select([agents[machine].stdout], [], [], 90)[0]
                return json.loads(agents[machine].stdout.readline()) if answered else "no answer"

            (watched / str(seed)).mkdir()
            story(seed, ask, watched / str(seed)).tell()

    def check(self, story, seeds=SEEDS):
        self.tell_all(story, self.new_mount("w2")[1], seeds)

    def tell_all(self, story, watched, seeds=SEEDS):
        with ThreadPoolExecutor(AT_ONCE) as threads:
            for seed, told in [(seed, threads.submit(self.tell, story, seed, watched)) for seed in seeds]:
                with self.subTest(seed=seed):
                    told.result()
