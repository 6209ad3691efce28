"""Real servers that spread their clients over eight cores."""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import ClusterTest, eventually

import wick


class ShardsTest(ClusterTest):
    shape = None

    def test_files_saved_while_servers_fail_are_read_back_with_any_number_of_cores(self) -> None:
        cluster = self.new_cluster().up()
        cluster.configure(server_cores=8)
        threads = Path(f"/proc/{cluster.nodes()['s0']['pid']}/task").glob("*/comm")
        self.assertEqual(sum(name.read_text() == "wick-shard\n" for name in threads), 11)
        cluster.run("fault", "net", "--loss", "2")
        saved: dict[str, bytes] = {}
        faults_end = False

        def keep_saving(writer: int) -> None:
            local = cluster.scratch / f"from-{writer}"
            for turn in range(1_000_000):
                name, data = f"/{writer}-{turn}", os.urandom(700_000 if turn % 4 == 0 else 100)
                local.write_bytes(data)
                cluster.run("put", local, name)
                saved[name] = data
                if faults_end:
                    return
                time.sleep(0.1)

        with ThreadPoolExecutor() as pool:
            writers = [pool.submit(keep_saving, writer) for writer in range(3)]
            try:
                for fault, cure in ((("fault", "kill"), ("node", "start")),
                                    (("fault", "pause"), ("fault", "resume"))):
                    victim = cluster.leader("names-0")
                    cluster.run(*fault, victim)
                    time.sleep(1)
                    cluster.run(*cure, victim)
                    time.sleep(1)
            finally:
                faults_end = True
            for writer in writers:
                writer.result()

        for cores in (8, 1):
            for name, data in saved.items():
                self.assertTrue(cluster.run("cat", name).stdout == data, f"{name} with {cores} cores")
            if cores == 8:
                cluster.configure(server_cores=1)

    def test_shards_answer_for_a_popular_file_until_the_moment_it_is_revoked(self) -> None:
        cluster = self.new_cluster().up()
        cluster.configure(server_cores=8)
        owner = self.enterContext(wick.connect(cluster.dir))
        readers = [self.enterContext(wick.connect(cluster.dir)) for _ in range(4)]

        def read_until_refused(reader, file, revoked):
            while True:
                too_late = revoked.is_set()
                try:
                    self.assertEqual(reader.info(file).size, 5)
                except wick.Error as error:
                    return error.code
                self.assertFalse(too_late)

        file = owner.create(b"five.")
        with ThreadPoolExecutor(len(readers)) as pool:
            for _ in range(20):
                revoked = threading.Event()
                refusals = [pool.submit(read_until_refused, reader, file, revoked) for reader in readers]
                try:
                    for _ in range(100):
                        owner.info(file)
                    file = owner.revoke(file)
                finally:
                    revoked.set()
                self.assertEqual({refusal.result() for refusal in refusals}, {"bad_capability"})

        def reused() -> int:
            nodes = cluster.figures().values()
            return sum(node.get("kernel_replies_reused_total", 0) for node in nodes)

        eventually(lambda: reused() > 1000, what="replies from shards")
