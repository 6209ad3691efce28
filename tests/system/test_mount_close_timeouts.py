"""In an outage a close fails after one timeout, and not after one for each of its steps."""

import time

from mounts import MountTest
from test_mount_locks import Holder

TIMEOUT = 10


class CloseTimeouts(MountTest):
    def check(self, before, during):
        mount, folder = self.new_mount("w0", "--timeout", f"{TIMEOUT}s")
        mount.statuses.append(123)
        writer = Holder(self, folder)
        self.assertEqual(writer(before), "ok")
        self.cluster.run("fault", "partition", "w0")
        self.addCleanup(self.cluster.run, "fault", "heal")
        self.assertEqual(writer(during), "ok")
        began = time.monotonic()
        self.assertEqual(writer("f.close()"), "ETIMEDOUT")
        self.assertLess(time.monotonic() - began, 2 * TIMEOUT)

    def test_behind_a_logs_own_save(self):
        self.check("f = open('log', 'ab', 0); os.fsync(f)", "import time; f.write(b'line'); time.sleep(3)")

    def test_with_a_name_to_give_back(self):
        self.check("f = open('file', 'xb', 0)", "f.write(b'text')")
