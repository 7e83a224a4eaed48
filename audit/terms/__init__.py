"""The audit of tenants, retention, expiry, racks and copies. See audit/README.md."""
