"""The servers mend what is left half made when some groups go back in time and others do not."""

import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from cluster import ClusterTest, eventually
from giving_up import FOLDERS
from third_copies import fill, move_volumes

import wick


def those(paths: list[str], check: Callable[[str], bool]) -> list[str]:
    """Each check starts a command, which is slow under the sanitizers, so several run at once."""
    with ThreadPoolExecutor(4) as pool:
        return [path for path, passed in zip(paths, pool.map(check, paths)) if passed]


class Salvage(ClusterTest):
    shape = None

    def test_a_copy_whose_move_was_forgotten_is_kept(self) -> None:
        cluster = self.new_cluster().up()
        fill(move_volumes(self, cluster, ["s2"], 8), 85)
        data = {f"{folder}/{number}": os.urandom(600_000) for folder in FOLDERS for number in range(12)}
        with wick.connect(cluster.dir) as system:
            for folder in FOLDERS:
                system.mkdir(folder)
            for path, content in data.items():
                system.save(path, content)

        def holders(path: str) -> set[str]:
            return set(cluster.json("stat", path)["servers"])

        endangered = those(list(data), lambda path: "s2" not in holders(path))
        cluster.up(servers=4)
        cluster.run("fault", "kill", "s2")

        def moved() -> list[str]:
            return those(endangered, lambda path: "s3" in holders(path))

        def is_whole(path: str) -> bool:
            return cluster.run("cat", path, "--timeout", 2, status=None).stdout == data[path]

        # The new server takes its share, each group in its own time.
        eventually(lambda: len({os.path.dirname(path) for path in moved()}) >= 4, 180)
        saved = moved()
        cluster.run("fault", "kill", "s0", "s1")
        cluster.run("node", "stop", "s3")
        cluster.run("recover", "s2", "s3", "--yes")
        eventually(lambda: those(saved, is_whole) == saved, 120)
