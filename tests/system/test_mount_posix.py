"""What programs expect of a file system, on one mount and as another machine sees it."""

import errno
import mmap
import os
import random
import shutil
import stat
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import eventually
from mounts import Mount, MountTest, failing_with, shell
from third_copies import move_volumes


class FilesTest(MountTest):
    def test_seek_truncate_and_read_back_before_close(self) -> None:
        with open(self.a / "f", "w+b", buffering=0) as file:
            file.write(b"hello world")
            file.seek(20)
            file.write(b"end")
            file.seek(0)
            file.write(b"J")
            file.truncate(22)
            expected = b"Jello world" + bytes(9) + b"en"
            self.assertEqual((self.a / "f").read_bytes(), expected)
            self.assertEqual(os.listdir(self.a), ["f"])
            self.assertEqual(os.listdir(self.b), [])
        self.assertEqual((self.b / "f").read_bytes(), expected)

    def test_random_edits_match_a_model(self) -> None:
        choose = random.Random(1)
        model = bytearray()
        (self.a / "f").touch()
        for _ in range(20):
            with open(choose.choice([self.a, self.b]) / "f", "r+b", buffering=0) as file:
                for _ in range(10):
                    offset, data = choose.randrange(3 << 20), choose.randbytes(choose.randrange(1, 200_000))
                    model.extend(bytes(max(0, offset - len(model))))
                    if choose.random() < 0.2:
                        file.truncate(offset)
                        del model[offset:]
                    else:
                        os.pwrite(file.fileno(), data, offset)
                        model[offset:offset + len(data)] = data
                self.assertTrue(file.read() == model)
        self.assertTrue(self.cluster.run("cat", f"{self.name}/f").stdout == model)

    def test_truncate_by_name_and_allocate(self) -> None:
        (self.a / "f").write_bytes(b"abcdef")
        os.truncate(self.a / "f", 3)
        self.assertEqual((self.b / "f").read_bytes(), b"abc")
        with open(self.b / "f", "r+b") as file:
            os.posix_fallocate(file.fileno(), 0, 5)
        self.assertEqual((self.a / "f").read_bytes(), b"abc\0\0")

    def test_readers_of_a_draft_see_each_write(self) -> None:
        for _ in ("new", "read before"):
            with open(os.open(self.a / "f", os.O_WRONLY | os.O_CREAT), "wb", buffering=0) as file:
                for size in range(9, 13):
                    written = os.urandom(size)
                    os.pwrite(file.fileno(), written, 0)
                    self.assertEqual((self.a / "f").read_bytes()[:size], written)

    def test_fsync_publishes(self) -> None:
        with open(self.a / "f", "wb", buffering=0) as file:
            file.write(b"one")
            os.fsync(file.fileno())
            file.write(b"two")
            self.assertEqual((self.b / "f").read_bytes(), b"one")
        self.assertEqual((self.b / "f").read_bytes(), b"onetwo")

    def test_mapped_writes_after_close_are_published_whole(self) -> None:
        shell("""g++ -xc++ -o "$1" - <<'END'
            #include <fcntl.h>
            #include <string.h>
            #include <sys/mman.h>
            #include <unistd.h>
            int main(int, char** other) {
              int file = open("f", O_RDWR | O_CREAT, 0644);
              ftruncate(file, 8192);
              void* bytes = mmap(0, 8192, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
              close(file);
              if (access(other[1], F_OK) != 0) return 1;
              memset(bytes, 'x', 8192);
            }\nEND\n"$1" "$2" """, self.a, self.cluster.scratch / "mapper", self.b / "f")
        self.assertEqual(eventually(lambda: (self.b / "f").read_bytes().strip(b"\0")), b"x" * 8192)

    def test_appends_from_two_machines_are_all_kept(self) -> None:
        def append(folder: Path) -> None:
            for line in range(25):
                with open(folder / "log", "a") as file:
                    file.write(f"{folder == self.a} {line}\n")
        with ThreadPoolExecutor() as pool:
            list(pool.map(append, [self.a, self.b]))
        self.assertCountEqual((self.a / "log").read_text().splitlines(),
                              [f"{side} {line}" for side in (True, False) for line in range(25)])

    def test_an_edit_changes_only_its_own_bytes_of_another_machines_version(self) -> None:
        (self.a / "f").write_bytes(b"0000")
        file = os.open(self.a / "f", os.O_RDWR)
        os.write(file, b"a")
        (self.b / "f").write_bytes(b"bbbb")
        os.close(file)
        self.assertEqual([(folder / "f").read_bytes() for folder in (self.a, self.b)], [b"abbb"] * 2)

    def test_a_removed_file_stays_open(self) -> None:
        (self.a / "saved").write_bytes(b"kept")
        with open(self.b / "saved", "rb") as saved, open(self.a / "draft", "w+b", buffering=0) as draft:
            os.unlink(self.a / "saved")
            os.unlink(self.a / "draft")
            draft.write(b"scratch")
            self.assertEqual((saved.read(), os.pread(draft.fileno(), 99, 0)), (b"kept", b"scratch"))
            self.assertEqual(os.fstat(draft.fileno()).st_nlink, 0)
        self.assertEqual(os.listdir(self.b), [])

    def test_a_replaced_file_keeps_its_bytes_for_those_who_hold_it(self) -> None:
        old, new = b"o" * 3_000_000, b"n" * 2_000_000
        for writer, name in ((self.a, "f"), (self.a, "new"), (self.b, "new")):
            (self.a / "f").write_bytes(old)
            with open(self.b / "f", "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapped:
                (writer / name).write_bytes(new)
                (writer / name).rename(writer / "f")
                self.assertTrue((self.b / "f").read_bytes() == new)
                self.assertTrue(mapped[:] == old and file.read() == old)

    def test_they_see_a_rewrite_by_their_own_machine(self) -> None:
        old, new = b"o" * 3_000_000, b"n" * 2_000_000
        (self.a / "f").write_bytes(old)
        with open(self.b / "f", "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapped:
            self.assertTrue(mapped[:] == old)
            (self.b / "f").write_bytes(new)
            self.assertTrue(mapped[:len(new)] == new and file.read() == new)

    def test_shell_redirections_publish_once_and_whole(self) -> None:
        (self.a / "f").write_text("old\n")
        seen = shell('{ /bin/echo one; cat "$1" >&2; /bin/echo two; } 2>&1 >f', self.a, self.b / "f")
        self.assertEqual((seen, (self.b / "f").read_text()), ("old\n", "one\ntwo\n"))

    def test_a_file_handed_to_a_child_is_published_when_the_child_ends(self) -> None:
        shell("""python3 -c '
import os, subprocess, sys
with open("f", "w") as file:
    child = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=file)
assert os.path.getsize(sys.argv[1]) == 0
child.communicate(b"late")' "$1" """, self.a, self.b / "f")
        self.assertEqual((self.b / "f").read_text(), "late")

    def test_exit_and_exec_with_the_file_open(self) -> None:
        start = "import os, threading, time; os.write(os.open('{}', os.O_CREAT | os.O_WRONLY), b'x'); "
        threads = "threading.Thread(target=time.sleep, args=(9,)).start(); os._exit(0)"
        shell('python3 -c "$1"; python3 -c "$2"', self.a, start.format("exit") + threads,
              start.format("exec") + "os.execl('/bin/true', 'true')")
        self.assertEqual([(self.b / name).read_text() for name in ("exit", "exec")], ["x", "x"])


class NamesTest(MountTest):
    def test_modes_and_times_set_before_close_or_after(self) -> None:
        with open(self.a / "f", "wb", buffering=0) as file:
            file.write(b"x")
            os.fchmod(file.fileno(), 0o640)
            os.utime(file.fileno(), ns=(0, 1_234_567_891_234_567_891))
        seen = (self.b / "f").stat()
        self.assertEqual((stat.S_IMODE(seen.st_mode), seen.st_mtime_ns), (0o640, 1_234_567_891_234_567_891))
        (self.a / "d").mkdir()
        for name in ("f", "d"):
            (self.b / name).stat()
            os.chmod(self.a / name, 0o751)
            os.utime(self.a / name, ns=(0, -1_500_000_001))
            seen = (self.b / name).stat()
            self.assertEqual((stat.S_IMODE(seen.st_mode), seen.st_mtime_ns), (0o751, -1_500_000_001))

    def test_a_directorys_time_follows_its_names(self) -> None:
        for change in ("touch f", "mv f g", "mkdir d", "rm g"):
            os.utime(self.a, (1, 1))
            self.assertEqual((self.a.stat().st_mtime, self.b.stat().st_mtime), (1, 1))
            shell(change, self.a)
            self.assertGreater(min(self.a.stat().st_mtime, self.b.stat().st_mtime), 1, change)

    def test_inode_numbers_survive_edits_renames_and_machines(self) -> None:
        with open(self.a / "f", "w") as file:
            number = os.fstat(file.fileno()).st_ino
        shell("echo more >> f; echo anew > f; chmod +x f; mkdir d; mv f d/g; touch f", self.b)
        self.assertEqual((self.a / "d/g").stat().st_ino, number)
        self.assertEqual([entry.inode() for entry in os.scandir(self.b / "d")], [number])
        self.assertNotEqual((self.a / "f").stat().st_ino, number)
        self.assertEqual((self.a / "d").stat().st_ino, (self.b / "d").stat().st_ino)

    def test_a_file_can_be_written_once_its_link_has_been_removed_elsewhere(self) -> None:
        shell("mkdir repo work; echo old > repo/scene; ln repo/scene work/input", self.a)
        shell("rm work/input", self.b)
        shell("echo new > repo/scene", self.a)

    def test_a_rename_spares_a_link_to_a_directory_with_names(self) -> None:
        shell("mkdir team shot; echo x > team/f", self.a)
        for rights, refusal in ("rw", errno.ENOTDIR), ("r", errno.ENOTEMPTY):
            link = self.cluster.text("cap", "restrict", f"{self.name}/team", rights).strip()
            self.cluster.run("ln", link, f"{self.name}/shared")
            with failing_with(self, refusal):
                (self.a / "shot").rename(self.a / "shared")
            self.assertEqual(shell("cat shared/f; ls", self.b), "x\nshared\nshot\nteam\n")

    def test_a_link_gives_way_to_another_link_or_if_its_directory_is_empty_or_gone(self) -> None:
        shell("mkdir old new empty gone one two; touch old/o new/n one/1 two/2", self.a)
        for name in ("old", "new", "empty", "gone"):
            # Only a link that shows as a directory can give way to one.
            rights = "rw" if name in ("old", "new") else "r"
            link = self.cluster.text("cap", "restrict", f"{self.name}/{name}", rights).strip()
            self.cluster.run("ln", link, f"{self.name}/to-{name}")
        shell("rmdir gone; mv -T to-new to-old; mv -T one to-empty; mv -T two to-gone", self.a)
        self.assertEqual(shell("echo */*", self.b), "new/n old/o to-empty/1 to-gone/2 to-old/n\n")

    def test_symlinks(self) -> None:
        shell("mkdir d; echo x > d/f; ln -s d link; ln -s nowhere dangling; ln -s loop loop", self.a)
        self.assertEqual((self.b / "link/f").read_text(), "x\n")
        self.assertEqual(os.readlink(self.b / "dangling"), "nowhere")
        self.assertEqual((self.b / "dangling").lstat().st_size, 7)
        with failing_with(self, errno.ELOOP):
            (self.b / "loop").stat()
        shell("ln -sfn elsewhere dangling", self.a)
        self.assertEqual(os.readlink(self.b / "dangling"), "elsewhere")

    def test_exclusive_create_has_one_winner_in_the_cluster(self) -> None:
        def create(path: Path) -> int | None:
            try:
                return os.open(path, os.O_CREAT | os.O_EXCL | os.O_WRONLY)
            except FileExistsError:
                return None
        with ThreadPoolExecutor() as pool:
            for _ in range(20):
                won = [file for file in pool.map(create, [self.a / "lock", self.b / "lock"]) if file]
                self.assertEqual(len(won), 1)
                os.unlink(os.readlink(f"/proc/self/fd/{won[0]}"))
                os.close(won[0])

    def test_a_rename_carries_a_draft(self) -> None:
        (self.a / "f").write_text("old")
        with open(self.a / "temporary", "wb", buffering=0) as file:
            file.write(b"ne")
            os.rename(self.a / "temporary", self.a / "f")
            self.assertEqual((self.b / "f").read_text(), "ne")
            file.write(b"w")
        self.assertEqual((os.listdir(self.b), (self.b / "f").read_text()), (["f"], "new"))

    def test_any_bytes_in_a_name(self) -> None:
        names = [b"line\nbreak", b"\xff\xfe", b"-dash", b" ", b"n" * 255]
        for name in names:
            (self.a / os.fsdecode(name)).write_bytes(name)
            self.assertEqual(self.cluster.run("cat", os.fsencode(self.name) + b"/" + name).stdout, name)
        self.assertCountEqual(os.listdir(os.fsencode(self.b)), names)
        with failing_with(self, errno.ENAMETOOLONG):
            (self.a / ("n" * 256)).touch()

    def test_a_long_listing_can_be_removed_while_it_is_read(self) -> None:
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda number: os.symlink("x", self.a / f"{number:0200}"), range(1200)))
        # So small a cache also makes the mount take inodes back from Linux meanwhile.
        _, folder = self.new_mount("w1", "--cache", "1M")
        self.assertEqual({os.readlink(path) for path in folder.iterdir()}, {"x"})
        removed = 0
        for entry in os.scandir(folder):
            os.unlink(entry.path)
            removed += 1
        self.assertEqual((removed, os.listdir(self.a)), (1200, []))

    def test_honest_errors(self) -> None:
        shell("mkdir full empty; touch full/f f", self.a)
        with open(self.b / "empty/draft", "w"):
            for number, call in [
                (errno.ENOENT, lambda: os.unlink(self.b / "missing")),
                (errno.EEXIST, lambda: os.mkdir(self.b / "f")),
                (errno.ENOTDIR, lambda: os.rename(self.b / "full", self.b / "f")),
                (errno.EISDIR, lambda: os.unlink(self.b / "full")),
                (errno.ENOTEMPTY, lambda: os.rmdir(self.b / "full")),
                (errno.ENOTEMPTY, lambda: os.rmdir(self.b / "empty")),
                (errno.ENOTEMPTY, lambda: os.rename(self.b / "empty", self.b / "full")),
                (errno.EPERM, lambda: os.link(self.b / "full", self.b / "g")),
                (errno.EPERM, lambda: os.mkfifo(self.b / "pipe")),
                (errno.EPERM, lambda: os.chown(self.b / "f", os.getuid() + 1, -1)),
                (errno.ENOTSUP, lambda: os.setxattr(self.b / "f", "user.note", b"")),
            ]:
                with self.subTest(errno.errorcode[number]), failing_with(self, number):
                    call()

    def test_statfs(self) -> None:
        space = os.statvfs(self.a)
        self.assertTrue(0 < space.f_bavail <= space.f_blocks)
        self.assertEqual(space.f_namemax, 255)

    def test_it_counts_the_three_copies_of_a_file_as_one(self) -> None:
        cluster = self.new_cluster().up()
        move_volumes(self, cluster, ["s0", "s1", "s2"], 300)
        mount = Mount(cluster, "w0")
        self.addCleanup(mount.close)
        # Each server counts the whole of the disk that they share.
        self.assertEqual(shutil.disk_usage(mount.path).total, 300 << 20)

    def test_a_sealed_copy_is_read_only_and_not_the_same_file(self) -> None:
        shell("mkdir d; echo x > d/f", self.a)
        self.cluster.run("seal", f"{self.name}/d", f"{self.name}/sealed")
        shell("echo y > d/f; test \"$(diff -rq d sealed)\"", self.b)
        with failing_with(self, errno.EROFS):
            (self.b / "sealed/f").write_text("z")

    def test_a_read_only_link_refuses_changes(self) -> None:
        shell("mkdir d; echo x > d/f", self.a)
        read_only = self.cluster.text("cap", "restrict", f"{self.name}/d", "r")
        link = "import sys, wick; wick.connect().link(sys.argv[1], wick.Capability(sys.argv[2]))"
        self.python(link, f"{self.name}/view", read_only)
        self.assertEqual((self.a / "view/f").read_text(), "x\n")
        for change in (Path.unlink, Path.touch, lambda file: open(file, "w"), lambda file: file.chmod(0)):
            with failing_with(self, errno.EACCES):
                change(self.a / "view/f")
        (self.a / "d/f").write_text("y")
        self.assertEqual((self.a / "view/f").read_text(), "y")


class CommandsTest(MountTest):
    def test_mount_returns_once_mounted_and_unmount_ends_it(self) -> None:
        folder = self.cluster.scratch / "a folder"
        self.assertIn("not a folder", self.cluster.error("mount", folder))
        folder.mkdir()
        self.cluster.run("mount", folder)
        self.addCleanup(self.cluster.run, "unmount", "--lazy", folder, status=None)
        self.assertIn(self.name[1:], os.listdir(folder))
        self.assertIn("already", self.cluster.error("mount", folder))
        with open(folder / "busy", "w"):
            self.assertIn("in use", self.cluster.error("unmount", folder))
        self.cluster.run("unmount", folder)
        self.assertEqual(os.listdir(folder), [])
        self.assertIn("not mounted", self.cluster.error("unmount", folder))


class UnmountTest(MountTest):
    def test_ending_an_unmounted_process_leaves_the_folders_next_mount(self) -> None:
        mount, folder = self.new_mount("w0")
        with open(folder / "held", "w"):
            mount.unmount()
            self.cluster.run("mount", mount.path)
            self.addCleanup(self.cluster.run, "unmount", "--lazy", mount.path, status=None)
            mount.process.terminate()
            # Nothing shows that a signal has been ignored.
            time.sleep(1)
        self.assertEqual(mount.process.wait(30), 0)
        (folder / "later").write_text("saved")
        self.assertEqual((self.b / "later").read_text(), "saved")

    def test_ending_the_serving_process_unmounts_its_folder(self) -> None:
        mount, _ = self.new_mount("w0")
        mount.unmounted = True
        mount.process.terminate()
        self.assertEqual(mount.process.wait(30), 0)
        self.assertEqual(os.listdir(mount.path), [])

    def test_the_serving_process_ends_although_another_namespace_has_a_copy_of_the_mount(self) -> None:
        mount, folder = self.new_mount("w0")
        holder = ["unshare", "--user", "--map-root-user", "--mount", "sh", "-c", "echo; exec cat"]
        with subprocess.Popen(holder, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as copy:
            copy.stdout.readline()
            with open(folder / "late", "w") as late:
                mount.unmount()
                late.write("saved")
            self.assertEqual(mount.process.wait(30), 0)
        self.assertEqual((self.b / "late").read_text(), "saved")
