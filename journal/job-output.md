# Output that is too long, and logs that nobody names

**A wrong answer.** Logs stop at 16 MiB, and `wick run` read the log. So `wick run -- cat big > copy` exited with 0 and a short
copy, marked only by a line inside the data. Failing at the limit would have been honest, but `wick run` is meant to
stand in for the command. The processor now keeps up to 2 MiB beyond the limit for that one reader, and stops reading the
command's pipe until it has been taken. A reader that stalls for a minute is dropped, so that it cannot hold a slot for
ever, and then fails with a line that says so. A log that could not be saved at all had the same fault, and now fails the task.

**A leak.** A long log was a bare file, made by the processor and destroyed by the run service. It leaked if the processor
died before reporting, or repeated a save whose outcome was unknown. No order of those two steps closes the gap, since only
the maker knows of the file. Naming logs in a directory would, at the price of a directory outside every user's name space,
and a day of history for each. Instead the file is born as one that has lost its last name, which the catalogue already
reclaims after 35 s unless someone holds it. The run service writes it down, and only then keeps it. That adds two commits to an attempt
whose log is over 8 KiB. `NoLogLeaksWheneverTheProcessorOrTheLeaderDies` crashes at 60 moments of that exchange.

## The log of a processor that dies

**The problem.** A log was saved only with its attempt's ending, so the output that explains a crash died with the
processor.

**The options.** Sending it to another processor would cost the servers nothing, but fails in a pool of one and when a rack
loses power. Keeping it in the leader's memory loses it when both die together. Neither was built. Pieces are stored by the
run group instead: one call from each printing processor every 1.4 s, with anything above 8 KiB going to the file servers.

**A wrong guess.** The pieces' calls wait up to 50 ms to share a commit, which should have meant 20 commits a second. With
100 simulated processors there were 37, because each pulse committed whatever was staged. Pulses now wait in the same way.

**The cost.** With 256 tasks printing five lines a second, three servers together used 7.3% of a core, against 5.0% with the
tasks quiet. The first release used 5.0% and 3.8%. The machine was busy, so these are rough.
