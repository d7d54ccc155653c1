# A hundred replicas in one region, at the peak

## The question
At 20,000 writes/s a hundred replicas need over 40 cores and 50 GB beside the voters, so one machine cannot run them. Does the deepest keep up, how many copies of the journal
does the busiest node send, and how much longer do 50 simultaneous joins take than one? The smallest cluster for that has 25 machines with four replicas each, beside the voters, the relays and the load generator.
