"""A job's mount on a processor that is not root, as under the package's unit."""

import os
import unittest

from cluster import BUILD, Cluster, eventually

NOBODY = 65534
# That user may be unable to reach the build, or to open a container's /dev/fuse.
AS_NOBODY = f"""mount --bind {BUILD} ~/bin; mount -t tmpfs none ~/dev
                mknod -m 666 ~/dev/fuse c 10 229; mount --bind ~/dev/fuse /dev/fuse
                exec setpriv --reuid {NOBODY} --regid {NOBODY} --clear-groups ~/bin/wick "$@" """


@unittest.skipUnless(os.geteuid() == 0, "every other test already runs as a plain user")
class PlainUsersJobs(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cluster = cls.cluster = Cluster()
        cls.addClassCleanup(cluster.close)
        for folder in "bin", "dev":
            (cluster.root / folder).mkdir()
        os.chown(cluster.root, NOBODY, NOBODY)
        cluster.env["HOME"] = str(cluster.root)
        cluster.prefix = ["unshare", "--mount", "sh", "-ec", AS_NOBODY]
        cluster.up(processors=1)

    def put(self, *paths):
        for path in paths:
            self.cluster.run("mkdir", "-p", os.path.dirname(path))
            self.cluster.run("put", "-", path, input=b"old")

    def test_dots_do_not_lead_to_the_old_parent_of_a_moved_folder(self):
        self.put("/old/shot/scene", "/old/grade", "/new/grade")
        job = self.cluster.text("submit", "--cwd", "/old/shot", "--", "sh", "-c",
                                "touch ready; until test -e go; do sleep .1; done; echo mine > ../grade")
        eventually(lambda: "ready" in self.cluster.text("ls", "/old/shot"))
        self.cluster.run("mv", "/old/shot", "/new/shot")
        self.put("/new/shot/go")
        self.assertNotEqual(self.cluster.run("wait", job, status=None).returncode, 0)
        self.assertEqual(self.cluster.text("cat", "/old/grade"), "old")

    def test_a_walk_inside_a_link_may_remove(self):
        self.put("/assets/sub/a.o", "/shot/scene")
        self.cluster.run("ln", "/assets", "/shot/assets")
        self.cluster.run("run", "--cwd", "/shot/assets", "--", "find", ".", "-name", "*.o", "-delete")
        self.assertEqual(self.cluster.text("ls", "/assets/sub"), "")
