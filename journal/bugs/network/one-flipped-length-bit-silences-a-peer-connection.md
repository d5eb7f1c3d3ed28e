# One flipped bit in a frame's length silenced a peer connection

**Found by** a model that wrote none of the code, testing replication through a proxy that flips one bit.

**How it showed.** Without TLS, commits stayed ambiguous and locks stayed held long after the flip, while `status` showed all nodes up.

**Cause.** The only checksum of a frame was verified after its last byte. A length that had grown to 128 MiB made the receiver take all later frames
for its payload. Both directions still had input, so the delivery monitor saw no stall.

**Fix.** The header has its own CRC32C, which the decoder checks before it uses the length. The connection then ends, and is dialed again.

**Test.** `TestDecoderRejectsAFlippedLengthBitWithoutFurtherInput` failed before the fix.

**Not changed.** The client's direct stream has no checksum, like gRPC. Only TLS protects those.

**Cost.** 4 bytes per frame, in peer protocol 5.
