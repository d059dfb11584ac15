# O11: the documented nginx, Docker, ACME and push setups could fail

**Found by.** A reader of the vendors' documents (a model).

**Symptom.** A wake-up was repeated after 5 s despite `Retry-After`. By those documents: nginx holds 383 devices for each worker; the
container stays down after a reboot and cannot bind port 443 on the host network; failed ACME orders use up the hourly limit in a minute;
push services refuse the topic, the missing body or TLS 1.3; and Windows lists too few roots.

**Cause.** Nothing had been checked against those services.

**Fix.** Wake-ups obey `Retry-After`, have a valid topic, accept TLS 1.2, carry an encrypted body if the endpoint has the subscription's
keys, and log their failures. ACME retries back off from 15 s to an hour. Windows also trusts Mozilla's roots. The examples
are corrected. Docker, nginx, Windows and real push and ACME services were not run.

**Cost.** After repeated ACME failures, a repair takes up to an hour to show, or a restart.

**Test.** `push-ignores-retry-after`, `test_web_push.py`, and `failed_orders_stay_below_the_limit_of_five_an_hour`.

**Regressions.** The tester of this fix (a model) found two. The wait for `Retry-After` also delayed a new endpoint, and now ends for one
(`push-retry-after-blocks-new-endpoint`). A file capability for port 443 made the image fail under `--cap-drop ALL`, so the manual
names the host's setting instead.
