"""Open bugs of backups, which the README describes."""

from cluster import ClusterTest, known_bug


class KnownBackupBugs(ClusterTest):
    shape = {"processors": 1}

    def setUp(self):
        self.vault = self.cluster.scratch / self._testMethodName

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
