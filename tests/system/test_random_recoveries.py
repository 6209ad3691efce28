"""Backups, recoveries and changes of authority in random order; see random_recoveries.py.

For a longer run, set $WICK_SEEDS to a count or $WICK_SEED to one seed, and $WICK_ROUNDS to more steps.
"""

import os

from cluster import Cluster, ClusterTest
from random_recoveries import Operator


class RandomRecoveries(ClusterTest):
    shape = None

    def test_no_capability_is_reused_and_no_authority_returns(self):
        first = int(os.environ.get("WICK_SEED", 1))
        for seed in range(first, first + int(os.environ.get("WICK_SEEDS", 1))):
            with self.subTest(seed=seed):
                cluster = Cluster()
                try:
                    Operator(cluster, seed).go(int(os.environ.get("WICK_ROUNDS", 1)))
                finally:
                    cluster.close()
