"""Makes the names 1, 2, 3 and so on in two new directories: `stepper.py STEPS FOLDER FOLDER`.

Now and then it prints how far it has come, and when it had finished each step.
"""

import json
import os
import random
import sys
import time
from pathlib import Path

steps, folders = int(sys.argv[1]), [Path(word) for word in sys.argv[2:]]
for folder in folders:
    folder.mkdir(exist_ok=True)
    # Python's listing asks again for what follows its last name. With this one last, all come from one reply.
    (folder / "~").touch()
times = {}
for step in range(1, steps + 1):
    path = folders[step // 3 % 2] / str(step)
    way = random.choice(["write", "write", "rename", "mkdir", "symlink"])
    if way == "write":
        path.write_bytes(bytes(step))
    elif way == "rename":
        (temporary := random.choice(folders) / "temporary").write_bytes(bytes(step))
        temporary.rename(path)
    elif way == "mkdir":
        path.mkdir()
    else:
        os.symlink("nowhere", path)
    times[step] = time.monotonic()
    if random.random() < 0.15 or step == steps:
        print(json.dumps({"step": step, "times": times}), flush=True)
        times = {}
    time.sleep(random.choice([0, 0, 0, 0.005, 0.1]))
