# A recovery brought back a replaced identity key

**Found by** the clients tester (a model). A laptop revoked a tablet, and the phone replaced the key that the tablet had inherited. After the loss of the home, the laptop's recovery listed that key until the phone's next login.

**Cause.** The phone gave its list to the directory at its start, before the replacement, and then only after 10 minutes.

**Fix.** The maintenance that replaces the key also records the list. If the directory does not answer, the next process or the periodic attempt does.

**Cost.** One request to the directory, for which the other maintenance waits up to 5 s.

**Test.** `client::recovered_devices::recovery_from_a_lost_home_keeps_the_replaced_identity_key_of_another_device`.
