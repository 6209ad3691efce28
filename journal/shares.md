# Sharing the pool

Users took equal turns, so a show with five users got 13 of 16 slots from a show with one. And a `wick run` waited until
somebody's frame ended. The options below were weighed on paper, and only the chosen ones were built.

## Between shows

| Option | Why not |
| --- | --- |
| Rank by past use, which decays | A wrangler cannot tell from the pool why a show is waiting, and the history must survive a change of leader. |
| Every name has weight 1 until it is given another | Anyone may name a show, so a user with 100 invented names would get 100 shares, and make the scheduler's tables as large as they liked. |
| Rank by cores in use now, over the weight; shows without a weight have one share together (chosen) | A show gets nothing of its own until an administrator says so. |

With that, the two shows get 8 and 8 at equal weights, and 4 and 12 at 1 to 3 (`tests/run/shows_test.cc`).

## A command on a full pool

| Option | Why not |
| --- | --- |
| Pre-empt a frame | Hours of work are lost for a command of a second. |
| Keep some slots empty | They idle all night, and one `make -j200` fills them anyway. |
| Extra slots (chosen) | The command competes with frames for cores and memory. |

A processor has 4, and a user may have 4, or as many as there are processors. So it takes four users to fill even one processor's.
They are counted apart from ordinary slots, or a stream of commands would keep a finished frame's slot from the next frame.
Processors are listed under each of their tags, so that finding one takes no walk through the pool.

## Usage

Adding up the jobs' records would take millions of reads, and they last only a week. So the leader keeps a row for each hour, user and show, and
writes it in the commit that records an attempt: one more small write, and no round trip. Rows belong to one reign, since a row
that outlived its leader would have to be read before the next attempt could be recorded. Rows by the minute would make `--since` exact, but 60 times as many. With 300 users
busy in every hour, hourly rows come to 2.6 million a year, at about 60 bytes each, so none is ever erased.
