"""A node's part in a store in etcd."""
