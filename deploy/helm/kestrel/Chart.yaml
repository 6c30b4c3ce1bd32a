apiVersion: v2
name: kestrel
description: Exact travel times under live traffic, in three zones
version: 0.11.0
appVersion: 0.11.0
kubeVersion: ">=1.27.0-0"
