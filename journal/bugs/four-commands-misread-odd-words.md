# Four commands mishandled odd words

**Found by** the independent check of the operator's tools.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `rm FILE/` removed the file, and `rm -r /a/b/..` removed `/a` | The path was tidied first | Both are refused, as in POSIX |
| `skip JOB "7, 500"` was refused | The list was sent as typed | It is tidied like the others |
| `user add --login ""` aborted | The standard library threw | It is a usage error |
| `user remove admin` failed, but had revoked `/users/admin` | The root is revoked first | An administrator's is not |

**Cost.** None.

**Test.** `tests/system/test_names.py`, `test_wrangling.py` and `test_users.py`.
