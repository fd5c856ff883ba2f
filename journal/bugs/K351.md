# K351: `node status` failed until a restart if its file could not be created at first

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** After the disk had run out of inodes at the agent's first start, `node status` kept failing although they had been freed.

**Cause:** `publish_status` opened its file once, and ended at the error.

**Fix:** It tries again at each update interval.

**Test:** `tests/node/test_command.py::test_status_is_published_once_its_file_can_be_created`, in which a directory blocks the path

**Cost:** None.

**Failed attempts:** None.
