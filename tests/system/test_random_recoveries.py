"""Backups, recoveries and changes of authority in random order; see random_recoveries.py.

For a longer run, set $WICK_SEEDS to a count or $WICK_SEED to one seed, and $WICK_ROUNDS to more steps.
"""

import os

from cluster import Cluster, ClusterTest
from random_recoveries import Operator


class RandomRecoveries(ClusterTest):
    shape = None

    def test_no_capability_is_reused_and_no_authority_returns(self):
        # By default, one cluster has three servers and one has eight.
        first = int(os.environ.get("WICK_SEED", 8))
        count = int(os.environ.get("WICK_SEEDS", 1 if "WICK_SEED" in os.environ else 2))
        for seed in range(first, first + count):
            with self.subTest(seed=seed):
                cluster = Cluster()
                try:
                    Operator(cluster, seed).go(int(os.environ.get("WICK_ROUNDS", 1)))
                finally:
                    cluster.close()
