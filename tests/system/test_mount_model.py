"""Generated calls on two workstations and in a job, checked against the model in mount_model.py."""

import mount_model
from stories import SEEDS, StoriesTest


class MountModel(StoriesTest):
    def test_confirmed_records_are_in_their_own_file_once(self):
        self.check(mount_model.Records)

    def test_so_they_are_if_requests_and_replies_are_lost_or_repeated(self):
        self.cluster.run("fault", "net", "--loss", 3, "--duplicate", 3)
        self.addCleanup(self.cluster.run, "fault", "heal")
        self.check(mount_model.Records, SEEDS[::4])

    def test_a_lock_has_one_holder_who_sees_the_last_ones_writes(self):
        self.check(mount_model.Locks)

    def test_nothing_overtakes_a_close(self):
        self.check(mount_model.Closes)
