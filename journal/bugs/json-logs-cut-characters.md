# `logs --json` cut characters in two

**Found by** the independent check of the commands and clients in release 0.3.0.

**Symptom.** A valid UTF-8 log came back with lone surrogates.

**Cause.** Each piece of the log was encoded alone, and pieces end at any byte.

**Fix.** The start of a character waits for its stream's next piece, or for the end.

**Cost.** None.

**Test.** `test_json_logs_have_whole_characters_and_every_byte` in `tests/system/test_job_output.py`.
