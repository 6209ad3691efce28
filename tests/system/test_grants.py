"""Revoking a shared directory ends what was got through it: on a mount, in a job, and in Python."""

import contextlib
import errno
import fcntl
import mmap
import os
import time
import tomllib
import unittest
from pathlib import Path
from unittest import mock

from cluster import ClusterTest, eventually, known_bug
from mounts import Mount, failing_with, shell

import wick

# Its present folder is inside the share, so no later path goes through the revoked directory.
INSIDE = """cat f; test -e f; echo > /wick/began
until [ -e /wick/go ]; do sleep 0.05; done
cat f || echo no read; test -e f || echo no name; test -e later || echo no later
(echo x > late) || echo no save; echo still > /wick/own"""


class Grants(ClusterTest):
    shape = {"processors": 1, "workstations": 2}

    def setUp(self) -> None:
        self.user = f"u{os.urandom(4).hex()}"
        self.guest = {"WICK_LOGIN": self.cluster.text("user", "add", self.user)}
        self.tree = f"/{self.user}-tree"
        self.cluster.run("mkdir", "-p", f"{self.tree}/sub")
        self.cluster.run("put", "-", f"{self.tree}/sub/f", input=b"secret\n")
        self.share()

    def share(self) -> None:
        self.as_guest("ln", self.cluster.text("cap", "restrict", self.tree, "rw"), "/shared")

    def revoke(self) -> None:
        self.cluster.run("cap", "revoke", self.tree)
        self.cluster.run("put", "-", f"{self.tree}/sub/later", input=b"later")

    def as_guest(self, *words: str) -> str:
        return self.cluster.text(*words, env=self.guest)

    def mount(self) -> Path:
        mount = Mount(self.cluster, "w1", wrapper=["env", f"WICK_LOGIN={self.guest['WICK_LOGIN']}"])
        self.addCleanup(mount.close)
        return mount.path

    def test_a_short_cut_ends_with_the_share(self) -> None:
        self.as_guest("ln", "/shared/sub", "/short")
        self.as_guest("put", "-", "/short/saved")
        self.revoke()
        for words in (["cat", "/short/later"], ["rm", "/short/later"], ["ls", "/short"]):
            self.assertIn("revoked", self.cluster.error(*words, env=self.guest))
        self.assertEqual(self.cluster.text("ls", f"{self.tree}/sub").split(), ["f", "later", "saved"])

    def test_so_does_what_was_noted_through_an_administrators_link(self) -> None:
        self.cluster.run("ln", self.tree, f"/users/{self.user}/given")
        noted = self.as_guest("cap", "show", "/given/sub")
        self.revoke()
        self.cluster.error("ls", noted, env=self.guest)

    def test_the_administrator_can_mend_a_link_and_it_stays_a_share(self) -> None:
        self.as_guest("ln", "/shared/sub", "/short")
        self.revoke()
        self.assertIn(f"/users/{self.user}/short", self.cluster.text("fsck", "--json", status=None))
        self.cluster.run("cap", "recover", f"/users/{self.user}/short")
        noted = self.as_guest("cap", "show", "/short/later")
        self.cluster.run("cap", "revoke", f"{self.tree}/sub")
        self.cluster.error("cat", noted, env=self.guest)

    def test_a_link_that_was_taken_away_is_not_restored(self) -> None:
        then = f"@{time.time()}"
        self.cluster.run("rm", f"/users/{self.user}/shared")
        self.assertIn("taken", self.cluster.error("restore", "/shared", env=self.guest))
        self.cluster.run("restore", "-r", "/", env=self.guest, status=None)
        self.cluster.run("restore", "-r", "--at", then, "/", env=self.guest, status=None)
        self.assertEqual(self.as_guest("ls", "/"), "")

    def test_a_present_folder_on_a_mount_ends_and_works_once_it_is_shared_again(self) -> None:
        home = self.mount()
        inside = os.open(home / "shared/sub", os.O_PATH)
        self.addCleanup(os.close, inside)
        self.assertEqual(shell("cat f; echo closed > saved", home / "shared/sub"), "secret\n")
        self.revoke()
        for name, flags in (("f", os.O_RDONLY), ("later", os.O_RDONLY), ("new", os.O_WRONLY | os.O_CREAT)):
            with failing_with(self, errno.EACCES):
                os.close(os.open(name, flags, dir_fd=inside))
        self.assertEqual(self.cluster.text("cat", f"{self.tree}/sub/saved"), "closed")
        self.share()
        self.assertEqual((home / "shared/sub/later").read_text(), "later")

    def test_a_file_that_is_open_through_a_revoked_share_goes_on_through_another(self) -> None:
        large = os.urandom(3 << 20)
        for name in ("large", "mapped"):
            self.cluster.run("put", "-", f"{self.tree}/sub/{name}", input=large)
        self.as_guest("ln", self.cluster.text("cap", "restrict", f"{self.tree}/sub", "rw"), "/sub")
        home = self.mount()
        with contextlib.ExitStack() as idle:
            for name in ("f", "large", "mapped"):
                idle.enter_context(open(home / "shared/sub" / name, "r+b"))
            with open(home / "sub/large", "r+b", buffering=0) as written, \
                    open(home / "sub/mapped", "r+b") as mapped, mmap.mmap(mapped.fileno(), 0) as memory:
                self.revoke()
                written.write(b"x")
                memory[2 << 20] = 7
            self.assertEqual(shell("cat f; echo more >> f", home / "sub"), "secret\n")
        self.assertEqual(self.as_guest("cat", "/sub/f"), "secret\nmore")
        for name, at, byte in (("large", 0, b"x"), ("mapped", 2 << 20, b"\7")):
            saved = self.cluster.run("cat", f"{self.tree}/sub/{name}").stdout
            self.assertTrue(saved == large[:at] + byte + large[at + 1:], name)

    def test_so_does_one_in_a_job(self) -> None:
        self.as_guest("ln", self.cluster.text("cap", "restrict", f"{self.tree}/sub", "rw"), "/sub")
        script = ("exec 3>> shared/sub/f 4>> sub/f; echo > began; until [ -e go ]; do sleep 0.05; done; "
                  "echo more >&4; exec 4>&-; cat sub/f")
        job = self.as_guest("submit", "--cwd", "/", "--", "sh", "-ec", script)
        eventually(lambda: "began" in self.as_guest("ls", "/"))
        self.revoke()
        self.as_guest("mkdir", "/go")
        self.as_guest("wait", job)
        self.assertEqual([self.as_guest("logs", job), self.as_guest("cat", "/sub/f")], ["secret\nmore"] * 2)

    def test_an_open_file_goes_on_once_its_folder_is_shared_again(self) -> None:
        home = self.mount()
        with open(home / "shared/sub/f", "r+") as held:
            self.revoke()
            self.share()
            self.assertEqual((home / "shared/sub/f").read_text(), "secret\n")
            held.write("S")
        self.assertEqual(self.as_guest("cat", "/shared/sub/f"), "Secret")

    def test_the_owners_jobs_go_on_saving_in_a_folder_that_is_revoked(self) -> None:
        """A revocation meets a batch on its way about one time in three."""
        with wick.connect(self.cluster.dir) as owner:
            for turn in range(10):
                folder, stop = f"{self.tree}/{turn}", f"{self.tree}/sub/stop{turn}"
                owner.mkdir(folder)
                owner.restrict(folder, "r")
                script = ("for i in $(seq 100000); do for n in a b c d; do echo $i > $n-{frame}; done; "
                          f"test ! -e /wick{stop} || break; sleep 0.02; done; echo $i")
                job = self.cluster.text("submit", "--cwd", folder, "--frames", "1-2", "sh", "-ec", script)
                eventually(lambda: "d-1" in self.cluster.text("ls", folder))
                time.sleep(0.3)
                owner.revoke(folder)
                owner.mkdir(stop)
                self.cluster.run("wait", job)
                self.assertEqual(self.cluster.text("cat", f"{folder}/d-1"),
                                 self.cluster.text("logs", job, "1").split()[-1])

    def test_mv_copies_between_a_share_and_a_home(self) -> None:
        home = self.mount()
        shell("mkdir own; echo mine > own/g", home)
        for move in (os.rename, os.link):
            for old, new in (("shared/sub/f", "f"), ("own/g", "shared/g")):
                with failing_with(self, errno.EXDEV):
                    move(home / old, home / new)
        self.assertIn("copy it", self.cluster.error("mv", "/shared/sub/f", "/f", env=self.guest))
        shell("mv shared/sub/f f; mv own shared/; mv shared/own/g shared/sub/g", home)
        self.revoke()
        self.assertEqual((home / "f").read_text(), "secret\n")
        self.assertEqual(self.cluster.text("cat", f"{self.tree}/sub/g"), "mine")

    def test_a_running_job_loses_the_share_and_nothing_else(self) -> None:
        job = self.as_guest("submit", "--cwd", "/shared/sub", "--", "sh", "-c", INSIDE)
        eventually(lambda: "began" in self.as_guest("ls", "/"))
        self.revoke()
        self.as_guest("mkdir", "/go")
        self.cluster.run("wait", job, env=self.guest, status=None)
        self.assertEqual(self.as_guest("logs", job).splitlines(),
                         ["secret", "no read", "no name", "no later", "no save"])
        self.assertEqual(self.as_guest("cat", "/own"), "still")
        self.assertEqual(self.cluster.text("ls", f"{self.tree}/sub").split(), ["f", "later"])

    def test_so_does_one_inside_an_administrators_link(self) -> None:
        self.cluster.run("ln", self.tree, f"/users/{self.user}/given")
        self.as_guest("run", "--cwd", "/", "--", "mv", "given", "shared2")
        self.as_guest("rm", "/shared")
        self.as_guest("mv", "/shared2", "/shared")
        self.test_a_job_moves_nothing_between_a_share_and_its_home()
        self.test_a_running_job_loses_the_share_and_nothing_else()

    @known_bug("a guest who keeps a share of a subfolder keeps what they have linked into that")
    def test_a_link_in_a_narrower_share_ends(self) -> None:
        self.cluster.run("mkdir", f"{self.tree}/inbox")
        self.as_guest("ln", self.cluster.text("cap", "restrict", f"{self.tree}/inbox", "rw"), "/inbox")
        self.as_guest("ln", "/shared/sub", "/shared/inbox/peek")
        self.revoke()
        self.cluster.error("cat", "/inbox/peek/later", env=self.guest)

    def test_a_guests_lock_ends(self) -> None:
        own = Mount(self.cluster, "w0")
        self.addCleanup(own.close)
        with open(self.mount() / "shared/sub/f") as held, open(f"{own.path}{self.tree}/sub/f") as wanted:
            fcntl.flock(held, fcntl.LOCK_EX)
            self.revoke()
            shell(f"flock -n {wanted.name} true", own.path)

    def test_a_lock_stays_if_another_share_leads_to_its_file_or_only_the_file_is_revoked(self) -> None:
        own = Mount(self.cluster, "w0")
        self.addCleanup(own.close)
        self.as_guest("ln", self.cluster.text("cap", "restrict", f"{self.tree}/sub", "rw"), "/sub")
        home = self.mount()
        with open(home / "shared/sub/f", "r+"), open(home / "sub/f", "r+") as held:
            fcntl.flock(held, fcntl.LOCK_EX)
            for revoked in (self.tree, f"{self.tree}/sub/f"):
                self.cluster.run("cap", "revoke", revoked)
                self.assertEqual(shell(f"flock -n .{self.tree}/sub/f true || echo held", own.path), "held\n")

    def test_a_guests_job_keeps_no_name_from_the_owner(self) -> None:
        own = Mount(self.cluster, "w0")
        self.addCleanup(own.close)
        job = self.as_guest("submit", "--cwd", "/shared", "sh", "-c",
                            "set -C; exec 4> sub/frame; echo > /wick/began; exec sleep 1000")
        self.addCleanup(self.as_guest, "kill", job)
        eventually(lambda: "began" in self.as_guest("ls", "/"))
        self.cluster.run("ls", f"{self.tree}/sub")
        self.revoke()
        shell(f"cd .{self.tree}; (set -C; echo mine > sub/frame) && rm -r sub", own.path)
        self.assertEqual(self.cluster.text("ls", self.tree), "")

    def test_a_new_file_keeps_its_folder_after_that_has_been_shared_again(self) -> None:
        home = self.mount()
        shell("mkdir empty; echo > empty/test; rm empty/test", home / "shared")
        self.revoke()
        self.share()
        with open(home / "shared/empty/frame", "w"):
            self.assertIn("being created", self.cluster.error("rm", f"{self.tree}/empty"))

    def second_share(self) -> Path:
        """Gives the guest's mount, in which shared/empty is also /empty."""
        self.cluster.run("mkdir", f"{self.tree}/empty")
        self.as_guest("ln", self.cluster.text("cap", "restrict", f"{self.tree}/empty", "rw"), "/empty")
        return self.mount()

    def test_so_it_does_after_another_share_of_that_is_lost(self) -> None:
        home = self.second_share()
        with open(home / "empty/frame", "w"):
            shell("echo > test; rm test", home / "shared/empty")
            self.revoke()
            self.assertIn("being created", self.cluster.error("rm", f"{self.tree}/empty"))

    @known_bug("a new file keeps its folder only by the share through which it was made")
    def test_even_if_it_was_made_through_the_lost_one(self) -> None:
        home = self.second_share()
        with contextlib.suppress(OSError), open(home / "shared/empty/frame", "w"):
            os.listdir(home / "empty")
            self.revoke()
            removal = self.cluster.run("rm", f"{self.tree}/empty", status=None)
        self.assertNotEqual(removal.returncode, 0)

    @known_bug("a name that was linked from behind one's own link ends when that directory is revoked")
    def test_a_users_own_link_outlasts_their_revocation(self) -> None:
        for words in ("mkdir /work", "put - /work/a", "ln /work /short", "ln /short/a /work/b",
                      "cap revoke /work"):
            self.as_guest(*words.split())
        self.as_guest("cat", "/work/b")

    @known_bug("a link that was made in a folder behind one's own link rests on one's login")
    def test_such_a_link_outlasts_a_renewal(self) -> None:
        for words in ("mkdir /work", "ln /work /short", "ln /shared/sub /short/reference"):
            self.as_guest(*words.split())
        self.cluster.run("user", "renew", self.user)
        self.as_guest("cat", "/work/reference/f")

    @known_bug("a link keeps an anchor for each link that it was carried through, and dies at the 64th")
    def test_a_file_is_carried_through_any_number_of_links(self) -> None:
        with mock.patch.dict(os.environ, self.guest), wick.connect(self.cluster.dir) as guest:
            guest.link("/current", guest.mkdir("/0"))
            guest.save("/0/f", b"kept")
            for version in range(1, 64):
                folder = guest.mkdir(f"/{version}")
                guest.link(f"/{version}/f", guest.lookup("/current/f").capability)
                guest.link("/current", folder)
        self.as_guest("cat", "/current/f")

    def test_a_job_moves_nothing_between_a_share_and_its_home(self) -> None:
        self.as_guest("mkdir", "/bag")
        self.as_guest("ln", "/bag", "/link")
        script = """import os
for call, old, new in ((os.rename, "bag", "shared/bag"), (os.rename, "shared/sub", "sub"),
                       (os.link, "link", "shared/link")):
    try:
        call(old, new)
    except OSError as error:
        print(error.errno)"""
        said = self.as_guest("run", "--cwd", "/", "--", "/usr/bin/python3", "-c", script)
        self.assertEqual(said.split(), [str(errno.EXDEV)] * 3)

    def test_a_second_users_job_finds_the_shared_tree_in_the_processors_caches(self) -> None:
        with wick.connect(self.cluster.dir) as owner:
            owner.save(f"{self.tree}/sub/large", os.urandom(1 << 20))
            for number in range(200):
                owner.symlink(f"{self.tree}/sub/{number}", "f")
        other = {"WICK_LOGIN": self.cluster.text("user", "add", f"{self.user}-other")}
        self.cluster.run("ln", self.cluster.text("cap", "restrict", self.tree, "rw"), "/shared", env=other)

        def cached_after_a_job_of(user: dict[str, str]) -> tuple[int, int]:
            self.cluster.run("run", "--cwd", "/shared/sub", "--", "sh", "-c", "cat * | cksum", env=user)
            figures = self.cluster.figures()["p0"]
            return figures["name_cache_names"], figures["file_cache_bytes"]

        first, second = cached_after_a_job_of(self.guest), cached_after_a_job_of(other)
        self.assertGreater(first[0], 200)
        self.assertLess(second[0], first[0] + 100)
        self.assertLess(second[1], first[1] + (1 << 19))

    def test_a_snapshot_is_no_way_out(self) -> None:
        whole = self.cluster.text("cap", "restrict", self.tree, "rwdo")
        self.as_guest("snapshot", "create", f"{whole}/sub", "then")
        self.cluster.run("snapshot", "create", self.tree, "all")
        noted = [self.as_guest("cap", "show", f"{whole}/sub/.snapshots{below}")
                 for below in ("", "/then", "/then/f")]
        noted.append(self.cluster.text("cap", "restrict", f"{self.tree}/.snapshots/all", "r"))
        for each in noted:
            self.as_guest("stat", each)
        self.revoke()
        for each in noted:
            self.assertIn("revoked", self.cluster.error("stat", each, env=self.guest))
        self.assertEqual(self.cluster.text("cat", f"{self.tree}/sub/.snapshots/then/f"), "secret")

    def test_python_shares_and_revokes_in_the_same_way(self) -> None:
        with wick.connect(self.cluster.dir) as owner:
            with mock.patch.dict(os.environ, self.guest):
                guest = wick.connect(self.cluster.dir)
            self.addCleanup(guest.close)
            share = owner.restrict(self.tree, "rw")
            noted = guest.lookup(f"{share}/sub/f").capability
            self.assertEqual((share.rights, noted.rights, guest.read(noted)), ("rw", "rw", b"secret\n"))
            self.assertEqual(wick.Capability(str(noted)), noted)
            with self.assertRaisesRegex(wick.Error, "^cross_grant"):
                guest.rename(f"{share}/sub/f", "/f")
            owner.revoke(self.tree)
            with self.assertRaisesRegex(wick.Error, "^bad_capability"):
                guest.read(noted)

    def test_a_renewal_spares_another_user_of_the_same_root(self) -> None:
        self.cluster.run("ln", f"/users/{self.user}", f"/users/{self.user}-twin")
        twin = {"WICK_LOGIN": self.cluster.text("user", "add", f"{self.user}-twin")}
        old_root = tomllib.loads(Path(self.guest["WICK_LOGIN"]).read_text())["root"]
        noted, theirs = (self.cluster.text("cap", "show", "/shared/sub", env=each)
                         for each in (self.guest, twin))
        self.cluster.run("user", "renew", self.user)
        for ended in (old_root, noted):
            self.cluster.error("ls", ended, env=twin)
        self.cluster.run("ls", theirs, env=twin)
        self.assertEqual(self.as_guest("cat", "/shared/sub/f"), "secret")

    def test_imported_links_end_with_the_shares_that_they_came_through(self) -> None:
        old, new = self.new_cluster().up(), self.new_cluster().up()
        guest = {"WICK_LOGIN": old.text("user", "add", "guest")}
        old.run("show", "create", "moth")
        old.run("show", "grant", "moth", "guest", "--role", "artist")
        # The archive has one share before the guest's home, and one after it.
        for tree in ("a", "z"):
            old.run("mkdir", "-p", f"/{tree}/sub")
            old.run("put", "-", f"/{tree}/sub/f", input=b"secret")
            share = old.text("cap", "restrict", f"/{tree}", "rw")
            old.run("ln", f"{share}/sub", f"/{tree}-folder", env=guest)
            old.run("ln", f"{share}/sub/f", f"/{tree}-file", env=guest)
        said = new.run("import", "-", "/", input=old.run("export", "/").stdout).stderr.decode()
        self.assertRegex(said, r"^[^\n]*users/guest/shows/moth: [^\n]* imported as revoked[^\n]*\n$")
        guest = {"WICK_LOGIN": new.text("user", "add", "guest")}
        self.assertIn("revoked", new.error("ls", "/shows/moth", env=guest))
        for tree in ("a", "z"):
            paths = (f"/{tree}-folder/f", f"/{tree}-file")
            self.assertEqual([new.text("cat", path, env=guest) for path in paths], ["secret"] * 2)
            new.run("cap", "revoke", f"/{tree}")
            for path in paths:
                self.assertIn("revoked", new.error("cat", path, env=guest))
            self.assertEqual(new.text("cat", f"/{tree}/sub/f"), "secret")

    def test_a_rekey_keeps_links_and_what_has_ended(self) -> None:
        cluster = self.new_cluster().up()
        guest = {"WICK_LOGIN": cluster.text("user", "add", "guest")}
        for name in ("kept", "ended"):
            cluster.run("mkdir", "-p", f"/{name}/sub")
            share = cluster.text("cap", "restrict", f"/{name}", "r")
            cluster.run("ln", f"{share}/sub", f"/{name}", env=guest)
        cluster.run("cap", "revoke", "/ended")
        cluster.run("cluster", "rekey", "--yes")
        cluster.run("user", "renew", "guest", "--keep-jobs")
        cluster.error("ls", "/ended", env=guest)
        cluster.run("ls", "/kept", env=guest)
        cluster.run("cap", "revoke", "/kept")
        cluster.error("ls", "/kept", env=guest)


if __name__ == "__main__":
    unittest.main()
