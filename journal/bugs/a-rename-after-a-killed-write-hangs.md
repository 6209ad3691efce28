# A rename after a killed write hangs

An outside test of kills found it. `tail -f` had a log open, its writer was killed during a slow save, and `mv` then never returned. In a job the task never ended.

A write has its file's turn, and takes its followers' to show them the change. A rename took the turns of a name's inodes by rising id, and so had the follower's while it waited for the writer's. Linux's lock on
the file usually keeps the two apart, but a killed write is answered early and gives that lock up.

Now only a writer waits with a turn in hand. `take_turns` takes all or none, and waits empty-handed, so a rename may wait a little longer beside busy followers. The test is `InodeTurns.WhoeverWantsSeveralHasNoneWhileItWaits`.
