# 842: a revocation was confirmed, and the token went on paying

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the gateway's API and the scheme's controls.

**How it showed.** A limited token was revoked by the start of its SHA-256 hash, as the API described. Or its line was commented out before `token revoke --confirm`, and an earlier token had had its name.

**Cause.** A limited token is hashed behind a prefix, so that ID named nothing. And the command took the earlier token's comment for a repeat.

**Fix.** Either ID now stops a limited token. A gateway learns the second when it is shown the token, and until then has nothing of it to withdraw.
The command revokes every token that the file shows to have had the name, also a line that is commented out. A deleted line had the same mistake, so a token that takes a revoked one's name gets a comment with its ID. If that token has been renamed, the command fails.

**What else was considered.** Refusing every unknown ID would take away `--processor`, which a gateway with an older file needs. A corrected description alone would leave programs that follow the old one.

**Tests.** `TestAConfirmedRevocationStopsTheTokenThatWasMeant` and `TestARevocationByNameCoversTheLastTokenOfThatNameOrFails` draw their cases from seeds, and fail without the fix.

**Cost.** One more map access for each call of a limited token. A gateway of 5151f1b8 does not obey the second ID.

**A slip of the hand.** An ID that was mistyped beside `processor` was confirmed. A gateway now refuses an unknown ID that has ten of its twelve digits, in order, in common with a token's in its file.
That covers any two wrong, swapped or dropped digits. It reads the file's IDs once for each unknown one. `TestASlipInTheIDOfAKnownTokenIsRefused` draws the slips, and fails without it.

**What no fix can mend.** In one run, an ID is that of a stolen token which was added to another gateway's file, and that gateway is cut off. In another, the same ID is wrong, and the other file has the token that was meant.
`token add` tells nobody, so the gateway that is asked holds and hears the same in both. It must confirm the first, or a thief could keep paying by cutting off one gateway. So it confirms the second.
The same goes for a repeat in a file that has no trace of the later token. The command then prints the IDs that it revokes. `TestARevocationOfAWrongIDIsNotConfirmedWhileTheTokenPays` is expected to fail.
