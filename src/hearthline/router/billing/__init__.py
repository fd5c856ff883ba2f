"""A router's part in billing: receipts for what clients have received, and usage queries."""
