# A relay could not find a directory whose nodes had been replaced

## Symptom

The consensus and operator testers (models) found it. A restore of an empty disk waited for ever, and `doctor` and `decommission` failed.

## Cause

The learned addresses were only in the store, which those do not have or read.

## Fix

Relays and standalone mirrors write new addresses to a second federation file beside the first. The one function that reads the federation file adds them.
If that directory is not writable, the node logs a warning and continues.

Still open: a restore on a new machine from a saved federation file that names no current node needs a new file. No process there can know an address.

## Tests

`recorded_addresses_extend_only_the_file_of_their_federation`. Scripts: `directory-restore-after-directory-replacement` and `operator-commands-after-directory-replacement`.
