# A thousand tasks on one log

**The problem.** An outside test of scale had 1,000 tasks on 16 processors each append a line every 2 s. About 700 lines were saved in 40 s, and `wick kill` gave "outcome unknown", since each killed task first had to save its last line.

Each append is a conditional save of the whole file, so of all that start from one version only one wins, and a loser costs the servers as much. There were a thousand racers, and their pauses shrank as they grew old.

**What was tried,** each on top of the last. The whole cluster had four cores of a busy machine, so the figures are low and rough.

| Design | Lines a second | Tries a line | The kill took |
| --- | --- | --- | --- |
| Every task races | 17 | | 42 s |
| A queue for each log on each processor, with 384 tasks | 20 to 60 | 5.6 | 10 to 13 s |
| The queue keeps the pause: doubled at a loss, eased at a win. No `RightOfWay` in the first 5 s | 7, with a stall of 114 s | 3.5 | 11 s |
| A log that has a queue earns no claim on its folder, and a claim's holder passes the queue | 160 | 1.3 | 10 s |

**Wrong guess.** We blamed `RightOfWay` for the stalls. But a task claims a folder at its second close there. Its recall waited for its save, which waited in the queue, whose head's lookup waited for the recall.

**Not built.** One save for a whole queue would pass 500 lines a second, but a change carries one attempt's fence and one login, so a fenced task's line could land. An append at the servers needs a new command, and files that can be joined there.

**What is left.** A log takes one line for each lookup, read and commit in a row, however many write to it. Beyond that, tasks wait their turns in `close`: the outside test now saves 6,000 lines in 40 s, where it wants 8,000. Workstations, and processors with one slot, race as before.

**Tests.** `tests/system/test_crowded_logs.py` counts the tries. `test_a_job_whose_frames_share_a_log_can_be_killed` there is slow, and has the full size.
