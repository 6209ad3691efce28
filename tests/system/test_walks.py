"""Copies, backups and imports pass over the fault of one name, say which, and harm nothing that is there."""

import io
import mmap
import os
import random
import re
import signal
import struct
import subprocess
import sys
import tarfile
import time

from cluster import WICK, ClusterTest, eventually, known_bug
from mounts import Mount
from third_copies import fill, move_volumes
from test_backup import tar_of

import wick


def names_in(stream):
    with tarfile.open(fileobj=io.BytesIO(stream)) as tar:
        return tar.getnames()


class Walks(ClusterTest):
    def setUp(self):
        self.w = wick.connect(dir=self.cluster.dir)

    def fill(self, top, **files):
        for path, data in files.items():
            self.w.mkdir(os.path.dirname(f"{top}/{path}"), parents=True)
            self.w.save(f"{top}/{path}", data)

    def listing(self, top):
        return [entry.name for entry in self.w.list(top)]

    def export_held_up(self, top, meanwhile):
        """The first file is too large for the pipe, so the export waits in it while `meanwhile` runs."""
        with self.cluster.start("export", top, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                                bufsize=0) as run:
            start = run.stdout.read(1)
            meanwhile()
            rest, errors = run.communicate(timeout=120)
        return run.returncode, start + rest, errors

    def test_a_sealed_backup_is_added_to_a_live_directory(self):
        self.fill("/live", **{"ann/monday": b"1"})
        home = self.w.lookup("/live/ann").capability
        self.w.seal("/live", "/snapshot")
        backup = self.cluster.run("export", "/snapshot").stdout
        self.w.unlink("/live/ann/monday")
        self.w.save("/live/ann/tuesday", b"2")
        self.assertIn(b"not sealed", self.cluster.run("import", "-", "/live", input=backup, status=1).stderr)
        self.w.save(f"{home}/wednesday", b"3")
        self.assertEqual(self.listing("/live/ann"), ["monday", "tuesday", "wednesday"])
        errors = self.cluster.run("import", "-", str(home), input=backup, status=1).stderr
        self.assertIn(b"not sealed", errors)

        for _ in range(2):
            self.cluster.run("import", "-", "/new/place", input=backup)
            self.assertEqual(self.listing("/new"), ["place"])
            self.assertTrue(self.cluster.json("stat", "/new/place/ann")["sealed"])

    def test_an_import_that_stops_leaves_no_part_of_a_sealed_tree(self):
        self.fill("/kit", a=b"1", b=bytes(range(256)) * 40)
        self.w.seal("/kit", "/kit-1")
        backup = self.cluster.run("export", "/kit-1").stdout
        self.cluster.error("import", "-", "/cut/kit", input=backup[:-5000])
        self.assertEqual(self.listing("/cut"), [])

    def test_an_import_goes_on_past_what_it_cannot_change(self):
        self.fill("/show", **{"assets/model": b"old", "shots/frame": b"pixels", "b": b"file"})
        self.w.seal("/show/assets", "/show/release")
        self.w.link("/show/library", self.w.restrict(self.w.lookup("/show/assets").capability, "r"))
        backup = self.cluster.run("export", "/show").stdout
        self.w.remove_tree("/show/shots")
        self.cluster.run("import", "-", "/show", input=backup)
        self.assertEqual(self.w.read("/show/shots/frame"), b"pixels")

        other = tar_of(("release/model", b"new"), ("release/more", b""), ("assets", b""),
                       ("b/c", b""), ("z", b"1"))
        errors = self.cluster.run("import", "-", "/show", input=other, status=1).stderr
        for said in (b"release/model is different", b"release/more is missing", b"4 names"):
            self.assertIn(said, errors)
        self.assertEqual(self.w.read("/show/z"), b"1")

    def test_a_stream_that_ends_after_an_extended_header_is_refused(self):
        stream = io.BytesIO()
        with tarfile.open(fileobj=stream, mode="w", format=tarfile.PAX_FORMAT,
                          pax_headers={"comment": "x"}) as tar:
            tar.addfile(tarfile.TarInfo("n" * 200))
        for size in (1024, 2048):
            cut = stream.getvalue()[:size]
            self.assertIn("not a whole", self.cluster.error("import", "-", "/pax", input=cut))
        self.cluster.run("import", "-", "/pax", input=stream.getvalue())

    def test_an_export_reports_a_directory_that_goes_meanwhile(self):
        self.fill("/many", **{"a/0": os.urandom(8 << 20), "z": b"last"})
        self.w.seal("/many/a", "/rotated")
        status, _, _ = self.export_held_up("/rotated", lambda: self.w.remove_tree("/rotated"))
        self.assertEqual(status, 1)
        folder = self.w.lookup("/many/a").capability
        # A snapshot keeps the tree itself, but what lies behind a link is read live.
        self.w.link(f"{self.w.mkdir('/linking')}/many", self.w.lookup("/many").capability)
        status, stream, errors = self.export_held_up("/linking", lambda: self.w.revoke(folder))
        self.assertEqual(status, 1)
        self.assertIn(b"./many/a: ", errors)
        self.assertIn("./many/z", names_in(stream))

    def test_deep_branches_and_links_that_multiply_do_not_end_a_backup(self):
        self.fill("/odd", work=b"kept")
        folder = self.w.lookup("/odd").capability
        for _ in range(2049):
            folder = self.w.mkdir(f"{folder}/a")
        done = self.cluster.run("export", "/odd", status=1)
        self.assertIn(b"too deep", done.stderr)
        self.assertIn("./work", names_in(done.stdout))
        deep = tar_of(("a/" * 2100 + "f", b""), ("work", b"1"))
        self.cluster.run("import", "-", "/too-deep", input=deep, status=1)
        self.assertEqual(self.listing("/too-deep"), ["work"])

        last = self.w.mkdir("/v0")
        for number in range(1, 31):
            folder = self.w.mkdir(f"/v{number}")
            self.w.change(folder, {"a": last, "b": last})
            last = folder
        self.w.save("/v30/work", b"kept")
        names = names_in(self.cluster.run("export", "/v30", seconds=60).stdout)
        self.assertEqual((names[-1], len(names)), ("./work", 62))
        self.cluster.run("get", "-r", "/v30", "multiplied", status=1, seconds=60)
        self.assertEqual((self.cluster.scratch / "multiplied/work").read_bytes(), b"kept")

    def test_copies_go_on_past_a_name_that_is_in_the_way(self):
        top = self.cluster.scratch / "clash"
        (top / "b").mkdir(parents=True)
        for name in ("a", "b/inner", "c"):
            (top / name).write_text(name)
        self.fill("/clash", **{"a/kept": b"1", "b": b"2"})
        self.assertIn(b"2 names", self.cluster.run("put", "-r", top, "/clash", status=1).stderr)
        self.assertEqual(self.w.read("/clash/c"), b"c")
        (top / "c").unlink()
        self.assertIn(b"2 names", self.cluster.run("get", "-r", "/clash", top, status=1).stderr)
        self.assertEqual((top / "c").read_text(), "c")

    def test_put_goes_on_past_what_it_cannot_read(self):
        top = self.cluster.scratch / "locked"
        (top / "a").mkdir(parents=True)
        (top / "z").mkdir()
        for name in ("b", "c", "z/f"):
            (top / name).write_text(name)
        for name in ("a", "b"):
            (top / name).chmod(0)
            self.addCleanup((top / name).chmod, 0o700)
        wrapper = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.geteuid() == 0 else []
        with self.cluster.start("put", "-r", top, "/locked", wrapper=wrapper, stderr=subprocess.PIPE) as run:
            self.assertIn(b"2 names", run.communicate()[1])
        self.assertEqual((run.returncode, self.listing("/locked"), self.listing("/locked/z")),
                         (1, ["c", "z"], ["f"]))

    def test_a_path_that_ends_in_a_slash_never_names_a_file(self):
        (self.cluster.scratch / "report").write_text("1")
        self.w.save("/plain", b"kept")
        for target in ("/missing/", "/missing/.", "/plain/"):
            self.cluster.error("put", "report", target)
        for command in ("mv", "ln"):
            self.cluster.error(command, "/plain", "/missing/")
        self.assertEqual(self.w.read("/plain"), b"kept")
        self.w.mkdir("/missing")
        self.cluster.run("put", "report", "/missing/")
        self.assertEqual(self.listing("/missing"), ["report"])

    def test_put_skips_only_a_file_that_reads_back_the_same(self):
        top = self.cluster.scratch / "again"
        top.mkdir()
        for name in ("mapped", "revoked", "same"):
            (top / name).write_bytes(b"AAAA")
        (top / "empty").touch()
        with open(top / "mapped", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:] = b"BBBB"
            self.cluster.run("put", "-r", top, "/again")
            mapping[:] = b"CCCC"  # The page is dirty already, so the file's time stays.
        for name in ("revoked", "empty"):
            self.w.revoke(self.w.lookup(f"/again/{name}").capability)
        self.assertEqual(self.cluster.json("put", "-r", top, "/again")["unchanged"], 1)
        self.assertEqual([self.w.read(f"/again/{name}") for name in ("mapped", "revoked", "empty")],
                         [b"CCCC", b"AAAA", b""])

    def test_pipes_need_not_be_blocking(self):
        data = os.urandom(3 << 20)
        self.fill("/piped", big=data)
        ours, theirs = os.pipe()
        os.set_blocking(theirs, False)
        with self.cluster.start("export", "/piped", stdout=theirs) as run, open(ours, "rb", 0) as pipe:
            os.close(theirs)
            stream = b"".join(iter(lambda: pipe.read(512), b""))
        self.assertEqual(run.returncode, 0)
        for command, target in (("import", "/piped/again"), ("put", "/piped/stream")):
            theirs, ours = os.pipe()
            os.set_blocking(theirs, False)
            with self.cluster.start(command, "-", target, stdin=theirs) as run, open(ours, "wb") as pipe:
                os.close(theirs)
                pipe.write(stream)
            self.assertEqual(run.returncode, 0)
        self.assertTrue((self.w.read("/piped/again/big"), self.w.read("/piped/stream")) == (data, stream))

    def test_a_user_is_not_added_with_a_home_that_is_revoked(self):
        self.w.revoke(self.w.mkdir("/users/ann", parents=True))
        self.assertIn("/users/ann", self.cluster.error("user", "add", "ann"))
        self.cluster.run("mv", "/users/ann", "/users/old-ann")
        self.cluster.run("ls", "/", env={"WICK_LOGIN": self.cluster.text("user", "add", "ann")})

    def test_a_time_beyond_the_range_does_not_wrap(self):
        file = self.cluster.scratch / "far"
        file.touch()
        os.utime(file, (0, 10_400_000_000))
        self.cluster.run("put", file, "/far")
        self.cluster.run("get", "/far", "near")
        kept = (self.cluster.scratch / "near").stat().st_mtime
        self.assertGreaterEqual(kept, min(file.stat().st_mtime, 9_000_000_000))


class Faults(ClusterTest):
    shape = None

    def test_lost_files_do_not_end_a_copy_or_a_backup(self):
        cluster = self.new_cluster().up(servers=5)
        fill(move_volumes(self, cluster, [f"s{number}" for number in range(5)], 400), 81)
        w = wick.connect(dir=cluster.dir)
        w.mkdir("/shot")
        held = {}
        for number in range(40):
            w.save(f"/shot/{number:02}", os.urandom(300_000 if number % 2 else 40_000))
            held[f"{number:02}"] = set(cluster.json("stat", f"/shot/{number:02}")["servers"])
        doomed = held["00"]
        cluster.run("fault", "kill", *doomed)
        for name in doomed:
            cluster.run("node", "expel", name)
        sound = sorted(name for name, servers in held.items() if servers != doomed)

        self.assertIn(b"shot/00: ", cluster.run("get", "-r", "/shot", "shot", status=1).stderr)
        self.assertEqual(sorted(os.listdir(cluster.scratch / "shot")), sound)
        self.assertEqual(names_in(cluster.run("export", "/shot", status=1).stdout)[1:],
                         [f"./{n}" for n in sound])

    def test_a_file_that_is_damaged_in_the_middle_does_not_end_a_backup(self):
        cluster = self.new_cluster().up()
        data = os.urandom(3 << 20)
        cluster.run("mkdir", "/shot")
        for name, content in (("damaged", data), ("sound", b"1")):
            cluster.run("put", "-", f"/shot/{name}", input=content)
        cluster.run("down")
        middle = data[2 << 20:][:64]
        for volume in cluster.dir.glob("nodes/*/data/volumes/[0-9a-f]*"):
            # An upload that began again has left the bytes in a volume twice.
            with open(volume, "r+b") as file:
                for found in re.finditer(re.escape(middle), file.read()):
                    os.pwrite(file.fileno(), bytes(64), found.start())
        cluster.run("up")
        done = cluster.run("export", "/shot", status=1)
        self.assertIn(b"./damaged: ", done.stderr)
        self.assertEqual(names_in(done.stdout), [".", "./sound"])

    def test_a_file_that_is_refused_at_its_close_fails_the_command(self):
        source = self.new_cluster().up()
        source.run("mkdir", "/tree")
        source.run("put", "-", "/tree/file", input=b"precious")
        # A cluster of one server takes no files, and its mount learns that only when one is closed.
        lone = self.new_cluster()
        lone.run("found", "--name", "lone", "--address", f"127.0.77.1:{random.randrange(10000, 30000)}")
        mount = Mount(lone, "lone", "--timeout", "2s")
        self.addCleanup(mount.close)
        source.error("get", "/tree/file", mount.path / "fetched")
        for words in (("cat", "/tree/file"), ("export", "/tree")):
            # Only its opener's close saves a new file, so the command's own process opens it.
            redirected = ["bash", "-c", 'exec "$@" > "$0"', str(mount.path / words[0])]
            with source.start(*words, wrapper=redirected, stderr=subprocess.DEVNULL) as run:
                self.assertEqual(run.wait(), 1)
        # If its parent is the opener, that is told.
        output = os.open(mount.path / "inherited", os.O_WRONLY | os.O_CREAT)
        source.start("cat", "/tree/file", stdout=output, stderr=subprocess.DEVNULL).wait()
        self.assertRaises(OSError, os.close, output)

    def names_after_stopping_a_seal(self, number):
        cluster = self.new_cluster().up()
        cluster.run("mkdir", "-p", "/kit" + "/d" * 100)
        cluster.run("fault", "net", "--delay", "20ms")
        w = wick.connect(dir=cluster.dir)

        def is_filling():
            copies = [each for each in w.list("/") if each.name.startswith(".sealing-")]
            return any(list(w.list(each.capability)) for each in copies)
        with cluster.start("seal", "/kit", "/copy", stderr=subprocess.DEVNULL) as run:
            eventually(is_filling, what="a part of the copy")
            run.send_signal(number)
        return [each.name for each in w.list("/") if each.name != "copy"]

    def test_an_interrupted_seal_leaves_nothing(self):
        self.assertEqual(self.names_after_stopping_a_seal(signal.SIGTERM), ["kit"])

    def test_so_does_a_seal_that_has_only_just_begun(self):
        cluster = self.new_cluster().up()
        cluster.run("mkdir", "-p", "/kit" + "/d" * 100)
        w = wick.connect(dir=cluster.dir)
        cluster.run("fault", "net", "--delay", "20ms")
        with cluster.start("seal", "/kit", "/copy", stderr=subprocess.DEVNULL) as run:
            while run.poll() is None and len(list(w.list("/"))) == 1:
                # It runs in steps shorter than a call, so that it has not yet heard of its first change.
                run.send_signal(signal.SIGCONT)
                time.sleep(0.01)
                run.send_signal(signal.SIGSTOP)
                time.sleep(0.2)
            run.terminate()
            run.send_signal(signal.SIGCONT)
        self.assertEqual([each.name for each in w.list("/") if each.name != "copy"], ["kit"])

    def test_so_does_a_seal_in_python(self):
        cluster = self.new_cluster().up()
        cluster.run("mkdir", "-p", "/kit" + "/d" * 100)
        cluster.run("fault", "net", "--delay", "20ms")
        script = """import signal, wick
signal.signal(signal.SIGINT, signal.default_int_handler)
wick.connect().seal("/kit", "/copy")"""
        with subprocess.Popen([sys.executable, "-c", script], env=cluster.env, stderr=subprocess.PIPE) as run:
            eventually(lambda: ".sealing-" in cluster.text("ls", "/"), what="a part of the copy")
            run.send_signal(signal.SIGINT)
            self.assertIn(b"KeyboardInterrupt", run.communicate()[1])
        self.assertEqual([name for name in cluster.text("ls", "/").split() if name != "copy"], ["kit"])

    def test_so_does_one_in_python_whose_first_change_is_on_its_way(self):
        cluster = self.new_cluster().up()
        cluster.run("mkdir", "-p", "/kit" + "/d" * 100)
        cluster.run("fault", "net", "--delay", "20ms")
        # Over the turns, the signal falls into each of the first round trips.
        script = """import contextlib, signal, wick
signal.signal(signal.SIGALRM, signal.default_int_handler)
w = wick.connect()
for turn in range(1, 16):
    with contextlib.suppress(KeyboardInterrupt):
        signal.setitimer(signal.ITIMER_REAL, turn * 0.03)
        w.seal("/kit", f"/copy{turn}")"""
        subprocess.run([sys.executable, "-c", script], env=cluster.env, check=True)
        self.assertNotIn(".sealing-", cluster.text("ls", "/"))

    def test_so_does_an_interrupted_import_of_a_sealed_tree(self):
        cluster = self.new_cluster().up()
        cluster.run("mkdir", "-p", "/kit" + "/d" * 100)
        cluster.run("seal", "/kit", "/sealed")
        (cluster.scratch / "kit.tar").write_bytes(cluster.run("export", "/sealed").stdout)
        cluster.run("fault", "net", "--delay", "20ms")
        with cluster.start("import", "kit.tar", "/copy", stderr=subprocess.DEVNULL) as run:
            eventually(lambda: ".sealing-" in cluster.text("ls", "/"), what="a part of the copy")
            run.terminate()
        self.assertEqual([name for name in cluster.text("ls", "/").split() if name != "copy"],
                         ["kit", "sealed"])

    def test_so_does_one_whose_stream_has_stalled(self):
        cluster = self.new_cluster().up()
        cluster.run("mkdir", "-p", "/kit/d")
        cluster.run("put", "-", "/kit/large", input=bytes(4 << 20))
        cluster.run("seal", "/kit", "/sealed")
        with cluster.start("import", "-", "/copy", stdin=subprocess.PIPE, stderr=subprocess.DEVNULL) as run:
            run.stdin.write(cluster.run("export", "/sealed").stdout[:2 << 20])
            run.stdin.flush()
            eventually(lambda: ".sealing-" in cluster.text("ls", "/"), what="a part of the copy")
            run.terminate()
            run.wait(60)
        self.assertEqual(cluster.text("ls", "/").split(), ["kit", "sealed"])

    @known_bug("a seal that gets SIGKILL leaves its unfinished copy")
    def test_a_killed_seal_leaves_nothing(self):
        self.assertEqual(self.names_after_stopping_a_seal(signal.SIGKILL), ["kit"])

    def test_a_seal_spares_the_unfinished_copy_of_an_earlier_release(self):
        cluster = self.new_cluster().up()
        for path in ("/kit", "/.sealing-0123456789abcdef/part", "/.sealing-fedcba9876543210/part"):
            cluster.run("mkdir", "-p", path)
        cluster.run("seal", "/kit", "/copy")
        self.assertEqual(cluster.text("ls", "/").count(".sealing-"), 2)

    def test_a_failed_get_leaves_the_file_behind_a_symlink(self):
        cluster = self.new_cluster().up()
        w = wick.connect(dir=cluster.dir)
        gone = w.create(os.urandom(1 << 20))
        w.link("/gone", gone)
        w.destroy(gone)
        cluster.run("put", "-", "/new", input=b"new")
        real, link = cluster.scratch / "real", cluster.scratch / "link"
        real.write_text("old")
        link.symlink_to("real")
        twin = cluster.scratch / "twin"
        twin.hardlink_to(real)
        with cluster.start("get", "/gone", "link", stderr=subprocess.DEVNULL) as run:
            self.assertEqual(run.wait(), 1)
        self.assertEqual(real.read_text(), "old")
        cluster.run("get", "/new", "link")
        self.assertEqual((link.is_symlink(), twin.read_text()), (True, "new"))
        with open(real, "w+") as output:
            self.assertEqual(cluster.start("get", "/new", "/dev/stdout", stdout=output).wait(), 0)
            self.assertEqual(output.read(), "new")

    def test_an_interrupted_get_leaves_nothing(self):
        cluster = self.new_cluster().up()
        cluster.run("put", "-", "/large", input=os.urandom(20 << 20))
        cluster.run("fault", "net", "--delay", "60ms")
        with cluster.start("get", "/large", "copy") as run:
            eventually(lambda: os.listdir(cluster.scratch), what="a partial file")
            run.send_signal(signal.SIGTERM)
        cluster.run("fault", "heal")
        self.assertEqual([name for name in os.listdir(cluster.scratch) if name != "copy"], [])

    def test_so_does_one_through_a_symlink(self):
        cluster = self.new_cluster().up()
        data = os.urandom(20 << 20)
        cluster.run("put", "-", "/large", input=data)
        real = cluster.scratch / "real"
        real.write_text("old")
        (cluster.scratch / "link").symlink_to("real")
        cluster.run("fault", "net", "--delay", "60ms")
        with cluster.start("get", "/large", "link") as run:
            eventually(lambda: len(os.listdir(cluster.scratch)) > 2 or real.stat().st_size != 3,
                       what="a partial file")
            run.terminate()
        self.assertTrue(real.read_bytes() in (b"old", data))
        self.assertEqual(sorted(os.listdir(cluster.scratch)), ["link", "real"])

    def test_a_file_that_a_capability_replaces_keeps_its_mode_and_owner(self):
        cluster = self.new_cluster().up()
        cluster.run("put", "-", "/f", input=b"new")
        capability, local = cluster.text("cap", "show", "/f"), cluster.scratch / "local"
        owner = (1234, 4321) if os.geteuid() == 0 else (os.geteuid(), os.getegid())
        for mode in (0o600, 0o750):
            local.write_text("old")
            os.chown(local, *owner)
            local.chmod(mode)
            cluster.run("get", capability, "local")
            status = local.stat()
            self.assertEqual((local.read_text(), status.st_mode & 0o7777, (status.st_uid, status.st_gid)),
                             ("new", mode, owner))

    def test_its_group_does_not_get_what_an_acl_gave_to_one_user(self):
        cluster = self.new_cluster().up()
        cluster.run("put", "-", "/f", input=b"new")
        local = cluster.scratch / "local"
        local.write_text("old")
        # The tags are those of the owner, one user, the group, the mask and others.
        entries = [(1, 6, 0), (2, 6, os.geteuid()), (4, 0, 0), (16, 6, 0), (32, 0, 0)]
        acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries)
        try:
            os.setxattr(local, "system.posix_acl_access", acl)
        except OSError as error:
            self.skipTest(f"the scratch folder has no ACLs: {error}")
        before = os.getxattr(local, "system.posix_acl_access")
        cluster.run("get", cluster.text("cap", "show", "/f"), "local")
        self.assertIn("system.posix_acl_access", os.listxattr(local))
        self.assertEqual((local.read_text(), os.getxattr(local, "system.posix_acl_access")), ("new", before))

        # Nor does a file that had none get its folder's.
        (cluster.scratch / "team").mkdir()
        (cluster.scratch / "team/local").write_text("old")
        os.setxattr(cluster.scratch / "team", "system.posix_acl_default", acl)
        cluster.run("get", cluster.text("cap", "show", "/f"), "team/local")
        self.assertNotIn("system.posix_acl_access", os.listxattr(cluster.scratch / "team/local"))

    def test_the_file_behind_a_symlink_keeps_what_the_copy_does_not_bring(self):
        cluster = self.new_cluster().up()
        cluster.run("put", "-", "/f", input=b"new")
        real = cluster.scratch / "real"
        real.write_text("old")
        real.chmod(0o600)
        (cluster.scratch / "link").symlink_to("real")
        cluster.run("get", wick.connect(dir=cluster.dir).lookup("/f").capability, "link")
        self.assertEqual((real.read_text(), real.stat().st_mode & 0o777), ("new", 0o600))
        if os.geteuid() == 0:
            os.chown(real, 1234, 1234)
            cluster.run("get", "/f", "link")
            self.assertEqual(real.stat().st_uid, 1234)
            os.chown(real, 0, os.getegid())
            script = 'touch source; mount --bind source real; "$0" get /f link'
            subprocess.run(["unshare", "--mount", "sh", "-ec", script, WICK], cwd=cluster.scratch,
                           env=cluster.env, check=True)
            self.assertEqual((cluster.scratch / "source").read_text(), "new")

    def test_a_file_keeps_its_mode_through_a_symlink(self):
        cluster = self.new_cluster().up()
        (cluster.scratch / "secret").write_text("secret")
        (cluster.scratch / "secret").chmod(0o400)
        cluster.run("put", "secret", "/secret")
        link = cluster.scratch / "link"
        link.symlink_to("missing")
        cluster.run("get", "/secret", "link")
        self.assertEqual((link.is_symlink(), link.stat().st_mode & 0o777), (True, 0o400))
