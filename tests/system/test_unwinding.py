"""A thread is cancelled by an exception, so each function of the programs must be able to unwind."""

import re
import subprocess
import unittest

from cluster import BUILD, SANITIZED


@unittest.skipIf(SANITIZED, "only the optimised build is shipped")
class UnwindingTest(unittest.TestCase):
    def test_no_empty_table_hides_a_functions_own(self):
        programs = [BUILD / name for name in ("wick", "wick-tools", "wick-web")]
        for program in [*programs, *BUILD.glob("python/wick/*.so")]:
            with self.subTest(program.name):
                frames = subprocess.check_output(["readelf", "--debug-dump=frames", program], text=True)
                spans = re.findall(r"FDE cie=\w+ pc=(\w+)\.\.(\w+)", frames)
                self.assertTrue(spans)
                empty = {start for start, end in spans if start == end}
                self.assertEqual([start for start, end in spans if start != end and start in empty], [])
