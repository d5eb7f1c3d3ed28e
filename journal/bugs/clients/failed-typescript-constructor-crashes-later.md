# A failed TypeScript constructor crashed its process later

**Found by** a model that wrote none of the code, testing the clients.

**Symptom.** `new Client` with an invalid endpoint, such as an empty string, threw as expected. 100 ms later, an uncaught `TypeError` ended the process.

**Cause.** A field initializer started the pool's timer before the constructor had created the endpoints.

**Fix.** The timer starts once all connections exist, and a failure closes the earlier ones. Python already starts its worker last.

**Test.** "a failed constructor leaves no timer" in `arguments.test.ts`, whose assertion failed without the fix.
