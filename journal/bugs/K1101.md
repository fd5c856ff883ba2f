# K1101: homes were paid for tokens that nobody was billed for

**Severity:** wrong answer

**Issue:** A home was paid for a whole answer although its client had closed the stream after one token, so a homeowner could profit as a customer

**Workaround:** None needed

**Status:** fixed before any release. Pay is now derived from each usage record.

**Found by:** an independent model-run check, in which homes were paid for 112,009 completion tokens and tenants were billed for 101,904

**Cause:** The owner recorded the pay at the outcome's commit, limited by the bill of a full delivery. The real bill follows the deliveries, which only the archiver sees.

**Cost:** A home is not paid for honest work that its customer never reads. A killed archiver loses up to 30 s of its whole metro's token pay, where each router lost its own part. A lost reply to its last write of a log entry loses that entry's pay.

**Test:** `test_home_is_paid_for_a_closed_stream_only_as_its_client_receives_it`, `test_pay_is_the_lower_of_the_bill_and_the_work`, and the scenario `accounts-sites` of `scripts/check-promises`.
