"""The commands for names and capabilities, on a real cluster."""

import os

from cluster import ClusterTest

from wick import Error, connect


class NameCommands(ClusterTest):
    def put(self, path: str | bytes, data: bytes) -> None:
        self.cluster.run("put", "-", path, input=data)

    def test_make_list_move_and_remove(self) -> None:
        wick = self.cluster
        wick.run("mkdir", "-p", "/show/a/b")
        wick.run("mkdir", "-p", "/show/a/b")
        self.assertIn("exists", wick.error("mkdir", "/show/a"))
        self.put("/show/a/f", b"frame")
        self.assertEqual(wick.text("ls", "/show/a"), "b\nf")
        self.assertRegex(wick.text("ls", "-l", "/show/a/f"), r"^-rw-r--r-- rwdo +5 +v\d+ \S+Z f$")
        wick.run("mv", "/show/a/f", "/show/g")
        stat = wick.json("stat", "/show/g")
        self.assertEqual((stat["kind"], stat["size"]), ("file", 5))
        self.assertGreaterEqual(len(stat["servers"]), 2)
        self.assertIn("/show/a/f", wick.error("stat", "/show/a/f"))
        self.assertIn("use -r", wick.error("rm", "/show"))
        wick.run("rm", "-r", "/show")
        self.assertNotIn("show", [entry["name"] for entry in wick.json("ls", "/")])

    def test_odd_names_stay_text(self) -> None:
        self.cluster.run("mkdir", "/odd")
        name = b"a\n\x1b[2J\xff"
        self.put(b"/odd/" + name, b"x")
        self.assertEqual(self.cluster.text("ls", "/odd"), r"a\x0a\x1b[2J\xff")
        self.assertEqual(os.fsencode(self.cluster.json("ls", "/odd")[0]["name"]), name)
        self.cluster.error("stat", b"/odd/missing" + name)
        self.assertIn("255", self.cluster.error("mkdir", "/odd/" + "n" * 256))

    def test_a_link_to_a_directory_with_names_is_replaced_only_by_another_link(self) -> None:
        wick = self.cluster
        wick.run("mkdir", "-p", "/links/team/in")
        wick.run("mkdir", "/links/shot")
        self.put("/links/f", b"")
        wick.run("ln", "/links/team", "/links/shared")
        for words in (("mv", "/links/shot", "/links/shared/"), ("ln", "/links/f", "/links/shared")):
            self.assertIn("link to a directory", wick.error(*words))
            self.assertEqual(wick.text("ls", "/links/shared"), wick.text("ls", "/links/team"))
        wick.run("ln", "/links/shot", "/links/next")
        wick.run("mv", "/links/next", "/links/shared")
        wick.run("ln", "/links/team", "/links/shared")

    def test_rm_refuses_the_endings_that_posix_does(self) -> None:
        wick = self.cluster
        wick.run("mkdir", "-p", "/ends/d")
        self.put("/ends/f", b"kept")
        for target in ("/ends/f/", "/ends/d/..", "/ends/d/../", "/ends/."):
            wick.error("rm", "-r", target)
            self.assertEqual(wick.text("cat", "/ends/f"), "kept")
        wick.run("rm", "/ends/d/")

    def test_python_refuses_what_rm_mv_and_ln_do(self) -> None:
        with connect(dir=self.cluster.dir) as w:
            team = w.mkdir("/guards/team", parents=True)
            shot = w.mkdir("/guards/shot")
            file = w.save("/guards/team/f", b"kept").capability
            w.link("/guards/shared", team)
            for said, call in (("own name", lambda: w.remove_tree("/guards/shot/..")),
                               ("own name", lambda: w.unlink("/guards/shared/.")),
                               ("slash", lambda: w.unlink("/guards/team/f/")),
                               ("slash", lambda: w.remove_tree("/guards/team/f/")),
                               ("link to a directory", lambda: w.rename("/guards/shot", "/guards/shared/")),
                               ("link to a directory", lambda: w.link("/guards/shared", file))):
                self.assertRaisesRegex(Error, said, call)
                self.assertEqual(w.read("/guards/shared/f"), b"kept")
            w.link("/guards/next", shot)
            w.rename("/guards/next", "/guards/shared")
            w.link("/guards/shared", team)
            w.unlink("/guards/shared/")
            w.remove_tree("/guards/")

    def test_restrict_share_and_revoke(self) -> None:
        wick = self.cluster
        wick.run("mkdir", "/assets")
        self.put("/assets/f", b"mesh")
        reader = wick.text("cap", "restrict", "/assets", "r")
        wick.run("ln", reader, "/shared")
        self.assertEqual(wick.text("cat", f"{reader}/f"), "mesh")
        self.assertEqual(wick.json("cap", "show", "/shared/f")["rights"], "r")
        wick.error("rm", "/shared/f")
        self.assertEqual(wick.text("cap", "revoke", "/assets"), wick.text("cap", "show", "/assets"))
        self.assertIn("revoked", wick.error("cat", f"{reader}/f"))
        self.assertEqual(wick.text("cat", "/assets/f"), "mesh")
        for root in ("/", ".", "..", "assets/.."):
            self.assertIn("your own login", wick.error("cap", "revoke", root))
        wick.error("cap", "restrict", "/assets", "x", status=2)

    def assert_restores_nothing(self, *words: str) -> None:
        done = self.cluster.run("--json", "restore", "-r", *words, status=1)
        self.assertIn(b"nothing was restored", done.stdout)

    def test_restoring_a_tree_tells_of_a_directory_whose_name_has_been_taken(self) -> None:
        wick = self.cluster
        wick.run("mkdir", "-p", "/remade/out")
        self.put("/remade/out/frame", b"pixels")
        wick.run("rm", "-r", "/remade/out")
        wick.run("mkdir", "/remade/out")
        for top in ("/remade", "/remade/out"):
            said = wick.run("restore", "-r", top, status=1).stderr
            self.assertIn(b"out has taken the name of a removed directory", said)
            self.assert_restores_nothing("--within", "0s", top)
        for top in ("/remade", "/remade/out"):
            wick.run("mv", "/remade/out", f"/remade/new{len(top)}")
            self.assertEqual(wick.json("restore", "-r", top), {"restored": 2})
            self.assertEqual(wick.text("cat", "/remade/out/frame"), "pixels")
            self.assert_restores_nothing(top)
            wick.run("rm", "-r", "/remade/out")
            wick.run("mkdir", "/remade/out")
        wick.run("seal", "/remade", "/remade-v1")
        self.assert_restores_nothing("/remade-v1/out")

    def test_so_it_does_of_a_sealed_one(self) -> None:
        wick = self.cluster
        wick.run("mkdir", "-p", "/published/source")
        self.put("/published/source/frame", b"pixels")
        wick.run("seal", "/published/source", "/published/v1")
        wick.run("rm", "-r", "/published/v1")
        wick.run("mkdir", "/published/v1")
        for top in ("/published", "/published/v1"):
            said = wick.run("restore", "-r", top, status=1).stderr
            self.assertIn(b"v1 has taken the name of a removed directory", said)
        wick.run("mv", "/published/v1", "/published/newcomer")
        self.assertEqual(wick.json("restore", "-r", "/published"), {"restored": 1})
        self.assertEqual(wick.text("cat", "/published/v1/frame"), "pixels")
        self.assert_restores_nothing("/published")
        wick.run("mv", "/published/v1", "/published/v0")
        wick.run("mkdir", "/published/v1")
        self.assert_restores_nothing("/published")

    def test_restoring_a_tree_skips_the_copy_of_a_failed_seal(self) -> None:
        wick = self.cluster
        wick.run("mkdir", "-p", "/looped/tree")
        wick.run("ln", "/looped/tree", "/looped/tree/loop")
        wick.run("seal", "/looped/tree", "/looped/v1", status=1)
        wick.run("mkdir", "/looped/.sealing-notes")
        wick.run("rm", "/looped/.sealing-notes")
        wick.run("restore", "-r", "/looped")
        self.assertEqual(wick.text("ls", "/looped").split(), [".sealing-notes", "tree"])

    def test_a_job_cannot_start_in_an_empty_target(self) -> None:
        self.assertIn("empty", self.cluster.error("submit", "--cwd", "", "--", "true", status=2))

    def test_history_restore_and_seal(self) -> None:
        wick = self.cluster
        wick.run("mkdir", "-p", "/kit/bin")
        for data in (b"one", b"two"):
            self.put("/kit/bin/cc", data)
        wick.run("seal", "/kit", "/kit-v2")
        (first,) = wick.json("history", "/kit/bin/cc")
        wick.run("restore", "/kit/bin/cc", first["version"])
        wick.run("rm", "-r", "/kit")
        self.assertEqual(wick.json("restore", "-r", "/kit"), {"restored": 3})
        self.assertEqual(wick.text("cat", "/kit/bin/cc"), "one")
        self.assertEqual(wick.text("cat", "/kit-v2/bin/cc"), "two")
        wick.error("rm", "/kit-v2/bin/cc")
        wick.run("forget", "-r", "/kit")
        self.assertEqual(wick.json("history", "/kit/bin/cc"), [])
        self.assertEqual(wick.json("fsck", "--read")["problems"], [])

    def test_the_benchmark_checks_its_answers_and_cleans_up(self) -> None:
        works = ("lookups", "changes", "links", "renames")
        figures = self.cluster.json("bench", "names", "--names", 2000, "--clients", 8, "--threads", 2,
                                    "--duration", "1s", *(f"--work={work}" for work in works))
        self.assertEqual(figures["names"], 2000)
        self.assertLessEqual(set(works), set(figures))
        self.assertNotIn("bench-names", self.cluster.text("ls", "/"))
