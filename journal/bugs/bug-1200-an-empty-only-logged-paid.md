# 1200: an empty `only_logged` paid

Date: 2027-01-10. Commit: 127d855b. Status: current.

**Found by** a model that tested the fixes of ISO 20022, as a lead. A pacs.008 that was sent with `?only_logged=` or a bare `?only_logged` was submitted. An empty `min_position` likewise gave a read without a floor.

**Cause.** The framework takes an empty value for none. Only `cursor` and `after` were guarded against that.

**Fix.** Every empty parameter is refused with `invalid_parameter`, but for the filters of text and time, `wait` and `receipts`. The command line of every release sends some of those empty.

**Test.** `TestWhatIsTurnedAwayOrComesEarlySpendsNoIdentifier` fails without it.

**Cost.** A program that sends an empty number, such as `limit=`, must leave it out.
