"""Measures of the disk tier."""
