"""Commands and Python calls that make several changes to jobs or to the pool, cut off at each step."""

from cluster import known_bug
from cuts import NETWORK, CutTest

import wick


class Wrangling(CutTest):
    shape = {"processors": 2, "slots": 8}

    def setUp(self):
        self.w = self.enterContext(wick.connect(self.cluster.dir))
        self.made = {}

    def exist(self, name):
        return [self.cluster.run("stat", each, status=None).returncode == 0 for each in self.made[name]]

    def test_tag(self):
        for command in (lambda name: ["tag", name, "p0", "p1"], "w.tag('{}', ['p0', 'p1'])".format):
            def is_done(name):
                tagged = look(name)
                self.w.tag(name, ["p0", "p1"], undo=True)
                return all(tagged)

            def look(name):
                return [name in each.tags for each in self.w.processors()]

            self.cut_everywhere(command, look, is_done, cuts=NETWORK)

    def test_drain(self):
        def prepare(_):
            self.cluster.run("drain", "--undo", "p0", "p1")
            return ["drain", "p0", "p1"]

        self.addCleanup(prepare, None)
        self.cut_everywhere(prepare, lambda _: [each.state for each in self.w.processors()], cuts=NETWORK,
                            at_once=1)

    def test_destroy(self):
        def prepare(name):
            self.made[name] = [str(self.w.create_segment(8, node)) for node in ("p0", "p1")]
            return ["destroy", *self.made[name]]

        self.cut_everywhere(prepare, self.exist, cuts=NETWORK)

    @known_bug("a revocation that is cut off can lose a segment's new capability")
    def test_revoking_a_segment_by_its_name(self):
        def prepare(name):
            self.made[name] = [str(self.w.create_segment(8))]
            self.w.link(f"/{name}", self.made[name][0])
            return ["cap", "revoke", f"/{name}"]

        def look(name):
            self.made[name][1:] = [str(self.w.lookup(f"/{name}").capability)]
            return self.exist(name)

        self.cut_everywhere(prepare, look, cuts=["dead"])

    def test_retry_with_dependants(self):
        def prepare(name):
            first = self.w.submit(["true"], frames="1-2")
            self.made[name] = [first, self.w.submit(["true"], frames="1-2", after_frames=first)]
            self.made[name][1].wait(120)
            return ["retry", first.capability, "1", "--dependants"]

        def were_redone(name):
            for job in self.made[name]:
                job.wait(120)
            return [[task.attempts > 1 for task in job.tasks()] for job in self.made[name]]

        self.cut_everywhere(prepare, were_redone, cuts=NETWORK)

    def test_segment_write(self):
        size = 3 << 20

        def prepare(name):
            self.made[name] = self.w.create_segment(size)
            return f"w.write('{self.made[name]}', 0, b'x' * {size})"

        def ends(name):
            return [self.w.read(self.made[name], offset, 1) for offset in (0, size - 1)]

        self.cut_everywhere(prepare, ends, cuts=["deaf"], at_once=16)
