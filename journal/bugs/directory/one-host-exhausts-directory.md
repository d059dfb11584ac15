# One anonymous host could keep all devices from the directory

**Found by.** The clients tester (a model).

**Symptom.** While one address held 4,096 connections to each node, a device whose former home had stopped never found the new one.

**Cause.** The limit had no share for each address.

**Fix.** At the limit, a new connection replaces the oldest of the address prefix that has the most. A fixed limit for each address was
rejected, because many devices can share one behind a NAT. The total is also at most a quarter of the limit on open files.

**Cost.** At the limit, each new connection scans the prefixes.

**Test.** The script `directory-one-host-exhausts-directory-connections`.
