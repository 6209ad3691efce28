# The mount's unit did not come back

**Found by** running the package under systemd, in QEMU.

**Symptom.** If the servers started over 30 s after a workstation, `wick-mount@studio` failed for good. If the mount was killed, even
`systemctl --user restart` failed.

**Cause.** The unit was never restarted, and its `mkdir -p` fails on a dead mount.

**Fix.** It restarts after a failure, and first unmounts a dead mount. The first try also mounted again after a `wick unmount` by hand,
since the unit's own unmount then failed. That failure is now ignored.

**Test.** All three cases were tried in the guest. CI has no systemd.
