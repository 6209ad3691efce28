"""The four operations that every kind of object answers, and the forgeries that each refuses."""

import itertools
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

from cluster import ClusterTest

import wick


def forgeries(capability: wick.Capability, *others: wick.Capability) -> Iterator[str]:
    """Every single-bit change of it, and every mix of its fields with another's."""
    fields = str(capability).split(":")
    for index, field in enumerate(fields):
        for bit in range(4 * len(field)):
            changed = f"{int(field, 16) ^ 1 << bit:0{len(field)}x}"
            yield ":".join([*fields[:index], changed, *fields[index + 1:]])
    for other in map(str, others):
        mixes = {":".join(mix) for mix in itertools.product(*zip(fields, other.split(":")))}
        yield from mixes - {str(capability), other}


class EveryKind(ClusterTest):
    shape = {"processors": 1}

    def setUp(self) -> None:
        self.w = self.enterContext(wick.connect(self.cluster.dir))

    def assert_fails(self, codes: set[str], call: Callable[..., object], *arguments: object) -> None:
        with self.assertRaises(wick.Error) as raised:
            call(*arguments)
        self.assertIn(raised.exception.code, codes)

    def check(self, kind: str, owner: wick.Capability) -> None:
        w = self.w
        self.assertEqual(w.info(owner).kind, kind)
        # No holder can derive this one, so the object's server is asked.
        self.assertEqual(w.info(w.restrict(owner, "o")).kind, kind)
        reader = w.restrict(owner, "r")
        self.assertEqual((w.info(reader).kind, w.restrict(reader, "rwdo").rights), (kind, "r"))
        self.assert_fails({"denied"}, w.revoke, reader)
        self.assert_fails({"denied"}, w.destroy, reader)
        # A port that nobody serves takes seconds to refuse, so all are tried at once.
        with ThreadPoolExecutor(400) as pool:
            refusals = {"bad_capability", "not_found", "unavailable"}
            list(pool.map(lambda forged: self.assert_fails(refusals, w.info, forged),
                          forgeries(owner, reader, w.restrict(w.create(b"another"), "rw"))))
        renewed = w.revoke(owner)
        for old in (owner, reader):
            self.assert_fails({"bad_capability"}, w.info, old)
        self.assertEqual(w.info(renewed).kind, kind)
        w.destroy(renewed)
        self.assert_fails({"bad_capability", "not_found"}, w.info, renewed)

    def test_file(self) -> None:
        self.check("file", self.w.create(b"bytes"))

    def test_directory(self) -> None:
        self.check("directory", self.w.mkdir("/folder"))

    def test_job(self) -> None:
        self.check("job", self.w.submit(["sleep", "60"]).capability)

    def test_process(self) -> None:
        self.check("process", self.w.spawn("p0", ["sleep", "60"]).capability)

    def test_segment(self) -> None:
        self.check("segment", self.w.create_segment(100))

    def test_object_of_a_users_service(self) -> None:
        service = wick.Service(self.w, self.cluster.scratch / "service.key")
        with ThreadPoolExecutor(1) as pool:
            pool.submit(service.serve, lambda *_: b"")
            try:
                self.check("object", service.capability(object=7))
            finally:
                service.stop()
