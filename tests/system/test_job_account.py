"""A job is its submitter's user, with their home and limits, on a machine of the size that it reserved."""

import json
import os
import resource
import shutil
import subprocess
import unittest

from mounts import MountTest, shell

import wick

WHO = "id -u; id -g; id -un; id -gn; touch new; stat -c '%u %g %U %G' . new"
SIZES = """
import ctypes, json, os
c = ctypes.CDLL(None)
c.get_phys_pages.restype = ctypes.c_long
facts = (ctypes.c_ulong * 16)()
c.sysinfo(facts)
page = os.sysconf("SC_PAGE_SIZE")
listed = {line.split()[0]: int(line.split()[1]) << 10 for line in open("/proc/meminfo")}
print(json.dumps({
    "cores": [os.cpu_count(), len(os.sched_getaffinity(0)), c.get_nprocs(), int(os.environ["WICK_CORES"]),
              sum(line.startswith("processor") for line in open("/proc/cpuinfo"))],
    "memory": [os.sysconf("SC_PHYS_PAGES") * page, c.get_phys_pages() * page, facts[4], listed["MemTotal:"]],
    "free": [os.sysconf("SC_AVPHYS_PAGES") * page, facts[5], listed["MemFree:"], listed["MemAvailable:"]]}))
"""


class AccountTest(MountTest):
    shape = {"processors": 1, "workstations": 2}

    def submit_from_shell(self, script, **variables):
        """Runs a script on the workstation, in the test's directory."""
        return subprocess.run(["bash", "-euc", script], cwd=self.a, env={**self.cluster.env, **variables},
                              stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=180)

    def said(self, script, **variables):
        done = self.submit_from_shell(script, **variables)
        self.assertEqual((done.returncode, done.stderr), (0, ""))
        return done.stdout.splitlines()


class User(AccountTest):
    def test_it_is_the_user_and_group_of_the_submitter(self):
        for flags in "", "--clean-env":
            self.assertEqual(self.said(f'wick run {flags} -- sh -ec "{WHO}"'), self.said(WHO))
        with wick.connect(self.cluster.dir) as w:
            self.assertEqual(int(w.submit(["id", "-u"]).wait().stdout), os.getuid())
            self.assertEqual(int(w.spawn("p0", ["id", "-g"]).wait().stdout), os.getgid())

    @unittest.skipUnless(os.geteuid() == 0, "it needs root")
    def test_or_rather_those_of_the_submitters_mount(self):
        other = "setpriv --regid 4321 --clear-groups"
        script = f"""cd /; {other} wick run --cwd {self.name} -- sh -ec "{WHO}" """
        self.assertEqual(self.said(script), self.said(WHO))

    def test_a_user_with_no_name_gets_one(self):
        other = "unshare --user --map-user=4321 --map-group=8765"
        self.assertEqual(self.said(f"""cd /; {other} wick run --root {self.name} -- sh -ec "{WHO}" """),
                         ["4321", "8765", "wick", "wick", *["4321 8765 wick wick"] * 2])

    def test_git_calls_a_clean_checkout_clean_on_both_sides(self):
        shell("""git init -q; seq 3 | tee a b > c; touch -d '1 hour ago' a b c; git add .
                 git -c user.name=ann -c user.email=ann@example.invalid commit -qm first""", self.a)
        ask = "git diff-index --name-only HEAD"
        self.assertEqual(self.said(f"wick run -- {ask}; wick run -- git update-index --refresh; {ask}"), [])

    def test_it_has_the_time_zone_of_the_submitters_machine(self):
        steps = """mount -t tmpfs none /etc; ln -s ../usr/share/zoneinfo/Asia/Tokyo /etc/localtime; unset TZ
            wick run -- /usr/bin/printenv TZ; TZ=UTC-3 wick run -- /usr/bin/date -d @0 +%H"""
        self.assertEqual(self.said('cd /; unshare -rm sh -ec "$steps"', steps=steps), ["Asia/Tokyo", "03"])

    def test_user_0_has_no_rights(self):
        script = """id -u; grep -E '^Cap(Inh|Prm|Eff|Amb)' /proc/self/status | cut -f2 | sort -u
            echo secret > /tmp/closed; chmod 0 /tmp/closed
            for try in 'cat /tmp/closed' 'touch /etc/new' 'hostname other' 'mknod /tmp/disk b 8 0'; do
              if $try 2> /dev/null; then echo $try; fi
            done; rm -f /tmp/closed"""
        self.assertEqual(self.said('cd /; unshare -r wick run -- bash -ec "$steps"', steps=script),
                         ["0", "0" * 16])

    def test_user_0_can_unpack_and_copy_others_files(self):
        script = """echo text > a; tar -cf a.tar --owner=5 --group=6 a; mkdir b; tar -xf a.tar -C b
            tar -xf a.tar -C /tmp; cp -a /bin/sh /etc/os-release b; cat b/a /tmp/a; ! chown 5 missing 2>&-"""
        self.assertEqual(self.said('unshare -r wick run -- bash -ec "$steps"', steps=script), ["text"] * 2)


class Home(AccountTest):
    WHERE = """wick run %s -- sh -c 'echo $HOME; getent passwd $(id -u) | cut -d: -f6; cat ~/preferences'"""

    def setUp(self):
        super().setUp()
        self.home = self.a / "home"
        self.home.mkdir()
        (self.home / "preferences").write_text("mine\n")

    def test_one_in_the_name_space_is_kept(self):
        self.assertEqual(self.said(self.WHERE % "", HOME=str(self.home)), [str(self.home)] * 2 + ["mine"])

    def test_even_behind_a_local_symlink(self):
        link = self.cluster.scratch / "ann"
        link.symlink_to(self.home)
        self.assertEqual(self.said(self.WHERE % "", HOME=str(link)), [str(link)] * 2 + ["mine"])

    def test_so_are_the_other_folders_that_variables_name(self):
        said = self.said("wick run -- sh -c 'echo $XDG_CONFIG_HOME,$TMPDIR,$XDG_CACHE_HOME,$TMP'",
                         XDG_CONFIG_HOME=f"{self.home}/new", TMPDIR=str(self.home),
                         XDG_CACHE_HOME="/var/cache", TMP=f"{self.mounts[0].path}/../elsewhere")
        self.assertEqual(said, [f"{self.home}/new,{self.home},,"])

    def test_otherwise_it_has_a_private_one_that_it_owns(self):
        look = "-- sh -c 'test -O ~ && test -G ~ && echo $HOME $(getent passwd $(id -u) | cut -d: -f6)'"
        for flags, home in ("", "/home/ann"), ("--clean-env", self.home), ("--root .", self.home):
            self.assertEqual(self.said(f"wick run {flags} {look}", HOME=str(home)), ["/tmp /tmp"], flags)

    def test_a_home_that_the_list_of_users_cannot_hold_leaves_that_whole(self):
        said = self.said("wick run --env $'HOME=/a:b\\nc' -- sh -c 'wc -l < /etc/passwd; id -un'")
        self.assertEqual(said, ["3", *self.said("id -un")])


class Limits(AccountTest):
    def test_they_are_the_submitters(self):
        show = "for kind in n s t f d; do ulimit -S$kind; ulimit -H$kind; done"
        settings = "ulimit -n 900 -s 20000 -t 5000 -f 9000000; ulimit -Sn 800 -Ss 19000 -St 4000 -Sf 8000000"
        self.assertEqual(self.said(f"{settings}; wick run -- bash -c '{show}'"),
                         self.said(f"{settings}; {show}"))

    def test_a_processors_soft_limit_does_not_bind_and_its_hard_one_is_reported(self):
        hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        if hard < 4096:
            self.skipTest("it needs 4,096 open files")
        cluster = self.new_cluster().up(processors=1)
        cluster.run("node", "stop", "p0")
        node = self.enterContext(cluster.start("node", "run", "p0", stderr=subprocess.DEVNULL,
                                               wrapper=["prlimit", "--nofile=1024:3000"]))
        self.addCleanup(node.terminate)

        def run(soft, *flags):
            with cluster.start("run", *flags, "--", "sh", "-c", "ulimit -n", stdin=subprocess.DEVNULL,
                               stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True,
                               wrapper=["prlimit", f"--nofile={soft}:"]) as job:
                return *job.communicate(), job.returncode
        self.assertEqual(run(2000), ("2000\n", "", 0))
        self.assertEqual(run(2000, "--clean-env"), ("3000\n", "", 0))
        self.assertEqual(run(4096), ("3000\n", "wick: it exited with status 0. its processor allowed it only "
                                     "3000 open files, where its submitter had 4096\n", 0))


class Size(AccountTest):
    def sizes(self, *flags):
        return json.loads(self.cluster.text("run", *flags, "--", "python3", "-c", SIZES))

    def test_it_sees_what_it_has_reserved(self):
        for cores in {1, min(2, len(os.sched_getaffinity(0)))}:
            self.assertEqual(self.sizes(f"--cores={cores}", "--memory=512M", "--env=WICK_CORES=99"),
                             {"cores": [cores] * 5, "memory": [512 << 20] * 4, "free": [512 << 20] * 4})

    def test_and_otherwise_the_machine(self):
        seen = self.sizes()
        usable = len(os.sched_getaffinity(0))
        self.assertEqual(seen["cores"][:4], [os.cpu_count(), usable, os.cpu_count(), usable])
        self.assertEqual(set(seen["memory"]), {os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")})

    @unittest.skipUnless(shutil.which("java"), "it needs Java")
    def test_java_sizes_its_heap_by_that(self):
        flags = self.job("java -XX:+PrintFlagsFinal -version", "--memory=512M").stdout.decode().split()
        self.assertEqual(int(flags[flags.index("MaxHeapSize") + 2]), 128 << 20)

    def test_a_sub_make_does_not_inherit_the_whole_builds_j(self):
        (self.a / "Makefile").write_text("all:\n\t+@wick run -- $(MAKE) -s sub\n"
                                         "sub:\n\t@echo $(filter -j2% --jobserver%,$(MAKEFLAGS)), $(NAME)\n")
        self.assertEqual(self.said("make -s -j200 NAME='a -jb'"), [", a -jb"])
        self.assertEqual(self.said("wick run -- printenv MAKEFLAGS", MAKEFLAGS="-j3"), ["-j3"])


if __name__ == "__main__":
    unittest.main()
