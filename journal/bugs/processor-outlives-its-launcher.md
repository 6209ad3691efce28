# A processor whose launcher has died fails every job

**Found by** the outside check of release 0.1.0.

**Symptom.** It stayed `up` and failed every job until it was restarted by hand.

**Cause.** Nothing watched the launcher's socket.

**Fix.** The node logs the reason and exits with 1, so that systemd starts it again. It cannot start another launcher
itself, since that must be copied from a node with no threads.

**Cost.** The jobs that died with the launcher count as lost.

**Test.** `test_launcher.Launcher.test_a_processor_whose_launcher_dies_stops_and_can_be_started_again`.
