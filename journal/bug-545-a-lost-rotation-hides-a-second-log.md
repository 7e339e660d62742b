# 545: a lost rotation hides a second log from its gateway

Date: 2027-01-09. Commit: 7265211. Status: current.

**How it showed.** A model that tested operators' tools rotated a processor's key, and then restored the fleet from older backups. That gateway reported no second log.
It answered 503 `wrong_key`, and said that its key had been rotated away or was not on the roster yet. Neither was true, and no guide had the case. e0575b3 does the same.

**Cause.** The new log wants the former key, which the rotation has deleted. Validators refuse the present key in the handshake, so the gateway gets no header to compare.
A gateway that has run since the rotation still dials with both keys, and does stop with the proof (2 runs of 2). Its next start has only the new key, and stays up.

**Fixed.** The refusal names this cause too, says that payments may be missing, and says how to compare the logs. [The guide](../docs/recovery.md#a-lost-rotation) has two remedies: the former key from a backup, or an amendment.
With either, the gateway stops with the proof on its old folder. On an empty one it then pays the lost transfer, and rotates again.
The guides also say to keep the old key until the validators' backups are newer than the rotation.

**Still open.** Until its operator does that, a restarted gateway does not exit, and cannot show its last seal to machines that were set back. Validators take nothing from it meanwhile.

| Option | Result |
|---|---|
| Keep each replaced key beside the key file, and dial with it when the present one is refused | Built, on the branch `tried-545-keep-the-former-key`. The gateway stops with the proof. But a replaced key reads old memos, and [must leave the disk](bug-580-a-kill-left-the-replaced-key.md): six tests of rotation fail. It also cannot help a gateway that was given only the new file, or a key that an amendment replaced |
| Stop when validators refuse a key that the stored log names | Not built. That is only their word, and a standby that was cut off by a later rotation sees the same |
| A refused client puts its last seal in its certificate, as a refused validator does, and gets the header of that height if the seal verifies | Not built, and the next to try, since it needs no old key. It changes the handshake, and what a key outside the roster may learn |

**Tests.** `TestOnRealValidators` checks the message, and failed without the fix. `test/known/scripts/operator/rotated-gateway-misses-a-second-log.py` shows what is open, and is expected to fail.
With `--former` or `--amend` it follows the guide, and passes.

**Cost.** None.
