"""A workstation that makes many files exclusively asks the servers less, and keeps the same promises."""

from concurrent.futures import ThreadPoolExecutor

from mounts import MountTest


def create(path, text=""):
    try:
        with open(path, "x") as file:
            file.write(text)
    except FileExistsError:
        return False
    return True


class ManyFilesTest(MountTest):
    def test_two_machines_that_unpack_the_same_tree_make_each_file_once(self):
        names = [f"{folder}/{file}" for folder in range(15) for file in range(10)]

        def unpack(root, order):
            won = []
            for name in order:
                (root / name).parent.mkdir(exist_ok=True)
                won += [name] if create(root / name, str(root)) else []
            return won

        crossing = sorted(reversed(names), key=lambda name: int(name.split("/")[0]))
        with ThreadPoolExecutor() as pool:
            ours, theirs = pool.map(unpack, (self.a, self.b), (names, crossing))
        self.assertCountEqual(ours + theirs, names)
        for name in names:
            self.assertEqual((self.b / name).read_text(), str(self.a if name in ours else self.b))

    def test_a_creator_among_many_still_counts_as_having_truncated_its_file(self):
        for number in range(12):
            self.assertTrue(create(self.a / str(number)))
        (self.a / "new").mkdir()
        with open(self.a / "new/file", "x") as file:
            (self.b / "new/file").write_text("other")
            file.write("creator")
        self.assertEqual((self.b / "new/file").read_text(), "creator")
