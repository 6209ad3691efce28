"""Jobs read names that keep changing, while their node, keepers and threads are stopped or starved at random.
Each shows what it read, and when, in one of several ways, and all of that must have been fresh."""

import contextlib
import json
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import children, slow
from mounts import MountTest
from test_job_names import stopped

# A file's size is its version. For each, the job keeps the last time at which a look that gave it began.
READER = """
import json, os, random, sys, threading, time
number, seen = int(sys.argv[1]), {}
chance = random.Random(number)
early = open(f"out/{number}", "w") if number % 4 == 0 else None
def read(starves):
    if starves:
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    for step in range(chance.randrange(300)):
        began = time.time()
        try:
            file = os.open("in/deep/file", os.O_PATH if step > 1 else os.O_RDONLY)
        except FileNotFoundError:
            continue
        size = os.fstat(file).st_size
        os.close(file)
        seen[size, starves] = began
        time.sleep(0.001)
threads = [threading.Thread(target=read, args=[each]) for each in (False, True)]
for thread in threads:
    thread.start()
if number % 3 == 0:
    time.sleep(chance.random() / 5)
    os.mkdir(f"in/deep/made{number}")
for thread in threads:
    thread.join()
print(json.dumps([[size, began] for (size, _), began in seen.items()]), file=early or sys.stdout)
"""


class JobNamesAtRandom(MountTest):
    shape = {"workstations": 2, "processors": 1, "slots": 4}

    @slow
    def test_all_that_jobs_show_is_fresh(self):
        for folder in "in/deep", "out":
            (self.a / folder).mkdir(parents=True)
        (self.a / "in/deep/file").write_bytes(b"")
        (self.a / "reader.py").write_text(READER)
        node = self.cluster.nodes()["p0"]["pid"]
        replaced_at = []  # By version.
        is_over = threading.Event()

        def keepers():
            return [each for launcher in children(node) for each in children(launcher)]

        def change():
            (self.a / "next").write_bytes(bytes(len(replaced_at) + 1))
            os.rename(self.a / "next", self.a / "in/deep/file")
            replaced_at.append(time.time())

        def trouble():
            while not is_over.wait(random.random() / 2):
                victim = random.choice([None, node, *random.sample(keepers(), 1)])
                with contextlib.suppress(ProcessLookupError):
                    with stopped(victim) if victim else contextlib.nullcontext():
                        change()
                        time.sleep(random.random() / 10)

        def run(number):
            printed = self.job(f"exec python3 reader.py {number}").stdout
            return json.loads(printed or (self.b / f"out/{number}").read_text())

        with ThreadPoolExecutor(5) as pool:
            troubles = pool.submit(trouble)
            try:
                looks = [look for each in pool.map(run, range(300)) for look in each]
            finally:
                is_over.set()
            troubles.result()
        old = [(size, began) for size, began in looks if size < len(replaced_at)]
        self.assertEqual([(size, began) for size, began in old if began > replaced_at[size]], [])
