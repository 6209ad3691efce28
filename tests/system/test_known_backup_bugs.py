"""Open bugs of backups, which the README describes."""

from cluster import ClusterTest, known_bug


class KnownBackupBugs(ClusterTest):
    shape = {"processors": 1}

    def setUp(self):
        self.vault = self.cluster.scratch / self._testMethodName

    @known_bug("prune reads no file's bytes, and so may keep only a damaged backup")
    def test_prune_spares_the_only_whole_backup(self):
        for day in (b"monday ", b"TUESDAY "):
            self.cluster.run("put", "-", "/scene", input=day * 200)
            self.cluster.run("backup", "create", self.vault)
        for pack in filter(lambda path: path.is_file(), (self.vault / "packs").rglob("*")):
            pack.write_bytes(pack.read_bytes().replace(b"TUESDAY", b"UUESDAY", 1))
        self.cluster.run("backup", "prune", self.vault, "--keep", 1, "--yes", status=None)
        verified = self.cluster.run("backup", "verify", self.vault, status=None)
        self.assertNotIn("no backup there is whole", verified.stderr.decode().rpartition("; ")[2])

    @known_bug("a backup drops the mark that a failed task leaves on its output")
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
        status = bake("true", None).returncode
        self.assertNotEqual((status, self.cluster.text("cat", "/shot/cache")), (0, "old"))

    @known_bug("a user's folder that is restored alone has only plain links to their shows")
    def test_a_lead_whose_home_is_restored_still_leads(self):
        self.cluster.run("show", "create", "moth")
        lea = {"WICK_LOGIN": self.cluster.text("user", "add", "lea")}
        self.cluster.run("user", "add", "ann")
        self.cluster.run("show", "grant", "moth", "lea", "--role", "lead")
        self.cluster.run("backup", "create", self.vault)
        self.cluster.run("rm", "-r", "/shows", env=lea)
        self.cluster.run("backup", "restore", self.vault, "--only", "/users/lea")
        self.cluster.run("show", "grant", "moth", "ann", "--role", "artist", env=lea)
