# Tiles from peers, with no holder

## The problem

A tile from a peer took two calls, since only a holder could give its leaves' hashes. The studio's 11 GB/s in tiles of 45 KB would be 240,000 calls a second at the servers, which is four
times their whole peak. In a profile of `bench/frames/run.py`, a holder's reply of a few hundred bytes cost four wakings: its shard, its first loop, the shard again, and the reader.

## Options

| Option | |
| --- | --- |
| The map carries every leaf's hash | 0.8% of all that the pool holds, for each node: 12 MB, where a frame reads 100 |
| Many tiles in one call to the holder | It helps only tiles that a profile foresees, and those are [few](wasted-guesses.md) |
| The map carries the root of a tree over the leaves, and a peer sends a path | About 400 bytes for a tile, but each peer must keep a sparse tree |
| **The map carries a digest of all 64 hashes, and a peer sends them all** (chosen, and the only one built) | 2 KB, once for each chunk on a node |

**A trap.** The tracker knows a chunk's place in its file only by the asker's word. With a plain hash of the list, any reader could have planted one chunk's digest at another's place, and
then served that chunk's bytes for it. So the digest covers the chunk's own hash, which each reader has from the tree. For a like reason a node reports its gains only with a read of the same file:
otherwise it could attract requests for files that it may not read, and learn their names among peers.

A map is now refreshed less often, so a reader close behind another meets more referrals.

## What it gains

48 frames of 40 MB of tiles on 8 processors, once each on a saturated 32-core machine:

| | Before | After |
| --- | --- | --- |
| Calls | 60,000 | 44,000 |
| Referrals | 3,600 | 4,500 |
| Core-seconds for each useful GB: servers; processors | 6.2; 10.8 | 5.4; 10.2 |
