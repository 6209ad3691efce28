# Where the time goes

**The question.** A studio's frames read 11 GB/s, and no run has had more than a ninth of that. With 700 processors, do the servers, the peers, the
links or the waiting set the pace, and what breaks first? One machine cannot say: at 14 core-seconds a GB the bytes alone need 150 cores, and its
nodes share one memory in place of having links.
