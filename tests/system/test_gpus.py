"""Tasks with graphics cards, on a machine whose cards are /dev/zero under their names."""

import contextlib
import ctypes
import os
import signal
import subprocess
import uuid

from cluster import ClusterTest, eventually, pids_of

import wick

# The second card has a render node too, and renderD129 is a card of another maker.
MACHINE = """
    mkdir dev; mount -t tmpfs -o mode=755 tmpfs dev; mkdir dev/dri dev/shm; ln -s /proc/self/fd dev/fd
    device() { touch dev/$2; mount --bind /dev/$1 dev/$2; }
    for each in null zero full random urandom fuse; do device $each $each; done
    for each in "$@"; do device zero $each; done
    mount --rbind dev /dev; umount --lazy dev
    mount -t tmpfs tmpfs /sys/class; mkdir -p /sys/class/drm/renderD128
    ln -s ../../../0000:02:00.0 /sys/class/drm/renderD128/device
    mount -t tmpfs tmpfs /proc/driver; mkdir -p /proc/driver/nvidia/gpus/0000:02:00.0
    printf 'Model: \t\t Stand-in\nDevice Minor: \t 1\n' > /proc/driver/nvidia/gpus/0000:02:00.0/information
    echo ready; exec cat"""
NVIDIA = ["nvidia0", "nvidia1", "nvidiactl", "nvidia-uvm", "dri/renderD128", "dri/renderD129"]
FIRST = "/dev/nvidia-uvm /dev/nvidia0 /dev/nvidiactl"
SECOND = "/dev/dri/renderD128 /dev/nvidia-uvm /dev/nvidia1 /dev/nvidiactl"
LIST = "find /dev /segments -name 'nvidia*' -o -name 'render*' -o -name 'card*' -o -name kfd"
PTRACE_SEIZE = 0x4206


def card_beside(pid):
    return SECOND if os.path.exists(f"/proc/{pid}/root/dev/nvidia0") else FIRST


class GpuTest(ClusterTest):
    shape = None

    def start_machine(self, devices, processors=1):
        self.machine = self.new_cluster()
        root = os.geteuid() == 0
        holder = self.enterContext(subprocess.Popen(
            ["unshare", *([] if root else ["--map-root-user"]), "--mount", "sh", "-ec", MACHINE, "-",
             *devices], cwd=self.machine.scratch, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        self.assertEqual(holder.stdout.readline(), b"ready\n")
        self.machine.prefix = ["nsenter", f"--target={holder.pid}", "--mount",
                               *([] if root else ["--user", "--preserve-credentials"])]
        self.addCleanup(self.machine.prefix.clear)
        self.machine.up(processors=processors, slots=4)
        eventually(lambda: len(self.cards()) == processors)

    def seen(self, *options):
        return " ".join(sorted(self.machine.text("run", *options, "--", "sh", "-c", LIST).split()))

    def cards(self):
        pool = self.machine.json("pool")["processors"]
        return sorted((each["gpus_reserved"], each["gpus"]) for each in pool)

    def hold_a_card(self):
        sleep = f"sleep 600.{uuid.uuid4().int % 10**12}"
        job = self.machine.text("submit", "--gpus", 1, "--", *sleep.split())
        return job, eventually(lambda: pids_of(sleep))[0]

    @contextlib.contextmanager
    def lingering(self, pid):
        """A traced process is not gone until its tracer has waited for it, like one stuck in a driver."""
        self.assertEqual(ctypes.CDLL(None).ptrace(PTRACE_SEIZE, pid, None, None), 0)
        try:
            yield
        finally:
            os.kill(pid, signal.SIGKILL)
            os.waitpid(pid, 0)

    def submit_one_that_waits_on_the_processor(self):
        job = self.machine.text("submit", "--gpus", 2, "--retries", 1, "--", "true")
        eventually(lambda: (self.machine.figures().get("p0") or {}).get("sandbox_gpu_waits_total", 0) > 10)
        return job

    def test_each_task_sees_its_own_cards_and_others_see_none(self):
        self.start_machine(NVIDIA)
        self.assertIn(self.seen("--gpus", 1), (FIRST, SECOND))
        holder, pid = self.hold_a_card()
        self.assertEqual(self.cards(), [(1, 2)])
        self.assertEqual(self.seen("--gpus", 1), card_beside(pid))
        self.assertEqual(self.seen(), "")
        self.assertIn("no processor has 3 GPUs", self.machine.error("submit", "--gpus", 3, "--", "true"))

        w = wick.connect(self.machine.dir)
        both = w.submit(["sh", "-c", "exec 3<> /dev/nvidia0 4<> /dev/nvidia1; head -c 3 <&4"], gpus=2)
        self.assertIn("waiting for 2 free GPUs", self.machine.text("jobs"))
        self.assertEqual([(each.gpus_reserved, each.gpus) for each in w.processors()], [(1, 2)])
        self.machine.run("kill", holder)
        self.assertEqual(both.wait(60).stdout, bytes(3))

        self.machine.run("run", "--gpus", 1, "--", "sh", "-ec", """
            test -z "$CUDA_VISIBLE_DEVICES"; test -d /sys/class/drm; echo name > /proc/self/comm
            for each in /dev /sys /sys/class /proc/driver /proc/sys/kernel/ns_last_pid
            do test -e $each -a ! -w $each; done; touch /dev/shm/a""",
                         env={"CUDA_VISIBLE_DEVICES": "1"})
        self.machine.run("run", "--", "test", "!", "-e", "/sys/class")

    def test_one_processor_of_a_machine_offers_the_cards_that_are_not_shown_to_all(self):
        self.start_machine(["dri/card0", "dri/renderD129", "dri/renderD130", "kfd"], processors=2)
        self.assertEqual(self.cards(), [(0, 0), (0, 2)])
        self.machine.configure(jobs_see=["/dev/dri/renderD129"])
        eventually(lambda: self.cards() == [(0, 0), (0, 1)])
        self.assertEqual(self.seen(), "/dev/dri/renderD129")
        self.assertEqual(self.seen("--gpus", 1), "/dev/dri/renderD129 /dev/dri/renderD130 /dev/kfd")

    def test_a_card_is_kept_while_a_process_outlasts_its_sandbox(self):
        self.start_machine(NVIDIA)
        holder, pid = self.hold_a_card()
        other = card_beside(pid)
        with self.lingering(pid):
            with open(f"/proc/{pid}/stat") as status:
                os.kill(int(status.read().split()[3]), signal.SIGKILL)
            self.machine.run("wait", holder, status=137)
            self.assertEqual(self.seen("--gpus", 1), other)
            job = self.submit_one_that_waits_on_the_processor()
        self.machine.run("wait", job)

    def test_cards_are_kept_while_a_process_outlasts_two_restarts_of_its_node(self):
        self.start_machine(NVIDIA)
        _, pid = self.hold_a_card()
        with self.lingering(pid):
            for _ in range(2):
                self.machine.run("fault", "kill", "p0")
                self.machine.run("node", "start", "p0")
                job = self.submit_one_that_waits_on_the_processor()
        self.machine.run("wait", job)
