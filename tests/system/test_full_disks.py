"""What is written while the servers have no room is kept until they have."""

import os
import subprocess
import unittest

from cluster import ClusterTest

SCRIPT = r"""
ip link set lo up
mkdir disk
mount -t tmpfs -o size=1500M tmpfs disk
export WICK_DIR=$PWD/disk/cluster
mkdir studio
wick up --processors 0 >&2
wick mount studio
echo old > studio/frame
while cat /dev/zero >> disk/filler 2>/dev/null || head -c 1M /dev/urandom | wick put - /probe; do :; done
sleep 2
bash -c 'exec > studio/frame; echo half; kill -9 $$' || true
bash -c 'exec >> studio/log; echo logged; while ((SECONDS < 3)); do :; done; kill -9 $$' || true
echo refused | dd of=studio/told oflag=append conv=notrunc status=none && exit 1
sleep 3
wick history /frame | grep -c unfinished || true
rm disk/filler
until wick history /frame | grep -q unfinished; do sleep 0.2; done
wick cat /frame
wick restore /frame "$(wick history /frame | grep unfinished | grep -o ' v[0-9]*' | tr -d ' v')" >&2
wick cat /frame
until wick cat /log; do sleep 0.2; done
until wick history /told | grep -q unfinished; do sleep 0.2; done
ls studio | grep -v probe
"""

# A tenth of the disk stays free, which is less than the servers keep for their own work.
NEARLY_FULL = r"""
ip link set lo up
mkdir disk
mount -t tmpfs -o size=1500M tmpfs disk
export WICK_DIR=$PWD/disk/cluster
wick up --processors 0 >&2
wick top
echo filling
fallocate -l $(($(df -B1 --output=avail disk | tail -1) - 150 * 2**20)) disk/filler
wick top
"""


@unittest.skipUnless(os.geteuid() == 0, "it mounts a small disk")
class FullDisks(ClusterTest):
    shape = None

    def test_a_killed_writers_draft_reaches_the_history_and_its_log_its_name_once_there_is_room(self):
        cluster = self.new_cluster()
        apart = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child"]
        done = subprocess.run([*apart, "bash", "-ec", SCRIPT], cwd=cluster.scratch, env=cluster.env,
                              capture_output=True, text=True, timeout=240)
        self.assertEqual(done.stdout.split(), ["0", "old", "half", "logged", "frame", "log"], done.stderr)

    def test_top_tells_of_a_small_disk_that_has_only_its_reserve_left(self):
        cluster = self.new_cluster()
        apart = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child"]
        done = subprocess.run([*apart, "bash", "-ec", NEARLY_FULL], cwd=cluster.scratch, env=cluster.env,
                              capture_output=True, text=True, timeout=240)
        self.assertEqual(["nearly full" in screen for screen in done.stdout.split("filling")], [False, True],
                         done.stdout + done.stderr)
