"""Predicts the exact bytes of one file, as each machine sees it, by the rules of docs/guide/mount.md.

A mount may publish a growing file at any moment, so the model keeps every state that the rules allow. Each
look discards those that disagree with it, and the story fails once none is left. On a local disk every change
is published at once, which checks the model itself.
"""

import dataclasses
import fcntl
import itertools
import signal

from mount_model import Story

LARGEST = 9000  # This crosses two pages' ends.


def replay(changes, text):
    for kind, place, data in changes:
        if kind == "cut":
            text = text[:place].ljust(place, "\0")
        else:
            place = len(text) if kind == "append" else place
            text = text[:place].ljust(place, "\0") + data + text[place + len(data):]
    return text


@dataclasses.dataclass(frozen=True)
class Unpublished:
    changes: tuple = ()
    emptier: tuple | None = None  # The process that has made the file private, while it is.
    may_be_early: bool = True  # It has only grown.


@dataclasses.dataclass(frozen=True)
class State:
    published: str
    machines: tuple  # Pairs of a machine and its `Unpublished`.

    def on(self, machine):
        return dict(self.machines)[machine]

    def seen_by(self, machine):
        return replay(self.on(machine).changes, self.published)

    def change(self, machine, **fields):
        machines = {**dict(self.machines), machine: dataclasses.replace(self.on(machine), **fields)}
        return State(self.published, tuple(machines.items()))

    def drop(self, machine):
        return self.change(machine, **dataclasses.asdict(Unpublished()))

    def publish(self, machine):
        return State(self.seen_by(machine), self.drop(machine).machines)


@dataclasses.dataclass
class Descriptor:
    number: int
    process: tuple
    way: str


class OneMachine(Story):
    """Descriptors, mappings, forks, locks and deaths on one machine, while another watches."""

    weights = {"open": 4, "write": 6, "truncate": 2, "store": 2, "read": 4, "look": 3, "sync": 1, "close": 3,
               "close_a_copy": 1, "fork": 1, "lock": 1, "die": 1}
    steps = 60
    is_local = False

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.choose_cast()
        machines = dict.fromkeys((machine for machine, _ in self.processes), Unpublished())
        (self.watched / "f").write_text(first := "." * self.chance.choice([0, 3, 4096, 5000]))
        self.states, self.descriptors = {State(first, tuple(machines.items()))}, []
        self.logs = set()  # The machines on which it has been opened for appending since it was last closed.

    def choose_cast(self):
        self.processes = [(self.processes[0][0], number) for number in range(3)]
        self.ways = self.chance.choice([["read", "edit", "rewrite"], ["read", "edit", "rewrite", "log"]])
        # A file that is both locked and mapped has rules of its own.
        self.uses_mappings = self.chance.random() < 0.5

    def become(self, successors):
        self.states = {each for state in self.states for each in successors(state)}

    def allow_timers(self):
        def successors(state, machine):
            own = state.on(machine)
            if not self.is_local:
                yield state
            if self.is_local or (not own.emptier and (own.may_be_early or machine in self.logs)):
                yield state.publish(machine)

        for machine in [machine for machine, _ in next(iter(self.states)).machines] * 2:
            self.become(lambda state: successors(state, machine))

    def observe(self, text, view, rule):
        self.allow_timers()
        allowed = {view(state) for state in self.states}
        self.states = {state for state in self.states if view(state) == text}
        self.require(self.states, f"{rule}: {runs(text)} is none of {list(map(runs, allowed))}")

    def take_step(self, step):
        step()
        self.allow_timers()
        if self.chance.random() < 0.5 or len(self.states) > 1:
            self.watch()

    def watch(self):
        self.told.append("the watcher looks")
        self.observe((self.watched / "f").read_text(), lambda state: state.published, "another machine")

    def finish(self):
        while self.descriptors:
            self.take_step(self.close)
        self.watch()
        self.require(not any(own.changes for state in self.states for _, own in state.machines), "unfinished")

    def do(self, process, *call):
        self.expect([None], process, *call)
        self.allow_timers()

    def some(self, *ways):
        found = [each for each in self.descriptors if each.way in ways]
        return self.chance.sample(found, min(len(found), 1))

    def writers(self, machine):
        return [each for each in self.descriptors if each.process[0] == machine and each.way != "read"]

    def note(self, machine, kind, place, data=""):
        def successors(state):
            own = state.on(machine)
            grows = kind == "append" or (kind == "write" and self.may_be_past_the_end(state, machine, place))
            yield state.change(machine, changes=(*own.changes, (kind, place, data)),
                               may_be_early=own.may_be_early and grows)

        self.become(successors)

    def may_be_past_the_end(self, state, machine, place):
        return place >= len(state.seen_by(machine))

    def note_emptying(self, process):
        def successors(state):
            state = state.change(machine, changes=(("cut", 0, ""),), may_be_early=False)
            if machine in self.logs:
                yield state
            if not any(each.way == "log" for each in self.writers(machine)):
                yield state.change(machine, emptier=process)

        machine = process[0]
        self.become(successors)

    def note_close(self, process, keeps_a_copy):
        def successors(state):
            emptier = state.on(process[0]).emptier
            if emptier and (keeps_a_copy or (emptier != process and self.writers(process[0]))):
                yield state
            if not emptier or not keeps_a_copy:
                yield state.publish(process[0])

        self.become(successors)
        if not self.writers(process[0]) and not any(each.way == "read" for each in self.descriptors):
            self.logs.discard(process[0])

    def open(self):
        process, way = self.chance.choice(self.processes), self.chance.choice(self.ways)
        if len(self.descriptors) < 6:
            self.descriptors.append(Descriptor(next(self.numbers), process, way))
            self.do(process, "open", self.descriptors[-1].number, "f", way)
            if way == "log":
                self.logs.add(process[0])
                self.become(lambda state: [state.change(process[0], emptier=None)])
            elif way == "rewrite":
                self.note_emptying(process)

    def piece(self):
        place = self.chance.choice([0, self.chance.randrange(20), self.chance.randrange(LARGEST)])
        return place, chr(ord("a") + next(self.numbers) % 26), self.chance.choice([1, 7, 7, 3000])

    def write(self):
        for each in self.some("edit", "rewrite", "log"):
            place, letter, count = self.piece()
            self.do(each.process, "write_at", each.number, place, letter, count)
            self.note(each.process[0], "append" if each.way == "log" else "write", place, letter * count)

    def truncate(self):
        for each in self.some("edit", "rewrite"):
            size = self.piece()[0]
            self.do(each.process, "resize", each.number, size)
            self.note_resizing(each, size) if size else self.note_emptying(each.process)

    def note_resizing(self, descriptor, size):
        machine = descriptor.process[0]
        self.become(lambda state: [state.change(
            machine, changes=(*state.on(machine).changes, ("cut", size, "")),
            may_be_early=state.on(machine).may_be_early and size >= len(state.seen_by(machine)))])

    def store(self):
        """Linux writes a page back when it likes, so the watcher looks only once that is certain."""
        for each in self.some("edit", "rewrite") if self.uses_mappings else ():
            place, letter, count = self.piece()
            if self.call(each.process, "store_at", each.number, place, letter, count):
                self.note(each.process[0], "write", place, letter * count)
                self.read()
                if not all(state.on(each.process[0]).emptier for state in self.states):
                    self.sync(each)

    def read(self):
        for each in self.some("read", "edit", "rewrite"):
            call = "read_mapping" if self.uses_mappings and self.chance.random() < 0.5 else "read"
            self.check_view(each.process, call, each.number)

    def look(self):
        self.check_view(self.chance.choice(self.processes), "read_name", "f")

    def check_view(self, process, *call):
        text = self.ask(*process, *call)
        self.told.append(f"{process} {call}")
        self.observe(text, lambda state: state.seen_by(process[0]), "its own machine")

    def sync(self, descriptor=None):
        for each in [descriptor] if descriptor else self.some("edit", "rewrite", "log"):
            self.do(each.process, "sync", each.number)
            self.become(lambda state: [state.publish(each.process[0])])

    def close(self):
        for each in self.some("read", "edit", "rewrite", "log"):
            self.do(each.process, "close", each.number)
            self.descriptors.remove(each)
            if each.way != "read":
                others = self.writers(each.process[0])
                self.note_close(each.process, any(other.process == each.process for other in others))

    def close_a_copy(self):
        for each in self.some("edit", "rewrite", "log"):
            self.do(each.process, "close_a_copy", each.number)
            self.note_close(each.process, keeps_a_copy=True)

    def fork(self):
        for each in self.some("edit", "rewrite", "log"):
            place, letter, count = self.piece()
            self.expect([[None]], each.process, "in_child", ["write_at", each.number, place, letter, count])
            self.allow_timers()
            self.note(each.process[0], "append" if each.way == "log" else "write", place, letter * count)
            self.note_close(each.process, keeps_a_copy=True)

    def lock(self):
        for each in self.some("edit", "rewrite") if not self.uses_mappings else ():
            machine = each.process[0]
            self.do(each.process, "flock", each.number, fcntl.LOCK_EX)
            self.become(lambda state: [state.publish(machine)] + [state] * (not state.on(machine).emptier))
            self.check_view(each.process, "read", each.number)
            self.do(each.process, "flock", each.number, fcntl.LOCK_UN)
            self.become(lambda state: [state.publish(machine)])

    def die(self):
        process = self.chance.choice(self.processes)
        machine, number = process[0], self.chance.choice([signal.SIGKILL, signal.SIGSEGV, signal.SIGTERM])
        own = [each for each in self.descriptors if each.process == process]
        is_alone = own == [each for each in self.descriptors if each.process[0] == machine]
        may_be_private = any(state.on(machine).emptier for state in self.states)
        # What a job holds, and what others who have a dropped file then see, have tests of their own.
        if may_be_private and (machine == "job" or not is_alone):
            return
        self.call(process, "die", number)
        self.allow_timers()
        self.descriptors = [each for each in self.descriptors if each not in own]
        if number != signal.SIGTERM:
            self.become(lambda state: [state.drop(machine) if state.on(machine).emptier else state])
        if any(each.way != "read" for each in own):
            self.note_close(process, keeps_a_copy=False)


class OnALocalDisk(OneMachine):
    is_local = True

    def choose_cast(self):
        super().choose_cast()
        self.processes = [("local", number) for _, number in self.processes]


class TwoMachines(OneMachine):
    """Each machine's changes apply to whatever was published before them."""

    def choose_cast(self):
        self.ways, self.uses_mappings = self.chance.choice([["edit"], ["edit", "rewrite"], ["log"]]), False

    def may_be_past_the_end(self, state, machine, place):
        """The machine may know only an earlier version, which may have been empty."""
        return True

    def truncate(self):
        for each in self.some("edit", "rewrite"):
            self.check_view(each.process, "read_name", "f")
            sizes = {len(state.seen_by(each.process[0])) for state in self.states}
            size = self.chance.choice([0, min(sizes) // 2])
            self.do(each.process, "resize", each.number, size)
            if size:
                self.note(each.process[0], "cut", size)
                self.sync(each)
            else:
                self.note_emptying(each.process)

    def read(self):
        """A descriptor is brought up to date by its machine's next lookup."""
        for each in self.some("edit", "rewrite"):
            self.sync(each)
            self.check_view(each.process, "read_name", "f")
            if not any(own.changes for state in self.states for _, own in state.machines):
                self.check_view(each.process, "read", each.number)


def runs(text):
    """The text, short enough to print."""
    return " ".join(f"{letter!r}*{len(list(run))}" for letter, run in itertools.groupby(text))
