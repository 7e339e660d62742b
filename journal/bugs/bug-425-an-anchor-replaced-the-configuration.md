# 425: a validator wrote its anchor over its configuration

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**Found by** a model that tested storage.

**How it showed.** `roster_file` named the configuration. The next start exited with 2.

**Cause.** The check knew only the key and genesis.

**Fix.** It also knows the configuration's own file, under any name.

**Tests.** One more case in `internal/runtime/config/config_test.go`, which was seen to fail without the fix.

**Cost.** None.
