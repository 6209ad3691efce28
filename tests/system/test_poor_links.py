"""Links that are slow, narrow or lossy."""

import os
import subprocess
import sys

from machines import MachinesTest

BATCH = """
import os, wick
files = {str(number): os.urandom(100_000) for number in range(220)}
connection = wick.connect()
connection.change("/", files)
assert all(connection.read(name) == data for name, data in files.items())
"""


class PoorLinks(MachinesTest):
    def on_desk(self, *words, **options):
        return subprocess.run([*self.desk.prefix, *words], env=self.desk.env, check=True, **options)

    def test_a_batch_may_take_longer_to_send_than_a_receipt_lasts(self):
        self.on_desk(*"tc qdisc add dev eth0 root tbf rate 8mbit burst 32k latency 50ms".split())
        self.on_desk(sys.executable, "-c", BATCH, timeout=300)

    def test_no_packet_is_fragmented_on_a_path_with_a_small_mtu(self):
        for network in self.networks.values():
            self.ip(network, "link set eth0 mtu 1280")
        data = os.urandom(5_000_000)
        self.desk.run("put", "-", "/file", input=data)
        self.assertEqual(self.desk.run("cat", "/file").stdout, data)
        snmp = self.on_desk("cat", "/proc/net/snmp", capture_output=True, text=True).stdout.splitlines()
        counts = dict(zip(snmp[0].split(), snmp[1].split()))
        self.assertEqual((counts["ReasmReqds"], counts["FragCreates"]), ("0", "0"))
