"""What each release has stored opens whole. A format may change only together with a migration."""

import fcntl
import json
import re
import shutil
import tarfile
import tempfile
from pathlib import Path
from typing import Any

from cluster import Cluster, ClusterTest, eventually, known_bug
from mounts import Mount, shell
from released_data import RELEASED, SIZES, content, describe_tree, fill_snapshots_and_grants
from third_copies import await_third_copies

import wick


class Released(ClusterTest):
    shape = None

    def unpack(self, name: str) -> Cluster:
        # Its nodes have fixed addresses, so two builds' tests take turns.
        turn = self.enterContext(open(Path(tempfile.gettempdir(), f"wick-test-{name}.lock"), "w"))
        fcntl.flock(turn, fcntl.LOCK_EX)
        cluster = self.new_cluster()
        with tarfile.open(RELEASED / f"{name}.tar.xz") as archive:
            archive.extractall(cluster.root)
        # These would show that the files have been copied, and the servers would wait for `wick recover`.
        for stamp in cluster.dir.glob("nodes/*/data/replica/original.stamp"):
            stamp.unlink()
        return cluster

    def check_names_and_files(self, cluster: Cluster, w: wick.Connection, expected: Any) -> None:
        self.assertEqual(describe_tree(w), expected["tree"])
        await_third_copies(cluster)
        self.assertEqual(cluster.json("fsck", "--read", "/")["problems"], [])
        self.assertEqual([], [*cluster.dir.glob("nodes/*/data/**/*.damaged")])
        for top, made in expected["made"].items():
            self.assertEqual(w.read(made["bare"]), b"bare")
            self.assertRaises(wick.Error, w.read, made["revoked"])
            self.check_users(cluster, top[1:])
            service = wick.Service(w, cluster.dir / f"{top[1:]}.key")
            self.assertEqual(str(service.capability(1)), made["service"])

    def check_users(self, cluster: Cluster, user: str) -> None:
        listed = [each["name"] for each in cluster.json("user", "list")]
        self.assertIn(user, listed)
        self.assertNotIn(f"{user}-left", listed)
        login, removed = ({"WICK_LOGIN": str(cluster.dir / "logins" / f"{name}.toml")}
                          for name in (user, f"{user}-left"))
        self.assertEqual(cluster.text("cat", "/own", env=login), user)
        self.assertEqual(cluster.run("cat", "/shared/deep/file", env=login).stdout, content(SIZES[4]))
        cluster.error("rm", "/shared/deep/file", env=login)
        cluster.run("put", "-", "/new", input=b"new", env=login)
        cluster.error("cat", "/own", env=removed)
        self.assertEqual(cluster.text("cat", f"/users/{user}-left/own"), f"{user}-left")

    def check_work_in_progress(self, w: wick.Connection, expected: Any) -> None:
        self.assertEqual(w.job(expected["running"]).wait(60).stdout, b"ran\n")
        self.assertEqual(w.job(expected["queued"]).wait(60).stdout, b"1\n2\n3\n4\n")
        self.assertEqual([entry.name for entry in w.list("/reserving")], ["last"])
        self.assertEqual(w.read("/reserving/last"), b"carried")
        # The mount that had reserved this name has gone, so the reservation runs out.
        self.assertEqual(w.save("/reserving/name", b"free").size, 4)

    def check_jobs_and_history(self, w: wick.Connection, top: str, made: Any) -> None:
        ended = w.job(made["ended"]).wait(60)
        self.assertEqual((ended.status, ended.stdout.count(b"\n"), ended.stderr), (3, 9999, b"err\nerr\n"))
        w.job(made["paused"]).resume()
        self.assertEqual(w.job(made["later"]).wait(60).stdout, b"a 3\n")
        self.assertEqual(w.job(made["each"]).wait(60).stdout, b"a 1\na 2\na 3\n")
        self.assertEqual(w.job(made["cancelled"]).status().state, "cancelled")
        self.assertEqual(w.read(w.restore(f"{top}/0/removed").capability), b"removed")
        self.assertEqual(w.read(w.restore(f"{top}/0/replaced").capability), b"first")

    def check_what_mounts_stored(self, cluster: Cluster) -> None:
        mount = Mount(cluster, "w0")
        try:
            folder = mount.path / "mounted"
            found = [(folder / name).stat() for name in ("a/one", "a/two", "b/three")]
            self.assertEqual({(each.st_ino, each.st_nlink) for each in found}, {(found[0].st_ino, 3)})
            said = shell("rm a/two b/three; stat -c %h a/one; echo more >> a/one; echo third >> log;"
                         "cat a/one log", folder)
            self.assertEqual(said.split(), ["1", "linked", "more", "first", "second", "third"])
        finally:
            mount.close()
        task = ["run", "--cwd", "/mounted", "--output", "output", "--", "sh", "-c"]
        self.assertNotEqual(cluster.run(*task, "cat output", status=None).returncode, 0)
        cluster.run(*task, "echo new > output")
        cluster.run(*task, "cat output")

    def check_snapshots_and_grants(self, w: wick.Connection, top: str, noted: dict[str, str]) -> None:
        self.assertEqual([snapshot.name for snapshot in w.snapshots(top)], ["then"])
        self.assertEqual(w.read(f"{top}/.snapshots/then/shared/file"), b"then")
        self.assertRaises(wick.Error, w.read, noted["revoked"])
        self.assertEqual(w.read(noted["shared"]), b"now")
        w.revoke(f"{top}/shared")
        self.assertRaises(wick.Error, w.read, noted["shared"])
        w.roll_back(top, "then")
        self.assertEqual([entry.name for entry in w.list(top)], ["gone", "revoked", "shared"])
        self.assertEqual([w.read(f"{top}/{name}") for name in ("gone", "shared/file")], [b"gone", b"then"])

    def check_cautions(self, cluster: Cluster, name: str) -> None:
        said = cluster.text("status", "--wait", "--timeout", 120)
        warned = re.findall(r"^warning: (\w+): its data is from 0.3.0 or earlier", said, re.MULTILINE)
        self.assertEqual(warned, [] if name.startswith(("81d967d6", "852477c7")) else ["s0", "s1", "s2"])

        def has_newest_protocol() -> bool:
            status = cluster.json("status")
            return bool(status["protocol"] == status["nodes"][0]["protocol"])
        eventually(has_newest_protocol)

    def check_opens_whole(self, name: str) -> None:
        cluster = self.unpack(name)
        expected = json.loads((cluster.dir / "expected.json").read_text())
        # Listings of these releases gave folders outdated times. The file has what 1487993's mount showed.
        for path, time in json.loads((RELEASED / "folder-times.json").read_text()).get(name, {}).items():
            expected["tree"][path][5] = time
        cluster.run("up")
        self.check_cautions(cluster, name)
        w = wick.connect(cluster.dir)
        self.check_names_and_files(cluster, w, expected)
        self.check_work_in_progress(w, expected)
        for top, made in expected["made"].items():
            self.check_jobs_and_history(w, top, made)
        if "/mounted" in expected["tree"]:
            self.check_what_mounts_stored(cluster)
        for top, noted in expected.get("noted", {}).items():
            self.check_snapshots_and_grants(w, top, noted)

        cluster.run("server", "groups", 14)
        # Files must stay for their other names, and a blank server must get all of it from the others.
        for top in expected["made"]:
            for number in range(len(SIZES)):
                w.remove_tree(f"{top}/{number}")
            w.forget(top, recursive=True)
        cluster.run("fault", "kill", "s0")
        shutil.rmtree(cluster.data("s0"))
        cluster.run("node", "start", "s0")
        cluster.run("status", "--wait", "--timeout", 120)
        cluster.run("fault", "kill", "s1")
        w = wick.connect(cluster.dir)
        for top in expected["made"]:
            for number, size in enumerate(SIZES):
                self.assertEqual(w.read(f"{top}/link-{number}"), content(size))

    def test_old_hard_links_can_be_counted_afresh(self) -> None:
        cluster = self.unpack("632b966-stopped")
        cluster.run("up")
        cluster.run("status", "--wait", "--timeout", 120)
        cluster.run("rm", "/mounted/b/three")
        self.assertEqual([cluster.json("fsck", "--renumber")["recounted_files"] for _ in range(2)], [1, 0])
        job = ("run", "--cwd", "/mounted/a", "--", "sh", "-ec")
        self.assertEqual(cluster.text(*job, "test one -ef two; stat -c %h one").split(), ["2"])
        cluster.run("rm", "/mounted/a/two")
        self.assertEqual(cluster.text(*job, "echo more >> one; cat one").split(), ["linked", "more"])

    def test_recounting_leaves_each_name_its_own_authority_and_history(self) -> None:
        cluster = self.unpack("632b966-stopped")
        cluster.run("up")
        cluster.run("status", "--wait", "--timeout", 120)
        w = wick.connect(cluster.dir)
        w.mkdir("/lent")
        share = w.restrict("/", "rw")
        w.rename(f"{share}/mounted/a/two", f"{share}/lent/two")
        w.revoke("/mounted/a/one")
        cluster.run("cap", "recover", "/lent/two")
        lent = w.revoke(w.lookup("/lent").capability)
        paths = ["/mounted/a/one", f"{lent}/two", "/mounted/b/three"]

        def view() -> list[Any]:
            return [(str(w.lookup(path).capability), w.lookup(path).modified_ns, len(w.history(path)))
                    for path in paths]

        before = view()
        self.assertEqual([cluster.json("fsck", "--renumber")["recounted_files"] for _ in range(2)], [1, 0])
        self.assertEqual(view(), before)
        self.assertRaises(wick.Error, w.read, "/mounted/b/three")
        self.assertRaises(wick.Error, w.list, "/lent")
        self.assertEqual(cluster.text("run", "--", "stat", "-c", "%h", "/wick/mounted/a/one"), "3")

    @known_bug("a log that only 0.3.0 has written does not say whose it is")
    def test_another_servers_log_without_its_mark_is_refused(self) -> None:
        cluster = self.unpack("1487993-stopped")
        log = cluster.data("s0") / "replica/log"
        shutil.rmtree(log)
        shutil.copytree(cluster.data("s1") / "replica/log", log, ignore=shutil.ignore_patterns("OWNER"))
        started = cluster.run("node", "start", "s0", "--timeout", 3, status=None)
        self.assertIn(b"another server", started.stderr)

    def test_a_renewal_records_a_new_root_as_soon_as_old_data_is_served(self) -> None:
        cluster = self.unpack("1487993-stopped")
        cluster.run("up")
        cluster.run("rm", "-r", "/users/log")
        cluster.run("mkdir", "/users/log")
        cluster.run("user", "renew", "log")
        root = cluster.json("stat", "/users/log")["capability"]
        cluster.run("ls", root)
        self.assertEqual(cluster.run("user", "remove", "log").stderr, b"")
        cluster.error("ls", root)

    def check_those_that_replay_agree(self, name: str) -> None:
        cluster = self.unpack(name)
        cluster.run("up")
        cluster.run("status", "--wait", "--timeout", 120)
        # A record counts in the digests once it is written again, and members compare those in each new term.
        w = wick.connect(cluster.dir)
        for number, (path, (kind, *_)) in enumerate(describe_tree(w).items()):
            if kind == "file":
                w.link(f"/again-{number}", w.lookup(path).capability)
            elif kind == "directory" and "/sealed" not in path and "/shared" not in path:
                w.symlink(f"{path}/again", "nowhere")
        for path, (kind, *_) in describe_tree(w, "/log").items():
            if kind == "file" and "/sealed" not in path:
                w.rename(path, f"{path}-again")
        w.forget("/log", recursive=True)
        cluster.run("user", "renew", "log")
        cluster.run("down")
        cluster.run("up")
        cluster.run("status", "--wait", "--timeout", 120)
        logs = "".join(log.read_text() for log in cluster.dir.glob("nodes/*/log"))
        self.assertNotIn("differs from", logs)

    def test_7bee117_after_a_clean_stop(self) -> None:
        self.check_opens_whole("7bee117-stopped")

    def test_7bee117_after_a_kill(self) -> None:
        self.check_opens_whole("7bee117-killed")

    def test_632b966_after_a_clean_stop(self) -> None:
        self.check_opens_whole("632b966-stopped")

    def test_632b966_after_a_kill(self) -> None:
        self.check_opens_whole("632b966-killed")

    def test_1487993_after_a_clean_stop(self) -> None:
        self.check_opens_whole("1487993-stopped")

    def test_1487993_after_a_kill(self) -> None:
        self.check_opens_whole("1487993-killed")

    def test_81d967d6_after_a_clean_stop(self) -> None:
        self.check_opens_whole("81d967d6-stopped")

    def test_snapshots_keep_entries_from_before_there_were_any(self) -> None:
        cluster = self.unpack("81d967d6-stopped")
        cluster.run("up")
        self.check_cautions(cluster, "81d967d6")
        cluster.run("snapshot", "create", "/mounted", "old")
        log = cluster.text("cat", "/mounted/log")
        cluster.run("mv", "/mounted/log", "/moved")
        self.assertEqual(cluster.text("cat", "/mounted/.snapshots/old/log"), log)

    def test_81d967d6_after_a_kill(self) -> None:
        self.check_opens_whole("81d967d6-killed")

    def test_852477c7_after_a_clean_stop(self) -> None:
        self.check_opens_whole("852477c7-stopped")

    def test_852477c7_after_a_kill(self) -> None:
        self.check_opens_whole("852477c7-killed")

    def test_until_the_protocol_rises_the_old_features_work_and_the_new_ones_wait(self) -> None:
        cluster = self.unpack("852477c7-stopped")
        # The protocol is raised only once every server has been heard.
        cluster.run("recover", "s0", "s1", "--yes", "--timeout", "2m")
        for command in (["changes", "/users"], ["show", "create", "moth"], ["quota", "/users", "1G"],
                        ["backup", "create", cluster.scratch / "backup"]):
            self.assertIn("finish the upgrade", cluster.error(*command))
        cluster.run("node", "start", "w0", "p0")
        w = wick.connect(cluster.dir)
        self.check_snapshots_and_grants(w, "/new", fill_snapshots_and_grants(cluster, w, "/new"))
        w.rename("/new/shared", "/log/0/shared")
        w.destroy(w.create(b"bare"))
        self.assertEqual(cluster.text("run", "--cwd", "/log/0/shared", "--", "cat", "file"), "then")
        cluster.run("export", "/mounted")
        self.assertEqual(cluster.json("status")["protocol"], 6)

    def test_852477c7_with_a_log_that_only_one_server_had_applied(self) -> None:
        self.check_those_that_replay_agree("852477c7-uneven")

    def test_632b966_with_a_log_that_only_one_server_had_applied(self) -> None:
        self.check_those_that_replay_agree("632b966-uneven")

    def test_1487993_with_a_log_that_only_one_server_had_applied(self) -> None:
        self.check_those_that_replay_agree("1487993-uneven")

    def test_81d967d6_with_a_log_that_only_one_server_had_applied(self) -> None:
        self.check_those_that_replay_agree("81d967d6-uneven")
