# K310: A stream that is closed while its router is paused and replaced is not billed

**Status:** open

**Found by:** an independent model-run test

**Symptom:** A stream that is closed while its router is paused and replaced is not billed.

**Cause:** From reading the code: `ReceiptSender` gives the receipt to the obsolete owner, whose write is fenced, and nothing forwards it.

**Fix:** None has been attempted.
