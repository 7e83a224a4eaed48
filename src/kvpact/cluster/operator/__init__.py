"""What operators do to a store in etcd."""
