# A disk that refused every write stayed in use, and failed saves

**Found by** the independent check of the disks in release 0.3.0.

**Symptom.** A thin volume whose pool was full stayed `working`. With one server down, saves gave `no_space`, though the server's
other disk had room.

**Cause.** `no_space` was never held against a disk, and disks were drawn by the room that they showed.

**Fix.** A disk that gives `no_space` while it shows room is `suspect` for 15 s, offers no room, and has the writer try again.

**Wrong guesses.** That it should be `failed`. One pool may lie under every server, and its files must stay readable.

**Cost.** None.

**Test.** `Room.SavesGoRoundADiskThatShowsRoomAndRefusesEveryWrite`.
