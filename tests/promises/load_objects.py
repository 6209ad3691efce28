"""Clients for files, capabilities, jobs, segments and the moving services.

After it is told to stop, by `close`, a client looks once more at all that it has left behind.
"""

import random
import time
import uuid
from pathlib import Path

import needs
from doors import Command, Python
from record import TIMEOUT, Event, Failed, Recorder, Steps, digest

SIZES = [0, 1, 900, 900, 900, 32_768, 32_769, 100_000, 262_145, 3_000_000]
LARGEST_SINGLE_CALL = 2 << 20
KEPT_FILES = 120
MARK_START = 'echo > ran.$WICK_ATTEMPT.$(head -c8 /dev/urandom | od -An -tx8 | tr -d " ") || exit 9; '
JOB = MARK_START + 'sleep "$0"; echo $WICK_ATTEMPT > out; echo $WICK_ATTEMPT'
ENDLESS_JOB = MARK_START + 'while :; do echo $((n += 1)) > out; done'


def files(log: Recorder, writer: Python, node: str) -> Steps:
    kept: list[str] = []
    command = Command(node)

    def read(file: str, last: bool = False) -> None:
        # A new process has nothing in its cache.
        with log.call("read", file=file, last=last) as event, command.noting_holders(file, event):
            event["value"] = digest(command.get(file)[0])

    try:
        while True:
            data = random.randbytes(random.choice(SIZES))
            with log.call("create", value=digest(data), mark=data[100:124].hex(),
                          sent_at_once=len(data) <= LARGEST_SINGLE_CALL) as event:
                event["file"] = str(writer.create(data))
                kept.append(event["file"])
            if kept:
                read(random.choice([kept[-1], random.choice(kept)]))
            if len(kept) > KEPT_FILES:
                file = kept.pop(random.randrange(KEPT_FILES // 3, len(kept)))
                with log.call("destroy", file=file):
                    writer.destroy(file)
            yield 4
    finally:
        for file in kept:
            read(file, last=True)


def flipped(capability: str) -> str:
    at = random.choice([at for at, digit in enumerate(capability) if digit != ":" and at >= 32])
    return f"{capability[:at]}{int(capability[at], 16) ^ (1 << random.randrange(4)):x}{capability[at + 1:]}"


def widened(capability: str) -> str:
    port, number, _, check = capability.split(":")
    return f"{port}:{number}:{random.choice([3, 5, 9, 7, 15]):08x}:{check}"


def capabilities(log: Recorder, owner: Python, node: str) -> Steps:
    other = Python(node)

    def forbidden(what: str, call: str, *arguments: object) -> None:
        with log.call("forbidden", what=f"{call} with {what}"):
            getattr(other, call)(*arguments)

    while True:
        path = f"/guarded/{uuid.uuid4().hex}"
        with log.call("guard"):
            folder = owner.mkdir(path)
            file = owner.save(f"{path}/f", b"secret").capability
            for whole, inside in ((folder, "/f"), (file, "")):
                reader = str(owner.restrict(whole, "r"))
                for _ in range(5):
                    other.read(reader + inside)
                forbidden("a flipped bit", "read", flipped(reader) + inside)
                forbidden("altered rights", "read", widened(reader) + inside)
                forbidden("a forgery", "restrict", f"{str(whole)[:-32]}{uuid.uuid4().hex}", "r")
                forbidden("no r", "read", f"{owner.restrict(whole, 'wd')}{inside}")
                forbidden("only r", "revoke", reader)
                forbidden("only r", "destroy", other.lookup(reader + inside).capability if inside else reader)
                if inside:
                    forbidden("only r", "unlink", reader + inside)
                    forbidden("only r", "save", reader + inside, b"defaced")
                    forbidden("only r", "rename", reader + inside, f"{path}/g")
                    with log.call("guarded") as event:
                        event["intact"] = owner.read(f"{path}/f") == b"secret"
                other.read(reader + inside)
                owner.revoke(path if inside else f"{path}/f")
                forbidden("a revoked capability", "read", reader + inside)
        with log.call("tidy"):
            owner.remove_tree(path)
        yield 10


def jobs(log: Recorder, door: Python) -> Steps:
    recent: list[str] = []

    def look(folder: str) -> None:
        with log.call("job_left", job=folder) as event:
            names = door.do(lambda: [entry.name for entry in door.w.list(folder)])
            event["attempts"] = [name.split(".")[1] for name in names if name.startswith("ran.")]
            event["output"] = door.read(f"{folder}/out").decode() if "out" in names else None

    def run(folder: str, event: Event) -> None:
        seconds, endless = random.choice(["0", "0.3", "1.5"]), random.random() < 0.2
        job = door.submit(["sh", "-c", ENDLESS_JOB if endless else JOB, seconds], cwd=folder,
                          retries=event["retries"], time_limit="500ms" if endless else None)
        event["queued"] = True
        if endless and random.random() < 0.7:
            time.sleep(random.random() / 5)
            door.do(job.kill)
            event["ended"] = True
            return
        if random.random() < 0.3:
            with log.call("child", job=folder) as child:
                result = door.do(door.submit(["cat", "out"], cwd=folder, after=job).wait, timeout=120)
                child.update(ending=result.ending, stdout=result.stdout.decode(), status=result.status)
        for _ in range(15):
            try:
                result = door.do(job.wait)
                event.update(status=result.status, stdout=result.stdout.decode(), node=result.node,
                             ended=True)
                return
            except Failed as failure:
                if failure.args[0] == "unknown":
                    counts = door.do(job.status).counts
                    event["ended"] = not (counts["waiting"] or counts["running"])
                    raise
        raise Failed("never ended", str(job.capability))

    try:
        while True:
            folder = f"/jobs/{uuid.uuid4().hex}"
            with log.call("tidy") as made:
                door.mkdir(folder)
            if made["outcome"] == "ok":
                with log.call("job", job=folder, retries=random.choice([0, 0, 2])) as event:
                    run(folder, event)
                look(folder)
                recent.append(folder)
            if len(recent) > 20:
                look(recent[0])
                with log.call("tidy"):
                    door.remove_tree(recent.pop(0))
            yield 1
    finally:
        for folder in recent:
            look(folder)


def segments(log: Recorder, door: Python) -> Steps:
    while True:
        data = random.randbytes(random.choice([1, 5000, 200_000]))
        made, chosen = [], []
        with log.call("segment", value=digest(data), reads=[]) as event:
            chosen.append(node := random.choice(door.processor_names() or ["p0"]))
            needs.add(chosen.copy)
            made.append(segment := door.create_segment(len(data), node=node))
            door.write(segment, 0, data)
            event["reads"].append(digest(door.read(segment)))
            try:
                process = door.spawn(node, ["cat", "/segments/s"], segments={"s": segment})
            except Failed as failure:
                if failure.args[0] == "not_found":  # After a restart of its processor, so it needs a fault.
                    raise Failed("unavailable", failure.args[1]) from None
                raise
            made.append(process.capability)
            if (result := door.do(process.wait, timeout=TIMEOUT)).status == 0:
                event["reads"].append(digest(result.stdout))
        for capability in made:
            # Whatever fault has lost the object since it was made excuses this.
            with log.call("free", start=event["start"]):
                needs.add(chosen.copy)
                door.destroy(capability)
        yield 10


def calls(log: Recorder, door: Python, folder: Path, service: str) -> Steps:
    objects = (folder / f"{service}.capabilities").read_text().split()
    while True:
        number, call = random.randrange(len(objects)), uuid.uuid4().hex
        with log.call("call", id=call, service=service, object=number + 1) as event:
            payload = call.encode() * random.choice([1, 200])
            reply = door.call(objects[number], random.choice([0, 0, 0, 20]), payload)
            event["instance"], event["echo"] = reply.decode().split()
        yield 1
