"""Generated calls on one file give exactly the bytes that exact_model.py predicts."""

import tempfile
import threading
from pathlib import Path

import exact_model
from stories import StoriesTest


class ExactModel(StoriesTest):
    def folder_on(self, machine):
        """An unlock publishes all of a mount's edits, so no two stories may share one at a time."""
        if machine == "local":
            return self.local
        key = threading.get_ident(), machine
        if key not in self.folders:
            self.folders[key] = self.new_mount({"a": "w0", "b": "w1"}[machine])[1]
        return self.folders[key]

    def setUp(self):
        super().setUp()
        self.folders = {}

    def test_the_model_predicts_a_local_disk(self):
        self.local = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.tell_all(exact_model.OnALocalDisk, self.local)

    def test_one_machines_descriptors_and_mappings_agree_and_another_sees_what_is_published(self):
        self.check(exact_model.OneMachine)

    def test_two_machines_changes_apply_in_the_order_of_publication(self):
        self.check(exact_model.TwoMachines)
