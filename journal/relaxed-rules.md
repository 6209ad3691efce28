# The checks that had been relaxed

Somebody who had changed none of them read each rule that was loosened after a failing run. Nothing was run for this.

| Rule | Was the old one wrong? | Done |
| --- | --- | --- |
| The outside check's job came to exit if it could not open its output | No. It had found that a task succeeds with a wrong output after an outage | Put back, with that bug's fix |
| The outside check's `tidy` passes a snapshot that came late | Yes, but the excuse was too wide | It now holds only if the taking itself had an unknown outcome |
| Dead names in a restored backup | Yes. It had failed on its own `get -r` | Kept. It compares only the last part of a name, and allows dead names in all five trees |
| `wick changes` under a jumping clock | No | It had been put back already |
| The dying mapper writes a name of its own | Yes. Stores are an edit of the present version | Kept. No rule judges the merge |
| Excuses count the groups as they were after a join | Yes | Kept. It adds only memberships that really were |
| An empty exclusive file passes once two clients have tried its name | Yes | Kept. It does not ask that the rival was refused |
| Jobs are resumed after a majority's recovery | The product had changed on purpose | Kept |
| Simulated followers may get their own machine's lines first | There was no older test | Kept. The weaker promise is a known bug |
| A growing file may be published amid a write that is no append | Yes | Kept |
| The kept names' test of `..` accepted "cannot start in" | Not shown | It goes with kept names |
| Tests of peers wait 300 ms for the holders to be told | It asked for more than the design gives, which is 100 ms | They wait 110 ms |

The third and fourth are most likely the two that were relaxed after the last failing run before the second refusal. The work's order of commits was not kept, so that is not certain.
