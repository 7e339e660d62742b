# A test of the wait after a gap

Date: 2027-01-09. Commit: 00ed76c. Status: current.

A model that had not written the code tested [the wait for processors](../docs/internals/protocol.md#after-a-gap) on real processes. The networks were founded by the guide, with four validators unless the table says otherwise.
Except in the rows marked †, clients paid through every gateway meanwhile. Each key was sent again at the end, and had to give its first position.

| Tried | Count | Result |
|---|---|---|
| Two to four validators killed for up to 16 s and started in a random order, with gateways up, restarted, down, standing by, on empty folders or with a horizon. Over half had epochs of 2 s | 82 | All resumed. 24,130 transfers kept their positions |
| Four to ten of ten validators restarted, with every gateway down | 7 | Up to six needed no processor. Seven or more waited for two of three |
| Freezes and partial restarts, with no gateway | 4 | All healed |
| A blackout around the switch to protocol 6, after a suspension, a reinstatement, a rotation and a processor's re-keying | 10 | All resumed |
| Every machine set back, with no gateway, with empty ones, with one seal, and with the waiver | 5 states | Nothing was sealed until the true disks were back |
| Three or four validators' clocks fast, at a start or by a jump | 6 | Nothing was sealed. The log went on within a second of the correction |
| † A restart order, an outage longer than the trust period, and `dev` and `host` with every validator killed | 2, 1, 3, 2 | All went on as the guides say |

## Mended

A client took every block for a sign that the log moves, old ones too. So one that read a long log in a steady stream said nothing until it had finished.
`TestAWriterSpeaksWhileItReadsALongLog` shows that in simulated time. Real gateways on throttled links spoke in each of eight tries even so. Where that was looked into, their first block had taken over 1.4 s, which passes for a stall.

A client that is not current now knocks at its sources, and takes their `Inquiry` for a stall. Knocking at everyone would be simpler, but would keep a connection to each validator for as long as it learns.
If all its sources lie, it stays silent until it has read the log or changed them.

## Left

A validator with an old disk that finds its own forgotten vote in a gateway's seal has nothing under `waits` at `/status`. In the test only one of four said `operators`.

## Not tried

Lying processes, cut links, a processor that has just joined, and more than ten validators. The files for systemd and Kubernetes were only read: neither makes a gateway wait for a validator, and a validator's Service publishes addresses that are not ready.
