"""Files and batches: their storage, and the feeder that runs each line as flex work."""
