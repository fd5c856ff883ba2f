"""Unused."""

WATERMARK_PATH = "/journal/watermark"
