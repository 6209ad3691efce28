"""`wick user renew` ends a login, and unless told otherwise its jobs and its root."""

import os
import shutil
import tomllib
from pathlib import Path
from unittest import mock

from cluster import ClusterTest, eventually

import wick

# It saves, waits for /go, and then locks and saves again.
WORK = "cd /wick; echo 1 >began; until [ -e go ]; do sleep 0.05; done; flock began cp go done"


class RenewedLogins(ClusterTest):
    shape = {"processors": 1}

    def add(self, name: str) -> tuple[dict[str, str], dict[str, str]]:
        """The user's login, and a copy that renewing leaves as it is."""
        login = self.cluster.text("user", "add", name)
        return {"WICK_LOGIN": login}, {"WICK_LOGIN": shutil.copy(login, f"{login}.leaked")}

    def start_work(self, user: dict[str, str]) -> str:
        job = self.cluster.text("submit", "--", "sh", "-c", WORK, env=user)
        eventually(lambda: "began" in self.cluster.text("ls", "/", env=user))
        return job

    def test_the_old_login_can_do_nothing_and_its_jobs_go_on(self) -> None:
        cluster = self.cluster
        ann, leaked = self.add("ann")
        running = self.start_work(leaked)
        queued = cluster.text("submit", "--after", running, "--", "cp", "done", "later", env=leaked)
        for _ in range(2):
            self.assertEqual(cluster.json("user", "renew", "--keep-jobs", "ann")["login"], ann["WICK_LOGIN"])
        for words in (["ls"], ["put", "-", "/late"], ["kill", running], ["jobs"], ["submit", "--", "true"],
                      ["segment", "create", "p0", "1K"]):
            self.assertIn("not valid", cluster.run(*words, env=leaked, status=None).stderr.decode())
        self.assertEqual(len(cluster.json("jobs", env=ann)["jobs"]), 2)
        content = b"large" * 200_000
        cluster.run("put", "-", "/go", input=content, env=ann)
        cluster.run("wait", queued, env=ann)
        self.assertEqual(cluster.run("cat", "/later", env=ann).stdout, content)

    def test_a_thiefs_jobs_and_root_end(self) -> None:
        cluster = self.cluster
        hal, leaked = self.add("hal")
        self.start_work(leaked)
        cluster.run("submit", "--paused", "--", "true", env=leaked)
        root = cluster.text("cap", "show", "/", env=leaked)
        with mock.patch.dict(os.environ, PATH=cluster.env["PATH"]):
            wick.renew_user("hal", dir=cluster.dir, keep_jobs=True)
        cluster.run("ls", root)
        cluster.run("user", "renew", "hal")
        self.assertEqual([job["state"] for job in cluster.json("jobs", env=hal)["jobs"]], ["killed"] * 2)
        cluster.error("ls", root)
        self.assertEqual(cluster.text("run", "--", "cat", "/wick/began", env=hal), "1")
        self.assertEqual(cluster.text("cat", "/users/hal/began"), "1")

    def test_a_root_that_another_user_has_too_is_spared(self) -> None:
        self.add("ivy")
        self.cluster.run("ln", "/users/ivy", "/users/joe")
        joe, _ = self.add("joe")
        self.assertIn(b"not been revoked", self.cluster.run("user", "renew", "ivy").stderr)
        self.cluster.run("ls", env=joe)

    def test_what_a_thief_has_noted_below_the_root_ends(self) -> None:
        _, leaked = self.add("kim")
        self.cluster.run("mkdir", "/shots", env=leaked)
        noted = self.cluster.text("cap", "show", "/shots", env=leaked)
        self.cluster.run("user", "renew", "kim")
        self.cluster.error("ls", noted)

    def test_another_logins_task_there_saves_its_output(self) -> None:
        cluster = self.cluster
        self.add("quinn")
        cluster.run("mkdir", "/signs")
        script = "echo kept >out; cd /wick/signs; echo >began; until [ -e go ]; do sleep 0.05; done"
        job = cluster.text("submit", "--cwd", "/users/quinn", "--output", "out", "--", "sh", "-c", script)
        eventually(lambda: "began" in cluster.text("ls", "/signs"))
        cluster.run("user", "renew", "quinn")
        cluster.run("mkdir", "/signs/go")
        cluster.run("wait", job)
        self.assertEqual(cluster.text("cat", "/users/quinn/out"), "kept")

    def test_and_a_file_that_it_still_has_open(self) -> None:
        cluster = self.cluster
        self.add("rae")
        cluster.run("mkdir", "/cues")
        script = ("exec 3>out; echo a >&3; cd /wick/cues; sleep 0; echo >began; "
                  "until [ -e go ]; do sleep 0.05; done; echo b >&3")
        job = cluster.text("submit", "--cwd", "/users/rae", "--", "sh", "-c", script)
        eventually(lambda: "began" in cluster.text("ls", "/cues"))
        cluster.run("user", "renew", "rae")
        cluster.run("mkdir", "/cues/go")
        cluster.run("wait", job)
        self.assertEqual(cluster.text("cat", "/users/rae/out").split(), ["a", "b"])

    def test_revoking_the_new_run_pass_still_ends_them(self) -> None:
        cluster = self.cluster
        bob, _ = self.add("bob")
        job = self.start_work(bob)
        cluster.run("user", "renew", "--keep-jobs", "bob")
        cluster.run("cap", "revoke", tomllib.loads(Path(bob["WICK_LOGIN"]).read_text())["run_pass"])
        self.assertNotEqual(cluster.run("wait", job, status=None).returncode, 0)

    def test_it_undoes_what_a_thief_has_done_to_the_login(self) -> None:
        cluster = self.cluster
        cat, leaked = self.add("cat")
        cluster.run("put", "-", "/work", input=b"kept", env=cat)
        cluster.run("mv", "/users/cat", "/moved")
        login = tomllib.loads(Path(leaked["WICK_LOGIN"]).read_text())
        cluster.run("cap", "revoke", login["root"], env=leaked)
        with wick.connect(cluster.dir) as system:
            system.destroy(login["run_pass"])
        cluster.run("user", "renew", "cat")
        self.assertEqual(cluster.text("run", "--", "cat", "/wick/work", env=cat), "kept")
        cluster.error("jobs", env=leaked)

    def test_a_root_that_came_from_a_backup_is_revoked_with_its_user(self) -> None:
        cluster = self.cluster
        fay, _ = self.add("fay")
        cluster.run("rm", "-r", "/users/fay")
        cluster.run("mkdir", "/users/fay")
        cluster.run("user", "renew", "fay")
        root = cluster.text("cap", "show", "/", env=fay)
        cluster.run("ls", root)
        cluster.run("user", "remove", "fay")
        cluster.error("ls", root)

    def test_segments_stay_until_the_user_is_removed(self) -> None:
        cluster = self.cluster
        gus, _ = self.add("gus")
        segment = cluster.text("segment", "create", "p0", "1K", env=gus)
        process = cluster.text("spawn", "--on", "p0", "--", "sleep", 600, env=gus)
        cluster.run("user", "renew", "gus")
        self.assertIn(b"login was revoked", cluster.run("wait", process, status=None).stderr)
        cluster.run("stat", segment, env=gus)
        cluster.run("user", "remove", "gus")
        eventually(lambda: cluster.run("stat", segment, status=None).returncode == 1)

    def test_a_linked_root_gains_no_right(self) -> None:
        cluster = self.cluster
        for folder in ("/library", "/users"):
            cluster.run("mkdir", "-p", folder)
        cluster.run("ln", cluster.text("cap", "restrict", "/library", "r"), "/users/dan")
        dan, _ = self.add("dan")
        cluster.run("user", "renew", "dan")
        cluster.run("ls", env=dan)
        self.assertIn("right", cluster.error("mkdir", "/mine", env=dan))

    def test_what_is_refused_leaves_the_login_working(self) -> None:
        cluster = self.cluster
        eve, _ = self.add("eve")
        other, _ = self.add("other")
        self.assertIn("administrator", cluster.error("user", "renew", "eve", env=other))
        self.assertIn("exists", cluster.error("user", "renew", "eve", "--login", other["WICK_LOGIN"]))
        self.assertIn("administrator", cluster.error("user", "renew", "admin"))
        self.assertIn("no user", cluster.error("user", "renew", "nobody"))
        cluster.run("ls", env=eve)
