# K273: An SQLite restore left routers of 0.7.0 at 503, and did not say so

**Status:** removed. It existed only beside routers of 0.7.0.

**Found by:** an independent model-run test.

**Symptom:** `journal restore --sqlite-path` printed only "Restored", and a running router of 0.7.0 answered 503 from then on. The manual
said that routers resume by themselves.

**Cause:** Since [K94](K94.md), a restore renames a new file into place. A router of 0.7.0 never reopens its file, so the restore makes the
old one unusable. Otherwise that router would acknowledge writes into a removed file.
