"""What `put`, `get`, `export` and `import` make is a whole, lasting and finite copy."""

import os
import re
import subprocess

from cluster import WICK, eventually, known_bug
from mounts import Mount, MountTest, shell


class Copies(MountTest):
    def syncs_and_renames(self, *words, wrapper=()):
        """In order, each with its last path."""
        top = self.cluster.scratch.resolve()
        trace = ["strace", "-fyqo", top / "trace", "-e", "trace=fsync,syncfs,rename,renameat,renameat2"]
        subprocess.run([*trace, *wrapper, WICK, *words], cwd=top, check=True,
                       env={**self.cluster.env, "ASAN_OPTIONS": "detect_leaks=0"})
        calls = re.findall(r'(fsync|syncfs|rename)\w*\(.*["<]([^ "<>]+)[">]', (top / "trace").read_text())
        return [f"{call} {re.sub('.wick-[0-9a-f]{16}', 'new', os.path.relpath(top / path, top))}"
                for call, path in calls]

    def test_a_local_copy_is_on_the_disk_before_it_replaces_anything(self):
        shell("mkdir d; echo x > d/f", self.a)
        self.assertEqual(self.syncs_and_renames("get", f"{self.name}/d/f", "f"),
                         ["fsync new", "rename f", "fsync ."])
        self.assertEqual(self.syncs_and_renames("get", "-r", self.name, "tree"),
                         ["fsync .", "fsync tree/d/new", "rename tree/d/f", "fsync tree/d", "fsync tree"])
        self.assertEqual(self.syncs_and_renames("export", self.name, "tree/all.tar"),
                         ["fsync tree/all.tar", "fsync tree"])

    @known_bug("a get does not sync a name in a folder that it may not read")
    def test_so_is_its_name_in_a_folder_that_may_not_be_read(self):
        (self.a / "f").write_text("x")
        inbox = self.cluster.scratch / "inbox"
        inbox.mkdir(mode=0o300)
        self.addCleanup(inbox.chmod, 0o700)
        unprivileged = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] * (os.geteuid() == 0)
        calls = self.syncs_and_renames("get", f"{self.name}/f", "inbox/f", wrapper=unprivileged)
        self.assertEqual(calls[:2], ["fsync inbox/new", "rename inbox/f"])
        self.assertIn("sync", calls[-1])

    def test_a_backup_keeps_hard_links(self):
        shell("mkdir -p shot/sub; cd shot; echo x > a; ln a b; ln a sub/c; cp a copy; ln -s a s; ln -P s t",
              self.a)
        self.cluster.run("ln", f"{self.name}/shot/sub", f"{self.name}/shot/linked")
        archive = self.cluster.run("export", f"{self.name}/shot").stdout
        counts = "stat -c %h a b sub/c copy s t linked/c; cat b sub/c linked/c t"
        wanted = "3 3 3 1 2 2 3 x x x x".split()
        for _ in range(2):
            self.assertEqual(self.cluster.run("import", "-", f"{self.name}/back", input=archive).stderr, b"")
            self.assertEqual(shell(counts, self.b / "back").split(), wanted)
        local = self.cluster.scratch / "unpacked"
        local.mkdir()
        subprocess.run(["tar", "-x", "--warning=none"], input=archive, cwd=local, check=True)
        self.assertEqual(shell(counts, local).split(), wanted)

    def test_a_backup_leaves_a_revoked_hard_link_out(self):
        shell("echo x > kept; ln kept shared", self.a)
        self.cluster.run("cap", "revoke", f"{self.name}/kept")
        backup = self.cluster.run("export", self.name, status=1)
        self.assertIn(b"shared", backup.stderr)
        self.assertNotIn(b"shared", backup.stdout)

    def test_a_copy_within_its_own_tree_leaves_itself_out(self):
        for verb in ("put", "get"):
            shell(f"mkdir -p {verb}/backups; echo x > {verb}/scene", self.a)
            tops = [self.a / verb, f"{self.name}/{verb}"]
            source, copy = tops if verb == "put" else tops[::-1]
            said = self.cluster.run(verb, "-r", source, f"{copy}/backups/monday", status=1).stderr
            self.assertIn(b"is the copy itself", said)
            self.assertEqual(shell("find . -type f | sort", self.b / verb),
                             "./backups/monday/scene\n./scene\n")

    def test_so_it_does_in_the_mount_of_another_login(self):
        ann = {"WICK_LOGIN": self.cluster.text("user", "add", "ann")}
        home = self.mounts[0].path / "users/ann"
        shell("mkdir backups; echo x > scene", home)
        said = self.cluster.run("put", "-r", home, "/backups/monday", status=1, env=ann).stderr
        self.assertIn(b"is the copy itself", said)

    def test_the_folders_of_another_cluster_are_not_taken_for_the_copy(self):
        old, new = self.new_cluster().up(), self.new_cluster().up()
        mount = Mount(old, "w0")
        self.addCleanup(mount.close)
        shell("mkdir -p show/{a,b,c,d,e}/{f,g,h}/{i,j}", mount.path)
        new.run("put", "-r", mount.path / "show", "/show")

    def test_a_seal_removes_the_copy_of_a_dead_builder_but_not_of_a_living_one(self):
        shell("mkdir -p kit/d out; head -c 4M /dev/zero > kit/large", self.a)
        kit, out = f"{self.name}/kit", f"{self.name}/out"
        self.cluster.run("seal", kit, f"{out}/v1")
        with self.cluster.start("import", "-", f"{out}/copy", stdin=subprocess.PIPE) as builder:
            builder.stdin.write(self.cluster.run("export", f"{out}/v1").stdout[:2 << 20])
            builder.stdin.flush()
            eventually(lambda: ".sealing-" in self.cluster.text("ls", out), what="a part of the copy")
            self.cluster.run("seal", kit, f"{out}/v2")
            self.assertIn(".sealing-", self.cluster.text("ls", out))
            builder.kill()
        self.cluster.run("seal", kit, f"{out}/v3")
        self.assertEqual(self.cluster.text("ls", out).split(), ["v1", "v2", "v3"])

    def test_an_interrupted_get_spares_a_file_with_hard_links(self):
        shell("head -c 4M /dev/urandom > large", self.a)
        shell("echo old > real; ln real twin; ln -s real link", self.cluster.scratch)
        self.cluster.start("get", f"{self.name}/large", "link", stderr=subprocess.DEVNULL,
                           wrapper=["prlimit", "--fsize=1000000", "--core=0"]).wait()
        self.assertEqual((self.cluster.scratch / "real").stat().st_size, 4)

    @known_bug("a get that must write in place leaves a mixture at SIGKILL")
    def test_a_killed_one_leaves_it_old_or_new(self):
        (self.a / "short").write_text("new")
        shell("printf 'old and long' > kept; ln kept alias; ln -s kept pointer", self.cluster.scratch)
        killer = ["strace", "-fqo", "/dev/null", "-e", "inject=ftruncate:signal=KILL"]
        self.cluster.start("get", f"{self.name}/short", "pointer", wrapper=killer).wait()
        self.assertIn((self.cluster.scratch / "kept").read_text(), ("old and long", "new"))

    def test_a_backup_keeps_every_time(self):
        self.cluster.run("mkdir", f"{self.name}/d")
        shell("touch -d @-0.5 d/f", self.a)
        archive = self.cluster.run("export", f"{self.name}/d").stdout
        self.cluster.run("import", "-", f"{self.name}/back", input=archive)
        self.assertEqual((self.b / "back/f").stat().st_mtime, -0.5)

    def test_one_hard_link_is_not_moved_onto_another(self):
        shell("mkdir d; echo x > a; ln a b; ln a d/a", self.a)
        for other in ("b", "d/a"):
            self.assertIn("same file", self.cluster.error("mv", f"{self.name}/a", f"{self.name}/{other}"))
        self.cluster.run("mv", f"{self.name}/a", f"{self.name}/a")
        self.cluster.run("mv", f"{self.name}/a", f"{self.name}/c")
        self.assertEqual(shell("stat -c %h b c d/a", self.b).split(), ["3"] * 3)
