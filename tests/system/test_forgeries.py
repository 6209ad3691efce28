"""A forged capability is refused even by the calls that give it no authority."""

from cluster import ClusterTest

import wick


def forged(capability: wick.Capability) -> wick.Capability:
    return wick.Capability(str(capability)[:-32] + "0" * 32)


class Forgeries(ClusterTest):
    def setUp(self) -> None:
        self.w = self.enterContext(wick.connect(self.cluster.dir))
        self.job = self.w.submit(["true"]).capability

    def test_restrict_refuses_them(self) -> None:
        for genuine in (self.job, self.w.create(b"file"), self.w.mkdir("/folder")):
            for rights in ("r", "rw", "rwdo"):
                self.cluster.error("cap", "restrict", str(forged(genuine)), rights)
                with self.assertRaisesRegex(wick.Error, "bad_capability|not_found"):
                    self.w.restrict(forged(genuine), rights)

    def test_linking_refuses_them_and_keeps_the_name(self) -> None:
        for rights in ("r", "rw", "rwd", "rwdo"):
            genuine = self.w.restrict(self.job, rights)
            self.w.link("/job", genuine)
            self.cluster.error("ln", str(forged(genuine)), "/job")
            self.assertRaises(wick.Error, self.w.link, "/job", forged(genuine))
            self.assertRaises(wick.Error, self.w.change, "/", {"job": forged(genuine)})
            self.assertEqual(self.w.lookup("/job").capability, genuine)
