# 870: a step of the manual was refused, TLS gateways paged, and the package had dead links

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that ran a scheme for a week by the manual alone.

**How it showed.** The clean-up after a theft paid customers back while the processor was still suspended, which the ledger refuses. The shipped Prometheus file scraped gateways in plain HTTP, so sound ones with TLS paged.
The package's manual had 173 dead links, and none of the samples. `audit --net-since` took no date, and the help named the wrong command for `--flows`.

**Cause.** The page and the files were wrong. The package had only the pages under `docs`, in another layout than their links assume.

**Fix.** The page says to reinstate first, and messages say that a suspended processor can pay only the authority. Gateways are scraped in HTTPS unless they are listed as plain.
`scripts/manual` packs the pages, the samples and `deploy` in the source's layout, and turns each other link into text with its path. The two flags take a date.

**Test.** `TestThePackagesManualHasNoDeadLinkAndEverySample` follows every link of that copy.

**Cost.** The packaged manual begins at `/usr/share/doc/tidewater/docs/README.md`, one folder further down.
