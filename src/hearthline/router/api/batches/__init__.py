"""The wire format of Files and Batches."""
