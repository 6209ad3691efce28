"""A client that runs each kind of job twice. The second claims its names ahead, and meets a rival there."""

import random
import string
import threading
import uuid
from collections.abc import Callable

from doors import Python
from load_names import FOLDERS, burst, fresh, get
from record import Failed, Recorder, Steps, digest
from runs import AsJob, program, result_of

# The last word only makes it a kind of its own.
CREATES = {"file": 'set -C; read line; sleep 0.05; echo $line > "$0" # {}',
           "folder": 'read line; sleep 0.05; mkdir "$0" && echo $line > "$0/f" # {}'}


def beside(job: Callable[[], None], rival: Callable[[], None]) -> None:
    (timer := threading.Timer(random.random() / 6, rival)).start()
    job()
    timer.join()


def rewrites(log: Recorder, door: Python, other: Python, kind: str) -> None:
    names = [f"{random.choice(FOLDERS)}/{uuid.uuid4().hex}" for _ in range(2)]
    steps = [(way, random.choice(names)) for way in random.choices(["read", "write", "replace"], k=8)]

    def job() -> None:
        burst(log, steps, lambda plan: AsJob(door, "/", program("burster", "-", kind), input=plan.encode()))

    def rival() -> None:
        for name in random.choices(names, k=random.randint(1, 4)):
            if random.random() < 0.5:
                with log.call("put", name=name, value=digest(data := fresh())) as event:
                    event["version"] = other.put(name, data)
            get(log, other, name)

    job()
    beside(job, rival)
    for name in names:
        get(log, other, name)
        with log.call("remove", name=name):
            other.unlink(name)


def creates(log: Recorder, door: Python, other: Python, kind: str) -> None:
    what, folder = random.choice(sorted(CREATES)), random.choice(FOLDERS)

    def job() -> None:
        with log.call("claim", by="job", path=file, line=(line := uuid.uuid4().hex)):
            words = ["sh", "-c", CREATES[what].format(kind), f"/wick{name}"]
            submitted = door.submit(words, input=f"{line}\n".encode())
            try:
                result = result_of(submitted)
            except Failed as failure:
                raise Failed("unknown", failure.args[1]) from None
            if result.status != 0:
                said = result.stderr.decode() + result.reason
                raise Failed("exists" if "File exists" in said else "unknown", said)

    def rival() -> None:
        with log.call("claim", by="rival", path=file, line=(line := uuid.uuid4().hex)):
            if what == "folder":
                other.mkdir(name)
            other.put(file, f"{line}\n".encode(), if_version=0 if what == "file" else None)

    for contest in (job, lambda: beside(job, rival)):
        name = f"{folder}/{uuid.uuid4().int}"
        file = name if what == "file" else f"{name}/f"
        contest()
        with log.call("lines", path=file) as event:
            event["lines"] = other.read(file).decode().split()
        with log.call("tidy"):
            other.remove_tree(name)


def habits(log: Recorder, door: Python, other: Python) -> Steps:
    while True:
        for way in (creates, rewrites):
            way(log, door, other, "".join(random.choices(string.ascii_letters, k=16)))
        yield 5
