# `wick changes` and a jumping clock

One run of `tests/promises` in three found that `wick changes` had left out four changes, in silence. A server's clock had jumped in the 0.6 s between the first change and the listing.

**The cause.** The history expires by the log's time, which never jumps. But the feed judged it by wall times, in four places.

| It took | So after a jump | Now |
| --- | --- | --- |
| "Now minus the retention" as a listing's start | Forward: it left out what was still kept | A listing has no start unless one is asked for |
| The same as the end of the history | It called a span incomplete when nothing had expired | Only what a directory has really lost counts |
| One starting time for a follower's new directories | Back: their first changes were left out | Each group's clock is compared with the follower's steady one, and the earliest start holds |
| The time of the last expired record, to tell whether a follower had missed it | Back: a loss went unreported. Forward and back: a follower failed for nothing | The directory stores that record's version |

The first response was to state the limit in the manual, and to relax the check's rule. That was wrong, and both are undone.

The price is that a listing with no `--since` has the making of every name that exists. A start by the log's time would have avoided that, but entries do not store it, and each group has its own.
`--since` still chooses by the times that the changes were given, which are those that it prints.
