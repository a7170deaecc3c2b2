apiVersion: v2
name: hushdex
description: An index that finds who holds content without learning what was asked for
version: 0.1.0
# From 1.30 a pod can pause before it stops, without a shell.
kubeVersion: ">=1.30.0-0"
