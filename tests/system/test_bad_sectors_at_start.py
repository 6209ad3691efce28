"""Real servers that start with a bad sector in their replicas."""

import os

from failing_disks import VICTIM, FailingDiskTest, largest, spoil


class StartTest(FailingDiskTest):
    def test_in_a_table(self) -> None:
        spoil(self.table(VICTIM))
        self.check_recovery("store")

    def test_in_the_inode_of_a_table(self) -> None:
        os.setxattr(self.table(VICTIM), "user.bad", b"inode")
        self.check_recovery("store")

    def test_in_the_manifest(self) -> None:
        spoil(largest(self.disk(VICTIM).glob("replica/store/MANIFEST-*")), 0)
        self.check_recovery("store")

    def test_in_the_log(self) -> None:
        spoil(self.disk(VICTIM) / "replica/log/0")
        self.check_recovery("log")
