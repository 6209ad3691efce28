"""The licence counter of examples/, in both languages."""

import subprocess
import sys

from cluster import BUILD, SOURCE, ClusterTest

import wick


class Licences(ClusterTest):
    shape = {"workstations": 2}

    def serve(self, *command, node="w0"):
        server = subprocess.Popen(command, env={**self.cluster.env, "WICK_NODE": node}, text=True,
                                  stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, cwd=self.cluster.scratch)
        self.addCleanup(server.communicate)
        self.addCleanup(server.kill)
        return server, server.stdout.readline().strip()

    def ask(self, *words):
        done = subprocess.run([BUILD / "licences", *words], env=self.cluster.env, capture_output=True,
                              text=True)
        return (done.stdout + done.stderr).strip()

    def test_cpp(self):
        first, product = self.serve(BUILD / "licences", "serve", "cpp.key", "1")
        reader = self.cluster.text("cap", "restrict", product, "r")
        self.assertEqual(self.ask("take", product, "p0"), "1 of 1 seats taken")
        self.assertEqual(self.ask("take", product, "p1"), "no_space: every seat is taken")
        self.assertRegex(self.ask("give-back", reader, "p0"), "^denied")
        self.assertEqual(self.ask("count", reader), "1 of 1 seats taken")
        self.assertEqual(self.ask("give-back", product, "p0"), "0 of 1 seats taken")

        self.assertEqual(self.ask("take", product, "p2"), "1 of 1 seats taken")
        fresh = self.cluster.text("cap", "revoke", product)
        _, same = self.serve(BUILD / "licences", "serve", "cpp.key", "5", node="w1")
        self.assertEqual(first.wait(30), 1)
        self.assertEqual(same, fresh)
        self.assertEqual(self.ask("count", fresh), "1 of 5 seats taken")
        self.assertRegex(self.ask("count", reader), "^bad_capability")

    def test_python(self):
        take, give_back, count = 1, 2, 3
        _, text = self.serve(sys.executable, SOURCE / "examples/licences/licences.py", "python.key", "1")
        product = wick.Capability(text)
        with wick.connect(self.cluster.dir) as w:
            reader = w.restrict(product, "r")
            self.assertEqual(w.call(product, take, b"p0"), b"1")
            for capability, op, why in ((product, take, "every seat"), (reader, give_back, "the right w")):
                with self.assertRaisesRegex(wick.Error, why) as raised:
                    w.call(capability, op, b"p0")
                self.assertEqual(raised.exception.code, "handler_failed")
            self.assertEqual(w.call(reader, count, b""), b"1")
            self.assertEqual(w.call(product, give_back, b"p0"), b"0")
