"""Bringing a tree in again and again, sparse files, and what takes the space."""

import os
import subprocess

from cluster import ClusterTest

MIB = 1 << 20


class MoveIn(ClusterTest):
    shape = {"processors": 1}

    def test_a_second_put_saves_only_what_changed(self):
        cluster, tree = self.cluster, self.cluster.scratch / "show"
        (tree / "shot").mkdir(parents=True)
        sizes = {"same": 10, "shot/large": MIB, "edited": 10, "shot/disguised": MIB, "mode": 1}
        for name, size in sizes.items():
            (tree / name).write_bytes(os.urandom(size))
        (tree / "link").symlink_to("same")
        os.utime(tree / "shot/large", (1, 1))
        self.assertEqual(cluster.json("put", "-r", tree, "/show"),
                         {"files": 5, "bytes": 2 * MIB + 21, "unchanged": 0})
        self.assertEqual(cluster.json("put", "-r", tree, "/show"),
                         {"files": 0, "bytes": 0, "unchanged": 6})

        before = (tree / "shot/disguised").stat()
        for name, size in {"edited": 10, "shot/disguised": MIB}.items():
            (tree / name).write_bytes(os.urandom(size))
        os.utime(tree / "shot/disguised", ns=(before.st_atime_ns, before.st_mtime_ns))
        (tree / "mode").chmod(0o700)
        self.assertEqual(cluster.json("put", "-r", tree, "/show"),
                         {"files": 3, "bytes": MIB + 11, "unchanged": 3})
        self.assertEqual(cluster.run("cat", "/show/shot/disguised").stdout,
                         (tree / "shot/disguised").read_bytes())

    def test_what_is_not_kept_is_said_once(self):
        tree = self.cluster.scratch / "marked"
        tree.mkdir()
        for name in "abc":
            (tree / name).touch()
            os.setxattr(tree / name, "user.colour", b"red")
        os.link(tree / "a", tree / "d")
        self.assertRegex(self.cluster.error("put", "-r", tree, "/marked", status=0),
                         "not kept: the extended attributes and ACLs of 4 names.*hard links of 2 names")

    def test_sparse_files_keep_their_bytes_and_their_holes(self):
        cluster, tree = self.cluster, self.cluster.scratch / "sparse"
        tree.mkdir()
        shapes = {"hole": [], "head": [0], "middle": [3 * MIB + 5], "tail": [9 * MIB - 4]}
        for name, offsets in shapes.items():
            with open(tree / name, "wb") as file:
                file.truncate(9 * MIB)
                for offset in offsets:
                    os.pwrite(file.fileno(), b"data", offset)
        cluster.run("put", "-r", tree, "/put")
        for kind in ("gnu", "posix"):
            tar = subprocess.check_output(["tar", "-cS", f"--format={kind}", "-C", tree, "."])
            cluster.run("import", "-", f"/{kind}", input=tar)
        cluster.run("import", "-", "/again", input=cluster.run("export", "/gnu").stdout)
        for way in ("put", "gnu", "posix", "again"):
            cluster.run("get", "-r", f"/{way}", cluster.scratch / way)
            for original in tree.iterdir():
                copy = cluster.scratch / way / original.name
                self.assertTrue(copy.read_bytes() == original.read_bytes(), copy)
                self.assertLess(copy.stat().st_blocks * 512, 2 * MIB)

    def test_du_counts_each_file_once_and_follows_no_link(self):
        cluster = self.cluster
        for path, size in {"/du/a/deep/x": 5000, "/du/a/y": 1, "/du/b/z": 70_000, "/far/w": 9}.items():
            cluster.run("mkdir", "-p", os.path.dirname(path))
            cluster.run("put", "-", path, input=bytes(size))
        cluster.run("ln", "/du/b/z", "/du/b/again")
        cluster.run("ln", "/far", "/du/a/far")
        cluster.run("seal", "/far", "/du/c")
        self.assertEqual(cluster.json("du", "/du"), {"bytes": 75_010, "files": 4, "entries": [
            {"name": "b", "bytes": 70_000, "files": 1}, {"name": "a", "bytes": 5001, "files": 2},
            {"name": "c", "bytes": 9, "files": 1}]})
        self.assertRegex(cluster.text("du", "/du"), r"(?s)KiB +1 file +b\n.*4 files +total$")

    def test_du_gives_names_as_they_are_in_json(self):
        names = [os.fsdecode(b"caf\xe9"), "back\\slash", "two\nlines"]
        for name in names:
            self.cluster.run("mkdir", "-p", f"/odd/{name}")
        self.assertCountEqual([entry["name"] for entry in self.cluster.json("du", "/odd")["entries"]], names)

    def test_a_put_goes_into_a_linked_directory_and_keeps_the_link(self):
        cluster, tree = self.cluster, self.cluster.scratch / "home"
        (tree / "current").mkdir(parents=True)
        (tree / "current/scene").write_text("mine")
        cluster.run("mkdir", "-p", "/linked/home")
        cluster.run("mkdir", "/linked/shared")
        cluster.run("ln", "/linked/shared", "/linked/home/current")
        cluster.run("put", "-r", tree, "/linked/home")
        self.assertEqual(cluster.text("cat", "/linked/shared/scene"), "mine")

        (tree / "current/scene").write_text("again")
        cluster.run("ln", cluster.text("cap", "restrict", "/linked/shared", "r"), "/linked/home/current")
        cluster.run("put", "-r", tree, "/linked/home", status=1)
        self.assertEqual(cluster.text("cat", "/linked/home/current/scene"), "mine")

    def test_the_doctor_calls_a_processor(self):
        checks = {check["check"]: check for check in self.cluster.json("doctor", status=None)}
        self.assertRegex(checks["processor"]["detail"], "^p0 answers at")

    def test_the_doctor_finds_a_table_of_neighbours_that_is_too_small(self):
        def finding(limit, entries, overflows):
            staging = f"""cd /proc/sys/net/ipv4/neigh && mount -t tmpfs none . && mkdir $PWD/default &&
                echo {limit} > $PWD/default/gc_thresh3 && mount -t tmpfs none /proc/$$/net &&
                mkdir /proc/$$/net/stat &&
                printf 'entries table_fulls\\n%08x %08x\\n%08x 00000000\\n' {entries} {overflows} {entries} \\
                > /proc/$$/net/stat/arp_cache && exec "$@" """
            wrapper = ["unshare", "--user", "--map-root-user", "--mount", "--net", "sh", "-c", staging, "-"]
            with self.new_cluster().start("doctor", wrapper=wrapper, stdout=subprocess.PIPE) as doctor:
                return doctor.communicate()[0].decode()

        self.assertRegex(finding(1024, 300, 0), "ok +neighbours +Linux knows 300 machines")
        self.assertRegex(finding(1024, 800, 0), "FAIL neighbours .*nearly used up.*gc_thresh3=16384")
        self.assertRegex(finding(1024, 300, 5), "FAIL neighbours .*too few")
        self.assertRegex(finding(16384, 1100, 5), "ok +neighbours")

    def test_deep_nesting_in_a_login_is_refused(self):
        login = self.cluster.scratch / "deep.toml"
        dotted = ".".join(["a"] * 200_000)
        for text in (f"{dotted} = 1", f"[{dotted}]", f"[[{dotted}]]", f"a = {{{dotted} = 1}}",
                     "a = " + "[" * 200_000, "a = " + "{a = " * 200_000,
                     ".".join(['"a"'] * 200_000) + " = 1"):
            login.write_text(f'# it\'s "fine"\n{text}\n')
            self.assertIn("line 2: keys or values are nested too deeply",
                          self.cluster.error("ls", "/", env={"WICK_LOGIN": str(login)}))
