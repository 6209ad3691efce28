# A test that depended on a claim's life

`test_mount_writers` failed twice, both times at a load of over 140: an isolated job's close during an outage gave "could not be saved".

Pauses of 1 to 12 s before the close showed the same at any load. A job's claim ends after 2 s without a change, and cannot be relied on for longer without the servers. A later close waits for its own commit, and so fails
after the timeout, loudly and with its bytes in the history. That is what the manual says, so the test was wrong. It now sees which case it has staged, checks that one, and stages it again.

So an outage of over 30 s fails a render that closes an undeclared file in it. A declared output waits for 10 minutes. Giving every call of a job that patience was not tried, since a read of a lost file would wait as long.
