# S9: anonymous uploads held memory, and anonymous lookups could delay renewals

**Found by.** A load tester (a model) for HTTP, and the clients tester (a model) for WebSockets.

**Symptom.** 600 connections without a login each held 1 MiB for as long as they sent a byte now and then. The delay of renewals was found
by reading, and never observed.

**Cause.** Only pauses and the size of one request were limited. Route lookups could take all 32 calls of the directory connection. A JSON
body could have 500,000 values, and the OpenAPI document was built for each request.

**Fix.** An incomplete anonymous request above 32 KiB needs one of 128 slots, at most 8 for an address, and must keep up with the lowest
supported bandwidth. Lookups without a login take at most half of the calls. A body has at most 32,768 values, and the document is built
once. A budget of bytes without shares was rejected, because one address could have refused all large recoveries.

**Cost.** Sixteen addresses together can make large recoveries wait. Uploads with a login are limited only by the connection limits.

**Test.** The script `relay-anonymous-sockets-hold-memory`, and the tests of `api/uploads.rs` and `api/lookups.rs`.
