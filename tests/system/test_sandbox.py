"""What a job can see and do, and that nothing of it is left behind."""

import json
import os
import signal
import socket
import subprocess
import time
import unittest
import uuid
from pathlib import Path

from cluster import CORES, WICK, Cluster, ClusterTest, children, eventually, pids_of


def unique_sleep():
    """A command line that no other process of the machine has."""
    return f"sleep 600.{uuid.uuid4().int % 10**12}"


class SandboxTest(ClusterTest):
    shape = {"processors": 1, "slots": 2}

    def shell(self, script, *options, **more):
        return self.cluster.text("run", *options, "--", "sh", "-c", script, **more)

    def start_sleepers(self):
        """A job with a child that has left its session and ignores SIGTERM."""
        sleep = unique_sleep()
        job = self.cluster.text("submit", "--grace", "100ms", "--",
                                "sh", "-c", f"trap '' TERM; setsid {sleep} & {sleep}; true")
        eventually(lambda: len(pids_of(sleep)) == 2)
        return job, sleep

    def test_it_sees_installed_programs_and_no_other_file(self):
        secret = self.cluster.scratch / "secret"
        secret.write_text("x")
        for path in (secret, self.cluster.dir, "/home", "/root", "/run", "/etc/shadow", "/dev/fuse"):
            self.shell(f"test ! -e {path}")
        self.assertEqual(self.shell("ls /proc/$$/fd; true").split(), ["0", "1", "2"])
        self.assertNotIn(str(self.cluster.dir), self.shell("cat /proc/1/cmdline"))
        self.shell("! cat /proc/1/environ && ! ls /proc/1/fd/ /proc/1/root/")

    def test_only_tmp_and_the_name_space_are_writable(self):
        writable = self.shell("awk '$4 !~ /^ro/ {last[$2] = 1} $4 ~ /^ro/ {delete last[$2]} "
                              "END {for (path in last) print path}' /proc/mounts")
        self.assertEqual(sorted(writable.split()), ["/dev/shm", "/tmp", "/var/tmp", "/wick"])
        self.assertEqual(self.shell("echo a >/dev/stdout; echo b >/dev/null; echo c >~/c; cat ~/c"), "a\nc")
        self.assertEqual(self.shell("ls -A /tmp"), "")

    def test_it_has_no_privileges(self):
        status = self.shell("cat /proc/self/status")
        self.assertIn("NoNewPrivs:\t1", status)
        for empty in ("CapEff", "SigBlk", "SigIgn"):
            self.assertIn(f"{empty}:\t{0:016}", status)
        self.shell("! unshare --user true")
        job, sleep = self.start_sleepers()
        owner = Path(f"/proc/{pids_of(sleep)[0]}").stat().st_uid
        self.cluster.run("kill", job)
        if len(Path("/proc/self/uid_map").read_text().split()[2]) > 1:  # There are other users to become.
            self.assertNotEqual(owner, 0)

    def test_it_sees_and_signals_no_other_job(self):
        job, sleep = self.start_sleepers()
        self.shell('cd /proc; set -- [0-9]*; kill -9 -1 1; test "$*" = "1 $$"')
        self.assertEqual(len(pids_of(sleep)), 2)
        self.cluster.run("kill", job)
        self.assertEqual(pids_of(sleep), [])

    def test_it_has_only_a_loopback_of_its_own(self):
        with socket.create_server(("127.0.0.1", 0)) as listener:
            connect = f"bash -c ': < /dev/tcp/127.0.0.1/{listener.getsockname()[1]}' 2>&1; true"
            self.assertIn("refused", self.shell(connect))
            self.cluster.run("run", "--network", "--", "true", status=125)
            allowed = self.new_cluster().up(processors=1)
            allowed.configure(jobs_may_use_network=True)
            self.assertEqual(allowed.text("run", "--network", "--", "sh", "-c", connect), "")
            self.assertIn("refused", allowed.text("run", "--", "sh", "-c", connect))

    def test_it_finds_no_connection_of_an_earlier_job(self):
        script = ("import socket; server = socket.socket(); server.bind(('127.0.0.1', 5000));"
                  "server.listen();"
                  "client = socket.create_connection(('127.0.0.1', 5000)); server.accept()[0].close()")
        self.cluster.run("run", "--frames", "1-24", "--", "python3", "-c", script)

    def test_its_background_processes_end_with_it(self):
        sleep = unique_sleep()
        self.assertEqual(self.shell(f"setsid {sleep} & sleep 0.1; echo done"), "done")
        self.assertEqual(pids_of(sleep), [])

    def test_nothing_outlives_a_killed_node(self):
        job, sleep = self.start_sleepers()
        os.kill(self.cluster.nodes()["p0"]["pid"], signal.SIGKILL)
        eventually(lambda: not pids_of(sleep))
        self.cluster.run("node", "start", "p0")
        self.cluster.run("wait", job, status=123)
        self.assertEqual(self.shell("echo again"), "again")

    def test_a_job_does_not_pay_for_a_spare_sandbox_that_was_killed(self):
        cluster = self.new_cluster().up(processors=1)
        [launcher] = children(cluster.nodes()["p0"]["pid"])
        eventually(lambda: len(children(launcher)) == 2)
        time.sleep(0.5)
        first, second = children(launcher)
        os.kill(first, signal.SIGKILL)
        os.kill(children(second)[0], signal.SIGKILL)
        self.assertEqual(cluster.text("run", "--", "echo", "ran"), "ran")

    def test_a_burst_leaves_two_spares_that_share_nothing(self):
        cluster = self.new_cluster().up(processors=1, slots=16)
        [launcher] = children(cluster.nodes()["p0"]["pid"])
        job = cluster.text("submit", "--frames", "1-16", "--", "sleep", "600")
        eventually(lambda: len(children(launcher)) > 16)

        def sockets(keeper):
            links = (os.path.realpath(each) for each in Path(f"/proc/{keeper}/fd").iterdir())
            return sum("socket:[" in link for link in links)

        # A keeper that was forked while others were asked for must not have kept their sockets.
        eventually(lambda: len({sockets(keeper) for keeper in children(launcher)}) == 1)
        cluster.run("kill", job)
        eventually(lambda: len(children(launcher)) == 2)

    def test_a_command_that_cannot_start_says_why(self):
        self.assertIn("command not found", self.cluster.error("run", "--", "no-such-program", status=127))
        self.assertIn("Permission denied", self.cluster.error("run", "--", "/etc/passwd", status=126))
        self.assertIn("/nowhere", self.cluster.error("run", "--cwd", "/nowhere", "--", "true", status=125))

    def test_streams_carry_any_bytes(self):
        data = os.urandom(3 << 20)
        self.assertEqual(self.cluster.run("run", "--", "cat", input=data).stdout, data)
        self.assertEqual(self.cluster.run("run", "--", "head", "-c", 5, input=data).stdout, data[:5])
        flood = self.cluster.run("run", "--", "head", "-c", 200 << 20, "/dev/zero").stdout
        self.assertEqual(flood.count(0), 200 << 20)
        flood = self.cluster.run("logs", self.cluster.json("jobs", "--limit", 1)["jobs"][0]["id"]).stdout
        cut = (b"\nwick: the log is cut here, at its limit of 16 MiB\n"
               b"wick: %d bytes are left out, and its end follows\n" % (183 << 20))
        self.assertTrue(flood == bytes(16 << 20) + cut + bytes(1 << 20))

    def ending(self, script, *options):
        result = self.cluster.run("--json", "run", *options, "--", "sh", "-c", script, status=None)
        return json.loads(result.stdout)["ending"]

    def test_memory_counts_processes_and_tmp_but_shared_pages_once(self):
        hold = "perl -e '$x = q(x); $x x= 40e6; %s sleep %s'"
        self.assertEqual(self.ending(hold % ("fork; fork;", 1), "--memory", "100M"), "exited")
        three = f"{hold % ('', 60)} & " * 3 + "wait"
        self.assertEqual(self.ending(three, "--memory", "100M"), "memory_limit")
        self.assertEqual(self.ending("head -c 150M /dev/zero > /tmp/f; sleep 60", "--memory", "100M"),
                         "memory_limit")

    def test_it_stays_on_its_cores(self):
        self.assertEqual(self.shell(f"taskset -c 0-{os.cpu_count() - 1} nproc", "--cores", 1), "1")
        self.assertEqual(self.shell("nproc"), str(CORES))

    def test_a_writer_that_is_cut_short_leaves_the_old_version(self):
        self.cluster.run("put", "-", "/frame", input=b"old")
        write = "exec perl -e 'open F, q(>frame); syswrite F, q(half); %s'"
        self.assertEqual(self.ending(write % "sleep 60", "--time-limit", "500ms"), "time_limit")
        self.assertEqual(self.ending(write % "kill 11, $$"), "signalled")
        hog = write % "$x = q(x); $x x= 300e6; sleep 60"
        self.assertEqual(self.ending(hog, "--memory", "50M"), "memory_limit")
        self.assertEqual(self.cluster.text("cat", "/frame"), "old")

    def test_a_spawned_process_pauses_resumes_and_takes_signals(self):
        sleep = unique_sleep()
        script = f"trap 'exit 9' USR1; {sleep}; true"
        process = self.cluster.text("spawn", "--on", "p0", "--", "sh", "-c", script)
        status = Path(f"/proc/{eventually(lambda: pids_of(sleep))[0]}/status")
        self.cluster.run("pause", process)
        eventually(lambda: "(stopped)" in status.read_text())
        self.cluster.run("resume", process)
        eventually(lambda: "(sleeping)" in status.read_text())
        self.cluster.run("signal", process, "USR1")
        self.cluster.run("wait", process, status=9)


class SettingsTest(ClusterTest):
    """Each starts a cluster in new namespaces, which take everything with them when they end."""

    shape = None
    # The job's user and the submitter's make one line, said twice.
    JOB = ("wick up --processors 1 > /dev/null && "
           "{ wick run -- sh -c 'echo saved > f; id -u; ! cat /proc/1/environ' && id -u; } | uniq -d | wc -l "
           "&& wick cat /f")

    def expect_a_job_to_work(self, unshare, script=JOB):
        cluster = Cluster()
        self.addCleanup(cluster.delete)
        command = ["unshare", *unshare, "--net", "--pid", "--fork", "--kill-child", "--mount-proc",
                   "sh", "-ec", f"ip link set lo up; {script}"]
        result = subprocess.run(command, env=cluster.env, capture_output=True, text=True, timeout=120)
        self.assertEqual((result.stdout, result.returncode), ("1\nsaved\n", 0), result.stderr)

    def test_inside_a_user_namespace(self):
        self.expect_a_job_to_work(["--map-root-user"])

    @unittest.skipUnless(os.geteuid() == 0, "it needs root")
    def test_as_root_that_may_not_mount(self):
        self.expect_a_job_to_work([], (
            f'setpriv --bounding-set=-sys_admin --inh-caps=-sys_admin sh -c "{self.JOB}"; '
            "wick run -- grep -qw 65533 /proc/self/uid_map"))

    def test_a_site_can_show_more(self):
        self.expect_a_job_to_work(["--map-root-user"], (
            "mount -t tmpfs tmpfs /srv; mkdir /srv/apps /srv/other; echo > /srv/apps/tool; "
            f"{self.JOB}; wick down > /dev/null; echo 'jobs_see = [\"/srv/apps\"]' >> $WICK_DIR/wick.toml; "
            "wick up > /dev/null; wick run -- sh -c 'cd /srv; test -e apps/tool -a ! -e other -a ! -w apps'"))

    def test_jobs_see_the_machine_as_it_is_when_they_start(self):
        self.expect_a_job_to_work(["--map-root-user"], f"""
            mount -t tmpfs tmpfs /opt; mount -t tmpfs tmpfs /srv; cd /srv; mkdir /opt/share v1 v2
            echo 1 > v1/version; echo 2 > v2/version; ln -s v1 apps; echo old > licence
            {self.JOB}; echo 'jobs_see = ["/srv/apps/", "/srv/licence"]' >> $WICK_DIR/wick.toml
            wick node restart p0 > /dev/null; segment=$(wick segment create p0 4)
            printf kept | wick segment write $segment
            sees() {{ test "$(wick run -- cat $1)" = $2; }}
            sees /srv/apps/version 1; ln -sfn v2 apps; sees /srv/apps/version 2
            echo new > next; mv next licence; sees /srv/licence new
            mount -t tmpfs tmpfs /opt/share; echo late > /opt/share/tool; sees /opt/share/tool late
            wick run -- test ! -w /opt/share/tool
            test $(wick wait $(wick spawn --on p0 --segment s=$segment -- cat /segments/s)) = kept""")

    def test_etc_has_every_public_setting_and_no_secret(self):
        self.expect_a_job_to_work(["--map-root-user"], f"""
            mount -t tmpfs tmpfs /srv; cp /etc/ld.so.cache /srv; mount --bind /srv /etc
            cd /etc; mkdir open mixed mixed/deep closed; chmod 700 closed
            for each in rc open/rc mixed/deep/rc; do echo public > $each; done
            for each in key mixed/deep/key closed/key fstab; do echo secret > $each; done
            chmod 600 key mixed/deep/key; ln -s key link; {self.JOB}
            shown() {{ wick run -- sh -c "cd /etc; grep -RlsIx $1 ." | sort | xargs; }}
            test "$(shown public)" = "./mixed/deep/rc ./open/rc ./rc"; test "$(shown secret)" = ""
            echo edited > rc; echo edited > added; test "$(shown edited)" = "./added ./rc"
            echo again > open/rc; mkdir open/empty; test "$(shown again)" = ./open/rc
            wick run -- test -d /etc/open/empty; wick run -- sh -c '! grep " /etc/open" /proc/self/mountinfo'
            test "$(wick run -- stat -c %y /etc/open/rc)" = "$(stat -c %y open/rc)"
            mkdir large; for each in $(seq 20); do echo > large/$each; done; wick run -- true
            echo late > large/1; test "$(shown late)" = ./large/1
            (umask 077; echo secret > open/key); test "$(shown secret)" = "" """)

    def test_processes_start_while_settings_come_and_go(self):
        churn = ("import os\nwhile not os.path.exists('enough'):\n"
                 " for each in 'abcdefgh': os.symlink('rc', each); open(each * 2, 'w').close()\n"
                 " for each in 'abcdefgh': os.remove(each); os.remove(each * 2)")
        self.expect_a_job_to_work(["--map-root-user"], f"""
            mount -t tmpfs tmpfs /srv; cp /etc/ld.so.cache /srv; mount --bind /srv /etc; cd /etc; {self.JOB}
            python3 -c "{churn}" & failed=0
            for each in $(seq 40); do wick wait $(wick spawn --on p0 -- true) || failed=1; done
            touch enough; wait $!; test $failed = 0""")

    def test_the_cluster_is_hidden_under_every_path_that_leads_to_it(self):
        self.expect_a_job_to_work(["--map-root-user"], f"""
            for each in /srv /opt /usr/src; do mount -t tmpfs tmpfs $each; done
            mkdir -p /srv/disk/apps/cluster /opt/bound /opt/nodes /opt/moved; ln -s disk/apps /srv/apps
            export WICK_DIR=/srv/apps/cluster; {self.JOB}; wick down > /dev/null
            echo 'jobs_see = ["/srv/apps"]' >> $WICK_DIR/wick.toml; echo > /srv/apps/tool
            mv $WICK_DIR/nodes/s0/data /opt/moved; ln -s /opt/moved/data $WICK_DIR/nodes/s0/data
            mount --bind /srv/disk /opt/bound; wick up > /dev/null; mount --bind $WICK_DIR/nodes /opt/nodes
            found=$(wick run -- find /srv /opt -type f 2> /dev/null | sort | xargs)
            test "$found" = "/opt/bound/apps/tool /srv/apps/tool" """)

    def test_a_servers_further_disks_are_hidden(self):
        self.expect_a_job_to_work(["--map-root-user"], f"""
            mount -t tmpfs tmpfs /srv; mkdir /srv/first /srv/late; echo > /srv/tool; echo > /srv/late/label
            export WICK_DIR=/srv/cluster; wick up --processors 1 > /dev/null
            echo 'jobs_see = ["/srv"]' >> $WICK_DIR/wick.toml; wick node restart p0 > /dev/null; {self.JOB}
            seen() {{ wick run -- find /srv -type f 2> /dev/null | sort | xargs; }}
            wick disk add s0 /srv/first 2>&1 | grep -q 'stop p0'
            (wick node stop p0; wick disk add s0 /srv/first; wick node start p0) > /dev/null
            test "$(seen)" = "/srv/late/label /srv/tool"
            sed -i 's|^disks = .|&"/srv/late", |' $WICK_DIR/nodes/s0/disks.toml
            test "$(seen)" = /srv/tool""")

    def test_no_server_is_put_where_another_folders_jobs_would_see_it(self):
        self.expect_a_job_to_work(["--map-root-user"], f"""
            for each in /srv /opt; do mount -t tmpfs tmpfs $each; done; mkdir /opt/disk; ln -s /opt /srv/link
            {self.JOB}; wick ticket server s3 /srv/ticket > /dev/null; wick node stop p0 > /dev/null
            refused() {{ (! wick "$@" 2>&1) | grep -q 'lies among the installed programs'; }}
            refused disk add s0 /opt/disk
            WICK_DIR=/opt/first refused found --no-start --address 127.0.0.1
            WICK_DIR=/srv/link/second refused join /srv/ticket --no-start
            test "$(find /opt -mindepth 1)" = /opt/disk""")

    def test_a_site_cannot_show_what_jobs_have_their_own_of(self):
        cluster = self.new_cluster().up()
        settings = (cluster.dir / "wick.toml").read_text()
        for path in ("/", "/etc", "/tmp/apps", "/srv/../proc", "apps"):
            (cluster.dir / "wick.toml").write_text(f'{settings}jobs_see = ["{path}"]\n')
            self.assertIn(f"jobs_see holds '{path}'", cluster.error("up"))
        (cluster.dir / "wick.toml").write_text(settings)

    def test_a_cluster_among_the_installed_programs_is_hidden(self):
        self.expect_a_job_to_work(["--map-root-user"], (
            "mount -t tmpfs tmpfs /usr/src; echo > /usr/src/shown; export WICK_DIR=/usr/src/cluster; "
            f"{self.JOB}; wick run -- sh -c 'test -e /usr/src/shown && test ! -e /usr/src/cluster/nodes'"))

    def expect_a_plain_user_to_succeed(self, options, script):
        if os.geteuid() != 0:
            self.skipTest("the other tests are then a plain user's")
        self.expect_a_job_to_work([], (
            f"mount -t tmpfs tmpfs /usr/src; cp {WICK} /usr/src; mknod -m 666 /usr/src/fuse c 10 229; "
            "mount --bind /usr/src/fuse /dev/fuse; export PATH=/usr/src:/usr/bin WICK_DIR=/usr/src/cluster; "
            f'cd /; setpriv --reuid 4242 --regid 4242 --clear-groups {options} sh -c "{script}"'))

    def test_as_a_plain_user(self):
        self.expect_a_plain_user_to_succeed("", self.JOB)

    def test_a_job_gets_none_of_the_nodes_privileges(self):
        granted = "+sys_admin,+sys_chroot"
        self.expect_a_plain_user_to_succeed(
            f"--inh-caps {granted} --ambient-caps {granted}",
            f"{self.JOB} && wick run -- grep -q '^CapPrm:.0*$' /proc/self/status")


@unittest.skipUnless(os.geteuid() == 0 and Path("/run/systemd/system").exists(), "needs root and systemd")
class DelegatedCgroups(ClusterTest):
    shape = {"processors": 1, "slots": 2}

    def start_unit(self, delegate):
        """Runs the processor under systemd, and gives its cgroup."""
        self.cluster.run("fault", "kill", "p0")
        unit = f"wick-test-{uuid.uuid4().hex}.service"
        subprocess.run(["systemd-run", "--quiet", "--collect", f"--unit={unit}", f"-pDelegate={delegate}",
                        "-pOOMPolicy=continue", WICK, "node", "run", "p0", "--dir",
                        self.cluster.dir], check=True)
        self.addCleanup(subprocess.run, ["systemctl", "stop", unit], check=True)
        self.cluster.run("run", "--retries", 1, "--", "true")
        return Path("/sys/fs/cgroup/system.slice") / unit

    def test_linux_itself_keeps_a_job_to_its_memory(self):
        cgroup = self.start_unit("yes")
        self.assertRegex(self.cluster.text("run", "--", "cat", "/proc/self/cgroup"), "/shared$")
        self.assertRegex(self.cluster.text("run", "--cores", 1, "--", "cat", "/proc/self/cgroup"), "/job-1$")
        # Neither mapped nor in /tmp, so no measurement of the processes would see it.
        hoard = "import os; f = os.memfd_create('x'); [os.write(f, bytes(1 << 20)) for _ in range({})]"
        for megabytes, status, ending in ((20, 0, "exited"), (200, 137, "memory_limit")):
            result = self.cluster.json("run", "--memory", "64M", "--", "/usr/bin/python3", "-c",
                                       hoard.format(megabytes), status=status)
            self.assertEqual(result["ending"], ending)
        eventually(lambda: not list(cgroup.glob("job-*")))

    def test_a_cgroup_that_was_not_delegated_is_left_alone(self):
        cgroup = self.start_unit("no")
        self.cluster.run("run", "--memory", "64M", "--cores", 1, "--", "true")
        self.assertEqual([path for path in cgroup.iterdir() if path.is_dir()], [])
