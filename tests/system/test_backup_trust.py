"""What nobody checks of a backup: that a whole one is kept, with its outdated marks and hard links."""

from cluster import ClusterTest


class BackupTrust(ClusterTest):
    shape = {"processors": 1}

    def setUp(self):
        self.vault = self.cluster.scratch / self._testMethodName

    def test_prune_spares_the_only_whole_backup(self):
        for day in (b"monday ", b"TUESDAY "):
            self.cluster.run("put", "-", "/scene", input=day * 200)
            self.cluster.run("backup", "create", self.vault)
        for pack in filter(lambda path: path.is_file(), (self.vault / "packs").rglob("*")):
            pack.write_bytes(pack.read_bytes().replace(b"TUESDAY", b"UUESDAY", 1))
        self.cluster.run("backup", "prune", self.vault, "--keep", 1, "--yes", status=1)
        verified = self.cluster.run("backup", "verify", self.vault, status=1)
        self.assertIn(b"the newest without such a fault", verified.stderr)

    def test_a_restored_output_is_still_outdated(self):
        def bake(ending, status):
            script = f"cmp -s model stamp || {{ cp model cache; cp model stamp; {ending}; }}; test -s cache"
            return self.cluster.run("run", "--cwd=/shot", "--output=cache", "sh", "-c", script, status=status)

        self.cluster.run("mkdir", "/shot")
        for model, status in ((b"old", 0), (b"new", 1)):
            self.cluster.run("put", "-", "/shot/model", input=model)
            bake(f"exit {status}", status)
        self.cluster.run("backup", "create", self.vault)
        self.cluster.run("rm", "-r", "/shot")
        self.cluster.run("backup", "restore", self.vault, "--only", "/shot")
        bake("true", 125)
        self.cluster.run("rm", "/shot/stamp")
        bake("true", 0)
        self.assertEqual(self.cluster.text("cat", "/shot/cache"), "new")

    def test_the_hard_links_that_a_job_has_saved_together_come_back_as_such(self):
        def names_by_inode(folder):
            listed = self.cluster.text("run", "--cwd", folder, "sh", "-c", "stat -c '%i %n %h' *")
            files = {}
            for inode, name, links in map(str.split, listed.splitlines()):
                files.setdefault(inode, []).append((name, links))
            return sorted(files.values())

        script = "for n in 1 2 3 4; do echo x > a$n; ln a$n b$n; done"
        self.cluster.run("mkdir", "/job")
        self.cluster.run("run", "--cwd=/job", "sh", "-c", script)
        self.cluster.run("backup", "create", self.vault)
        self.cluster.run("backup", "restore", self.vault, "--only", "/job", "--to", "/copy")
        self.assertEqual(names_by_inode("/copy"), [[(f"a{n}", "2"), (f"b{n}", "2")] for n in range(1, 5)])
        self.assertEqual(self.cluster.json("fsck", "/")["problems"], [])
