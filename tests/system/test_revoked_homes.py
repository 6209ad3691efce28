"""A directory's home entry stops working if the directory is revoked any other way than through it."""

import tomllib
from pathlib import Path

from cluster import ClusterTest

import wick


class RevokedHomes(ClusterTest):
    def share(self, top: str) -> tuple[str, str]:
        """The home of a directory that has a file, and a link to it with every right."""
        home, link = f"{top}/project", f"{top}/link"
        self.cluster.run("mkdir", "-p", home)
        self.cluster.run("put", "-", f"{home}/work", input=b"kept")
        self.cluster.run("ln", home, link)
        return home, link

    def test_ending_a_share_at_its_link_does_not_cut_the_owner_off(self) -> None:
        cluster = self.cluster
        home, link = self.share("/ended")
        for target in (link, link + "/", cluster.text("cap", "show", "/ended") + "/link"):
            self.assertIn("home", cluster.error("cap", "revoke", target))
        self.assertEqual(cluster.text("cat", f"{home}/work"), "kept")
        cluster.run("cap", "revoke", home)
        self.assertIn("revoked", cluster.error("cat", f"{link}/work"))
        cluster.run("rm", link)
        self.assertEqual(cluster.text("cat", f"{home}/work"), "kept")

    def test_a_link_that_may_not_revoke_is_told_so(self) -> None:
        home, link = self.share("/narrow")
        self.cluster.run("ln", self.cluster.text("cap", "restrict", home, "rw"), link)
        self.assertIn("right", self.cluster.error("cap", "revoke", link))

    def test_a_link_can_be_given_the_new_capability_on_purpose(self) -> None:
        cluster = self.cluster
        home, link = self.share("/meant")
        self.assertEqual(cluster.text("cap", "revoke", "--link", link), cluster.text("cap", "show", link))
        self.assertIn("revoked", cluster.error("cat", f"{home}/work"))
        self.assertEqual(cluster.text("cat", f"{link}/work"), "kept")

    def test_fsck_names_a_revoked_home_until_it_is_mended(self) -> None:
        cluster = self.cluster
        home, link = self.share("/checked")
        fresh = cluster.text("cap", "revoke", cluster.text("cap", "show", home))
        self.assertRegex(cluster.text("fsck", "/checked"), "/project: .*revoked")
        self.assertEqual(cluster.json("fsck", "/checked")["revoked_homes"], ["/project"])
        cluster.run("ln", fresh, "/checked/new")
        cluster.run("mv", "/checked/new", home)
        self.assertEqual(cluster.json("fsck", "/checked")["revoked_homes"], [])
        self.assertEqual(cluster.text("cat", f"{home}/work"), "kept")
        self.assertIn("revoked", cluster.error("cat", f"{link}/work"))

    def test_an_administrator_can_remove_a_revoked_home(self) -> None:
        cluster = self.cluster
        home, link = self.share("/lost")
        cluster.run("cap", "revoke", cluster.text("cap", "show", home))
        self.assertEqual(cluster.text("cap", "recover", home), cluster.text("cap", "show", home))
        self.assertEqual(cluster.text("cat", f"{home}/work"), "kept")
        self.assertIn("revoked", cluster.error("cat", f"{link}/work"))
        cluster.run("rm", "-r", home)

    def test_a_recovered_name_has_only_the_rights_that_it_had(self) -> None:
        with wick.connect(self.cluster.dir) as system:
            system.mkdir("/far")
            file = system.save("/far/file", b"kept").capability
            system.link("/reader", system.restrict(file, "r"))
            system.link("/second", file)
            fresh = system.revoke("/second")
            system.unlink("/second")
            self.assertEqual(self.cluster.json("fsck", "/far")["revoked_links"], ["/file"])
            for _ in range(2):
                self.assertEqual(system.recover_capability("/reader"), system.restrict(fresh, "r"))
                self.assertEqual(system.read("/reader"), b"kept")
            self.assertRaises(wick.Error, system.read, "/far/file")
            self.assertRaises(wick.Error, system.read, file)

    def test_recovering_a_capability_changes_no_name(self) -> None:
        cluster = self.cluster
        home, _ = self.share("/bare")
        cluster.run("seal", home, "/bare/sealed")
        for path in (f"{home}/work", home):
            fresh = cluster.text("cap", "revoke", cluster.text("cap", "show", path))
            dead = cluster.text("cap", "show", path)
            self.assertEqual(cluster.json("cap", "recover", dead)["capability"], fresh)
            self.assertIn("revoked", cluster.error("cat", f"{home}/work"))
        self.assertIn("sealed", cluster.error("cap", "recover", "/bare/sealed/work"))
        copy = cluster.text("cap", "recover", cluster.text("cap", "show", "/bare/sealed/work"))
        self.assertEqual(cluster.text("cat", copy), "kept")

    def test_only_an_administrator_recovers(self) -> None:
        cluster = self.cluster
        login = Path(cluster.text("user", "add", "ann"))
        ann, plain = {"WICK_LOGIN": str(login)}, login.read_text()
        cluster.run("mkdir", "/mine", env=ann)
        cluster.run("cap", "revoke", cluster.text("cap", "show", "/users/ann/mine"))
        self.assertIn("administrator", cluster.error("cap", "recover", "/mine", env=ann))
        admin = tomllib.loads((cluster.dir / "login.toml").read_text())["admin_pass"]
        for not_enough in (tomllib.loads(plain)["run_pass"], cluster.text("cap", "restrict", admin, "rw")):
            login.write_text(f'{plain}admin_pass = "{not_enough}"\n')
            cluster.error("cap", "recover", "/mine", env=ann)
        self.assertIn("revoked", cluster.error("ls", "/mine", env=ann))
        self.assertIn("files and directories", cluster.error("cap", "recover", admin))
