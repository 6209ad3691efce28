"""Makes up calls by processes on several machines, and checks them against docs/guide/mount.md.

A *story* is one seed's calls, in a folder of its own. They run one at a time, so the seed decides their
order. Each story leaves out some kinds of call, which makes rare sequences of the others likely. A mount also
acts by itself, as when it saves a log, so the model says only what must hold whenever that happens.
"""

import collections
import contextlib
import dataclasses
import fcntl
import itertools
import os
import random


class Story:
    """`ask(machine, process, *call)` makes a call. `watched` is the folder on a machine that only looks."""

    weights: dict[str, int]
    steps: int

    def __init__(self, seed, ask, watched):
        self.chance, self.ask, self.watched = random.Random(seed), ask, watched
        self.processes = list(itertools.product(self.chance.sample(["a", "b", "job"], 2), range(2)))
        self.numbers, self.told = itertools.count(), []

    def tell(self):
        weights = [weight * self.chance.choice([0, 1, 1, 3]) + 0.01 for weight in self.weights.values()]
        try:
            for step in self.chance.choices(list(self.weights), weights, k=self.steps):
                self.take_step(getattr(self, step))
            self.finish()
        finally:
            for process in self.processes:
                self.ask(*process, "die")

    def take_step(self, step):
        step()

    def finish(self):
        pass

    def call(self, process, *call):
        outcome = self.ask(*process, *call)
        self.told.append(f"{process} {call} -> {outcome}")
        return outcome

    def require(self, holds, rule):
        if not holds:
            raise AssertionError("\n".join([f"{rule}, after:", *self.told]))

    def expect(self, wanted, process, *call):
        self.require(self.call(process, *call) in wanted, f"the last call should give one of {wanted}")


@dataclasses.dataclass(eq=False)
class Handle:
    number: int
    process: tuple
    way: str
    names: set  # Those under which it may be saved.
    saved_as: set | None = None  # While it surely has nothing unsaved: the inode numbers that it may have.
    sharers: set = dataclasses.field(default_factory=set)  # The handles that may have its draft, with itself.
    unconfirmed: set = dataclasses.field(default_factory=set)
    may_be_unlinked = False
    is_open = True
    is_private = False  # Nothing has happened since its open that could publish it.

    def only_appends(self):
        return all(each.way == "log" for each in self.sharers)


class Records(Story):
    """Unique records are written to files that others rename, remove, empty and replace.

    A record that is synced or closed is in its own file, once. It leaves only by a call that says so.
    """

    weights = {"open": 4, "write": 4, "sync": 2, "close": 2, "save": 2, "append": 2, "rename": 4, "unlink": 1,
               "truncate": 1, "kill": 1}
    steps = 40
    names = ["x", "y", "z"]

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.ways = self.chance.choice([["log"], ["log"], ["rewrite", "edit"], ["log", "rewrite", "edit"]])
        self.handles, self.writer_of, self.unfinished = [], {}, set()
        self.kept, self.inodes = set(), {}
        for _ in range(self.chance.randrange(4)):
            self.take_step(self.append)

    def look(self):
        found, self.inodes = [], {}
        for name in self.names:
            with contextlib.suppress(FileNotFoundError), open(self.watched / name) as file:
                self.inodes[name] = os.fstat(file.fileno()).st_ino
                # An edit leaves a gap if another machine has shortened its file.
                text = file.read() if self.ways == ["log"] else file.read().replace("\0", " ")
                found += [(record, name) for record in text.split()]
        # A rewrite whose file another machine has renamed is saved whole under the old name.
        once = [(record, self.writer_of[record].only_appends() or name) for record, name in found]
        self.require(len(set(once)) == len(once), f"a record is there twice in {found}")
        return set(found)

    def take_step(self, step):
        """A step leaves in `kept` the records that must stay, and where. `due` are those that must appear."""
        self.due, before = set(), self.kept
        replaceable = {name for each in self.handles if not each.only_appends() for name in each.names}
        step()
        replaceable |= {name for each in self.handles if not each.only_appends() for name in each.names}
        for name in replaceable:
            self.excuse_logs(name)
        found = self.look()
        for record, name in self.kept - found:
            self.require(name in replaceable, f"{record} has left {name}")
        for record, name in found - self.kept:
            lingers = (record, name) in before and name in replaceable
            self.require(lingers or name in self.writer_of[record].names, f"{record} is wrongly in {name}")
        records = {record for record, _ in found}
        self.require(self.due <= records, f"{self.due - records} was confirmed, and is in no file")
        self.require(not self.unfinished & records, "a killed writer's file was published")
        self.kept = found
        for each in self.handles:
            each.unconfirmed -= records

    def finish(self):
        for handle in self.chance.sample(self.handles, len(self.handles)):
            self.take_step(lambda: self.write(handle))
            self.take_step(lambda: self.close(handle))

    def choose(self):
        return self.chance.choice(self.processes), self.chance.choice(self.names)

    def at(self, process, name):
        """The handles on that machine whose file may have the name."""
        return [each for each in self.handles if each.process[0] == process[0] and name in each.names
                and (each.saved_as is None or self.inodes.get(name) in each.saved_as)]

    def empty(self, process, name):
        for each in self.at(process, name):
            each.unconfirmed.clear()
            each.saved_as = None

    def forget(self, name):
        self.kept = {(record, place) for record, place in self.kept if place != name}
        self.excuse_logs(name)

    def excuse_logs(self, name):
        """Their lines may have been saved just before the file was replaced."""
        for each in self.handles:
            if name in each.names and any(sharer.way == "log" for sharer in each.sharers):
                each.unconfirmed.clear()

    def open(self, way=None):
        process, name = self.choose()
        # A job whose save is refused says no more.
        way = way or ("log" if process[0] == "job" else self.chance.choice(self.ways))
        handle, others = Handle(next(self.numbers), process, way, {name}), self.at(process, name)
        outcome = self.call(process, "open", handle.number, name, way)
        self.require(outcome is None or (outcome, way, self.inodes.get(name)) == ("ENOENT", "edit", None),
                     "the open failed")
        if outcome:
            return None
        if way == "rewrite":
            self.empty(process, name)
            handle.is_private = True
        elif name in self.inodes and all(each.saved_as for each in others):
            handle.saved_as = {self.inodes[name]}
        sharers = {handle}.union(*(each.sharers for each in others))
        for each in sharers:
            each.sharers = sharers
        self.handles.append(handle)
        return handle

    def any_handle(self):
        return self.chance.choice(self.handles) if self.handles else None

    def write(self, handle=None):
        if not (handle := handle or self.any_handle()):
            return
        # All are of one length, so an edit that meets another machine's record replaces it whole.
        record = f"r{next(self.numbers):04}"
        self.writer_of[record] = handle
        for each in handle.sharers:
            each.saved_as = None
        is_alone = handle.way != "log" and len(handle.sharers) == 1
        call = ["store" if is_alone and self.chance.random() < 0.3 else "write", handle.number, f"{record}\n"]
        if handle.way == "log" and self.chance.random() < 0.2:
            [outcome] = self.call(handle.process, "in_child", call)
        else:
            outcome = self.call(handle.process, *call)
        self.require(outcome is None or not handle.only_appends(), "an append failed")
        if outcome is None:
            handle.unconfirmed.add(record)

    def confirm(self, handle, call):
        outcome = self.call(handle.process, call, handle.number)
        self.require(outcome is None or not handle.only_appends(), "a log was not saved")
        # A file stays private while the process that closes it has it open again.
        publishes = call == "sync" or handle.way == "log" or not any(
            each.is_open and each.process == handle.process for each in handle.sharers)
        if publishes:
            for each in handle.sharers:
                each.is_private = False
        if outcome is None and publishes and not handle.may_be_unlinked:
            self.due |= handle.unconfirmed
        handle.unconfirmed = set()
        return outcome is None

    def sync(self):
        if (handle := self.any_handle()) and self.confirm(handle, "sync") and self.due:
            self.look()
            handle.saved_as = {self.inodes[name] for name in handle.names & self.inodes.keys()}

    def close(self, handle=None):
        if handle := handle or self.any_handle():
            handle.is_open = False
            self.handles.remove(handle)
            self.confirm(handle, "close")

    def append(self, way="log"):
        handle = self.open(way)
        self.write(handle)
        self.close(handle)
        return handle

    def save(self):
        self.forget(*self.append("rewrite").names)

    def change_name(self, process, call, name, *rest):
        outcome = self.call(process, call, name, *rest)
        has_edit = any(not each.only_appends() for each in self.at(process, name))
        self.require(outcome is None or (outcome == "ENOENT" and name not in self.inodes) or has_edit,
                     f"the {call} failed")
        return outcome is None

    def end(self, process, name):
        self.forget(name)
        for each in self.at(process, name):
            each.may_be_unlinked = True

    def rename(self):
        process, (old, new) = self.chance.choice(self.processes), self.chance.sample(self.names, 2)
        if self.change_name(process, "rename", old, new):
            self.end(process, new)
            self.kept = {(record, new if name == old else name) for record, name in self.kept}
            # Another machine's unsaved lines may have been saved just before, and its edits follow the file.
            for each in self.at(process, old) + [each for each in self.handles
                                                 if each.saved_as is None or not each.only_appends()]:
                for sharer in each.sharers if old in each.names else ():
                    sharer.names.add(new)

    def unlink(self):
        process, name = self.choose()
        if self.change_name(process, "unlink", name):
            self.end(process, name)

    def truncate(self):
        process, name = self.choose()
        if self.change_name(process, "truncate", name, 0):
            self.empty(process, name)
            self.forget(name)

    def kill(self):
        process = self.chance.choice(self.processes)
        self.call(process, "die")
        for each in [each for each in self.handles if each.process == process]:
            each.is_open = False
            self.handles.remove(each)
            if each.only_appends() and not each.may_be_unlinked:
                self.due |= each.unconfirmed
            elif each.is_private and len(each.sharers) == len(each.names) == 1:
                self.unfinished |= each.unconfirmed


class Locks(Story):
    """Two lock files, which nobody has made yet, each guard a counter.

    A lock has one holder, who sees the last one's count through any descriptor, as does a forked child.
    """

    weights = {"open": 5, "lock": 5, "unlock": 4, "count": 4, "count_in_child": 2, "close": 1, "kill": 1}
    steps = 30
    names = ["x", "y"]

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.handles, self.holders, self.counters, self.counts = [], {}, {}, collections.Counter()
        for name in self.names:
            (self.watched / f"{name}.count").write_text("0")
        for _ in range(self.chance.randrange(1, 8)):
            self.open()

    def open(self):
        process, name = self.chance.choice(self.processes), self.chance.choice(self.names)
        self.handles.append((process, number := next(self.numbers), name))
        self.expect([None], process, "open", number, name, self.chance.choice(["rewrite", "rewrite", "log"]))
        if (process, name) not in self.counters:
            self.counters[process, name] = next(self.numbers)
            self.expect([None], process, "open", self.counters[process, name], f"{name}.count", "edit")

    def some(self, handles):
        handles = list(handles)
        return self.chance.sample(handles, min(len(handles), 1))

    def lock(self):
        for process, number, name in self.some(self.handles):
            if self.holders.setdefault(name, (process, number, name))[1] == number:
                self.expect([None], process, "flock", number, fcntl.LOCK_EX)
            else:
                self.expect(["EAGAIN"], process, "flock", number, fcntl.LOCK_EX | fcntl.LOCK_NB)

    def unlock(self):
        for process, number, name in self.some(self.holders.values()):
            self.expect([None], process, "flock", number, fcntl.LOCK_UN)
            del self.holders[name]

    def count(self):
        for process, _, name in self.some(self.holders.values()):
            self.expect([self.counts[name]], process, "count", self.counters[process, name])
            self.counts[name] += 1

    def count_in_child(self):
        for process, _, name in self.some(each for each in self.handles if each[2] not in self.holders):
            self.expect([[None, None, self.counts[name], None]], process, "in_child",
                        ["open", "own", name, "log"], ["flock", "own", fcntl.LOCK_EX],
                        ["count", self.counters[process, name]], ["flock", "own", fcntl.LOCK_UN])
            self.counts[name] += 1

    def drop(self, handles):
        self.handles = [each for each in self.handles if each not in handles]
        self.holders = {name: each for name, each in self.holders.items() if each not in handles}

    def close(self):
        for handle in self.some(self.handles):
            self.expect([None], handle[0], "close", handle[1])
            self.drop([handle])

    def kill(self):
        process = self.chance.choice(self.processes)
        # A killed writer spoils its file for the mount's other writers, and fails its job.
        if process[0] == "job" or any(each != process and each[0] == process[0] for each, _ in self.counters):
            return
        for name in self.names:
            if (process, name) in self.counters:
                self.expect([None], process, "sync", self.counters.pop((process, name)))
        self.call(process, "die")
        self.drop([each for each in self.handles if each[0] == process])


class Closes(Story):
    """Nothing overtakes a close, while the other stories keep the mounts busy."""

    weights = {"save": 1}
    steps = 40

    def save(self):
        name, text = self.chance.choice("xy"), str(next(self.numbers))
        self.expect([None], self.chance.choice(self.processes), "save", name, text)
        path = self.watched / name
        self.require(path.exists() and path.read_text() == text, "another machine has the old version")
