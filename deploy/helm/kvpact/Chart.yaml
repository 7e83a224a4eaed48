apiVersion: v2
name: kvpact
description: The nodes of a kvpact store. It needs an etcd, which this chart does not install.
version: 0.13.0
appVersion: "0.13.0"
kubeVersion: ">=1.27.0-0"
