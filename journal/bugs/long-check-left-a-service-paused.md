# The long check left its service paused after a recovery

**Found by** the independent check of the promises, in long runs on three and five servers.

**Symptom.** After a recovery from a minority, the check's service never answered again, which broke `calls`, `excuses` and `survival`.

**Cause.** The check was out of date. Such a recovery now pauses unfinished services too, and says so. Nobody resumed them.

**Fix.** The check resumes them, as the manual tells an operator to. No rule has changed. The finder proposed this.

**Cost.** None.

**Test.** None but the check itself.
