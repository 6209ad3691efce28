"""Tasks that each need the other's declared output."""

from cluster import known_bug
from mounts import shell
from test_output_races import RaceTest


class OutputCycles(RaceTest):
    @known_bug("tasks that read each other's rewritten outputs under their lock wait for each other")
    def test_both_succeed(self):
        shell("printf old | tee a b", self.a)
        read = "echo; until [ -e go ]; do sleep 0.05; done; flock l cat a b"
        tasks = [self.start_task(f"flock l sh -c 'printf new > {name}'; {read}", name) for name in "ab"]
        (self.a / "go").touch()
        self.assertEqual([task.wait() for task in tasks], [0, 0])
