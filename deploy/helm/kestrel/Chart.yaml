apiVersion: v2
name: kestrel
description: Exact travel times under live traffic, in three zones
version: 0.11.1
appVersion: 0.11.1
kubeVersion: ">=1.27.0-0"
