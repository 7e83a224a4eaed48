"""Readers of what earlier releases stored on Valkey."""
