# `restrict` and `ln` accepted a forged capability

**Found by** the outside check of release 0.1.0, and the independent check of the clients.

**Symptom.** Both succeeded, and `ln` replaced a good name with the forgery. The result gave no authority.

**Cause.** `restrict` derived the narrower check by itself where it could. A directory asked another service only for the
restrictions that it could not derive.

**Fix.** `restrict` always asks the object's server. `wick ln`, `link` and `change` ask it about a capability that is not a
file's or a directory's. The outside check used to restrict a forgery and then read with it; it now requires the restriction
to be refused.

**Cost.** One round trip, and the server must answer. A user's service must be serving before its capability is restricted or
linked.

**Test.** `tests/system/test_forgeries.py`.
