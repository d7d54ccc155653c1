# K374: `--advertise :7460` is accepted

**Found by** a model tester who repeated public bug reports of similar systems.

**How it showed.** The systemd unit passes that address if `HOST` is empty. The replica was live, and no node could reach it.

**Cause.** Only the syntax was checked.

**Fix.** A replica refuses an empty or unspecified host, and a port outside 1 to 65535.

**Test.** `config.TestReplicaRefusesAnAdvertisedAddressThatNoNodeCanDial`.
