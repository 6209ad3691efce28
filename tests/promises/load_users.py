"""Clients that hand out authority and take it back: users, shares, restricted holders and sealed trees."""

import contextlib
import hashlib
import json
import random
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

from doors import Command, Mount, Python
from load_drafts import new_folder
from record import TIMEOUT, Event, Failed, Recorder, Steps
from runs import AsJob, has_ended, insist, result_of

SHARED_SIZE = 600_000  # Several chunks, which a processor's cache keeps for all its jobs.
READER = "sha256sum < library && cat notes/* && ls -AR"
BORROWER = """cat borrowed > /dev/null && echo '{"warm": true}' || exit
    until [ -e "$0" ]; do cat borrowed > /dev/null; sleep 0.01; done
    echo "{\\"bytes\\": $(cat borrowed | wc -c)}" """


def add_user(node: str) -> tuple[str, Python]:
    login = json.loads(Command(node).run("user", "add", name := f"u{uuid.uuid4().hex[:12]}"))["login"]
    return name, Python(node, login)


def remove_user(command: Command, name: str) -> bool:
    """Whether this is the call that the promise is about. The servers finish an interrupted one later."""
    try:
        command.run("user", "remove", name)
    except Failed as failure:
        if failure.args[0] != "not_found":
            raise
        return False
    return True


def leavers(log: Recorder, admin: Python, node: str, folder: Path) -> Steps:
    command = Command(admin.w.node)

    def powers(user: Python, stack: contextlib.ExitStack) -> dict[str, Callable[[], Any]]:
        """What the user can do, after each way in has been used once."""
        inner, file = user.mkdir("/inner"), user.save("/inner/f", b"secret").capability
        paused = user.submit(["true"], paused=True)
        mount = Mount(node, folder / f"{log.who}.{uuid.uuid4().hex}", user.env["WICK_LOGIN"])
        stack.callback(mount.close)
        for _ in range(5):
            user.read(file), user.read(f"{inner}/f"), mount.get("/inner/f")

        def through_mount() -> None:
            try:
                mount.get("/inner/f")
            except Failed as failure:
                raise Failed("denied", failure.args[1]) from None

        return {"mount": through_mount, "read": lambda: user.read(file), "create": lambda: user.create(b""),
                "lookup": lambda: user.lookup(f"{inner}/f"), "destroy": lambda: user.destroy(file),
                "rename": lambda: user.rename(f"{inner}/f", f"{inner}/g"),
                "resume": lambda: user.do(paused.resume), "submit": lambda: user.submit(["true"])}

    while True:
        with log.call("leaver") as event, contextlib.ExitStack() as stack:
            name, user = add_user(node)
            stack.callback(user.w.close)
            stack.callback(insist, lambda: not remove_user(command, name), "a user's removal")
            tries = powers(user, stack)
            running = admin.job(user.submit(["sleep", "600"]).capability)
            if random.random() < 0.5:
                admin.rename(f"/users/{name}", home := new_folder())
            else:
                home = f"/users/{name}"
            if remove_user(command, name):
                for what in random.sample(sorted(tries), len(tries)):
                    with log.call("shut_out", what=what, user=name):
                        tries[what]()
                with log.call("leavers_job", user=name) as look:
                    look["ended"] = has_ended(running)
                event["intact"] = admin.read(f"{home}/inner/f") == b"secret"
            with log.call("tidy"):
                admin.remove_tree(home)
        yield 60


def tenants(log: Recorder, node: str) -> Steps:
    """Two users run one command on files of the same names, so they share a profile and a processor."""
    users = [add_user(node)[1] for _ in range(2)]

    def read_own(user: Python, processor: str, event: Event) -> None:
        library, note = random.randbytes(SHARED_SIZE), uuid.uuid4().hex
        user.mkdir(f"{folder}/notes", parents=True)
        user.save(f"{folder}/library", library)
        user.save(f"{folder}/notes/{note}", f"{note}\n".encode())
        event["expected"] = [hashlib.sha256(library).hexdigest(), "-", note, ".:", "library", "notes",
                             "./notes:", note]
        if random.random() < 0.5:
            result = result_of(user.submit(["sh", "-c", READER], cwd=folder))
        else:
            process = user.spawn(processor, ["sh", "-c", READER], cwd=folder)
            result = user.do(process.wait, timeout=TIMEOUT)
        if result.status != 0:
            raise Failed("unknown", result.stderr.decode() + result.reason)
        event["shown"] = result.stdout.decode().split()

    def borrow(owner: Python, borrower: Python, event: Event) -> None:
        borrower.link(f"{folder}/borrowed", owner.restrict(f"{folder}/library", "r"))
        run = AsJob(borrower, folder, ["sh", "-c", BORROWER, "revoked"], time_limit=30)
        for line in run.lines():
            if "warm" in line:
                owner.revoke(f"{folder}/library")
                borrower.save(f"{folder}/revoked", b"")
            event.update(line)

    while True:
        folder, outcomes = f"/{uuid.uuid4().hex}", set()
        for user in users:
            with log.call("tenant") as event:
                read_own(user, user.processor_names()[0], event)
            outcomes.add(event["outcome"])
        if outcomes == {"ok"}:
            with log.call("borrower") as event:
                borrow(users[0], users[1], event)
        for user in users:
            with log.call("tidy"):
                user.remove_tree(folder)
        yield 10


def custody(log: Recorder, owner: Python, other: Python) -> Steps:
    """Whatever a restricted holder or the owner's own mistake does to `d/f`, the owner gets it back."""
    def forbidden(what: str, call: str, *arguments: object) -> None:
        with log.call("forbidden", what=f"{call} with {what}"):
            getattr(other, call)(*arguments)

    def blind_rename(top: str) -> None:
        writer = owner.restrict(f"{top}/d", "w")
        other.rename(f"{writer}/f", f"{writer}/g")
        forbidden("only w", "read", f"{writer}/g")
        other.rename(f"{writer}/g", f"{writer}/f")

    def directory_rename(top: str) -> None:
        colleague = owner.restrict(top, "rw")
        other.rename(f"{colleague}/d", f"{colleague}/e")
        other.rename(f"{colleague}/e", f"{colleague}/d")
        noted = other.lookup(f"{colleague}/d").capability
        owner.revoke(f"{top}/d")
        forbidden("a revoked directory", "read", f"{noted}/f")

    def theft(top: str) -> None:
        own, share = other.mkdir(f"{top}/own"), owner.restrict(top, "rw")
        with log.call("crossing"):
            other.rename(f"{share}/d/f", f"{own}/f")
        other.rename(f"{share}/d/f", f"{share}/own/f")
        forbidden("a file moved by rw", "revoke", f"{own}/f")
        other.read(f"{own}/f")
        owner.restore(f"{top}/d/f")
        owner.revoke(f"{top}/d/f")
        forbidden("a moved and revoked file", "read", f"{own}/f")

    def outliving(top: str) -> None:
        owner.mkdir(f"{top}/d/sub")
        share = owner.restrict(f"{top}/d", "rw")
        saved = other.save(f"{share}/sub/g", b"saved").capability
        sub = other.lookup(f"{share}/sub").capability
        other.link(f"{top}/short", sub)
        ways = {"a noted file": saved, "a noted folder": f"{sub}/g", "a link": f"{top}/short/g",
                "a share that was passed on": f"{other.restrict(sub, 'r')}/g"}
        for target in [*ways.values()] * 3:
            other.read(target)
        owner.revoke(f"{top}/d")
        for what, target in ways.items():
            forbidden(f"{what} from a revoked share", "read", target)
        forbidden("a folder from a revoked share", "unlink", f"{sub}/g")
        with log.call("guarded") as event:
            event["intact"] = owner.read(f"{top}/d/sub/g") == b"saved"

    def restoration(top: str) -> None:
        version = other.lookup(f"{top}/d/f").version
        owner.remove_tree(f"{top}/d")
        owner.restore_tree(f"{top}/d")
        with log.call("stale_condition"):
            other.put(f"{top}/d/f", b"defaced", version)

    def sealing(top: str) -> None:
        owner.seal(f"{top}/d", f"{top}/sealed")
        for _ in range(5):
            other.read(f"{top}/sealed/f")
        forbidden("a sealed tree", "save", f"{top}/sealed/f", b"defaced")
        owner.revoke(f"{top}/d/f")
        forbidden("a sealed copy of a revoked file", "read", f"{top}/sealed/f")

    while True:
        way = random.choice([blind_rename, directory_rename, theft, outliving, restoration, sealing])
        with log.call("custody", way=way.__name__) as event:
            owner.mkdir(f"{(top := new_folder())}/d", parents=True)
            owner.save(f"{top}/d/f", b"secret")
            way(top)
            entry = owner.lookup(f"{top}/d/f")
            event["intact"] = owner.read(entry.capability) == b"secret" and len(entry.capability.rights) == 4
        with log.call("tidy"):
            owner.remove_tree(top)
        yield 5
