# 680: an archive that nobody had asked dropped its blocks after the switch

Date: 2027-01-09. Commit: d79a3ef. Status: superseded by [old protocols only replay](../old-protocols-only-replay.md).

**Found by** a model that read the fix of [bug 109](bug-109-archives-dropped-blocks-after-the-switch.md).

**How it showed.** Under protocol 3, a validator with archives and `retention.keep = "72h"` asked them nothing for three days. An archive that had not been asked by the switch then kept only its share of coded blocks.

**Cause.** An archive learns what it is from an inquiry, and a validator with nothing to prune made none.

**Fix.** Under protocol 3, it then asks the same questions once for each checkpoint, and ignores the answers.

**Test.** `TestArchivesAreAskedAlthoughNothingCanBePrunedYet` failed without it. Of sixteen real validators, exactly the six that one had named were marked by their fifth epoch.

**Cost.** Three small requests to each archive for each checkpoint, until the switch.
