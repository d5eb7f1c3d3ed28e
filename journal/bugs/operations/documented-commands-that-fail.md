# The `grpcurl` example failed, and `init` lacked two documented settings

**Found by** a model that wrote none of the code, testing access control on real processes at 17f167f2.

**Symptom and cause.** The example committed without a transaction ID, which it predates. The deployment guide said that `init` takes the settings, but it takes three of five.

**Fix.** The example is a `Get`, and the guide names the three flags.
