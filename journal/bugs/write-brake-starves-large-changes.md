# While a server catches up, small changes or upkeep can shut out larger changes

**Found by** a review of [the write brake](replaced-server-never-catches-up.md), and shown on the brake alone, but not on a cluster.

**Symptom.** With small changes or upkeep at the brake's whole rate, a change of over 256 bytes got `busy` for as long as the member was behind.

**Cause.** All changes shared one account. Small ones could overdraw it further than large ones, and upkeep without limit.

**Fix.** Small and large changes each have an account, and upkeep is charged to neither. All of them still count towards halving the rate.

**Cost.** At the lowest rate a group can log 2 MiB a second beside its upkeep, and not 1 in all.

**Not confirmed.** The same review suspected that one busy group starves the others of the shared log. In the simulator, 64 writers of 1 MiB changes
delayed other groups' changes by at most 8 ms, or 136 ms on links of 30 MB/s, and caused no election. Every frame takes all groups' entries, and a group
may have only 16 MiB unapplied.

**Test.** `CatchingUp.NoStreamOfOtherChangesShutsOutALargeOne` in tests/replica.
