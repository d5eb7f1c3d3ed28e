# Behind HAProxy, a feed's backlog blocked the commits of its client

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** A consumer that stored its position after each transaction could not commit while its feed had a backlog, with
HAProxy in HTTP/2 mode.

**Cause.** The feed shared a connection with the commits. HAProxy then shares its connection to a node too, and stops reading it
while the feed's responses are unread.

**Fix.** In all three clients, each stream of a feed has a connection of its own.

**Test.** `TestFeedSharesNoConnectionWithCommits`.

**Cost and limits.** One connection per feed, and a handshake each time it resumes.
