"""A show whose lead lets an artist in, reserves their work and takes them off, and a tree with a quota."""

import uuid
from collections.abc import Callable
from typing import Any

from doors import Python
from load_drafts import new_folder
from load_users import add_user
from record import Failed, Recorder, Steps
from runs import insist


def shows(log: Recorder, admin: Python, other_node: str) -> Steps:
    show = f"s{uuid.uuid4().hex[:12]}"
    (lead_name, lead), (name, artist) = add_user(admin.w.node), add_user(other_node)
    admin.create_show(show)
    admin.grant_show(show, lead_name, "lead")

    def refused(what: str, call: Callable[..., Any], *arguments: object) -> None:
        with log.call("overreach", what=what):
            call(*arguments)

    while True:
        shot = f"/shows/{show}/{uuid.uuid4().hex}"
        with log.call("show") as event:
            lead.grant_show(show, name, "artist")
            assets = artist.mkdir(f"{shot}/assets", parents=True)
            file = artist.save(f"{assets}/f", b"published").capability
            leads = lead.lookup(f"{shot}/assets").capability
            lead.reserve(f"{shot}/assets")
            refused("saving in a reserved folder", artist.save, f"{assets}/f", b"swapped")
            refused("moving the folder above it", artist.rename, shot, f"{shot}-moved")
            refused("forgetting", artist.forget, shot)
            refused("destroying", artist.destroy, file)
            for _ in range(3):
                artist.read(file), artist.read(f"{assets}/f")
            lead.revoke_show(show, name)
            for target in (file, f"{assets}/f", f"{shot}/assets/f"):
                refused("reading after being taken off", artist.read, target)
            refused("restoring the link", artist.restore, f"/shows/{show}")
            event["intact"] = lead.read(f"{leads}/f") == b"published"
        with log.call("tidy"):
            lead.remove_tree(shot)
        yield 20


def quotas(log: Recorder, door: Python) -> Steps:
    def is_refused(folder: str) -> bool:
        try:
            door.save(f"{folder}/empty", b"")
        except Failed as failure:
            if failure.args[0] != "over_quota":
                raise
            return True
        return False

    while True:
        with log.call("quota") as event:
            door.mkdir(deep := f"{(top := new_folder())}/tree/deep", parents=True)
            door.set_quota(f"{top}/tree", 1000)
            door.save(f"{deep}/f", data := uuid.uuid4().bytes * 100)
            insist(lambda: is_refused(deep), "a refusal for a quota")
            event.update(neighbour_refused=is_refused(top), intact=door.read(f"{deep}/f") == data)
            door.unlink(f"{deep}/f")
            door.forget(f"{deep}/f")
            insist(lambda: not is_refused(deep), "room after forgetting")
        with log.call("tidy"):
            door.remove_tree(top)
        yield 20
