# K861: one reader takes all agent slots of a node

**Found by** an independent model tester.

**How it showed.** A reader registered 10,000 agents on a replica, which then refused another client's first one.

**Cause.** One count served all clients.

**Fix.** An owner must leave free an eighth of what it holds, as in the pools of admission. A pool itself does not fit, because the journal decides which rows a host has.
An agent that replaces its own row needs no room, so a full node no longer refuses a restarted one.

**Cost.** A node can have 11,250 agents.

**Test.** `agenthost.TestOneOwnerLeavesRoomForAnothersAgent`.
