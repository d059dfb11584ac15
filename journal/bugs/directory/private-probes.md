# A public directory probed private addresses

## Symptom

The tester of other projects' bug reports (a model) found it. With Debian's `/etc/hosts`, any admitted relay could make the directory connect to its loopback ports.

## Cause

The directory allowed private addresses if its own name resolved to one on its own machine.

## Fix

It resolves no name for that. The default is private only for a private IP address or `localhost`.

Cost: a private federation whose directory has host names must set `allow_private_addresses = true` to keep its probes.

## Tests

`only_a_private_ip_address_or_localhost_is_private`. Script: `relay-hosts-entry-allows-private-probes`.

A tester (a model) later noticed that `add-node` did not copy the new setting. It does now (`added_node_inherits_allow_private_addresses`).
