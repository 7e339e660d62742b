# Bugs

Each bug has a note: how it showed, its cause, the fix, the test and the cost. [Known issues](../../docs/reference/known-issues.md) lists those that are still open.
[The journal](../README.md) has the decisions.

- [101: unmarked backups sealed a second log](bug-101-unmarked-backups.md)
- [102: gateways, feeds and consoles missed a second log](bug-102-gateways-missed-a-second-log.md)
- [103: founders can forge a receipt for a verifier that has only genesis](bug-103-founders-forge-a-receipt.md)
- [104: a brief jump of all clocks stopped the log for as long as the jump (partly open)](bug-104-a-brief-jump-of-all-clocks.md)
- [105: the log took amendments that only the commands refused (partly open)](bug-105-amendments-that-the-log-took.md)
- [106: rot after the first check stayed hidden](bug-106-later-rot-stayed-hidden.md)
- [107: one block that nobody had kept older ones from being fetched](bug-107-blocks-below-a-lost-one.md)
- [108: another's votes and blocks passed for a validator's own](bug-108-another-validators-votes.md)
- [109: the switch to protocol 4 made archives drop whole blocks](bug-109-archives-dropped-blocks-after-the-switch.md)
- [110: going back to c7b185c after a failed switch deleted blocks](bug-110-going-back-after-a-failed-switch.md)
- [A true return was shown as a new payment](bug-111-true-return-shown-as-a-payment.md)
- [An instant payment outlasted its time limit](bug-112-instant-payment-outlasts-its-limit.md)
- [After a key is lost, older messages cannot be recognised](bug-113-a-lost-key.md)
- [114: an unusable file of authorities left the old ones trusted](bug-114-old-authorities-stayed.md)
- [One payer's backlog made another's payments lapse](bug-115-one-payer-delays-another.md)
- [116: the repair of a large state, on one machine (open)](bug-116-a-large-state-on-one-machine.md)
- [117: liars that gave a replay one block were never passed over](bug-117-sources-that-gave-one-block.md)
- [118: a committee kept all its members](bug-118-a-committee-keeps-its-members.md)
- [119: an audit read nothing in a stall before a roster's first seal](bug-119-audit-before-a-first-seal.md)
- [120: after a burst, a gateway on a narrow link answered nothing for minutes](bug-120-a-burst-on-a-narrow-link.md)
- [121: a leader that takes no bookings stays (open)](bug-121-a-leader-that-takes-no-bookings.md)
- [122: at half of a leader's uplink, a backlog does not drain (open)](bug-122-half-of-an-uplink.md)
- [123: a leader of the seal can leave out three committees (open)](bug-123-three-committees-left-out.md)
- [121, 123 and 124: what liars can do to leaders (partly open)](bug-124-what-liars-do-to-leaders.md)
- [124: another committee of the lane shielded a censor](bug-124-a-stand-in-shielded-a-censor.md)
- [125: a committee that needs a thawed validator waits past the bound (open)](bug-125-a-thawed-validator-is-needed.md)
- [126: a draw just after many deaths stalled a committee (partly open)](bug-126-a-draw-after-many-deaths.md)
- [127: the cache of shards kept its memory](bug-127-the-cache-of-shards.md)
- [128: eight busy tokens rebuilt a backlog of minutes](bug-128-busy-tokens.md)
- [129: three stalls are unexplained (open)](bug-129-three-unexplained-stalls.md)
- [Four cases in which a gateway gave no answer in time](bug-130-gateways-that-give-no-answer.md)
- [131: three costs had no ration](bug-131-costs-without-a-ration.md)
- [132: former keys that are stolen within the trust period](bug-132-former-keys-within-the-trust-period.md)
- [133: protocol 3 shows others' data (open)](bug-133-others-data-can-be-read.md)
- [134: an idle network fills its disk (open)](bug-134-an-idle-network-grows.md)
- [135: the access log was not synced](bug-135-access-log-not-synced.md)
- [136: a processor's own faulty writer can have a key executed twice (open)](bug-136-a-faulty-writer-repeats-a-key.md)
- [137: the documents contradicted one another](bug-137-documents-contradicted-one-another.md)
- [138: a pending switch held up suspensions](bug-138-suspensions-during-a-switch.md)
- [139: a twelfth of the fleet could stop all dropping by silence](bug-139-silence-stops-dropping.md)
- [140: a validator did not start if `tentative` could not be read](bug-140-an-unread-mark-of-a-restoration.md)
- [201: after a failed sync, a start believed the page cache](bug-201-a-start-believed-the-page-cache.md)
- [202: a share that could not be read was replaced by an empty one](bug-202-an-unread-share-was-written-over.md)
- [203: volumes of an abandoned log replaced new blocks](bug-203-volumes-of-an-abandoned-log.md)
- [204: `mark-restored` marked nothing after a failed read](bug-204-a-mark-that-went-to-an-interim.md)
- [205: the guide's backups kept only links](bug-205-backups-kept-links.md)
- [206: the guide's restore wrote an old key over the present one](bug-206-restore-replaced-a-key.md)
- [207: a rotation that met another, or an amendment, deleted a memo key](bug-207-rotation-lost-a-memo-key.md)
- [208: an output flag wrote over a secret key](bug-208-output-over-a-key.md)
- [209: a rotten descriptor dropped blocks that were to stay whole](bug-209-a-rotten-descriptor-dropped-young-blocks.md)
- [210: profiles that a start could not reach were left out of the index](bug-210-profiles-left-out-of-the-index.md)
- [211: one failed read of the file `validator` gave up the votes](bug-211-an-unread-owner.md)
- [212: a gateway deleted files that it could not read](bug-212-unread-files-deleted.md)
- [213: a running gateway missed a shorter second log](bug-213-shorter-second-log.md)
- [214: anchors did not stop a second log](bug-214-anchors-and-a-second-log.md)
- [215: anchors were overwritten by older ones](bug-215-anchors-went-back.md)
- [216: `node create` took a validator that had voted](bug-216-created-after-voting.md)
- [217: a whole copy did not make up for every loss of shares](bug-217-a-whole-copy-did-not-mend-all.md)
- [218: a folder of volumes that could not be listed counted as empty](bug-218-an-unlisted-folder-of-volumes.md)
- [219: a validator said `complete` without its shares](bug-219-complete-without-shares.md)
- [220: outputs were not synced](bug-220-outputs-not-synced.md)
- [A memo was encrypted to a key that an amendment had replaced](bug-221-memo-to-a-replaced-key.md)
- [An audit passed a log with a false outcome](bug-222-audit-passes-a-false-outcome.md)
- [`tidewater evidence` convicted an honest validator](bug-223-evidence-names-an-honest-validator.md)
- [A paid return was rejected while the folder was rebuilt](bug-224-paid-return-rejected-in-a-rebuild.md)
- [A transaction was rejected at one gateway, and a copy at another took effect](bug-225-rejected-and-then-paid.md)
- [Paid returns and acceptances were rejected after an upgrade](bug-226-paid-return-rejected-after-the-upgrade.md)
- [Beyond the horizon, an ended hold looked open](bug-227-ended-hold-looks-open.md)
- [A bank was told to credit a customer for money that went elsewhere](bug-228-misdirected-hold-shows-the-customer.md)
- [`pay` reported an earlier run's rows as newly paid](bug-229-pay-counted-old-rows-as-new.md)
- [`pay` paid wrong amounts from faulty tables](bug-230-pay-misread-faulty-tables.md)
- [A rerun of `pay` wrote over the only record of paid rows](bug-231-pay-overwrote-results.md)
- [Rows were reported as forgotten, and then paid](bug-232-forgotten-rows-were-paid-later.md)
- [A recall got `ACTC`, and was never delivered](bug-233-recall-is-skipped.md)
- [A pain.001 of another debtor got the first one's status](bug-234-another-debtor-gets-acsc.md)
- [An inquiry got the status of another transaction](bug-235-inquiry-answers-for-another.md)
- [The outbox wrote results on other payments](bug-236-outbox-marked-other-rows.md)
- [A key got `forgotten`, and was then paid](bug-237-forgotten-and-then-paid.md)
- [A chain got `conflict`, and was then paid](bug-238-conflict-for-a-chain-that-is-then-paid.md)
- [A gateway that was not current refused committed requests](bug-239-stale-gateway-refuses.md)
- [A payee's memo key had paid transfers refused](bug-240-payees-memo-key-refuses-paid-transfers.md)
- [A webhook skipped events in silence](bug-241-webhook-skipped-events.md)
- [242: a webhook's unread cursor was overwritten](bug-242-unread-cursor.md)
- [Sound rows of a pain.001 were rejected for their date](bug-243-sound-rows-get-dt01.md)
- [`pay` made a third of a routed payroll lapse](bug-244-pay-made-holds-lapse.md)
- [Messages that were queued in a stall were dropped](bug-245-queued-messages-are-dropped.md)
- [An answer to a recall that nobody had sent was delivered](bug-246-answer-to-no-recall.md)
- [`send` misreported a partial payment and a failed refusal](bug-247-send-misreports.md)
- [`statement --camt` exited with 0 after part of a statement](bug-248-cut-xml-passed-for-whole.md)
- [Settlement gave wrong sums if the flows lacked a line](bug-249-settlement-ignored-a-gap.md)
- [A stretch's balances left out the authority's money](bug-250-stretch-lacked-the-authority.md)
- [A stretch with no entry had a false log hash](bug-251-quiet-stretch-had-a-false-hash.md)
- [The console's balances went backwards](bug-252-console-balances-went-back.md)
- [The positions of `/v1/settlement` and `/v1/status` went back](bug-253-positions-go-back.md)
- [A resumed audit gave a pipe of flows a second heading](bug-254-resumed-audit.md)
- [The console hid results, and showed an earlier answer under a later query](bug-255-console-hid-or-misplaced-results.md)
- [The console ignored a validator that had replaced another](bug-256-console-ignored-a-replacement.md)
- [Gateways and the console gave receipts that did not verify](bug-257-receipts-that-do-not-verify.md)
- [TypeScript refused a true receipt for a null or a Date](bug-258-true-receipt-refused-for-a-null.md)
- [Under c7b185c, the retry of a paid transfer with a memo is a conflict](bug-259-memo-retry-after-going-back.md)
- [An empty cursor delivered every message again](bug-260-an-empty-cursor.md)
- [261: requests for shards filled a narrow link](bug-261-requests-for-shards-filled-the-link.md)
- [262: a restarted validator restored checkpoints for ever](bug-262-restores-for-ever.md)
- [263: a validator that cast no vote was ready](bug-263-ready-without-a-vote.md)
- [A cursor that was ahead of the log made a gateway spin](bug-264-a-cursor-ahead-spins.md)
- [The outbox stopped for good behind a stock nginx](bug-265-outbox-stuck-behind-a-proxy.md)
- [266: a replay asked for a large block again and again](bug-266-answers-that-were-arriving.md)
- [267 and 126: draws counted on validators that were dead](bug-267-draws-count-on-the-absent.md)
- [268: a lane's only working committee was benched](bug-268-the-last-working-committee.md)
- [269: deadlines ignored round trips](bug-269-deadlines-and-round-trips.md)
- [270: a log that stopped at a handover could not be started again](bug-270-stall-at-a-handover.md)
- [271: a re-keyed validator that alone had the newest blocks was shut out](bug-271-last-seal-is-shut-out.md)
- [272: an amendment left a committee without a quorum](bug-272-amendment-stops-a-committee.md)
- [273: a damaged last block kept a stall from ending](bug-273-a-damaged-last-block.md)
- [274: a passing read error gave exit code 2](bug-274-read-error-exit-code.md)
- [275: millions of open holds stopped the log at each checkpoint](bug-275-open-holds-stopped-the-log.md)
- [276: trust ran out in programs that were connected, or had a new anchor](bug-276-trust-ran-out.md)
- [277: a rotten spare page kept a validator from being `complete`](bug-277-a-rotten-spare-page.md)
- [With `wait=0s`, a logged key was always `pending`](bug-278-no-wait-no-answer.md)
- [A repeated message stayed pending](bug-279-a-message-stays-pending.md)
- [A hold that no validator gave stopped the events](bug-280-lost-hold-stops-the-events.md)
- [A deputy or a forwarder took nothing, for want of a key](bug-281-gateway-without-a-key.md)
- [`pay` gave up beside a healthy standby](bug-282-pay-gave-up-beside-a-standby.md)
- [`pay` never finished over a narrow link](bug-283-pay-never-ended-on-a-narrow-link.md)
- [Refused rows held up the outbox, and a euro sign stopped an inbox](bug-284-bad-rows-and-text-held-up-the-outbox.md)
- [`tidewater events` died if it was read slowly](bug-285-events-died-when-read-slowly.md)
- [A webhook waited 30 s for each answer's body](bug-286-webhook-waited-for-a-body.md)
- [287: a revoked token came back, and a loss of power tore the token file](bug-287-revoked-token-came-back.md)
- [A token with only `read` made a gateway refuse payments](bug-288-a-reader-refuses-payments.md)
- [Tokens with only `pay` were told amounts and accounts](bug-289-pay-token-is-told-amounts.md)
- [One processor's many memo keys made others' payments lapse](bug-290-many-memo-keys.md)
- [False returns held up all of a payee's events](bug-291-false-returns-hold-up-events.md)
- [A leader that stated a tiny share throttled every writer](bug-292-false-share.md)
- [One validator held a following audit back](bug-293-liar-held-an-audit-back.md)
- [One token's statements took gigabytes](bug-294-statements-take-unbounded-memory.md)
- [295: a reader stopped payments through the access log](bug-295-reader-filled-the-access-log.md)
- [In a stall, one token's memos shut out every other token](bug-296-memos-in-a-stall-take-every-read.md)
- [A gateway took twice its promised memory](bug-297-gateway-memory.md)
- [298: a bad intermediate was served, and joined authorities were dropped](bug-298-bad-intermediates.md)
- [A return was pending while the access log failed](bug-299-return-pending-without-an-access-log.md)
- [Valid messages were refused](bug-300-valid-messages-are-refused.md)
- [301: long lists got 414 behind nginx](bug-301-long-lists-behind-nginx.md)
- [The console could not search with mutual TLS, or for a UUID](bug-302-console-could-not-search.md)
- [303: other lines overwrote an access log on standard output](bug-303-access-log-overwritten.md)
- [A waiting transfer was logged after its token was revoked](bug-304-transfer-outlives-its-token.md)
- [The console showed a status URL's password](bug-305-console-showed-a-password.md)
- [A search missed an acceptance by its own reference](bug-306-search-misses-an-acceptance.md)
- [A paid message was rejected when only its layout differed](bug-401-another-layout-is-another-payment.md)
- [A search by UETR missed a payment that was passed on](bug-402-search-misses-a-payment-passed-on.md)
- [A paid return's key with too large an amount was no conflict](bug-403-used-key-of-a-return-in-json.md)
- [404: a restored folder was never synced](bug-404-restored-copy-is-never-synced.md)
- [405: a command that could not print hid the key that it had paid](bug-405-a-failed-print-hid-the-key.md)
- [An audit that reached no validator emptied the last export](bug-406-failed-audit-emptied-exports.md)
- [407: an anchor that could not be read was written over](bug-407-unread-anchor.md)
- [408: a full disk blocked founding](bug-408-full-disk-blocked-founding.md)
- [409: a draft of headers was believed after a failed sync](bug-409-headers-after-a-failed-sync.md)
- [A paid file was rejected under another header](bug-410-paid-file-rejected-under-another-header.md)
- [An answer that did not fit its payment got `ACSC`](bug-411-misfitting-answer-gets-acsc.md)
- [A corrected file stayed rejected](bug-412-corrected-file-stays-rejected.md)
- [A file that e0575b3 had logged as early became a duplicate](bug-413-early-file-becomes-a-duplicate.md)
- [A gateway of e0575b3 pays what a newer one has rejected](bug-414-older-gateway-pays-a-rejected-payment.md)
- [415: a disk that e0575b3 had rebuilt was doubted at the next upgrade](bug-415-rebuilt-disk-is-doubted.md)
- [A rejected transaction was paid by a copy that waited elsewhere](bug-416-rejected-and-paid-by-a-waiting-copy.md)
- [A rejected recall was delivered](bug-417-rejected-recall-is-delivered.md)
- [A paid transaction was a duplicate once its texts were trimmed](bug-418-trimmed-copy-is-a-duplicate.md)
- [419: `pay` still sent holds faster than their payee answered](bug-419-holds-went-unpaced.md)
- [420: rows were called forgotten, and then paid](bug-420-forgotten-and-then-paid.md)
- [421: a client stayed at a gateway that refused its keys](bug-421-clients-stayed-at-a-horizon.md)
- [422: a rotation was stuck on its own draft](bug-422-a-rotation-stuck-on-its-draft.md)
- [423: an anchor that was dated ahead was never replaced](bug-423-anchor-dated-ahead.md)
- [424: an audit's export still destroyed some keys](bug-424-exports-destroyed-keys.md)
- [425: a validator wrote its anchor over its configuration](bug-425-an-anchor-replaced-the-configuration.md)
- [426: one byte stopped the outbox](bug-426-one-byte-stopped-the-outbox.md)
- [After going back for a while, a gateway denied a recall](bug-427-recall-unknown-after-going-back.md)
- [An upgraded folder did not find an acceptance by its reference](bug-428-upgraded-folder-misses-a-reference.md)
- [429: a validator that once lacked a thing was never asked again](bug-429-once-gone-never-asked-again.md)
- [430: a gateway's old folder halted a log that the scheme had accepted](bug-430-late-gateway-halts-an-accepted-log.md)
- [440: a volume passed for the log's own when a block could not be read](bug-440-a-volume-passed-unread.md)
- [441: a new folder's name was not synced](bug-441-new-folders-were-not-synced.md)
- [442: a failed audit put back a stale export](bug-442-a-stale-export-was-put-back.md)
- [443: two starts on a slow clock lost an anchor's date](bug-443-two-slow-starts-lost-a-date.md)
- [444: a validator said `complete` before its fetched pages were indexed](bug-444-complete-before-its-pages-were-indexed.md)
- [450: true updates could be over the limit of a frame](bug-450-updates-over-the-limit-of-a-frame.md)
- [A second return of a lost payment stopped the events](bug-480-second-return-stops-the-events.md)
- [481: a validator called a block gone when it could not read it](bug-481-unreadable-blocks-were-called-gone.md)
- [482: a wiped validator made its peers archives](bug-482-a-wipe-made-peers-archives.md)
- [483: a restored key was not synced](bug-483-a-restored-key-was-not-synced.md)
- [490: a test took a header's identifier for a return's](bug-490-a-test-took-a-header-for-a-return.md)
- [491: a slow reserve that had been down never sat again](bug-491-a-slow-reserve-stayed-out.md)
- [492: settlement came from the flows of an abandoned log](bug-492-settlement-from-an-abandoned-log.md)
- [493: a second failed audit destroyed the kept export](bug-493-a-second-failed-audit.md)
- [494: draws kept validators with wrong clocks together (partly open)](bug-494-wrong-clocks-were-seated-together.md)
- [Each resend of a rejected transaction logged another claim](bug-500-each-resend-of-a-rejection-logs-a-claim.md)
- [A paid payment under a later date got `DT01`](bug-501-paid-payment-under-a-later-date.md)
- [The recall of a misdirected payment named a customer who was never paid](bug-502-recall-names-a-customer-who-was-not-paid.md)
- [A return under a corrected header got `AM09` for ever](bug-503-corrected-return-stays-rejected.md)
- [One copy of a rejected answer still settled its payment](bug-504-answers-that-passed-their-fence.md)
- [A folder that was emptied under its gateway stayed without its tagger](bug-505-emptied-folder-loses-its-tagger.md)
- [520: `pay` dropped rows above the heading](bug-520-rows-above-the-heading-were-dropped.md)
- [540: a validator with no sound checkpoint said `complete`](bug-540-complete-without-a-checkpoint.md)
- [541: killed audits left drafts of checkpoints for good](bug-541-drafts-of-killed-audits.md)
- [542: a validator served abandoned blocks that lay above a hole](bug-542-abandoned-blocks-above-a-hole.md)
- [543: a lock above an abandoned block stopped the log](bug-543-a-lock-above-an-abandoned-block.md)
- [544: a backup that had rejoined under e0575b3 was doubted at the next upgrade](bug-544-a-restore-under-the-old-program.md)
- [545: a lost rotation hides a second log from its gateway](bug-545-a-lost-rotation-hides-a-second-log.md)
- [560: a dead committee was taken for a distant one](bug-560-dead-committee-taken-for-distant.md)
- [561: an endorsement that was kept from the leader silenced its voters](bug-561-early-endorsement-silences-voters.md)
- [562: a joiner is seated while it must still abstain (open)](bug-562-a-joiner-is-seated-while-it-abstains.md)
- [580: a kill at the end of a rotation left the replaced key on disk](bug-580-a-kill-left-the-replaced-key.md)
- [600: a committee's past outage kept every deadline long](bug-600-a-past-outage-kept-deadlines-long.md)
- [601: an ordinary start could cut the first epoch short](bug-601-a-start-cut-the-first-epoch-short.md)
- [610: tests of real processes assumed that no validator lags](bug-610-tests-that-assumed-no-laggard.md)
- [630: two standbys of the black-box check could draw one port](bug-630-two-standbys-drew-one-port.md)
- [631: tests of the store assumed where segments end](bug-631-segments-end-at-random.md)
- [632: a count of the console's requests ended on a tick](bug-632-a-count-ended-on-a-tick.md)
- [633: another process took the port of a validator that a test had stopped](bug-633-a-stopped-validators-port-was-taken.md)
- [650: some rejections that came of a header had no fence](bug-650-faults-of-a-header-had-no-fence.md)
- [651: a webhook with a new URL lost its cursor in a new container](bug-651-webhook-lost-its-cursor-in-a-new-container.md)
- [652: a deleted anchor stayed away for up to an hour](bug-652-a-deleted-anchor-stayed-away.md)
- [653: a message was paid again once its identifiers were trimmed](bug-653-space-around-an-identifier-paid-twice.md)
- [654: an account with a space after it debited the bank instead](bug-654-a-padded-account-debited-the-bank.md)
- [655: the console's search never left its first page](bug-655-the-consoles-search-never-left-its-page.md)
- [656: `pay` gave a slow bank its neighbour's pace](bug-656-a-second-bank-was-not-paced.md)
- [657: a file's day went back while it was being paid](bug-657-a-files-day-went-back.md)
- [658: a large file took a gateway past its memory](bug-658-a-large-file-took-a-gateway-past-its-memory.md)
- [659: a payee that polled with `receive` fell behind the horizon](bug-659-receive-fell-behind-the-horizon.md)
- [660: the retry of an old memo stayed pending after the switch](bug-660-a-retry-was-pending-after-the-switch.md)
- [680: an archive that nobody had asked dropped its blocks after the switch](bug-680-an-archive-that-nobody-asked.md)
- [681: an audit deleted a file that had the name of an export's copy](bug-681-an-audit-deleted-its-input.md)
- [682: verify took shared receipts in several encodings](bug-682-shared-receipts-had-several-encodings.md)
- [683: a late survivor's checkpoint replaced the accepted log](bug-683-a-late-survivor-replaced-the-accepted-log.md)
- [An old message was told `PDNG` just after a wipe](bug-an-old-message-pending-after-a-wipe.md): it searches for as long as its sender waits.
- [D1: a wiped validator dropped blocks that no archive held](bug-d1-wiped-validator-dropped-blocks.md): backfill stopped at the retention, whatever the archives had shown.
- [D1a: one block that nobody had kept all older ones from being fetched (partly open)](bug-d1a-one-lost-block.md): those above it now come, and those below to which a recent manifest leads; seals cannot vouch for the rest.
- [D1b: a damaged archive said `complete` before it had read its log](bug-d1b-complete-before-reading.md): every claim to hold a block now waits for the scrub, which is faster.
- [D1e: a read that failed at a start deleted what it could not read](bug-d1e-a-failed-read-deleted-data.md): only wrong bytes count as damage there.
- [D1f: a validator took another network's pruned folder for its own](bug-d1f-another-networks-folder.md): a folder now names its network.
- [D1g: a start that could not read its log could need an operator](bug-d1g-a-start-that-cannot-read-its-log.md): a stalled validator starts again once it can read the blocks that it lacked.
- [D1r: a restart hid a repaired block behind its damaged copy](bug-d1r-a-repair-hidden-by-a-restart.md): a repair goes into a later segment.
- [D2: two archives were all the history](bug-d2-two-archives-were-all-the-history.md): a block is now pruned only when more hold it than may be faulty.
- [D3: two audits on one export](bug-d3-two-audits-one-export.md): locks, a note of the owner, and checksums.
- [D3a: parallel runs of `keygen` lost entries of the descriptor](bug-d3a-keys-made-at-once.md): they take turns.
- [D3b: an audit wrote over the seals of its own input](bug-d3b-an-audit-over-its-own-files.md): no output may be an input or another output, by any name.
- [D3c: an audit with `--state` could not export to a pipe](bug-d3c-a-saved-audit-and-a-pipe.md): only files are synced.
- [D3e: an export that was cut while its audit ran was continued with zeros](bug-d3e-an-export-cut-while-it-is-written.md): the audit fails at its next block.
- [D4: an abandoned rotation replaced a newer key](bug-d4-abandoned-rotation.md): a rotation now says which key it replaces, and deletes no other.
- [D4a: a rotation left the old key in a linked or mounted key file](bug-d4a-a-linked-or-mounted-key-file.md): a link is followed, and a mount point is refused.
- [D4b: `rotate-key` turned to a standby without saying so](bug-d4b-a-rotation-at-a-standby.md): it uses only the first gateway, and names it.
- [D4c: a refused rotation was carried out at the next start](bug-d4c-a-refused-rotation.md): a rotation that has begun waits for room, and is never answered with a refusal.
- [H1: a restart forgot the proof of its view](bug-h1-views-after-a-restart.md): the complaints that opened a view are saved, and shown.
- [H1g: a stall's records grew without a bound](bug-h1g-records-of-a-long-stall.md): each view's two records now replace those of the view before.
- [H1u: systemd did not restart a process that had crashed](bug-h1u-units-after-a-crash.md): a crash no longer shares the exit code of a refused configuration.
- [H2: a backlog never drained through a narrow link](bug-h2-a-backlog-never-drains.md): the writer limits its unanswered bytes at each committee.
- [H2p: a request beyond `--max-pending` was told to try again for ever](bug-h2p-a-request-that-never-fits.md): it gets 413.
- [H2u: half of a leader's uplink cannot be used (open)](bug-h2u-a-leaders-uplink.md): still open; a third can.
- [H2w: a submission outlasted its wait behind stalled uploads](bug-h2w-a-wait-behind-stalled-uploads.md): the wait for a place ends with the request's own.
- [H3: a writer kept sending to a dead committee](bug-h3-dead-committee-and-its-stand-in.md): it counted slots, and so could pass the dead committee twice and its stand-in never.
- [H4: the log collapsed after a thaw, with slow disks, or with little CPU](bug-h4-collapse-after-a-thaw.md): only a seal opens rounds.
- [H4a: a slow fleet spent its time on repeated questions and void bundles](bug-h4a-reads-and-duels-in-a-slow-fleet.md): reads wait in proportion to the fleet's pace, and a busy writer keeps its turn.
- [H4b: an overload drains late on a core that others use too](bug-h4b-overload-on-a-shared-core.md): seals in later views count for the pace, and slow sources get the time that they need.
- [H4c: a large update on a gateway's narrow link](bug-h4c-a-large-update-on-a-narrow-link.md): superseded by the fix of bug 120.
- [H4d: a gateway took on a backlog that a slow log needed minutes for](bug-h4d-a-backlog-of-minutes.md): while the backlog is late, less of it is allowed.
- [H5: a change of roster stranded a gateway](bug-h5-stranded-gateway.md): it saves the roster, and takes hints of whom to dial.
- [H5a: a thief's fleet kept a client dialling it](bug-h5a-thiefs-hint.md): a hint that has not helped gives way to none.
- [H5d: some damage to a disk needs an operator](bug-h5d-damage-that-needs-an-operator.md): a `roster.json` now goes once it is overtaken. A file that cannot be read is kept and tried again; two earlier ways past it lost blocks.
- [H5u: no audit could start once every founder had a new key](bug-h5u-stranded-audit.md): it takes a copy of `/plan`.
- [H5v: new keys for all its peers stranded a validator](bug-h5v-stranded-validator.md): it notes the roster outside its disk, or can be given it.
- [H6: too many joiners stopped the log](bug-h6-too-many-joiners.md): they were needed for a quorum, and cannot vote until the rest have sealed without them. `amend submit` now asks who votes.
- [H7: TypeScript never left a gateway that was cut off](bug-h7-typescript-and-a-cut-off-gateway.md): it was mended already, by `behind`.
- [H7a: with short timeouts, TypeScript never left a silent gateway](bug-h7a-short-calls-and-a-silent-gateway.md): the waits of calls that were given up now add up.
- [H7b: the refusals of a cut-off gateway kept its callers](bug-h7b-refusals-of-a-cut-off-gateway.md): 429 and `not_committed` now say `behind`, and both clients move on.
- [H7c: an acceptance waited at a cut-off gateway until its payment lapsed](bug-h7c-an-acceptance-held-by-a-cut-off-gateway.md): a pacs.002 is answered as soon as the gateway finds that it is behind.
- [H7d: a finished period's statement was refused in a stall](bug-h7d-a-finished-period-in-a-stall.md): it is counted back from the last verified balance, however old.
- [H7e: a gateway that was learning kept a payee for its whole wait](bug-h7e-a-payee-held-by-a-learning-gateway.md): fetches and answers get 503 after a second.
- [H7f: `tidewater events` gave up beside a ready gateway](bug-h7f-events-counted-an-old-failure.md): a quiet stream that is alive clears the count of failures.
- [H8: calls hung while the feed was behind](bug-h8-stuck-feed.md): no call waits for the loop after its context has ended.
- [H9: timeouts stayed long after healing](bug-h9-slow-after-healing.md): no doubling, and a call for an older view is answered.
- [H10: a gateway's clock stopped its payments, or made it drop events](bug-h10-clock-steps-gateway.md): mended before; the client counts only the time that passes.
- [H10: clocks that were all fast stop the log (open)](bug-h10-fast-clocks.md): a proof that any fix among validators alone breaks a promise about time.
- [H11: after 7.3 MB of amendments, no blackout ended](bug-h11-many-amendments.md): every Status carried all of them, and outgrew a frame.
- [H12: thawed validators were slow to give their committee its quorum (partly open)](bug-h12-slow-after-a-long-freeze.md): they ask again sooner. Their replay can still pass the bound.
- [H12a: an archive refills slowly](bug-h12a-an-archive-refills-slowly.md): old seals are named by the next header, or checked in batches.
- [H13: a wiped archive fell behind while it fetched old blocks](bug-h13-backfill-on-a-starved-machine.md): old blocks now get the less of its time, the later new ones come.
- [H14: no audit could read the log until a quorum was back](bug-h14-audit-after-a-blackout.md): a validator that is not current serves its blocks, but not as a witness of the end.
- [H15: the draw never seated reserves that had once been missing](bug-h15-reserves-that-were-once-missing.md): a committee that is stuck for an epoch takes any reserve.
- [H16: with no wait, a payment's later returns were never submitted](bug-h16-returns-that-do-not-wait.md): the search for a free key outlasts the wait.
- [L1: whoever passed on a NewView could add to it](bug-l1-unsigned-new-view.md): its leader signs it.
- [L2: a hidden seal kept a restarted validator from voting](bug-l2-hidden-seal.md): the seal is kept until its height opens.
- [L3: leaders chose their successors](bug-l3-forged-attendance.md): one line of leaders, which no leader's word changes.
- [L4: six ways in which a liar's word stopped or slowed the log](bug-l4-words-that-moved-others.md): only sealed facts and a validator's own measures move its timers.
- [L4a: a leader's false time outlived it](bug-l4a-misdated-headers.md): a successor dates its header by its own clock.
- [L5: one liar crashed a client at an amendment](bug-l5-schedule-before-roster.md): a schedule may name validators that cannot be dialled yet.
- [L6: vote keys that cancel stopped view changes](bug-l6-keys-that-cancel.md): such votes are dropped.
- [L6a: forged sums hid the rows that a leader lacked](bug-l6a-forged-sums.md): it checks what it has before it goes after the rest.
- [L7: full batches gave a censor 16 times as long](bug-l7-full-batches.md): each processor excuses a leader once.
- [L7: a leader that ordered only overdue bundles held up a backlog](bug-l7-only-overdue-bundles.md): alarms now carry the backlog, and members expect all of it. Open for loads beyond what they carry.
- [L8: slow liars kept a wiped archive from its history](bug-l8-crawlers-and-a-wiped-archive.md): it asked only those that had served, and its patience had no limit.
- [L8: a slow liar kept an audit from ending](bug-l8-slow-liars-and-an-audit.md): validators take turns of equal time.
- [L8: two slow liars kept a gateway learning](bug-l8-slow-sources-learning.md): trials of a third source are short and frequent in history.
- [L9: with short epochs, liars held a transfer for minutes](bug-l9-short-epochs.md): lines of leaders last across epochs, and voters agree on who has had a turn.
- [L9a: the turns of an outage were gone through again](bug-l9a-outage-gone-through-again.md): complaints go straight to the first leader that has had none.
- [S1: a stranger stopped payments at a gateway with TLS](bug-s1-strangers-over-http2.md): only HTTP/1 is served.
- [S2: a proposer slipped its own keys into a proposal](bug-s2-keys-slipped-into-a-proposal.md): nothing tied a proposal's keys to their descriptors, and some were not shown.
- [S2a: `--remove-auditor` could leave the stolen key](bug-s2a-two-auditors-of-one-name.md): a name has one key, and a removal takes all that it has.
- [S3: a rotation left the generation's key valid](bug-s3-generation-outlives-rotation.md): a rotation succeeds only once a new generation is logged.
- [S3a: a gateway exited when its key had been replaced](bug-s3a-gateway-with-a-replaced-key.md): it stays up, and sends callers to another.
- [S3b: a stolen key paid behind the amendment that replaced it](bug-s3b-spending-behind-the-amendment.md): such an amendment must end its bundle.
- [S3c: a repeated rotation succeeded while the old generation still signed](bug-s3c-a-repeated-rotation.md): a gateway that answers from the receipt takes the generation first.
- [S4: a revoked token still worked](bug-s4-revoked-tokens.md): a revocation ends what is open, and each token has a share.
- [S4a: revoking a token submitted the rest of its returns](bug-s4a-returns-after-a-revocation.md): a request that is broken off submits no more.
- [S4b: one token shut out the others' reads by posting returns](bug-s4b-reads-of-submissions.md): a submission's reads count in its token's share.
- [S4c: one token's receipts kept the others from theirs](bug-s4c-a-flood-of-receipts.md): each token may have 64 under way and four at any one validator, also if it hangs up.
- [S4d: a message's look-ups outlasted its wait, its caller and its token](bug-s4d-look-ups-that-outlived-their-request.md): they end with the request, and each costs far less.
- [S5: a token did more than its scopes allow](bug-s5-scopes.md): naming a payment by its position in a message takes `read`.
- [S5a: memos were encrypted to a key that had been replaced](bug-s5a-former-memo-key.md): only the present key is used.
- [S5b: a key in the log confirms a guess of a TxId](bug-s5b-guessing-a-txid.md): keys are derived under the memo key, and the writer checks the former ones.
- [S6: holds that lapse filled a payee's gateway](bug-s6-lapsed-holds.md): the tail is bounded in bytes too.
- [S6a: a message that could not read the history took a core](bug-s6a-waiting-without-a-pause.md): it pauses.
- [S6b: one payer's holds delay every message to a payee](bug-s6b-one-payer-delays-all-messages.md): with a cursor, payers take turns.
- [S6c: lowered quotas let more accounts be frozen than the bound](bug-s6c-frozen-beyond-the-bound.md): a freeze is now also held to the total.
- [S7: TLS key updates, and questions about holdings, stalled validators](bug-s7-key-updates-and-questions.md): quotas saw only frames, and only those of clients.
- [S8: keys that end or slow every audit](bug-s8-keys-that-slow-an-audit.md): a repeat is reported, and no processor can choose where its keys are filed.
- [S9: one silent payee stopped a payer's holds to everyone](bug-s9-silent-payee.md): it can take half at most.
- [S10: one processor deposed honest leaders](bug-s10-framed-leaders.md): a repeat that a leader could not know of excuses it.
- [S11: three lesser costs had no ration](bug-s11-costs-without-a-ration.md): answers that are never read, batches asked for by number, and forged bundles that a member passes on.
- [S11a: strangers at many hosts pushed out a member's handshakes](bug-s11a-strangers-at-many-hosts.md): a full lobby closes strangers' connections first.
- [S11e: a key's connections cut off each other's answers](bug-s11e-answers-that-never-arrived.md): an answer that moves keeps its own key's place, and encoding it no longer counts against the reader.
- [S11w: a full watch made each overdue bundle costly](bug-s11w-costly-watch.md): their work is added up once.
- [T1: four tests failed now and then](bug-t1-tests-that-failed-by-luck.md): each was wrong, and is replaced by one as strict.
- [T1p: tests could give one port to two processes](bug-t1p-ports-taken-twice.md): a port that looks free may belong to a process that is down.
- [T2: limits on time were loosened](bug-t2-loosened-limits.md): they are restored, and the misses are listed. Still open.
- [T3: the tests missed planted bugs and most faults](bug-t3-what-the-tests-missed.md): new scenarios catch them, and CI tries every fault.
- [T4: failures had been written into the documents as limits](bug-t4-failures-written-as-limits.md): each is mended, open by name, or within the bound.
- [T5: `--follow` did not outlast an outage that it started in](bug-t5-an-outage-at-the-start-of-follow.md): it now waits.
- [T5: buckets are not by a hash](bug-t5-buckets.md): the sentence was wrong, and the program is right.
- [T5: a gateway with a horizon took no amendment](bug-t5-horizon-amendments.md): the command turns to a dated key.
- [T5: old blocks came at a quarter of the rate in the guide](bug-t5-rate-of-backfill.md): they were charged 32 times their size against eight times the pace.
- [T5: four false sentences about the gateway](bug-t5-sentences-about-the-gateway.md): the size of a request, two commands, an emptied folder, and memory.
- [T5: two kinds of damage stop a start, and nothing said what to do](bug-t5-what-stops-a-start.md): the errors and the guide now give the way out. That it needs an operator is H5d.
- [T6: a store that was loaded twice had two scrubs](bug-t6-two-scrubs.md): they raced in tests that ran for over five seconds. Only the first load starts one.
- [T7: tests with real sockets that needed a quick machine](bug-t7-tests-that-needed-a-quick-machine.md): their race builds no longer run beside all the others.
- [T8: a console missed a replaced log, and other unsteady tests](bug-t8-unsteady-tests.md): it hears its witnesses before it shows new blocks.
- [T9: five verdicts by luck](bug-t9-verdicts-by-luck.md): a stalled committee could stay so for good, a call left a goroutine behind, a move could go unnoticed, and the race detector can crash.
- [W1: one key was posted twice, by gateways with different horizons](bug-w1-a-key-posted-twice.md): the processor's tip now bounds the dates of keys that were logged early.
- [W2: a chain was refused, and then posted](bug-w2-conflict-and-then-posted.md): a forgotten key is no conflict, and what a writer's own bundle may yet log is not called forgotten.
- [W2r: a return with a young key was `forgotten`](bug-w2r-return-of-an-old-payment.md): the log is searched for an old payment's earlier returns.
- [W2s: a chain that returned too much got `conflict`](bug-w2s-a-chain-that-returns-too-much.md): it is added up, and refused, before anything is submitted.
- [W2t: a retry that had been paid was refused whole](bug-w2t-a-paid-retry-was-refused.md): it is answered for each entry.
- [W2v: many returns of old payments got 503 for ever](bug-w2v-many-returns-of-old-payments.md): each retry gets further.
- [W3: forty liars made a restored backup vote twice](bug-w3-backup-votes-twice.md): resuming takes a quorum of witnesses.
- [W3a: a validator on another's folder voted twice](bug-w3a-another-validators-folder.md): a folder now names its validator.
- [W4: ISO 20022 moved the wrong money](bug-w4-iso-20022.md): all that a message says must fit, and the log decides between copies.
- [W4h: a copy of a message was told `PDNG` too soon](bug-w4h-a-copy-pending-too-soon.md): it waits for the history to have the first.
- [W4p: a message that is sent again after a lost key stays pending (a limit)](bug-w4p-pending-after-a-lost-key.md): mended where a copy of the key is left, or nothing was paid; the rest has no fix.
- [W4q: a copy of a large rejected message stayed pending](bug-w4q-a-large-copy-stays-pending.md): its payments are looked up side by side.
- [W4r: a return was told `RJCT`, and was then paid](bug-w4r-a-return-before-the-acceptance.md): it is pending while its payment is a hold.
- [W4t: a payment outlasted its time limit after a start in a stall](bug-w4t-a-time-limit-after-a-stall.md): the limit is counted from the headers that have come.
- [W4u: a payer was shown another UETR, and a true answer got `NOOR`](bug-w4u-identifiers-as-they-were.md): each party is held to the identifiers that it has seen.
- [W4v: copies of many rejected returns were pending before their wait had run out](bug-w4v-copies-of-rejected-returns.md): their results are read in turn.
- [W4x: a paid transaction was told `RJCT` because of its neighbour in a message](bug-w4x-one-identifier-twice-in-a-message.md): the log alone decides whose an identifier is.
- [W4y: `send` could not read a report of over 1 MiB](bug-w4y-a-report-too-large-to-read.md): a report has bounds of its own.
- [W5: a gateway that was behind answered as if it were not](bug-w5-a-gateway-behind.md): it goes by the sealed time.
- [W5a: a statement called an account unopened while its gateway learnt again](bug-w5a-statement-while-relearning.md): it answers `learning`.
- [W5b: the ends of old holds held up a stream](bug-w5b-ends-of-old-holds.md): receipts are read side by side and kept, and a stream that is behind says so.
- [W5c: after a blackout, the console said that the ledger was empty](bug-w5c-console-after-a-blackout.md): validators show their last blocks, and only a current one says where the log ends. Where it cannot tell, it says so.
- [W6: one liar chose where an audit ended](bug-w6-where-an-audit-ends.md): it now takes a quorum, and no roster that is shown replaces another.
- [W7: a resumed audit vouched for a log that it had not seen](bug-w7-resumed-audits.md): each source must have what was checked, and a shorter copy ends nothing.
- [W7a: `audit --until` reported the suspensions and embargoes of a later position](bug-w7a-sanctions-inside-a-block.md): they are worked out up to the position.
- [W7k: damage to an audit's saved keys hid or invented a repeat](bug-w7k-damaged-keys-of-an-audit.md): each file has a checksum.
- [W8: retired keys convinced an audit](bug-w8-retired-keys-and-audits.md): what it reads must lead to the latest roster that it hears of.
- [W8 and W13: retired keys misled validators](bug-w8-retired-keys-and-validators.md): they planted blocks through backfill and restoration, and old operators' keys approved a false fleet.
- [W8 and W13: keys that had left the roster convinced a client](bug-w8-retired-keys-client.md): a seal with a retired key in it needs a chain of hashes.
- [W8c: retired keys deceive a client that has not seen them leave](bug-w8c-new-clients.md): one honest validator is enough now, and nothing can help a client that hears none.
- [W9: TypeScript balances went backwards](bug-w9-typescript-positions.md): statements, receipts and proofs now raise the least position of later reads.
- [W9c: after a failover, the command line kept part of a cut answer](bug-w9c-a-cut-answer.md): an answer is read whole before any of it is kept.
- [W9s: the TypeScript package stayed with a standby that lacked its token](bug-w9s-a-standby-without-the-token.md): the next call goes to another gateway.
- [W10: a return of 0 returned everything](bug-w10-commands.md): zero is refused, and `send` reads its report.
- [W10a: the command line read 0002500 as 1344](bug-w10a-octal-amounts.md): every integer there is decimal now.
- [W10b: the command line changed what it was given](bug-w10b-empty-lists-and-other-bytes.md): an empty list, and an argument that is not UTF-8, are errors of usage.
- [W11: false balances in a camt.053](bug-w11-camt.md): an empty page begins when it ends.
- [W11a: a camt.053 left out open holds, or had a payment twice](bug-w11a-open-holds-in-a-camt.md): all its pages end at one position, and older holds are looked up.
- [W12: a repeated rotation was told conflict](bug-w12-repeated-rotation.md): a logged rotation to the same key is the same rotation.
- [W12a: an amendment that had been refused once was refused for good](bug-w12a-a-refusal-that-stuck.md): the command tries again under a fresh key.
- [W13: former keys forged receipts for the verifiers](bug-w13-verifiers-and-former-keys.md): mended for one that knows a later receipt. Offline, nothing can refuse an abandoned seal that f+1 faulty keys have finished.
- [820: a recall at a closed account failed every audit](bug-820-recall-at-a-closed-account-fails-every-audit.md)
- [834: what a restart order gave up failed audits, and was exported](bug-834-lost-blocks-fail-audits.md)
- [1042: a resumed audit cut the only copy of some blocks out of its raw log](bug-1042-resumed-audit-cuts-its-raw-log.md)
- [807: after a restart order, the guide and `pay` paid what had been rejected](bug-807-restart-order-pays-a-rejected-key.md)
- [831: after a 413, half of a bad file was paid](bug-831-half-of-a-bad-file-is-paid.md)
- [809: a `TxId` was paid before its tagger was deposited](bug-809-paid-before-its-deposit.md)
- [830: near midnight, a payee was told tomorrow's settlement date](bug-830-the-date-of-a-hold.md)
- [835: a payee put a false amount and false accounts in the payer's report](bug-835-false-amounts-in-a-report.md)
- [836: a return named another customer after a lost key, and a camt.029 came without a recall](bug-836-unconfirmed-customers-and-recalls.md)
- [840: a caller took the keys of future acceptances](bug-840-taken-keys-of-answers.md)
- [841: a caller kept a payment from ever being returned](bug-841-taken-turns.md)
- [846: a limited token spent an identifier beyond its limits](bug-846-rejections-beyond-limits.md)
- [847: small memos took gigabytes, and long answers stopped a payment file](bug-847-memos-that-unpack-to-megabytes.md)
- [863: while the authority is suspended, a bank with a replaced key can send no message](bug-863-a-suspended-authority-releases-nothing.md)
- [895: a caller took the key of a deposit's sign, and stopped its bank's messages](bug-895-taken-signs.md)
- [801: spare gateways consented to a second log](bug-801-spare-gateways-consented.md)
- [802: a snapshot chose its own witnesses](bug-802-a-snapshot-chose-its-witnesses.md)
- [804: a flag outweighed a gateway's seal of the last block](bug-804-a-flag-outweighed-the-last-seal.md)
- [810: a jump of the clocks was sealed although processors objected](bug-810-a-jump-of-the-clocks-was-sealed.md)
- [868: a waiting validator did not say why](bug-868-a-waiting-validator-did-not-say-why.md)
- [808: a paid row got RJCT for space around its IBAN](bug-808-a-logged-transaction-was-judged-afresh.md)
- [821: a cursor passed over a payment that was then paid](bug-821-a-cursor-passed-a-payment-that-was-then-paid.md)
- [822: a new directory took the customers out of paid payments](bug-822-a-new-directory-stripped-paid-payments.md)
- [823: only_logged=true paid a return](bug-823-only-logged-paid-a-return.md)
- [824: a return that was not paid got another's ACSC](bug-824-an-unpaid-return-got-anothers-status.md)
- [825: a UETR that got RJCT was paid later](bug-825-a-rejected-uetr-was-paid-later.md)
- [826: a paid return got AM05](bug-826-a-paid-return-got-am05.md)
- [829: a gateway that was cut off called a paid message invalid](bug-829-a-gateway-that-was-behind-called-a-paid-message-invalid.md)
- [833: a correction of an AM04 got AM05, and a payee's AC04 became MS03](bug-833-a-rejections-code-changed.md)
- [838: a directory that was half written was taken up](bug-838-half-a-directory-was-taken-up.md)
- [859: after a key was replaced, a paid return stayed pending](bug-859-a-paid-return-stayed-pending-after-a-lost-key.md)
- [862: after a rotation, a standby refused reports that it had](bug-862-a-standby-refused-reports-that-it-had.md)
- [897: a TxId that e0575b3 paid with space around it could be used once more](bug-897-an-old-padded-txid-could-be-used-again.md)
- [241: a cursor that 537f0ad took over without a mark had passed over events](bug-241-an-unmarked-cursor-begins-again.md)
- [827: `pay` and TypeScript said `forgotten` of a payment that was then made](bug-827-a-refused-connection-passed-for-a-stopped-gateway.md)
- [828: a balance was from before the position that `/v1/catch-up` had given](bug-828-a-read-went-back-after-catch-up.md)
- [842: a revocation was confirmed, and the token went on paying](bug-842-a-confirmed-revocation-left-the-token-working.md)
- [843: a standby ignored a revocation in a stall](bug-843-a-standby-ignored-a-revocation.md)
- [844: a revocation that was dropped left an honest token unable to pay](bug-844-a-dropped-revocation-stopped-an-honest-token.md)
- [850: a gateway with `--forward` panicked when it should take over](bug-850-a-forwarder-panicked.md)
- [851: a gateway with `--forward` paid nothing while it could not reach one validator](bug-851-a-forwarder-waited-for-one-validator.md)
- [855: streams of events stayed with a frozen gateway for 45 s](bug-855-events-stayed-with-a-frozen-gateway.md)
- [856: a cut took 10 s to show](bug-856-a-cut-took-ten-seconds-to-show.md)
- [861: a limited token could not answer a hold while its gateway learnt, and sharing a request changed a call's outcome](bug-861-learning-and-sharing-changed-outcomes.md)
- [864: a revocation hung on a stalled disk](bug-864-a-revocation-hung-on-a-stalled-disk.md)
- [869: an aborted call in TypeScript threw neither `Refusal` nor `InDoubt`](bug-869-an-aborted-call-threw-another-error.md)
- [896: eight gateways in one stall could use up a new key's room to revoke](bug-896-gateways-in-a-stall-used-up-the-room-to-revoke.md)
- [1040: one failed read of the file `order` dropped the votes for good](bug-1040-an-unread-order-mark-cost-the-votes.md)
- [1043: an import did not see a rotten block, and said that none was lacking](bug-1043-an-import-did-not-see-a-rotten-block.md)
- [803: an import by hand hid an old snapshot](bug-803-an-import-by-hand-hid-an-old-snapshot.md)
- [805: a survivor that returned after an order put aside the only copy of kept blocks](bug-805-a-late-survivor-hid-kept-blocks.md)
- [812: a copied folder was `complete` without reading its tomes](bug-812-a-copy-was-complete-without-its-tomes.md)
- [813: a `--restart` that was left on sealed a second log](bug-813-a-kept-restart-flag-sealed-a-second-log.md)
- [852: one bad inode stopped a validator at every start](bug-852-one-bad-inode-stopped-every-start.md)
- [865: with `--restart` left on, a damaged last block stopped every start](bug-865-a-kept-restart-flag-refused-a-damaged-disk.md)
- [1041: the guide's way to mend a wrong order failed if the survivor held an amendment](bug-1041-no-order-could-follow-a-wrong-one.md)
- [1044: one liar could void every restart order](bug-1044-a-liar-voided-every-order.md)
- [806: after a restart order, an account's number went to another customer](bug-806-an-order-gave-an-account-away.md)
- [845: an early booking got an honest leader deposed as a liar](bug-845-an-early-booking-framed-a-leader.md)
- [849: operators could order a header that nobody had sealed](bug-849-an-order-for-an-unsealed-header.md)
- [892: an order that did not know of an earlier one used its positions again](bug-892-an-unknown-orders-positions.md)
- [1001: under protocol 5, a forwarded closure kept other payments pending](bug-1001-a-forwarded-closure-spoilt-a-bundle.md)
- [1021: while another processor was suspended, a Go feed began again at genesis](bug-1021-a-feed-began-again-at-genesis.md)
- [1022: after a failover, `tidewater statement --before` fell short of its `as_of`](bug-1022-a-statement-fell-short-of-its-time.md)
- [1047: an audit refused the checkpoint of a restart order's own block](bug-1047-checkpoint-at-an-order-is-refused.md)
- [811: one bad sector hid the rest of an export from `node import`](bug-811-one-bad-sector-hides-an-export.md)
- [832: a stretch named a bad position in a sound export](bug-832-sound-export-has-a-bad-position.md)
- [837: a console showed a payment that an order had given up](bug-837-console-shows-a-lost-payment.md)
- [848: after a restart order, two liars stopped a restoring validator](bug-848-two-liars-stop-a-restoration.md)
- [854: the page for a fleet with no margin was silenced or late](bug-854-the-margin-does-not-page.md)
- [860: `pay` could not finish a file after a bank had left, or if it was due in 50 s](bug-860-pay-cannot-finish.md)
- [867: a following audit whose key was removed said nothing](bug-867-removed-auditor-follows-in-silence.md)
- [870: a step of the manual was refused, TLS gateways paged, and the package had dead links](bug-870-the-manual-does-not-work-as-written.md)
- [871: ordinary files were refused, and `return` waited twice for a frozen gateway](bug-871-ordinary-files-are-refused.md)
- [872: nothing paged an operator whose validators were all down](bug-872-no-page-while-all-are-down.md)
- [893: with `--full-rows`, a short row paid 12 for `12,50`](bug-893-full-rows-pays-a-split-amount.md)
- [1020: an inquiry about a rejected onward payment got the ACSC of the incoming one](bug-1020-an-onward-payment-got-the-incoming-ones-status.md)
- [1045: an order forgot a suspension if the lost amendments were long](bug-1045-an-order-forgot-long-amendments.md)
- [1046: an import could not read a backup on read-only media](bug-1046-an-import-synced-its-source.md)
- [814: an order that removed validators hid the survivors' shares](bug-814-an-order-that-removed-validators-hid-shares.md)
- [853: a validator that an amendment moved filled its disk](bug-853-a-moved-validator-filled-its-disk.md)
- [857: empty validators never came level before a restart order](bug-857-empty-validators-never-came-level.md)
- [858: after a stretch of the log was lost, no block was dropped again](bug-858-a-lost-stretch-ended-all-dropping.md)
- [866: an import from shares took memory for each folder, and read their square](bug-866-an-import-from-shares-took-memory-for-each-folder.md)
- [873: a shorter `retention.keep` could not free a full disk, and reserves stopped dropping early](bug-873-a-shorter-keep-could-not-free-a-full-disk.md)
- [1060: a second order, which followed the first, gave an account's number away](bug-1060-a-second-order-gave-an-account-away.md)
- [1061: a gateway that lost sight of the log as the snapshots were taken consented (partly open)](bug-1061-a-gateway-that-lost-sight-consented.md)
- [1062: after an order, a gateway that had not paid since lost its say](bug-1062-an-order-took-a-gateways-say.md)
- [1063: a rolling upgrade from 537f0ad could halt](bug-1063-an-upgrade-from-537f0ad-could-halt.md)
- [1121: a resumed audit cut the blocks behind one damaged seal](bug-1121-resumed-audit-cuts-behind-damage.md)
- [1122: `pay` took results that it could not read for none](bug-1122-pay-ignores-edited-results.md)
- [1123: `pay` withheld a row that was paid, and the cure paid it twice](bug-1123-pay-withholds-a-paid-row.md)
- [1080: a payer's misdirected holds made its sound payment lapse](bug-1080-misdirected-holds-made-a-sound-one-lapse.md)
- [1081: two renames of a directory passed for a write in place, and a new copy for a rename](bug-1081-renames-and-copies-of-a-directory-were-confused.md)
- [1083: a caller's acceptance passed for a gateway's, and a gateway's second one did not](bug-1083-a-plain-key-passed-for-a-gateways-acceptance.md)
- [1086: a TxId that got RJCT was paid later, if its UETR was rejected at the same time](bug-1086-a-rivals-rejection-passed-for-ones-own.md)
- [1120: on a long link, a forwarder's window stayed narrow](bug-1120-a-forwarders-window-stayed-narrow.md)
- [1124: validators that an order had removed ruled that order out](bug-1124-removed-validators-rule-out-their-order.md)
- [881: the room for memos keeps a processor below its peak (partly open)](bug-881-memos-cap-a-processor.md)
- [882: one payer's large file made others' instant payments time out](bug-882-a-large-file-hides-other-payers.md)
- [883: false returns hold up a payee's events, without a horizon too](bug-883-false-returns-hold-up-any-gateway.md)
- [891: under the instant preset, one payer can stop a payee's own payments](bug-891-a-flood-holds-up-its-payee.md)
- [894: two files of one restart order split the fleet (partly open)](bug-894-two-files-of-one-order.md)
- [116: a repair left most of its budget unused](bug-116-a-repair-leaves-its-budget-unused.md)
- [116: one late volume made most of a fleet code everything for five minutes](bug-116-one-late-volume.md)
- [116: menders saved nothing on crowded machines](bug-116-menders-saved-nothing.md)
- [116: one slow mender made all of them slow, and a restoration asked too few sources](bug-116-one-slow-mender-made-all-slow.md)
- [116: among 960, menders still decode each volume about a dozen times](bug-116-menders-among-960.md)
- [880: slow seals cut the rate, while cores are idle](bug-880-slow-seals-cut-the-rate.md)
- [884: a large quota of frozen accounts let one processor make everyone wait](bug-884-frozen-accounts-make-everyone-wait.md)
- [885: votes that a header does not need put off its second try](bug-885-late-votes-put-off-the-second-try.md)
- [886: where no vote is spare, one slow member holds up every header and costs a sound leader](bug-886-one-slow-member-costs-a-leader.md)
- [887: an audit gave up if every validator needed over 4 s for a coded block](bug-887-an-audit-gives-up-on-slow-coded-blocks.md)
- [888: 960 validators were slow to return from a blackout (open)](bug-888-a-slow-return-from-a-blackout.md)
- [889: a true clock and an honest leader are warned of](bug-889-a-true-clock-is-warned-of.md)
- [1143: a main gateway had no say after its standby had paid](bug-1143-a-main-gateway-had-no-say.md)
- [1141: an inquiry gave AM04 for a rejected UETR beside a paid TxId](bug-1141-an-inquiry-hid-a-paid-txid.md)
- [1142: a directory behind a new link passed for one that was written in place](bug-1142-a-new-link-passed-for-a-copied-directory.md)
- [1140: a resumed audit wrote a restarted log over the lost blocks of its export](bug-1140-resumed-audit-writes-over-lost-blocks.md)
- [1160: an inquiry gave a paid payment the rejection of a later one](bug-1160-an-inquiry-rejected-a-paid-payment.md)
- [1161: a half-written directory was taken up behind a link](bug-1161-half-a-directory-behind-a-link.md)
- [1162: a fresh audit deleted the only copy of blocks that an order gave up](bug-1162-a-fresh-audit-deleted-lost-blocks.md)
- [1200: an empty `only_logged` paid](bug-1200-an-empty-only-logged-paid.md)
- [1201: a recall came before its payment](bug-1201-a-recall-came-before-its-payment.md)
- [1202: an inquiry took a TxId for free while its tagger was still to come](bug-1202-an-inquiry-took-a-txid-for-free.md)
- [1203: an audit's changes lacked what a restart order put in force](bug-1203-an-audits-changes-lacked-restart-orders.md)
- [1220: a standby on a copy of the writer's folder consented to a second log](bug-1220-a-copied-folder-counted-as-the-writer.md)
- [1240: frozen archives made an audit give up](bug-1240-frozen-archives-made-an-audit-give-up.md)
- [1241: moved validators waited for each other](bug-1241-moved-validators-waited-for-each-other.md)
- [1242: large amendments hid a lost rotation](bug-1242-large-amendments-hid-a-lost-rotation.md)
- [1243: an old gateway told of no lost rotation](bug-1243-an-old-gateway-told-of-no-rotation.md)
- [1260: a header that named three views made a member panic](bug-1260-a-header-of-three-views.md)
- [1261: slow leaders of committees kept a slow leader of the seal in office](bug-1261-slow-committees-kept-a-slow-leader.md)
- [1262: voters refused an honest leader's longer flight](bug-1262-an-honest-flight-was-refused.md)
- [1280: a directory of unknown origin passed for one that was renamed into place](bug-1280-a-file-of-unknown-origin-passed-for-renamed.md)
- [1281: a payment with only a forgotten TxId got the rejection of a later one](bug-1281-a-forgotten-txid-got-a-later-rejection.md)
- [1282: a slow feed with a horizon waited for ever for pruned blocks](bug-1282-a-slow-feed-waited-for-pruned-blocks.md)
- [1283: a release that came in the middle of a search passed for no deposit](bug-1283-a-release-passed-for-no-deposit.md)
- [1380: a seed of the search took minutes](bug-1380-a-seed-of-the-search-took-minutes.md)
- [1263: in an overload over long links, a quiet processor waits longer](bug-1263-a-longer-queue-over-long-links.md)
- [1264: members that left a view at once spoilt the first header after many faults](bug-1264-early-complaints-spoil-a-header.md)
- [1265: the independent check refused a true answer after a key was replaced](bug-1265-the-judge-refused-a-true-answer.md)
- [1266: a finished period's report named an earlier position than the gateway had given](bug-1266-a-finished-periods-position-went-back.md)
- [1360: validators' clocks that drifted ahead together were never doubted](bug-1360-clocks-drifted-ahead-together.md)
- [1361: a writer that a standby had replaced consented to a second log (partly open)](bug-1361-a-replaced-writer-consented.md)
- [1362: an old restart order that was given again sealed a second log](bug-1362-an-old-order-was-begun-again.md)
- [1320: one payer's queue beyond the horizon ends a whole cursor (open)](bug-1320-one-payers-queue-ends-a-cursor.md)
- [1321: a cursor waited for the old payments that another payer named](bug-1321-a-cursor-waited-for-anothers-old-payment.md)
- [1300: a restart order made kept accounts' profiles unreadable for good](bug-1300-an-order-spoilt-kept-profiles.md)
- [1267: many clients of one key evicted one another (partly open)](bug-1267-many-clients-of-one-key-evicted-each-other.md)
- [1301: an import brought back a leaver's blocks, and not its profiles](bug-1301-an-import-took-no-profiles.md)
- [1302: validators pruned on the word of an archive that had another log](bug-1302-pruning-on-the-word-of-another-log.md)
- [1322: memos under made-up keys held up all of a payee's events](bug-1322-memos-under-made-up-keys.md)
- [1340: a finished directory was never taken up](bug-1340-a-finished-directory-was-never-taken-up.md)
- [1341: a chain of returns that a rival had broken got no answer](bug-1341-a-broken-chain-of-returns-got-no-answer.md)
- [1363: a validator that loaded slowly resumed before a running gateway could show its seal](bug-1363-a-slow-load-outran-a-seal.md)
- [1364: a gateway reported two logs after an ordinary restart order](bug-1364-an-order-passed-for-a-second-log.md)
- [1268: an inquiry said that a posted payment was not in the log](bug-1268-an-inquiry-missed-a-posted-payment.md)
- [1303: after a restart order, nobody asked for extra shards](bug-1303-an-order-hid-extra-shards.md)
- [1304: a request for a shard waited behind its asker's request for a block](bug-1304-a-shard-waited-behind-a-block.md)
- [1323: a sound call got 410, because a key that the gateway had made up was too old](bug-1323-a-made-up-key-was-too-old.md)
- [1269: a key that was committed went back to pending](bug-1269-a-forgotten-key-went-back-to-pending.md)
- [1440: `pay` withheld a paid row that its gateway could not read](bug-1440-pay-took-a-doubt-for-unpaid.md)
- [1470: a link kept the buffers of connections that had ended](bug-1470-ended-connections-were-kept.md)
- [1471: small answers kept the buffer of the largest](bug-1471-small-frames-kept-a-large-buffer.md)
- [1472: the indexes of old segments stayed in memory](bug-1472-unused-indexes-stayed-in-memory.md)
- [1490: a UETR that got RJCT beside a malformed TxId was paid later](bug-1490-a-malformed-identifier-left-the-other-free.md)
- [1491: a gateway that is learning takes over 2 s to say what it cannot do (open)](bug-1491-a-learning-gateway-is-slow-to-say-so.md)
- [1500: a renewed watch lost events](bug-1500-a-renewed-watch-lost-events.md)
- [1501: `pay` believed a gateway that had missed a restart order (partly open)](bug-1501-pay-believed-a-gateway-that-missed-an-order.md)
- [1502: the only export of lost blocks was kept without its seals](bug-1502-an-export-was-kept-without-its-seals.md)
- [1503: an issue that its caller had left was logged after a restart order](bug-1503-an-abandoned-issue-outlived-an-order.md)
- [1504: sightings of a new log counted as consent to the lost one](bug-1504-a-new-log-vouched-for-the-lost-one.md)
- [1505: a machine lost its mark with the folder that was marked](bug-1505-a-mark-went-with-its-folder.md)
- [1506: a folder that was cloned drew the same ID again](bug-1506-a-cloned-folder-drew-its-id-again.md)
- [1507: two more ways for a sound fleet to wait after a blackout (partly open)](bug-1507-two-more-blackouts-that-wait.md)
- [1508: root's lock shut out the owner of a token file](bug-1508-a-lock-shut-out-a-token-files-owner.md)
- [1509: a gateway that began cut off paid a rejected key after an order](bug-1509-a-gateway-that-began-cut-off.md)
- [1441: a run of `pay` that outlasted an order called lost rows posted](bug-1441-pay-called-lost-rows-posted.md)
- [1442: one forgotten rejection kept `pay` from paying a file's lost rows](bug-1442-a-forgotten-rejection-stopped-pay.md)
- [1443: results that a spreadsheet had saved let `pay` pay a rejected row](bug-1443-resaved-results-paid-a-rejected-row.md)
- [1444: a gateway went on after its deputy had paid in a lost block](bug-1444-a-deputy-kept-a-lost-log-to-itself.md)
- [1445: a gateway ignored an order that lacked a change of operators](bug-1445-a-gateway-ignored-an-order.md)
- [1446: after an order, a gateway that had been cut off paid a rejected key](bug-1446-a-cut-off-gateway-paid-a-rejected-key.md)
- [1447: `pay` withheld a corrected row long after an order](bug-1447-pay-withheld-a-row-long-after-an-order.md)
- [1400: the bound on a gateway's memory cut instant payments to a fifth (partly open)](bug-1400-the-collector-starved-a-busy-gateway.md)
- [1401: the console gave a reopened account's balance as one too little](bug-1401-a-reopened-account-was-one-short.md)
- [1402: a survivor restored a checkpoint above its lost blocks, and then stayed down](bug-1402-a-late-survivor-kept-lost-blocks.md)
- [1403: a typo in the directory kept payments to branches pending](bug-1403-a-typo-kept-branches-pending.md)
- [1473: a machine was said to be marked, and its validator never saw the mark](bug-1473-a-mark-missed-the-service.md)
- [1474: a validator that root had restored did not start](bug-1474-roots-restore-did-not-start.md)
- [1449: a gateway that could not tell yet answered 500](bug-1449-a-doubt-was-an-internal-error.md)
- [116: a full mender forgot the volumes that were in use](bug-116-a-full-mender-forgot-what-was-in-use.md)
- [1420: when too few remember an outage, wiped validators want all its blocks whole (open)](bug-1420-too-few-remember-an-outage.md)
- [1404: a writer's fifth standby was not waited for, and a second log was sealed](bug-1404-a-fifth-standby-was-not-named.md)
- [1405: a standby on a recent copy of the writer's folder consented to a second log (partly open)](bug-1405-a-cold-standby-consented.md)
- [1406: a validator that took a restart order late was shunned for 30 s](bug-1406-a-late-taker-of-an-order-was-shunned.md)
- [1407: `--out genesis.json` wrote a proposal over genesis](bug-1407-out-wrote-over-genesis.md)
- [1408: a shorter audit deleted an export with the only copy of a block](bug-1408-a-shorter-audit-deleted-the-only-copy.md)
- [1450: a gateway that forwards passes on a key from beyond its horizon](bug-1450-a-forwarder-passes-on-a-forgotten-key.md)
- [1451: one absent bank holds up every wave of `pay`](bug-1451-an-absent-bank-holds-up-a-file.md)
- [1452: the steps of a straight upgrade left the log stopped](bug-1452-an-upgrades-steps-lacked-the-waiver.md)
- [1453: a gateway whose deputy had paid in a lost block exited only once](bug-1453-a-deputys-lost-seal-was-overwritten.md)
- [1520: an arrival that could not be read held back every later order](bug-1520-an-unread-arrival-lasted-for-good.md)
- [1521: `pay` took quadratic time over refusals that have no position](bug-1521-pay-searched-its-refusals-one-by-one.md)
- [1522: after a busy minute, a learning gateway is slow to take fresh keys (open)](bug-1522-a-busy-minute-delays-a-deputy.md)
