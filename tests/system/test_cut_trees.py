"""Commands and Python calls that change many names, cut off at each step."""

import os
import shutil

from cuts import NETWORK, CutTest

import wick

FILES = ["a", "d/b", "d/e/c"]
CUTS = NETWORK if os.environ.get("WICK_SLOW") else ["mute"]


class Commands(CutTest):
    ways = {"mkdir": ["mkdir", "-p", "/{}/new/d/e"], "remove": ["rm", "-r", "/{}/tree"],
            "restore": ["restore", "-r", "/{}/gone"], "forget": ["forget", "-r", "/{}"],
            "seal": ["seal", "/{}/tree", "/{}/new"], "put": ["put", "-r", "local", "/{}/new"],
            "import": ["import", "local.tar", "/{}/new"]}

    def setUp(self):
        self.w = self.enterContext(wick.connect(self.cluster.dir))

    def describe(self, folder):
        """A seal's scratch folders are no part of it, nor are versions that a second try has replaced."""
        def describe_one(entry):
            path = f"{folder}/{entry.name}"
            if entry.kind == "directory":
                return self.describe(path)
            return self.w.read(path), "/tree/" in path and len(self.w.history(path))

        return {each.name: describe_one(each) for each in self.w.list(folder) if each.name[0] != "."}

    def test_each(self):
        (self.cluster.scratch / "local/d/e").mkdir(parents=True)
        for file in FILES:
            (self.cluster.scratch / "local" / file).write_text(file)
        shutil.make_archive(self.cluster.scratch / "local", "tar", self.cluster.scratch / "local")

        def prepare(name):
            for tree in ("tree", "tree", "gone"):
                self.w.mkdir(f"/{name}/{tree}/d/e", parents=True)
                for file in FILES:
                    self.w.save(f"/{name}/{tree}/{file}", file.encode())
            self.w.remove_tree(f"/{name}/gone")
            return way.format(name) if isinstance(way, str) else [word.format(name) for word in way]

        for title, way in self.ways.items():
            with self.subTest(title):
                self.cut_everywhere(prepare, lambda name: self.describe(f"/{name}"), cuts=CUTS, at_once=16)


class Python(Commands):
    ways = {"mkdir": "w.mkdir('/{}/new/d/e', parents=True)", "remove": "w.remove_tree('/{}/tree')",
            "restore": "w.restore_tree('/{}/gone')", "forget": "w.forget('/{}', recursive=True)",
            "seal": "w.seal('/{0}/tree', '/{0}/new')"}
