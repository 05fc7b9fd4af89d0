apiVersion: v2
name: vrlog
description: A replicated, partitioned log that speaks the Kafka protocol
type: application
version: 1.7.0
appVersion: 1.7.0
# For spec.ordinals and the label apps.kubernetes.io/pod-index.
kubeVersion: ">=1.31.0-0"
