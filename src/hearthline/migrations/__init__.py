"""Conversions of the data that earlier releases stored. No other package knows those formats."""
