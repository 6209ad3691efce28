"""In an outage a close fails after one timeout, and not after one for each of its steps."""

import select

from mounts import MountTest
from test_mount_locks import Holder

TIMEOUT = 10


class CloseTimeouts(MountTest):
    def caller(self, timeout):
        mount, folder = self.new_mount("w0", "--timeout", f"{timeout}s")
        mount.statuses.append(123)
        return Holder(self, folder)

    def check(self, before, during):
        """The close must end before one call that has twice its timeout."""
        writer, slower = self.caller(TIMEOUT), self.caller(2 * TIMEOUT)
        self.assertEqual([writer(before), slower("pass")], ["ok", "ok"])
        self.cluster.run("fault", "partition", "w0")
        self.addCleanup(self.cluster.run, "fault", "heal")
        self.assertEqual(writer(during), "ok")
        slower.begin("os.mkdir('folder')")
        writer.begin("f.close()")
        first = select.select([writer.process.stdout, slower.process.stdout], [], [])[0]
        self.assertEqual([writer.answer(), first], ["ETIMEDOUT", [writer.process.stdout]])

    def test_behind_a_logs_own_save(self):
        self.check("f = open('log', 'ab', 0); os.fsync(f)", "import time; f.write(b'line'); time.sleep(3)")

    def test_with_a_name_to_give_back(self):
        self.check("f = open('file', 'xb', 0)", "f.write(b'text')")
