# 1301: an import brought back a leaver's blocks, and not its profiles

Date: 2027-01-10. Commit: 20c686d4. Status: current.

**Found by** a model that tested the operator's tools.

**How it showed.** In a disaster the newest disk was a leaver's. The others restored its checkpoint, and the order removed it before they had fetched its pages. Its folder was imported and the audit passed, but profiles got 503, and nobody became `complete`.

**Cause.** An import read no folder's `profiles/`, and kept old blocks without the profiles in them. Only the patrol took those from blocks, after ten minutes and at 2 MiB/s.

**Fix.** An import ends by mending each page that is not whole. It joins the folders' copies and its own, [as a salvage does](bug-1300-an-order-spoilt-kept-profiles.md), and then goes through the blocks, as the patrol does. The sealed hash says when a page is whole.

**Cost.** If a page still lacks after the folders, the import reads the whole log once more.

**Test.** `TestAnImportBringsBackProfiles` fails without the fix. The tester's script now passes.
