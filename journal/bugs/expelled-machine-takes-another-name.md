# An expelled fleet machine joined under another name

**Found by** the project's own list of known issues.

**Symptom.** With a new host name or `--name`, it was given work again.

**Cause.** The ban knew only the name.

**Fix.** The fleet also refuses a new name at the address from which the expelled one last joined. A name that it knows may use that address, since DHCP hands
addresses on.

**Left open.** A diskless machine has no secret of its own, so one that changes its address too cannot be told from a new one. Closing the fleet to new names
would not stop it, since it could take the name of a machine that is switched off. Only expelling the fleet does.

**Cost.** A replacement machine needs another address, or another ticket.

**Test.** `test_an_expelled_machine_cannot_take_another_name`, in `tests/system/test_fleets.py`.
