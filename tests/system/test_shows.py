"""Shows, as their members use them: by the command, in Python, on a mount and in jobs."""

import errno
import os
import unittest
from pathlib import Path
from unittest import mock

from cluster import ClusterTest, eventually, known_bug
from mounts import Mount, failing_with, shell

import wick

# Its present folder is inside the show, so no later path goes through the link that is taken away.
INSIDE = """cat f; echo early > out; exec 3< g; echo > /wick/began
until [ -e /wick/go ]; do sleep 0.05; done
cat f || echo no read; test -e later || echo no later; cat <&3 || echo no open file
(echo x > late) || echo no save; cat /wick/shows/$OTHER/f; echo still > /wick/own"""


class Shows(ClusterTest):
    shape = {"processors": 2, "workstations": 2}

    def setUp(self) -> None:
        tag = os.urandom(4).hex()
        self.show = f"s{tag}"
        self.top = f"/shows/{self.show}"
        self.cluster.run("show", "create", self.show)
        self.lead, self.ann, self.bob = (f"{name}{tag}" for name in ("lea", "ann", "bob"))
        self.logins = {user: {"WICK_LOGIN": self.cluster.text("user", "add", user)}
                       for user in (self.lead, self.ann, self.bob)}
        self.cluster.run("show", "grant", self.show, self.lead, "--role", "lead")
        for user in (self.ann, self.bob):
            self.by(self.lead, "show", "grant", self.show, user, "--role", "artist")
        self.by(self.ann, "mkdir", "-p", f"{self.top}/shot/assets")
        self.by(self.ann, "put", "-", f"{self.top}/shot/f", input=b"secret\n")

    def by(self, user: str, *words: str, **options) -> str:
        return self.cluster.text(*words, env=self.logins[user], **options)

    def refusal(self, user: str, *words: str) -> str:
        return self.cluster.error(*words, env=self.logins[user])

    def jobs_for(self, user: str) -> list[dict]:
        return self.cluster.json("jobs", "--show", self.show, env=self.logins[user])["jobs"]

    def mount(self, user: str | None) -> Path:
        wrapper = ["env", f"WICK_LOGIN={self.logins[user]['WICK_LOGIN']}"] if user else []
        mount = Mount(self.cluster, "w1", wrapper=wrapper)
        self.addCleanup(mount.close)
        return mount.path

    def test_it_is_a_real_directory_on_a_mount_and_in_a_job(self) -> None:
        script = (f"cd shows; find {self.show} -type d; cd {self.show}/shot; pwd -P; "
                  f"rmdir ../../{self.show} 2>&1 || :")
        in_job = self.by(self.bob, "run", "sh", "-c", script)
        home = self.mount(self.bob)
        for top, printed in ((home, shell(script, home)), ("/wick", in_job)):
            *found, refusal = printed.splitlines()
            self.assertEqual(found, [self.show, f"{self.show}/shot", f"{self.show}/shot/assets",
                                     f"{top}{self.top}/shot"])
            self.assertIn("busy", refusal)

    def test_removing_a_members_folder_spares_the_show(self) -> None:
        shell(f"rm -r users/{self.ann}", self.mount(None))
        self.cluster.run("run", "sh", "-c", f"find users/{self.bob} > /dev/null; rm -r users/{self.bob}")
        self.assertEqual(self.cluster.text("cat", f"{self.top}/shot/f"), "secret")

    def test_an_artist_uses_every_way_to_save(self) -> None:
        (self.cluster.scratch / "big").write_bytes(os.urandom(3 << 20))
        self.by(self.ann, "put", str(self.cluster.scratch / "big"), f"{self.top}/shot/big")
        archive = self.cluster.run("export", f"{self.top}/shot").stdout
        self.by(self.ann, "import", "-", f"{self.top}/imported", input=archive)
        self.by(self.ann, "mkdir", "/own")
        self.by(self.ann, "put", "-", "/own/g", input=b"mine")
        self.by(self.ann, "seal", "/own", f"{self.top}/sealed")
        work = "mkdir -p d/e; cp big d/e/; mv d/e e; ln e/big e/twin; echo more >> f; rm -r d; ls e"
        self.assertEqual(self.by(self.ann, "run", "--cwd", f"{self.top}/shot", "sh", "-ec", work),
                         "big\ntwin")
        shell(f"rm -r e; {work}", self.mount(self.ann) / f"shows/{self.show}/shot")
        self.by(self.lead, "show", "revoke", self.show, self.ann)
        self.assertEqual(self.by(self.bob, "cat", f"{self.top}/shot/f"), "secret\nmore\nmore")
        self.assertEqual(self.by(self.bob, "cat", f"{self.top}/sealed/g"), "mine")
        self.cluster.run("fsck")

    def test_a_mount_refuses_what_is_reserved_and_notices_its_release(self) -> None:
        shot = self.mount(self.ann) / f"shows/{self.show}/shot"
        (shot / "assets/hero").write_text("published")
        inside = os.open(shot / "assets", os.O_PATH)
        self.addCleanup(os.close, inside)
        for name in ("assets", "f"):
            self.by(self.lead, "show", "reserve", f"{self.top}/shot/{name}")
        for change in (lambda: open(shot / "f", "w"), lambda: open(shot / "assets/new", "w"),
                       (shot / "f").unlink, lambda: shot.rename(shot.with_name("moved")),
                       lambda: (shot / "f").chmod(0o600), lambda: os.unlink("hero", dir_fd=inside)):
            with failing_with(self, errno.EACCES):
                change()
        self.by(self.lead, "run", "--cwd", f"{self.top}/shot/assets", "sh", "-ec",
                "mkdir -p a/b; echo 1 > a/b/c")
        script = "(echo x > assets/a/b/c) || (echo x > f) || mv assets old || rm f || echo refused"
        self.assertEqual(self.by(self.ann, "run", "--cwd", f"{self.top}/shot", "sh", "-c", script), "refused")
        self.by(self.lead, "show", "release", f"{self.top}/shot")
        shell("echo x > f; echo x > assets/a/b/c; mv ../shot ../moved", shot)

    def test_a_running_job_loses_the_show_and_nothing_else(self) -> None:
        other = f"{self.show}-other"
        self.cluster.run("show", "create", other)
        self.cluster.run("show", "grant", other, self.ann, "--role", "viewer")
        self.cluster.run("put", "-", f"/shows/{other}/f", input=b"other\n")
        self.cluster.run("put", "-", f"{self.top}/shot/g", input=os.urandom(20 << 20))
        jobs = {}
        for user in (self.ann, self.bob):
            script = INSIDE if user == self.ann else INSIDE.replace("cat <&3", ":").replace("cat /wick", ": ")
            jobs[user] = self.by(user, "submit", "--cwd", f"{self.top}/shot", "--env", f"OTHER={other}", "--",
                                 "sh", "-c", script)
            eventually(lambda: "began" in self.by(user, "ls", "/"))
        self.by(self.lead, "show", "revoke", self.show, self.ann)
        self.cluster.run("put", "-", f"{self.top}/shot/later")
        for user, job in jobs.items():
            self.by(user, "put", "-", "/go")
            self.by(user, "wait", job, status=None)
            self.assertEqual(self.by(user, "cat", "/own"), "still")
            if user == self.ann:
                self.assertNotIn("late\n", self.cluster.text("ls", f"{self.top}/shot") + "\n")
        self.assertEqual(self.cluster.run("logs", jobs[self.ann]).stdout.splitlines(),
                         [b"secret", b"no read", b"no later", b"no open file", b"no save", b"other"])
        self.assertEqual(self.cluster.run("logs", jobs[self.bob]).stdout, b"secret\nsecret\n")
        self.assertEqual(self.by(self.bob, "cat", f"{self.top}/shot/out"), "early")

    def test_an_output_that_was_written_before_is_not_named_after(self) -> None:
        script = "echo frame > out; echo > /wick/began; cd /; until [ -e /wick/go ]; do sleep 0.05; done"
        job = self.by(self.ann, "submit", "--cwd", f"{self.top}/shot", "--output", "out", "--",
                      "sh", "-c", script)
        eventually(lambda: "began" in self.by(self.ann, "ls", "/"))
        self.by(self.lead, "show", "revoke", self.show, self.ann)
        self.by(self.ann, "put", "-", "/go")
        self.assertNotEqual(self.cluster.run("wait", job, status=None).returncode, 0)
        self.assertEqual(self.cluster.text("ls", f"{self.top}/shot").split(), ["assets", "f"])

    def test_a_job_cannot_keep_a_link_to_the_show(self) -> None:
        self.by(self.ann, "mv", "/shows", "/moved")
        self.by(self.ann, "run", "sh", "-c", f"ln moved/{self.show} kept; ls moved/{self.show}/shot")
        self.by(self.lead, "show", "revoke", self.show, self.ann)
        script = f"ls kept/ || ls moved/{self.show}/shot || echo gone"
        self.assertEqual(self.by(self.ann, "run", "sh", "-c", script), "gone")

    def test_a_lead_steers_the_shows_jobs_until_taken_off(self) -> None:
        script = "head -c 300000 /dev/zero | tr '\\0' x; test -e ok"
        self.by(self.ann, "run", "--cwd", self.top, "sh", "-c", script, status=1)
        self.by(self.ann, "submit", "--cwd", self.top, "sleep", "1000")
        self.by(self.ann, "run", "true")
        failed, sleeping = self.jobs_for(self.lead)
        self.assertEqual(failed["user"], self.ann)
        self.assertEqual(self.jobs_for(self.bob), [])
        self.refusal(self.bob, "kill", str(sleeping["id"]))
        self.refusal(self.lead, "logs", str(sleeping["id"] + 1))
        self.assertEqual(self.by(self.lead, "logs", str(failed["id"])), "x" * 300000)
        self.by(self.lead, "put", "-", f"{self.top}/ok")
        for verb, job in (("retry", failed), ("wait", failed), ("pause", sleeping), ("kill", sleeping)):
            self.by(self.lead, verb, str(job["id"]))
        self.cluster.run("show", "revoke", self.show, self.lead)
        self.assertIn("revoked", self.refusal(self.lead, "retry", sleeping["capability"]))

    def test_a_lead_can_only_watch_the_founders_jobs(self) -> None:
        self.cluster.run("run", "--cwd", self.top, "sh", "-c", "echo said; false", status=1)
        job = str(self.jobs_for(self.lead)[0]["id"])
        self.assertEqual(self.by(self.lead, "logs", job), "said")
        self.assertIn("right", self.refusal(self.lead, "retry", job))
        self.cluster.run("retry", job)

    def test_a_former_member_is_not_called_removed(self) -> None:
        self.by(self.ann, "run", "--cwd", self.top, "true")
        self.by(self.lead, "show", "revoke", self.show, self.ann)
        self.assertIn("(no member)", self.by(self.lead, "jobs", "--show", self.show))

    def anns_job(self, *words: str) -> str:
        """Gives its id, since its capability would let anybody steer it as Ann does."""
        self.by(self.ann, "submit", *words)
        return str(self.jobs_for(self.lead)[0]["id"])

    def failed_render(self, *options: str) -> str:
        """A job of Ann's that has run the show's script."""
        self.by(self.ann, "put", "-", f"{self.top}/render", input=b"false")
        job = self.anns_job(*(options or ("--cwd", self.top)), "--", "sh", "render")
        self.by(self.ann, "wait", job, status=1)
        return job

    def retried(self, user: str, job: str, script: str, succeeds: bool, frames: str = "all") -> str:
        """The output, after the lead has rewritten the script."""
        self.by(self.lead, "put", "-", f"{self.top}/render", input=script.encode())
        self.by(user, "retry", job, frames)
        ended = self.cluster.run("wait", job, status=None)
        self.assertEqual(ended.returncode == 0, succeeds, (script, ended.stderr))
        return self.cluster.text("logs", job)

    def test_a_retry_gives_a_lead_nothing_else_of_its_owners(self) -> None:
        self.by(self.ann, "mkdir", "/own")
        for path in ("/diary", "/own/private"):
            self.by(self.ann, "put", "-", path, input=b"private")
        self.by(self.ann, "ln", "/own", "/link")
        for name in ("own", "link"):
            self.by(self.lead, "mkdir", f"/{name}")
        job = self.failed_render()
        before = self.by(self.ann, "ls", "-l", "/"), self.by(self.ann, "ls", "-l", "/own")
        for script in ("cat /wick/diary", "cat ../../own/private", "ls /wick/own", "cat /wick/link/private",
                       "ln /wick/link kept", "ln /wick/diary kept", "mv /wick/own kept", "rm /wick/diary",
                       "echo x > /wick/new", "mkdir /wick/own/new", "chmod 0 /wick/own", "ls /wick"):
            with self.subTest(script):
                # A command that carries on has failed all the same.
                self.assertEqual(self.retried(self.lead, job, f"({script}) 2>&-; true", succeeds=False), "")
        self.assertIn("its owner can retry it", self.cluster.run("wait", job, status=None).stderr.decode())
        self.assertEqual((self.by(self.ann, "ls", "-l", "/"), self.by(self.ann, "ls", "-l", "/own")), before)
        self.assertEqual(self.retried(self.ann, job, "cat /wick/diary", succeeds=True), "private")
        # The processors now have these names in their index.
        self.assertNotIn("7", self.retried(self.lead, job, "stat -c %s /wick/diary 2>&-", succeeds=False))

    def test_a_task_that_a_lead_has_retried_keeps_what_both_have(self) -> None:
        library = f"{self.show}-library"
        self.cluster.run("show", "create", library)
        self.cluster.run("mkdir", f"/{library}")
        for path in (f"/shows/{library}/f", f"/{library}/f"):
            self.cluster.run("put", "-", path, input=b"shared\n")
        for user in (self.ann, self.lead):
            self.cluster.run("show", "grant", library, user, "--role", "viewer")
            self.cluster.run("ln", f"/{library}", f"/users/{user}/tools")
        job = self.failed_render("--cwd", self.top, "--output", "shot/out")
        script = (f"set -e; test ! -e /wick/absent; mkdir -p /wick{self.top}/new; "
                  f"cat /wick/tools/f ../{library}/f > shot/out")
        self.retried(self.lead, job, script, succeeds=True)
        self.assertEqual(self.by(self.bob, "cat", f"{self.top}/shot/out"), "shared\nshared")
        self.cluster.run("show", "revoke", library, self.lead)
        self.retried(self.lead, job, script, succeeds=False)

    def test_a_folder_is_shared_only_if_the_lead_has_every_right_of_the_owners(self) -> None:
        self.by(self.ann, "mkdir", "/own")
        self.by(self.lead, "ln", self.by(self.ann, "cap", "restrict", "/own", "rwd"), "/own")
        self.retried(self.lead, self.failed_render(), "ls /wick/own", succeeds=False)

    def test_a_lead_bounds_only_the_tasks_that_they_have_queued(self) -> None:
        self.by(self.ann, "put", "-", "/diary", input=b"private")
        job = self.anns_job("--cwd", self.top, "--paused", "--frames", "1-2", "cp", "/wick/diary", "{frame}")
        self.by(self.ann, "skip", job, "1")
        self.by(self.lead, "retry", job, "1")
        self.cluster.configure()
        self.by(self.lead, "resume", job)
        self.assertNotEqual(self.cluster.run("wait", job, status=None).returncode, 0)
        self.assertEqual(self.by(self.bob, "ls", self.top).split(), ["2", "shot"])

    def test_a_lead_retries_a_job_whose_root_is_in_the_show(self) -> None:
        job = self.failed_render("--root", self.top, "--show", self.show)
        self.assertEqual(self.retried(self.lead, job, "cat /wick/shot/f", succeeds=True), "secret")

    def test_a_lead_cannot_start_anothers_service_again(self) -> None:
        job = self.anns_job("--cwd", self.top, "--service", "sleep", "1000")
        self.by(self.lead, "kill", job)
        self.assertIn("ask its owner", self.refusal(self.lead, "retry", job))

    def test_a_retry_gives_a_lead_nothing_through_a_cancelled_dependant(self) -> None:
        self.by(self.ann, "put", "-", "/diary", input=b"private")
        render = self.failed_render()
        composite = self.by(self.ann, "submit", "--cwd", self.top, "--after", render, "--", "sh", "composite")
        self.by(self.ann, "wait", composite, status=125)
        self.by(self.lead, "put", "-", f"{self.top}/composite", input=b"cat /wick/diary")
        self.retried(self.lead, render, "true", succeeds=True)
        self.cluster.run("wait", composite, status=None)
        self.assertEqual(self.cluster.text("logs", composite), "")

    def cancelled_reader(self) -> tuple[str, str]:
        """A failed job of Ann's, and one after it that reads her diary."""
        self.by(self.ann, "put", "-", "/diary", input=b"private")
        render = self.failed_render()
        reader = self.by(self.ann, "submit", "--after", render, "cat", "/wick/diary")
        self.by(self.ann, "wait", reader, status=125)
        return render, reader

    def test_nor_does_a_skip(self) -> None:
        render, reader = self.cancelled_reader()
        self.by(self.lead, "skip", render, "all")
        self.assertIn("its owner can retry it", self.cluster.run("wait", reader, status=None).stderr.decode())
        self.assertEqual(self.cluster.text("logs", reader), "")

    def test_the_owners_retry_lifts_that_bound(self) -> None:
        render, reader = self.cancelled_reader()
        self.retried(self.lead, render, "false", succeeds=False)
        self.retried(self.ann, render, "true", succeeds=True)
        self.cluster.run("wait", reader)
        self.assertEqual(self.cluster.text("logs", reader), "private")

    def test_a_lead_cannot_bring_back_a_service_that_depends_on_a_job(self) -> None:
        render = self.failed_render()
        service = self.by(self.ann, "submit", "--after", render, "--service", "sleep", "1000")
        self.by(self.ann, "wait", service, status=125)
        self.assertIn("ask its owner", self.refusal(self.lead, "retry", render))

    def test_another_folder_with_the_same_path_ends_the_old_one(self) -> None:
        grant = (self.lead, "show", "grant", self.show, self.bob, "--role", "artist", "--path", "shot")
        self.by(*grant)
        self.by(self.bob, "ln", f"{self.top}/shot", "/short")
        self.by(*grant)
        self.assertEqual(self.by(self.bob, "cat", "/short/f"), "secret")
        self.by(self.lead, "mv", f"{self.top}/shot", f"{self.top}/old")
        self.by(self.lead, "mkdir", f"{self.top}/shot")
        self.by(*grant)
        self.assertIn("revoked", self.refusal(self.bob, "cat", "/short/f"))

    def test_a_plain_share_must_end_before_its_holder_gets_a_role(self) -> None:
        show = f"{self.show}-older"
        top = f"/shows/{show}"
        self.cluster.run("mkdir", "-p", f"{top}/work")
        self.by(self.ann, "ln", self.cluster.text("cap", "restrict", top, "rw"), top)
        self.by(self.ann, "ln", f"{top}/work", "/short")
        self.cluster.run("show", "create", show)
        grant = ("show", "grant", show, self.ann, "--role", "artist")
        self.assertIn("wick cap revoke", self.cluster.error(*grant))
        self.by(self.ann, "ls", top)
        self.cluster.run("cap", "revoke", top)
        self.cluster.run(*grant)
        self.by(self.ann, "ls", f"{top}/work")
        self.refusal(self.ann, "ls", "/short")

    def test_a_folder_that_an_artist_moved_before_the_show_can_be_reserved(self) -> None:
        show = f"{self.show}-moved"
        top = f"/shows/{show}"
        for folder in ("wip/shot/renders", "done"):
            self.cluster.run("mkdir", "-p", f"{top}/{folder}")
        self.by(self.ann, "ln", self.cluster.text("cap", "restrict", top, "rw"), top)
        self.by(self.ann, "mv", f"{top}/wip/shot", f"{top}/done/shot")
        self.cluster.run("cap", "revoke", top)
        self.cluster.run("show", "create", show)
        for user, role in ((self.lead, "lead"), (self.ann, "artist")):
            self.cluster.run("show", "grant", show, user, "--role", role)
        self.by(self.lead, "show", "reserve", f"{top}/done")
        self.by(self.lead, "put", "-", f"{top}/done/shot/renders/final")
        self.refusal(self.ann, "rm", f"{top}/done/shot/renders/final")

    @known_bug("a member's link that `backup restore --only` brings back is a plain one")
    def test_a_lead_whose_folder_is_restored_from_a_backup_still_leads(self) -> None:
        cluster = self.new_cluster().up(processors=0)
        lead = {"WICK_LOGIN": cluster.text("user", "add", "lead")}
        cluster.run("show", "create", "moth")
        cluster.run("show", "grant", "moth", "lead", "--role", "lead")
        cluster.run("backup", "create", "backups")
        cluster.run("rm", "-r", "/shows", env=lead)
        cluster.run("backup", "restore", "backups", "--only", "/users/lead")
        cluster.run("show", "members", "moth", env=lead)

    def test_a_former_members_job_leaves_nothing_in_the_history(self) -> None:
        script = "exec 3> f; echo spoilt >&3; echo > /wick/began; until [ -e /wick/go ]; do sleep 0.05; done"
        job = self.by(self.ann, "submit", "--cwd", f"{self.top}/shot", "--output", "f", "sh", "-c", script)
        eventually(lambda: "began" in self.by(self.ann, "ls", "/"))
        self.by(self.lead, "show", "revoke", self.show, self.ann)
        self.by(self.bob, "put", "-", f"{self.top}/shot/f", input=b"final")
        self.by(self.ann, "mkdir", "/go")
        self.assertNotEqual(self.cluster.run("wait", job, status=None).returncode, 0)
        self.assertNotIn("unfinished", self.cluster.text("history", f"{self.top}/shot/f"))
        self.assertFalse(self.cluster.json("stat", f"{self.top}/shot/f").get("outdated"))

    def test_a_grant_that_is_refused_leaves_the_old_role(self) -> None:
        grant = (self.lead, "show", "grant", self.show, self.bob, "--role", "artist")
        self.by(*grant, "--path", "shot/assets")
        for own in (f"{self.top}/own", f"{self.top}/shot/own"):
            self.by(self.bob, "put", "-", own)
            self.assertIn("must be moved away", self.refusal(*grant))
            self.by(self.bob, "ls", f"{self.top}/shot/assets")
            self.by(self.bob, "rm", own)
        self.by(*grant)
        self.assertEqual(self.by(self.bob, "cat", f"{self.top}/shot/f"), "secret")

    def test_the_history_does_not_lead_to_a_folder_that_was_restored_and_moved_away(self) -> None:
        old, new = f"{self.top}/shot/plot", f"{self.top}/plot"
        for words in (["mkdir", old], ["rm", "-r", old], ["restore", old], ["mv", old, new],
                      ["put", "-", f"{new}/ending"],
                      ["show", "grant", self.show, self.bob, "--role", "artist", "--path", "shot"]):
            self.by(self.lead, *words)
        self.assertNotIn("ending", self.by(self.bob, "changes", f"{self.top}/shot"))
        versions = self.cluster.json("history", old, env=self.logins[self.bob])
        noted = [each["capability"] for each in versions if each.get("capability")]
        self.assertTrue(noted)
        for each in noted:
            self.refusal(self.bob, "ls", each)

    @known_bug("a link within a show outlasts the artist who made it, whoever has its folder")
    def test_a_member_who_is_left_with_one_folder_keeps_no_other(self) -> None:
        self.by(self.bob, "ln", self.top, f"{self.top}/shot/assets/all")
        self.by(self.lead, "show", "grant", self.show, self.bob, "--role", "artist", "--path", "shot/assets")
        self.refusal(self.bob, "cat", f"{self.top}/shot/f")
        self.refusal(self.bob, "cat", f"{self.top}/shot/assets/all/shot/f")

    def test_a_lead_gets_no_jobs_of_a_later_show_with_the_same_name(self) -> None:
        self.cluster.run("mv", self.top, f"{self.top}-old")
        self.cluster.run("show", "create", self.show)
        self.cluster.run("run", "--cwd", self.top, "true")
        self.assertEqual(self.jobs_for(self.lead), [])
        self.by(self.lead, "show", "grant", self.show, self.bob, "--role", "artist", "--path", "shot")
        for user in (self.ann, self.bob):
            self.by(user, "run", "--cwd", f"{self.top}/shot", "true")
        self.assertEqual(len(self.jobs_for(self.lead)), 2)
        self.cluster.run("show", "grant", self.show, self.ann, "--role", "lead")
        self.assertEqual(len(self.jobs_for(self.ann)), 1)

    def test_a_link_that_was_rolled_back_outlasts_the_lead(self) -> None:
        self.by(self.ann, "ln", f"{self.top}/shot", f"{self.top}/latest")
        self.by(self.lead, "snapshot", "create", self.top, "before")
        self.by(self.ann, "rm", f"{self.top}/latest")
        self.by(self.lead, "snapshot", "rollback", self.top, "before")
        self.by(self.lead, "ln", f"{self.top}/latest/f", f"{self.top}/g")
        self.by(self.lead, "ln", f"{self.top}/latest", "/kept")
        self.cluster.run("show", "revoke", self.show, self.lead)
        for path in ("latest/f", "g"):
            self.assertEqual(self.by(self.bob, "cat", f"{self.top}/{path}"), "secret")
        self.assertIn("revoked", self.refusal(self.lead, "cat", "/kept/f"))

    @known_bug("a link that a lead has made from behind another link rests on that lead's login")
    def test_such_a_link_outlasts_the_leads_login(self) -> None:
        self.by(self.ann, "ln", f"{self.top}/shot", f"{self.top}/latest")
        self.by(self.lead, "ln", f"{self.top}/latest/f", f"{self.top}/g")
        self.cluster.run("user", "renew", self.lead)
        self.assertEqual(self.by(self.bob, "cat", f"{self.top}/g"), "secret")

    def test_a_second_members_frame_reads_nothing_from_the_servers(self) -> None:
        size = 16 << 20
        self.cluster.run("put", "-", f"{self.top}/shot/texture", input=os.urandom(size))

        def read_by(user: str, node: str) -> int:
            self.cluster.run("tag", f"{self.show}{node}", node)
            before = self.bytes_from_servers()
            self.by(user, "run", "--cwd", f"{self.top}/shot", "--tag", f"{self.show}{node}",
                    "cksum", "texture")
            return self.bytes_from_servers() - before

        self.assertGreaterEqual(read_by(self.ann, "p0"), size)
        self.assertLess(read_by(self.bob, "p0"), size // 16)
        self.assertLess(read_by(self.lead, "p1"), size // 2)

    def bytes_from_servers(self) -> int:
        return sum(each.get("file_bytes_served_total", 0) for each in self.cluster.figures().values())

    def test_python(self) -> None:
        with mock.patch.dict(os.environ, self.logins[self.lead]), wick.connect(dir=self.cluster.dir) as lead:
            self.assertEqual(lead.shows(), {self.show: "lead"})
            lead.grant_show(self.show, self.bob, "viewer", path="shot/assets")
            lead.revoke_show(self.show, self.ann)
            lead.reserve(f"{self.top}/shot")
            lead.release(f"{self.top}/shot")
            self.assertEqual(lead.jobs(show=self.show), [])
            self.assertEqual([(each.user, each.role, each.path) for each in lead.show_members(self.show)],
                             [(self.bob, "viewer", "shot/assets"), (self.lead, "lead", None)])
        self.assertEqual(self.by(self.bob, "ls", f"{self.top}/shot"), "assets")
        self.assertEqual(self.by(self.ann, "show", "list"), "")


if __name__ == "__main__":
    unittest.main()
