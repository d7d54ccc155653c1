# K1420: a reordered extension of the logs makes elections fail in turn

**Found by** the simulator, with seed 940050370 on 10bfdb47. It was not shown on real processes. The code is that of 0.4.0.

**How it showed.** Three of five voters were healthy and connected, and saved no write for 10 s. The old writer was cut off. A voter with a full disk had 13 unsaved batches that the three lacked.

**Cause.** A voter that cannot stand sends its batches to those that seek a writer. They dropped each batch that had overtaken its predecessor, and so took only two or three of each offer.
A candidate takes none. So in each epoch a supporter's log outgrew the candidate's, and it refused its vote. The election's timeout doubles each time: 0.6, 1.2, 2.4 and 4.8 s.

**Fix.** A follower keeps such a batch until its predecessor arrives or the epoch ends. That equals a later delivery of the same message, which the protocol already had to allow.

**Rejected.** Sharing the buffer of the writer's batches, because a batch from there counts as matched with the writer's log. A candidate that gives up early, which changes the timing of every contested election.

**Cost.** Memory for at most the batches that the other voters hold.

**Test.** `consensus.TestExtensionThatArrivesOutOfOrderIsTakenWhole`. The seed's trace is the same until the first extension, and its outage now takes under 3 s.
