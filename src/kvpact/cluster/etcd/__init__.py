"""A store's map and log in etcd."""
