# A restarted processor stalls readers, and a long cold listing takes 20 s

**Found by** the outside check of release 0.1.0.

**Symptom.** Each later reader of a large file waited 4 s for a processor that had restarted. A cold `ls -l` took 0.13
s for 8,000 names and 20 s for 8,400.

**Cause.** Readers waited out a peer that was gone. Past 8,192 names a directory was leased name by name.

**Fix.** A silent peer is probed, and passed over after a few round trips. Directories are leased a page at a time; see
[large directories](../large-directories.md). The read now takes 87 ms, and the listing 0.2 s.

**Cost.** None.

**Test.** `Peers.SilentPeersAndHoldersCostAFewRoundTrips`, `LargeDirectories.AreListedAndLeasedAPageAtATime`.
