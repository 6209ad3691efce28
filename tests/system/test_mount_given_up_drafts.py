"""What follows when a draft cannot be published, and programs go on using its file."""

import errno
import os
import shutil
import signal
import subprocess
from pathlib import Path

from cluster import eventually, known_bug
from mounts import MountTest, failing_with, shell
from test_mount_locks import Holder


class GivenUpDrafts(MountTest):
    shape = {"workstations": 2, "processors": 1}

    def holder(self, folder, first):
        holder = Holder(self, folder)
        self.assertEqual(holder(f"import subprocess; {first}"), "ok")
        return holder

    def has_room(self):
        return self.cluster.run("put", "-", f"{self.name}/probe", status=None).returncode == 0

    def fill(self):
        self.cluster.run("quota", self.name, "1M")
        self.cluster.run("put", "-", f"{self.name}/big", input=bytes(2 << 20))
        eventually(lambda: not self.has_room())

    def make_room(self):
        self.cluster.run("quota", self.name, "none")
        eventually(self.has_room)

    def local_copies(self, name):
        return list(Path("/var/tmp").glob(f"wick-unsaved-*/{name}"))

    def new_name(self):
        name = os.urandom(8).hex()
        self.addCleanup(lambda: [shutil.rmtree(copy.parent) for copy in self.local_copies(name)])
        return name

    def test_an_idle_programs_lock_brings_the_stored_version(self):
        name = self.new_name()
        (self.a / name).write_text("old")
        idle, writer = (self.holder(self.a, f"f = os.open('{name}', os.O_RDWR)") for _ in range(2))
        self.fill()
        self.assertEqual(writer("os.pwrite(f, b'b', 0); os.fsync(f)"), "EDQUOT")
        self.make_room()
        (self.b / name).write_text("new")
        self.assertEqual(idle("fcntl.flock(f, fcntl.LOCK_EX); assert os.pread(f, 9, 0) == b'new'"), "ok")
        self.assertEqual([writer("os.pwrite(f, b'ad', 1)"), writer("os.close(f)")], ["EDQUOT"] * 2)
        self.assertEqual(idle("os.pwrite(f, b'N', 0); os.fsync(f); os.close(f)"), "ok")
        self.assertEqual((self.b / name).read_text(), "New")
        eventually(lambda: self.unfinished(name) == [b"bld"])

    def test_a_reader_sees_what_follows_a_killed_writers_half(self):
        (self.a / "data").write_text("old")
        reader = self.holder(self.a, "f = os.open('data', os.O_RDONLY)")
        subprocess.run(["bash", "-c", "exec > data; printf half; kill -9 $$"], cwd=self.a)
        eventually(lambda: self.unfinished("data") == [b"half"])
        (self.a / "data").write_text("the next run")
        self.assertEqual(reader("assert os.pread(f, 99, 0) == b'the next run'"), "ok")
        self.assertEqual(self.unfinished("data"), [b"half"])

    def test_a_jobs_held_lock_file_has_one_holder(self):
        script = """exec 2> /dev/null 9> lock; bash -c 'exec 9> lock; kill $$'
            echo ready; read; flock -n 9 || echo refused"""
        with self.cluster.start("run", "--cwd", self.name, "--", "bash", "-c", script, stdin=subprocess.PIPE,
                                stdout=subprocess.PIPE) as job:
            self.assertEqual(job.stdout.readline(), b"ready\n")
            self.holder(self.b, "f = open('lock', 'a'); fcntl.flock(f, fcntl.LOCK_EX)")
            self.assertEqual(job.communicate(b"\n")[0], b"refused\n")

    def test_so_has_one_in_which_a_killed_tool_left_its_number(self):
        script = """exec 2> /dev/null; bash -c 'exec > lock; echo $$; kill -9 $$'
            exec 9< lock; flock 9; echo ready; read"""
        with self.cluster.start("run", "--cwd", self.name, "--", "bash", "-c", script, stdin=subprocess.PIPE,
                                stdout=subprocess.PIPE) as job:
            self.assertEqual(job.stdout.readline(), b"ready\n")
            rival = subprocess.run(["flock", "-n", "lock", "true"], cwd=self.b)
            job.communicate(b"\n")
        self.assertEqual((rival.returncode, job.returncode), (1, 0))

    def test_a_readers_lock_leaves_a_killed_writers_half_held(self):
        (self.a / "old").write_text("good")
        done = self.job("""for name in old new; do
            bash -c "exec > $name; echo half; kill -9 \\$\\$" || :
            flock -s $name cat $name; done; false""", status=1)
        self.assertEqual(done.stdout, b"half\nhalf\n")
        self.assertEqual({each.name: each.read_text() for each in self.b.iterdir()}, {"old": "good"})

    def test_a_lost_locks_close_leaves_another_programs_lines_alone(self):
        (self.b / "log").write_text("first\n")
        mount, folder = self.new_mount("w0")
        daemon = self.holder(folder, "f = open('log', 'ab', 0)")
        loser = self.holder(folder, "f = open('log', 'ab', 0); fcntl.flock(f, fcntl.LOCK_EX)")
        mount.process.send_signal(signal.SIGSTOP)
        self.addCleanup(mount.process.send_signal, signal.SIGCONT)
        shell("flock log true", self.b)
        mount.process.send_signal(signal.SIGCONT)
        eventually(lambda: loser("os.fsync(f)") == "EIO")
        self.assertEqual(daemon(r"f.write(b'second\n')"), "ok")
        loser("f.close()")
        self.assertEqual(daemon(r"f.write(b'third\n'); f.close()"), "ok")
        self.assertEqual((self.b / "log").read_text(), "first\nsecond\nthird\n")

    def test_a_file_whose_save_failed_is_not_moved_over_a_good_one(self):
        name = self.new_name()
        temporary = self.a / name
        shell(f"echo good > result; touch {name}", self.a)
        self.fill()
        tool = self.holder(self.a, f"f = open('{name}', 'wb', 0); f.write(b'new')")
        tool.begin("os._exit(0)")
        self.assertEqual(tool.process.wait(), 0)
        self.make_room()
        temporary.chmod(0o600)
        for call in os.rename, os.link:
            with failing_with(self, errno.EDQUOT):
                call(temporary, self.a / ("result" if call is os.rename else "second"))
        self.assertEqual((self.b / "result").read_text(), "good\n")
        shell(f"echo again > {name}; mv {name} result", self.a)
        self.assertEqual((self.b / "result").read_text(), "again\n")

    def test_nor_is_its_folder(self):
        name = self.new_name()
        shell(f"mkdir temporary; touch temporary/{name}", self.a)
        self.fill()
        writer = self.holder(self.a, f"f = open('temporary/{name}', 'wb', 0); f.write(b'new')")
        self.assertEqual(writer("f.close()"), "EDQUOT")
        self.make_room()
        self.assertRaises(OSError, os.rename, self.a / "temporary", self.a / "result")
        self.assertRaises(OSError, os.rename, self.a / "temporary", self.a / "result")
        shell(f"echo again > temporary/{name}; mv temporary result", self.a)
        self.assertEqual((self.b / "result" / name).read_text(), "again\n")

    def test_a_folder_that_lacks_such_a_file_is_refused_once(self):
        name = self.new_name()
        shell("mkdir -p temporary/inner", self.a)
        self.fill()
        writer = self.holder(self.a, f"f = open('temporary/inner/{name}', 'wb', 0); f.write(b'new')")
        self.assertEqual(writer("f.close()"), "EDQUOT")
        self.make_room()
        with failing_with(self, errno.EDQUOT):
            os.rename(self.a / "temporary", self.a / "result")
        os.rename(self.a / "temporary", self.a / "result")

    @known_bug("another machine can rename a file whose save has failed")
    def test_so_is_another_machines_rename(self):
        name = self.new_name()
        (self.a / name).touch()
        self.fill()
        writer = self.holder(self.a, f"f = open('{name}', 'wb', 0); f.write(b'new')")
        self.assertEqual(writer("f.close()"), "EDQUOT")
        self.make_room()
        self.assertRaises(OSError, os.rename, self.b / name, self.b / "result")

    def test_but_not_if_a_retry_has_saved_it(self):
        name = self.new_name()
        shell("mkdir temporary", self.a)
        self.fill()
        writer = self.holder(self.a, f"f = open('temporary/{name}', 'wb', 0); f.write(b'new')")
        self.assertEqual(writer("f.close()"), "EDQUOT")
        self.make_room()
        shell(f"echo again > temporary/{name}; mv temporary/{name} temporary/frame; mv temporary result",
              self.a)
        self.assertEqual((self.b / "result/frame").read_text(), "again\n")

    def test_a_childs_close_does_not_end_a_log_that_has_no_room(self):
        (self.a / "log").write_text("first\n")
        script = self.holder(self.a, "f = open('log', 'ab', 0)")
        self.fill()
        self.assertEqual(script(r"f.write(b'second\n'); subprocess.run('true')"), "ok")
        self.make_room()
        self.assertEqual(script(r"f.write(b'third\n'); f.close()"), "ok")
        self.assertEqual((self.b / "log").read_text(), "first\nsecond\nthird\n")

    def test_nor_does_a_child_that_prints_or_another_programs_sync(self):
        script = self.holder(self.a, "f = open('log', 'wb', 0); os.dup2(f.fileno(), 2); f.write(b'first ')")
        self.assertEqual(script("os.fsync(f)"), "ok")
        self.fill()
        child = "subprocess.run(['/usr/bin/printf', 'second '], stdout=f, stderr=subprocess.DEVNULL)"
        self.assertEqual(script(f"assert {child}.returncode == 1"), "ok")
        self.assertEqual(script("os.close(os.dup(2))"), "EDQUOT")
        self.assertEqual(Holder(self, self.a)("os.fsync(os.open('log', os.O_RDONLY))"), "EDQUOT")
        self.make_room()
        self.assertEqual(script("f.write(b'third'); f.close()"), "ok")
        self.assertEqual((self.b / "log").read_text(), "first second third")

    def give_up_in_an_outage(self, name, old=b"old", mode="wb", place=0):
        (self.b / name).write_bytes(old)
        mount, folder = self.new_mount("w0", "--timeout", "5s")
        mount.statuses.append(123)
        writer = self.holder(folder, f"f = open('{name}', '{mode}', 0); f.seek({place}); f.write(b'new')")
        self.cluster.run("fault", "partition", "w0")
        self.addCleanup(self.cluster.run, "fault", "heal")
        self.assertEqual(writer("f.close()"), "ETIMEDOUT")
        writer.end()
        return mount

    def test_a_mount_that_ends_in_an_outage_leaves_a_copy(self):
        name = self.new_name()
        mount = self.give_up_in_an_outage(name)
        mount.unmount()
        mount.path.rmdir()  # Also ends the copies in other mount namespaces.
        mount.path.mkdir()
        mount.process.wait()
        self.assertEqual([copy.read_text() for copy in self.local_copies(name)], ["new"])

    def test_the_copy_goes_once_the_history_has_the_draft(self):
        name = self.new_name()
        self.give_up_in_an_outage(name)
        eventually(lambda: self.local_copies(name))
        self.cluster.run("fault", "heal")
        eventually(lambda: not self.local_copies(name))
        self.assertEqual(self.unfinished(name), [b"new"])

    def test_the_copy_of_a_large_files_edit_has_only_what_is_near_it(self):
        name = self.new_name()
        self.give_up_in_an_outage(name, b"." * (3 << 20), "r+b", (1 << 20) + 1)
        wanted = (b".new".ljust(256 << 10, b".")).rjust(1280 << 10, b"\0").ljust(3 << 20, b"\0")
        eventually(lambda: [copy.read_bytes() == wanted for copy in self.local_copies(name)] == [True])
