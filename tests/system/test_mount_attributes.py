"""A mount has no extended attributes, and takes away set-ID bits as a local disk does."""

import errno
import os
import unittest

from mounts import MountTest, failing_with, shell

SET_IDS = """for mode in 6755 6745; do
    for change in 'echo more >> f' 'truncate -s 1 f' ': > f' 'fallocate -l 99 f' 'chown $(id -u) f' \\
                  'chown : f' 'touch f' 'touch -a f' 'cat f'; do
        rm -f f; echo text > f; chmod $mode f; eval "$change" > /dev/null; echo "$change $(stat -c %a f)"
    done
done"""


class Attributes(MountTest):
    shape = {"processors": 1, "workstations": 2}

    def test_a_program_learns_from_any_file_that_there_are_no_acls(self):
        (self.a / "file").write_text("text")
        for name in ("security.selinux", "system.posix_acl_access", "user.note"):
            with failing_with(self, errno.EOPNOTSUPP):
                os.getxattr(self.a / "file", name)

    def test_set_id_bits_go_as_on_a_local_disk(self):
        self.assertEqual(shell(SET_IDS, self.a), shell(SET_IDS, self.cluster.scratch))

    def test_so_they_do_without_privileges(self):
        script = 'setpriv --bounding-set -fsetid bash -ec "$1"' if os.geteuid() == 0 else 'bash -ec "$1"'
        self.assertEqual(self.job(SET_IDS).stdout.decode(), shell(script, self.cluster.scratch, SET_IDS))


if __name__ == "__main__":
    unittest.main()
