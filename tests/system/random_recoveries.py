"""An operator who backs up, restores, recovers, grows, renews, removes and rekeys in a seeded order.

After every step no capability opens anything but its own object, and whatever was ended stays ended, unless
a recovery has said that it may lose that change. After every recovery, the usual commands work again.
"""

import contextlib
import random
import shutil
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from cluster import Cluster, eventually
from old_disks import replace

import wick

# Folders at the top are spread over the groups, so that added groups get some.
FOLDERS_IN_A_STEP = 24
STEPS = 3 * ["restore", "add_groups"] + 2 * ["rekey", "give_a_rekey_file_again"] + [
    "back_up", "recover", "lose_servers", "excuse", "renew_user", "remove_user", "revoke"]


@dataclass
class Ended:
    what: str
    works: Callable[[], bool]
    at: float
    secret: int
    by_rekey: bool = False


class Operator:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster, self.random = cluster, random.Random(seed)
        self.servers = [f"s{number}" for number in range(self.random.choice([3, 8]))]
        self.story = [f"seed {seed}, {len(self.servers)} servers"]
        self.serial = 0
        self.groups = 0
        self.backups: list[tuple[float, Path]] = []
        self.rekey_files: list[Path] = []
        self.labels: dict[str, str] = {}  # By capability, for those of the present secret.
        self.logins: dict[str, str] = {}  # By user.
        self.ended: list[Ended] = []
        cluster.up(servers=len(self.servers), processors=1)
        self.system = wick.connect(cluster.dir)

    def go(self, rounds: int = 1) -> None:
        try:
            self.work()
            self.back_up()
            left = STEPS * rounds
            while possible := [step for step in left if self.is_possible(step)]:
                left.remove(step := self.random.choice(possible))
                self.story.append(step)
                getattr(self, step)()
                self.work()
                self.check()
        except Exception as failure:
            raise AssertionError(f"{', '.join(self.story)}: {failure}") from failure
        finally:
            self.system.close()

    def is_possible(self, step: str) -> bool:
        needs = {"restore": self.backups, "give_a_rekey_file_again": self.rekey_files,
                 "lose_servers": len(self.servers) > 3}
        return bool(needs.get(step, True))

    def name(self, kind: str) -> str:
        self.serial += 1
        return f"{kind}{self.serial}"

    def run(self, *words, **options):
        return self.cluster.run(*words, "--timeout", 120, **options)

    def note(self, capability: object, label: str) -> None:
        earlier = self.labels.setdefault(str(capability), label)
        assert earlier == label, f"{label} got the capability of {earlier}"

    def work(self) -> None:
        for _ in range(FOLDERS_IN_A_STEP):
            self.folder = label = self.name("shot")
            self.note(self.system.mkdir(f"/{label}"), label)
            self.note(self.system.save(f"/{label}/{label}", label.encode()).capability, label)
        label = self.name("job")
        self.note(self.system.submit(["true"], name=label, paused=True).capability, label)
        self.give_login("add", self.name("user"))

    def give_login(self, how: str, user: str) -> None:
        login = str(self.cluster.scratch / self.name("login"))
        self.run("user", how, user, "--login", login)
        self.logins[user] = login
        for line in Path(login).read_text().splitlines():
            if "_pass" in line:
                self.note(line, login)

    def labels_behind(self, capability: str) -> list[str]:
        """Nothing, if it opens nothing, or a folder that has lost its file."""
        if int(capability.split(":")[1][:4], 16) >= self.groups:
            return []  # Nobody serves a group that a restore has taken away, so the call would only time out.
        with contextlib.suppress(wick.Error):
            kind = self.system.info(capability).kind
            if kind == "directory":
                return [entry.name for entry in self.system.list(capability)]
            if kind == "file":
                return [self.system.read(capability).decode()]
            return [self.system.job(capability).status().name]
        return []

    def logs_in(self, login: str, timeout: int = 60) -> bool:
        elsewhere = {"WICK_LOGIN": login, "WICK_DIR": f"{login}.folder"}
        return self.cluster.run("pool", "--timeout", timeout, env=elsewhere, status=None).returncode == 0

    def working_again(self) -> list[Ended]:
        self.groups = len(self.cluster.full_status()["groups"])
        # Nobody serves the ports of an earlier secret, so one login stands for all that it covered.
        ended = [each for each in self.ended if each.by_rekey or each.secret == len(self.rekey_files)]
        with ThreadPoolExecutor(8) as pool:
            return [each for each, works in zip(ended, pool.map(lambda one: one.works(), ended)) if works]

    def check(self) -> None:
        back = [each.what for each in self.working_again()]
        assert not back, f"these had been ended, but work: {back}"
        for capability, label in self.labels.items():
            found = [] if "_pass" in capability else self.labels_behind(capability)
            assert found in ([], [label]), f"the capability of {label} opens {found}"

    def end(self, what: str, works: Callable[[], bool], by_rekey: bool = False) -> None:
        self.ended.append(Ended(what, works, time.time(), len(self.rekey_files), by_rekey))

    def end_login(self, user: str, login: str) -> None:
        self.end(f"a login of {user}", lambda: self.logs_in(login))

    def reconnect(self) -> None:
        self.system.close()
        self.system = wick.connect(self.cluster.dir)

    def renew_user(self) -> None:
        user, login = self.pick_user()
        self.give_login("renew", user)
        self.end_login(user, login)

    def remove_user(self) -> None:
        user, login = self.pick_user()
        self.run("user", "remove", user)
        del self.logins[user]
        self.end_login(user, login)

    def pick_user(self) -> tuple[str, str]:
        """It draws one number however many users have survived, so that the seed alone decides the steps."""
        return list(self.logins.items())[int(self.random.random() * len(self.logins))]

    def revoke(self) -> None:
        for path in (f"/{self.folder}/{self.folder}", f"/{self.folder}"):
            old = str(self.system.lookup(path).capability)
            self.note(self.system.revoke(path), self.folder)
            self.end(f"a capability of {path}", lambda old=old: bool(self.labels_behind(old)))

    def add_groups(self) -> None:
        self.run("server", "groups", len(self.cluster.full_status()["groups"]) - 2 + 3)

    def rekey(self) -> None:
        stolen = str(shutil.copy(self.cluster.dir / "login.toml", self.cluster.scratch / self.name("login")))
        made = self.cluster.json("cluster", "rekey", "--yes", "--no-start")["ticket"]
        self.end("the founder's login", lambda: self.logs_in(stolen, timeout=1), by_rekey=True)
        self.rekey_files.append(Path(made).rename(self.cluster.scratch / self.name("rekey")))
        self.run("cluster", "rekey", self.rekey_files[-1], "--yes")
        self.labels.clear()
        self.logins.clear()
        self.reconnect()

    def give_a_rekey_file_again(self) -> None:
        self.run("cluster", "rekey", self.random.choice(self.rekey_files), "--yes", status=None)
        self.reconnect()

    def back_up(self) -> None:
        self.run("down")
        copy = self.cluster.scratch / self.name("backup")
        for server in self.servers:
            shutil.copytree(self.cluster.data(server), copy / server,
                            ignore=shutil.ignore_patterns("reserve*"))
        self.backups.append((time.time(), copy))
        self.run("up")

    def restore(self) -> None:
        made, copy = self.random.choice(self.backups)
        self.run("down")
        for server in self.servers:
            replace(self.cluster.data(server), copy / server)
        self.recover(kept_until=made)

    def lose_servers(self) -> None:
        """All the members of one group are the worst that can go."""
        def members() -> list[list[str]]:
            groups = [group["members"] for group in self.cluster.full_status()["groups"]]
            return groups if all(len(each) == 5 for each in groups) else []

        groups = eventually(members, 120)
        lost = groups[int(self.random.random() * len(groups))][:self.random.choice([3, 5, 5])]
        if set(groups[0]) <= set(lost):
            lost.pop()  # A recovery needs one copy of the roster.
        self.cluster.run("fault", "kill", *lost)
        self.servers = [server for server in self.servers if server not in lost]
        self.backups.clear()
        self.recover(lost=lost)

    def excuse(self) -> None:
        self.run("recover", "--excuse", "127.0.9.9", "--yes")

    def recover(self, kept_until: float = 0, lost: list[str] | None = None) -> None:
        told = self.cluster.json("recover", *self.servers, "--yes", "--timeout", 120)["groups"]
        for server in lost or []:
            self.run("node", "expel", server)
        self.run("up")
        losses = [group["may_lose_after"] for group in told if group["may_lose_after"] is not None]
        for each in self.working_again():
            reported = any(max(after, kept_until) <= each.at for after in losses) and not each.by_rekey
            assert reported, f"{each.what} was ended at {each.at}, but works, and the report was {told}"
            self.ended.remove(each)
        for user, login in list(self.logins.items()):
            if not self.logs_in(login):
                assert losses, f"the login of {user} was lost in silence"
                self.end_login(user, self.logins.pop(user))
        self.try_the_commands()

    def try_the_commands(self) -> None:
        def is_clean() -> bool:
            problems = self.cluster.json("fsck", status=None)["problems"]
            for path in [problem["path"] for problem in problems if problem["path"].startswith("/")]:
                self.run("rm", "-r", path)
            return not problems

        eventually(is_clean, 120, "a clean fsck")
        output = self.name("output")
        script = f"for top in {output}-a {output}-b; do mkdir -p $top/c/d; echo saved >$top/c/d/f; done"
        self.cluster.run("run", "--retries", 3, "--", "sh", "-ec", script)
        assert self.cluster.text("cat", f"/{output}-b/c/d/f") == "saved"
        self.run("kill", self.cluster.text("submit", "--", "sleep", 600))
        for user in self.cluster.json("user", "list")[-1:]:
            if not user["admin"]:
                self.give_login("renew", user["name"])
        self.give_login("add", visitor := self.name("user"))
        self.run("user", "remove", visitor)
        self.end_login(visitor, self.logins.pop(visitor))
