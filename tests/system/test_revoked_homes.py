"""A directory's home entry stops working if the directory is revoked any other way than through it."""

from cluster import ClusterTest, known_bug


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

    @known_bug("nobody can remove a directory whose new capability has been lost")
    def test_an_administrator_can_remove_a_revoked_home(self) -> None:
        home, _ = self.share("/lost")
        self.cluster.run("cap", "revoke", self.cluster.text("cap", "show", home))
        self.cluster.run("rm", "-r", home)
