"""Generated calls on one file give exactly the bytes that exact_model.py predicts."""

import tempfile
from pathlib import Path

import exact_model
from stories import StoriesTest


class ExactModel(StoriesTest):
    def test_the_model_predicts_a_local_disk(self):
        self.local = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.tell_all(exact_model.OnALocalDisk, self.local)

    def test_one_machines_descriptors_and_mappings_agree_and_another_sees_what_is_published(self):
        self.check(exact_model.OneMachine)

    def test_two_machines_changes_apply_in_the_order_of_publication(self):
        self.check(exact_model.TwoMachines)
