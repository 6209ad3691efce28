"""A client whose two users and their job take turns at one name, and who then reads its history."""

import random
import uuid
from typing import Any

from doors import Python
from load_users import add_user
from record import Event, Failed, Recorder, Steps, now
from runs import result_of

ADMIN = "admin"


def who(author: Any) -> list[Any]:
    return [author.user, author.node, author.job]


def authors(log: Recorder, node: str, other_node: str) -> Steps:
    name, user = add_user(node)
    admin = Python(other_node)

    def take_turns(folder: str, event: Event) -> None:
        """Each expected line has an ending, the version's author, and who ended it."""
        path, aside = f"{folder}/scene", f"{folder}/scene1"
        artist, chief = [name, node, None], [ADMIN, other_node, None]
        user.mkdir(folder)
        started = now()
        user.save(path, b"first")
        began = now()
        job = user.submit(["sh", "-c", "echo second > scene"], cwd=folder)
        if (result := result_of(job)).status != 0:
            raise Failed("unknown", result.stderr.decode() + result.reason)
        task = [name, result.node, job.id]
        admin.rename(f"/users/{name}{path}", f"/users/{name}{aside}")
        user.save(path, b"third")
        if random.random() < 0.5:
            admin.unlink(f"/users/{name}{path}")
            last = ["removed", artist, chief]
        else:
            admin.revoke(f"/users/{name}{path}")
            last = ["revoked", artist, chief]
        shown = [[past.ending, who(past), who(past.ended_by)] for past in user.history(path, all=True)]
        event.update(expected=[["replaced", artist, task], ["moved", task, chief], last], shown=shown,
                     seconds=now() - began)
        heard = [[each.action, each.path.removeprefix(folder), each.by.user] for each in user.changes(folder)]
        saved = ["saved", "/scene", name]
        done = [saved, saved, ["moved_out", "/scene", ADMIN], ["moved_in", "/scene1", ADMIN], saved,
                [last[0], "/scene", ADMIN]]
        event.update(heard=heard, heard_after=now() - started, done=done)

    while True:
        with log.call("authors") as event:
            take_turns(folder := f"/{uuid.uuid4().hex}", event)
        with log.call("tidy"):
            user.remove_tree(folder)
        yield 20
