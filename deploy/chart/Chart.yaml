apiVersion: v2
name: epochal
description: One bank of an Epochal network, with its cosigner, its node and its gateways
type: application
version: 0.5.0
appVersion: 0.5.0
kubeVersion: ">=1.25.0-0"
