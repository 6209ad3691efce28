# A restart beside a dead server

Three servers [stalled](bugs/restart-beside-a-dead-server-stalls-all.md) whenever one restarted while another was down, since no disk can tell that it is not
an old copy. The evidence must therefore be somewhere that is not copied with a disk, and there must be only one of it.

| Option | Verdict |
| --- | --- |
| Use the count of frames that recognises old disks | It stands still while a member answers others' inquiries, and two histories can reach the same count |
| A mark for the whole server, written with each frame | Wrong. A start on an old disk writes frames too, and would vouch for it at the next |
| A mark for each group that has recovered, or inherited one | Wrong, if it stays good while a new life is saved but not announced. A copy elsewhere takes the same number, and no peer then knows a later one |
| **The same, but void until that life is announced** | Chosen |

The first model took a start as one step, and so passed both wrong rules. `baton_model_test.cc` has each step, and finds a loss without any one of four parts.
`recovery_model.cc` then shows that Raft is safe with the smaller majority.

A group also enters the baton only with a frame that has its recovered state. Otherwise a member that had caught up in memory alone would be vouched for.

## Where it waits

| Option | A restart, during which another server dies | A reboot beside a dead server |
| --- | --- | --- |
| Always in memory | Goes on | Stalls |
| Always with a peer, after an orderly stop | Stalls if that peer is the one | Goes on |
| In both places, or with both peers | Loses data in the model | |
| **With a peer only if another is down already** | Goes on | Goes on |

A reboot during which another server dies still stalls. The member also waits half a second before it uses its baton, so that
whenever all servers run, recovery is as it was, and each can still show that the disk is old.

It has one cost. Two servers of three that were given up, and are restarted while the heir is away, used to wait by accident. They now go on until a witness stops them, as they
always did if they had only been cut off.

The stall had also hidden a race, in 2 runs of 9 of `test_its_early_roster_gives_way_however_often_it_has_started_alone`. A founder with another history answered a starting
server before it stopped. That server then showed the founder's points to the real groups, which now had leaders, and stopped them. So servers that have just met exchange no points.

## Every order of stops and starts

An independent check then showed that [an orderly stop was less safe than SIGKILL](bugs/orderly-restarts-beside-a-dead-server-stall-for-good.md). Reading for the whole kind found six ways
to lose a baton with no power cut.

| It was lost when | Option that lost | Chosen |
| --- | --- | --- |
| The peer had just ended, or either end died as it moved | Ping first. That only narrows the window. Keep a copy too. That loses data in the model | The peer holds it reserved for a receipt, which the server swaps for the baton in its own memory |
| A short run wrote frames before fetching it | Write nothing until it is back. Its keeper may be down, and other groups would wait for that | Frames name the baton that is sought, for the groups that have taken no life |
| Its keeper was stopped and rebooted | Keep it on the keeper's disk. A copy of both disks would then bring it along | The keeper passes it on. Pushing it to its owner lost it on one seed in 100, so an owner that runs fetches it |
| The server ended between saving a life and announcing it. If its peer stopped meanwhile, that moment lasted until the peer was back | Take no new life with a baton. Lives also show old disks | A life without a baton begins a new series of 256, so the holder's unannounced lives cannot hide it |
| The server died as its first frame was synced, whose mark is random | | That mark is noted beforehand |
| A frame began after the baton had left | | A closed writer begins none |

The model has the series and the seeking, and finds a loss without either's condition. `restarts_test.cc` tries every order of four steps for three servers, and random orders at the spacings that matter.

If both servers that run are rebooted at once, no memory survives, and nothing tells their disks from old copies. That stalls, as a power cut does.
