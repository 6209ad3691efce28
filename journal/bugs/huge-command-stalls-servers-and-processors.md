# A huge command stalls the servers or a processor

**Found by** the outside check of release 0.1.0.

**Symptom.** A submission with millions of arguments unseated every leader for 30 s. A spawn with an output path of 60
MB made a processor lose others' jobs.

**Cause.** The size was checked only by the run service, after it had parsed and copied the request, and not at all for
a spawn.

**Fix.** One check, of 1 MiB, 100,000 words and the lengths of paths, is made by the client before it sends, and again
by the run service and the processor. They refuse a request of over 2 MiB unparsed.

**Cost.** A command can have at most 100,000 arguments and variables.

**Test.** `Shares.HugeCommandsAreRefusedBeforeTheyAreSent` and `Shares.AHugeRequestIsRefusedBeforeItIsParsed`.
