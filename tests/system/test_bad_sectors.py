"""Real servers that run on with a bad sector in their replicas."""

import os
import time

from cluster import eventually
from failing_disks import SERVERS, VICTIM, FailingDiskTest, spoil


class BadSectorTest(FailingDiskTest):
    def tables_are_at_rest(self) -> bool:
        def sizes() -> dict[str, int]:
            return {table.name: table.stat().st_size
                    for table in self.disk(VICTIM).glob("replica/store/*.sst")}
        try:
            before = sizes()
            time.sleep(3)
            return sizes() == before
        except FileNotFoundError:
            return False

    def test_that_a_compaction_meets(self) -> None:
        self.own.run("up")
        pid = self.own.nodes()[VICTIM]["pid"]
        for first_copy in (3, 15, 27):
            # A compaction that is under way may have read the sector already, and then removes the table.
            eventually(self.tables_are_at_rest, what="the end of the last compaction")
            table = self.table(VICTIM)
            spoil(table)
            for copy in range(first_copy, first_copy + 12):
                self.own.run("put", "-r", self.tree, f"/tree{copy}")
            # So does one that finds the sector's block in the server's cache. It has met nothing.
            if table.exists() or self.set_aside():
                break
        self.assertEqual(self.own.nodes()[VICTIM]["pid"], pid)
        self.check_recovery("store")

    def test_where_the_log_is_about_to_be_written(self) -> None:
        self.own.run("up")
        log = max(self.disk(VICTIM).glob("replica/log/[01]"), key=lambda file: file.stat().st_mtime)
        spoil(log, len(log.read_bytes().rstrip(b"\0")) + (256 << 10))
        self.own.run("fault", "kill", "s0")
        self.own.run("put", "-r", self.tree, "/more")
        self.assertEqual((os.listxattr(log), self.set_aside()), ([], []))

    def test_a_majority_with_bad_sectors_keeps_its_stores(self) -> None:
        tables = [self.table(name) for name in SERVERS[:2]]
        for table in tables:
            spoil(table)
        self.launch()
        eventually(lambda: all("can spare it" in (self.own.nodes()[name]["waiting_for"] or "")
                               for name in SERVERS[:2]), what="the reason in `wick status`")
        time.sleep(3)
        self.assertEqual(self.set_aside(), [])
        os.removexattr(tables[0], "user.bad")
        self.check_recovery("store")
