# Joining on a retired server's data adds a server that cannot start

**Found by** the independent check of the roster.

**Symptom.** `wick join` failed, but the roster had gained a server that was down, and had to be expelled.

**Cause.** The roster gave out a new number first. Only the server itself then saw that the data had another number's mark.

**Fix.** A server that the roster does not list yet must have no data. That is checked before the roster is changed, and `wick up` shares
the check. A join that was cut short has written none, so it can still be repeated.

**Cost.** None.

**Test.** `test_a_join_on_a_retired_servers_data_leaves_the_roster_alone` in `tests/system/test_leaving.py`.
