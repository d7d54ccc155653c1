# K375: a watch that is far behind is not marked stale

**Found by** an independent history checker, in one recorded run: a watch over 5 s behind sent heartbeats without the mark.

**Cause.** A watch's header described only its node. A replay was marked only while it had waited 1 s for one page, so pages that kept arriving left it live at any distance.
A watch that was behind the node's own store was never marked. Both repeat in every run of a unit test.

**Fix.** An update is stale if the watch's next change is trimmed, or was applied over 1 s ago. That replaces the timeout of a page.
A replay keeps its reason's text, which released clients match in order to keep the stream.

**Cost.** A watch that resumes from an old cursor begins with stale updates. The etcd API has no mark, and its progress notifications carry only the delivered revision, so it is unchanged.

**Test.** `service.TestWatchIsStaleWhileItReplaysAnArchiveThatAnswersAtOnce` and `TestWatchIsStaleWhileItIsBehindItsNodesStore`, with mutations.
